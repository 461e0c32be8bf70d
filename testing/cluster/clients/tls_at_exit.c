/* usage: tls_at_exit SERVER USER PASSWORD TLS_CA. Connects in a handler that is older than its first use of
 * TLS. */
#include <stdio.h>
#include <stdlib.h>

#include "options.h"

static char** words;

static void claim(void) {
  tidecast_client* client = OPEN_CLIENT(.servers = words[1], .name = "desk", .user = words[2],
                                        .password = words[3], .tls_ca = words[4], .timeout_ms = 30000);
  puts(client && tidecast_client_last_request(client) == 0 ? "claimed" : tidecast_error());
  tidecast_client_close(client);
}

int main(int argc, char** argv) {
  if (argc != 5 || atexit(claim) != 0) return 2;
  words = argv;
  claim();
}
