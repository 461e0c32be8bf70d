/* usage: ended_threads SERVER. Reads each key on a thread of its own, and prints the values at the end. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "options.h"

enum { kThreads = 16 };
static tidecast_client* client;

static void* read_key(void* key) {
  const tidecast_range range = {{key, strlen(key)}, 0, TIDECAST_WHOLE};
  const tidecast_reading* reading = NULL;
  do reading = tidecast_client_read(client, NULL, &range, 1);
  while (reading->refusal == TIDECAST_STALE);
  return (void*)reading;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  client = OPEN_CLIENT(.servers = argv[1]);
  void* results[kThreads];
  for (int at = 0; at < kThreads; ++at) {
    char key[] = {(char)('a' + at), 0};
    pthread_t thread;
    pthread_create(&thread, NULL, read_key, key);
    pthread_join(thread, &results[at]);
  }
  for (int at = 0; at < kThreads; ++at) {
    const tidecast_bytes value = ((const tidecast_reading*)results[at])->values[0];
    printf("%.*s", (int)value.size, value.data);
  }
  puts("");
  tidecast_client_close(client);
}
