/* usage: ended_records SERVER. Reads the record r:N of each thread N, in one of four ways, and prints the
 * fields at the end. */
#include <pthread.h>
#include <stdio.h>
#include <string.h>

#include "options.h"

enum { kThreads = 32 };
static tidecast_client* client;
static tidecast_mirror* mirror;

static void* read_record(void* number) {
  char key[16];
  const int way = (int)(intptr_t)number % 4;
  const tidecast_bytes whole = {key, (size_t)sprintf(key, "r:%d", (int)(intptr_t)number)};
  const tidecast_field fields[] = {{whole, "limit"}, {whole, "owner"}};
  const tidecast_reading* reading = NULL;
  do {
    reading = way == 0   ? tidecast_client_read_fields(client, NULL, fields, 2)
              : way == 1 ? tidecast_client_read_records(client, NULL, &whole, 1)
              : way == 2 ? tidecast_mirror_read_fields(mirror, NULL, fields, 2)
                         : tidecast_mirror_read_records(mirror, NULL, &whole, 1);
  } while (reading->refusal == TIDECAST_STALE);
  return (void*)reading;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  client = OPEN_CLIENT(.servers = argv[1], .timeout_ms = 60000);
  mirror = tidecast_client_mirror(client, NULL);
  void* results[kThreads];
  for (intptr_t at = 0; at < kThreads; ++at) {
    pthread_t thread;
    pthread_create(&thread, NULL, read_record, (void*)at);
    pthread_join(thread, &results[at]);
  }
  for (int at = 0; at < kThreads; ++at) {
    const tidecast_value* fields = ((const tidecast_reading*)results[at])->records->fields;
    printf("%s=%lld %s=%.*s\n", fields[0].name, (long long)fields[0].number, fields[1].name,
           (int)fields[1].data.size, fields[1].data.data);
  }
  tidecast_mirror_close(mirror);
  tidecast_client_close(client);
}
