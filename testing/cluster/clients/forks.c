/* usage: forks SERVER TABLE [TLS_CA PASSWORD]. Forks with writes in flight, and prints what each process saw.
 */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include "options.h"

static const tidecast_range key = {{"k", 1}, 0, TIDECAST_WHOLE};

static int is_served(const tidecast_reading* got) {
  return got && got->refusal == TIDECAST_SERVED && got->values[0].size == 1 && *got->values[0].data == 'v';
}

static int turned_away(int failed) { return failed && strstr(tidecast_error(), "another process"); }

static int count_turned_away(tidecast_client* client, const tidecast_write* write) {
  int count = turned_away(!tidecast_client_read(client, NULL, &key, 1));
  count += turned_away(!tidecast_client_list(client, "", 0, NULL));
  count += turned_away(!tidecast_client_poll(client));
  count += turned_away(!tidecast_client_next(client));
  count += turned_away(!tidecast_client_write(client, write));
  count += turned_away(tidecast_client_submit(client, write) < 0);
  count += turned_away(tidecast_client_flush(client) < 0);
  count += turned_away(tidecast_client_last_request(client) < 0);
  count += turned_away(!tidecast_client_last_outcome(client));
  return count + turned_away(tidecast_client_forget(client) < 0);
}

int main(int argc, char** argv) {
  const char* ca = argc == 5 ? argv[3] : NULL;
  const char* password = argc == 5 ? argv[4] : NULL;
  tidecast_client* client =
      OPEN_CLIENT(.servers = argv[1], .name = "parent", .user = "desk", .password = password, .tls_ca = ca);
  tidecast_client* unused =
      OPEN_CLIENT(.servers = argv[1], .name = "child", .user = "desk", .password = password, .tls_ca = ca);
  tidecast_reader* reader = tidecast_reader_open(argv[2]);
  tidecast_reader_set_patience(reader, 10000000);
  tidecast_write* write = tidecast_write_new();
  tidecast_write_clause(write, TIDECAST_PUT, "k", 1, 0, 0, "v", 1);
  const tidecast_number first = tidecast_client_write(client, write)->sequence;
  if (!is_served(tidecast_client_read(client, NULL, &key, 1))) return 1;
  tidecast_client_submit(client, write);
  tidecast_client_flush(client);

  if (fork() == 0) {
    alarm(30); /* A child that took its parent's replies could wait for ever. */
    printf("turned away %d\n", count_turned_away(client, write));
    printf("local %d\n", is_served(tidecast_reader_read(reader, &first, &key, 1)));
    printf("unused %d\n", tidecast_client_write(unused, write)->status == TIDECAST_APPLIED);
    tidecast_client_close(client);
    tidecast_reader_close(reader);
    exit(0);
  }
  wait(NULL);
  puts("exited");
  fflush(stdout);
  getchar(); /* The test looks at the sockets meanwhile. */
  const int pending = tidecast_client_next(client)->status == TIDECAST_APPLIED;
  const int later = tidecast_client_write(client, write)->status == TIDECAST_APPLIED;
  const int read = is_served(tidecast_client_read(client, NULL, &key, 1));
  printf("parent %d, request %ld\n", pending && later && read, (long)tidecast_client_last_request(client));
  return 0;
}
