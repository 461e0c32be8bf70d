/* usage: thread_memory SERVER. Prints the bytes that stay allocated for each ended thread that made a read.
 * Half of the threads free their own results, and the others leave that to the main thread. */
#include <malloc.h>
#include <pthread.h>
#include <stdio.h>
#include <tidecast/tidecast.h>

enum { kThreads = 2000 };

static void* read_key(void* client) {
  const tidecast_range range = {{"k", 1}, 0, TIDECAST_WHOLE};
  const tidecast_reading* reading = NULL;
  do reading = tidecast_client_read(client, 0, &range, 1);
  while (reading->refusal != TIDECAST_SERVED);
  return (void*)reading;
}

static void* read_key_and_free(void* client) {
  tidecast_client_free_result(client, read_key(client));
  return NULL;
}

static long allocated_after_threads(tidecast_client* client) {
  for (int at = 0; at < kThreads; ++at) {
    pthread_t thread;
    void* reading = NULL;
    pthread_create(&thread, NULL, at % 2 ? read_key : read_key_and_free, client);
    pthread_join(thread, &reading);
    tidecast_client_free_result(client, reading);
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
