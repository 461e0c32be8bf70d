/* usage: gateway SERVER TABLE COUNT. Writes and reads through the C interface, and says how long that took.
 */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include "options.h"

static long nanoseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const long count = atol(argv[3]);
  if (!tidecast_reader_open("/no/table")) puts(tidecast_error());
  tidecast_client* client =
      OPEN_CLIENT(.servers = argv[1], .name = "c", .user = getenv("GATEWAY_USER"),
                  .password = getenv("GATEWAY_PASSWORD"), .tls_ca = getenv("GATEWAY_TLS_CA"));
  tidecast_reader* reader = tidecast_reader_open(argv[2]);
  tidecast_write* write = tidecast_write_new();
  tidecast_client_declare(client, "total", "INT", NULL);
  tidecast_client_declare(client, "bounds", "low INT high INT", NULL);
  tidecast_write_clause(write, TIDECAST_DEFAULT_INT, "total", 5, 0, 0, NULL, 0);
  tidecast_write_clause(write, TIDECAST_ADD, "total", 5, 0, 1, NULL, 0);
  const tidecast_value bounds[] = {{"low", TIDECAST_INTEGER, .number = 1},
                                   {"high", TIDECAST_INTEGER, .number = 1L << 32}};
  tidecast_write_fields(write, TIDECAST_DEFAULT, "bounds", 6, bounds, 2);
  tidecast_write_clause(write, TIDECAST_AT_LEAST_KEY, "total", 5, 0, 0, "bounds", 6);
  tidecast_write_clause(write, TIDECAST_AT_MOST_KEY, "total", 5, 0, 8, "bounds", 6);
  if (tidecast_write_clause(write, TIDECAST_AT_MOST_KEY, "total", 5, 0, 1L << 32, "bounds", 6) != -1)
    return 1;
  tidecast_reader_set_patience(reader, 10000000);

  const long start = nanoseconds();
  long applied = 0, right = 0;
  for (long sent = 0; sent < count || tidecast_client_pending(client) > 0; sent++) {
    if (sent < count) tidecast_client_submit(client, write);
    if (sent >= 4000) applied += tidecast_client_next(client)->status == TIDECAST_APPLIED;
  }
  const long written = nanoseconds();
  tidecast_number last;
  tidecast_client_sequence(client, &last);
  const tidecast_field total = {{"total", 5}, NULL};
  for (long i = 0; i < count; i++) {
    const tidecast_reading* got = tidecast_reader_read_fields(reader, &last, &total, 1);
    right += got->refusal == TIDECAST_SERVED && got->records->fields[0].number == count;
  }
  printf("%ld %ld\n", applied, right);
  fprintf(stderr, "%ld ns a write, %ld ns a read\n", (written - start) / count,
          (nanoseconds() - written) / count);
  tidecast_write_free(write);
  tidecast_reader_close(reader);
  tidecast_client_close(client);
}
