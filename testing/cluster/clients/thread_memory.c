/* usage: thread_memory SERVER client|session. Prints the bytes that stay allocated for each ended thread that
 * made a read through the client, or through a session of its own. Each reads another part of the key "k". */
#include <malloc.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>

#include "options.h"

/* Refused reads may open a connection to each of five voters, with a buffer of 64 KiB. Among this many
 * threads, that comes to 41 bytes each. */
enum { kThreads = 8000 };

static void* read_key(void* client) {
  static uint32_t offset;
  const tidecast_range range = {{"k", 1}, offset++, 8};
  while (tidecast_client_read(client, NULL, &range, 1)->refusal != TIDECAST_SERVED) continue;
  return NULL;
}

static void* read_key_in_session(void* client) {
  tidecast_client* session = tidecast_client_session(client);
  read_key(session);
  tidecast_client_close(session);
  return NULL;
}

static long allocated_after_threads(int count, void* (*work)(void*), tidecast_client* client) {
  for (int at = 0; at < count; ++at) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, client);
    pthread_join(thread, NULL);
  }
  return (long)mallinfo2().uordblks;
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  void* (*work)(void*) = strcmp(argv[2], "session") == 0 ? read_key_in_session : read_key;
  tidecast_client* client = OPEN_CLIENT(.servers = argv[1], .read_timeout_ms = 60000);
  const long before = allocated_after_threads(10, work, client);
  printf("%ld\n", (allocated_after_threads(kThreads, work, client) - before) / kThreads);
  tidecast_client_close(client);
}
