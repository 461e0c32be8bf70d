/* usage: thread_memory SERVER. Prints the bytes that stay allocated for each ended thread that made a read.
 */
#include <malloc.h>
#include <pthread.h>
#include <stdio.h>
#include <tidecast/tidecast.h>

enum { kThreads = 2000 };

static void* read_key(void* client) {
  const tidecast_range range = {{"k", 1}, 0, TIDECAST_WHOLE};
  while (tidecast_client_read(client, 0, &range, 1)->refusal != TIDECAST_SERVED) continue;
  return NULL;
}

static long allocated_after_threads(tidecast_client* client) {
  for (int at = 0; at < kThreads; ++at) {
    pthread_t thread;
    pthread_create(&thread, NULL, read_key, client);
    pthread_join(thread, NULL);
  }
  return (long)mallinfo2().uordblks;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tidecast_client* client = tidecast_client_open2(argv[1], NULL, NULL, NULL, NULL, 0, 0, 60000);
  const long before = allocated_after_threads(client);
  printf("%ld\n", (allocated_after_threads(client) - before) / kThreads);
  tidecast_client_close(client);
}
