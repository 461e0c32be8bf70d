/* usage: reads SERVER READ_TIMEOUT_MS. Prints the value of each key in its input, or the refusal. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "options.h"

int main(int argc, char** argv) {
  tidecast_client* client =
      argc == 3 ? OPEN_CLIENT(.servers = argv[1], .silence_ms = 600000, .read_timeout_ms = atoi(argv[2]))
                : NULL;
  for (char key[64]; client && scanf("%63s", key) == 1; fflush(stdout)) {
    const tidecast_range range = {{key, strlen(key)}, 0, TIDECAST_WHOLE};
    const tidecast_reading* reading = tidecast_client_read(client, NULL, &range, 1);
    if (!reading) return puts(tidecast_error()), 1;
    const tidecast_bytes text = reading->refusal == TIDECAST_SERVED ? reading->values[0] : reading->reason;
    printf("%.*s\n", (int)text.size, text.data);
  }
  tidecast_client_close(client);
}
