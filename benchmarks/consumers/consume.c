/* As consume.cpp. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidecast/tidecast.h>
#include <time.h>
#include <zlib.h>

static uint64_t crc, sum;
static int is_timed;

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void check(int holds) {
  if (holds) return;
  fprintf(stderr, "%s\n", tidecast_error());
  exit(1);
}

static void add(tidecast_bytes part) {
  sum += part.size;
  if (!is_timed && part.size > 0) crc = crc32(crc, (const Bytef*)part.data, part.size);
}

static void watch(const char* table, const char* last) {
  tidecast_reader* reader = tidecast_reader_open(table);
  check(reader != NULL);
  puts("ready");
  fflush(stdout);
  for (char known[32] = "0"; strcmp(known, last) != 0;) {
    const tidecast_bytes key = {"halt", 4}, value = {known, strlen(known)};
    const tidecast_reading* reading;
    check(tidecast_reader_wait(reader, &key, &value, 1, TIDECAST_FOREVER, &reading) == 1);
    const int64_t seen = now_ns();
    if (reading->refusal != TIDECAST_SERVED) continue;
    snprintf(known, sizeof known, "%.*s", (int)reading->values[0].size, reading->values[0].data);
    printf("%" PRId64 " %s\n", seen, known);
  }
}

int main(int count, char** words) {
  if (count == 4) return watch(words[2], words[3]), 0;
  const tidecast_client_options servers = {sizeof servers, .servers = words[2]};
  tidecast_client* client = tidecast_client_open(&servers);
  const int follows = strcmp(words[1], "follow") == 0;
  const tidecast_feed_options from = {sizeof from, .cursor = words[4], .file = follows ? words[5] : NULL};
  const uint64_t last = strtoull(words[3], NULL, 10);
  for (; is_timed < 2; ++is_timed) {
    const int64_t began = now_ns();
    tidecast_feed* feed =
        follows ? tidecast_client_follow(client, &from) : tidecast_client_changes(client, &from);
    check(feed != NULL);
    const int64_t opened = now_ns();
    uint64_t writes = sum = 0;
    for (const tidecast_event* write = NULL; !write || write->sequence.value < last; ++writes) {
      check(tidecast_feed_next(feed, TIDECAST_FOREVER, &write) == 1);
      sum += write->sequence.value;
      for (size_t at = 0; at < write->count; ++at) {
        if (write->changes) add(write->changes[at].key), add(write->changes[at].bytes);
        if (write->updates)
          add(write->updates[at].key), add(write->updates[at].before), add(write->updates[at].after);
      }
    }
    if (is_timed)
      printf("%" PRIu64 " %" PRIu64 " %" PRIu64 " %" PRId64 " %" PRId64 "\n", crc, writes, sum,
             opened - began, now_ns() - opened);
    tidecast_feed_close(feed);
  }
}
