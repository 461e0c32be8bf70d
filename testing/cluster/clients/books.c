/* usage: books SERVER TABLE BOOK:NUMBER. Prints what each call makes of a new write's number, of the number
 * given, and of a bare one. */
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>

#include "options.h"

static tidecast_client* client;
static tidecast_reader* reader;
static tidecast_mirror* mirror;

/* Returns 0 if the read is worth another try. */
static int print(const tidecast_reading* reading) {
  if (reading->refusal == TIDECAST_STALE || reading->refusal == TIDECAST_BEHIND) return 0;
  tidecast_number highest;
  tidecast_client_sequence(client, &highest);
  if (reading->refusal == TIDECAST_SERVED && reading->sequence.book == highest.book) puts("served");
  printf("%.*s\n", (int)reading->reason.size, reading->reason.data);
  return 1;
}

static void offer(tidecast_number number) {
  const tidecast_bytes part = {"x", 1};
  while (!print(tidecast_client_read(client, &number, NULL, 0))) continue;
  while (!print(tidecast_reader_read(reader, &number, NULL, 0))) continue;
  while (!print(tidecast_mirror_read(mirror, &number, NULL, 0))) continue;
  while (!print(tidecast_client_find(client, &number, "pos:*:?", &part, 1, NULL, 0))) continue;
  while (!print(tidecast_reader_find(reader, &number, "pos:*:?", &part, 1, NULL, 0))) continue;
  tidecast_write* write = tidecast_write_new();
  tidecast_write_unchanged(write, "old", 3, &number);
  const tidecast_outcome* outcome = tidecast_client_write(client, write);
  if (outcome->status == TIDECAST_APPLIED) puts("served");
  if (outcome->status == TIDECAST_GUARD_FAILED) puts("discarded");
  if (outcome->status == TIDECAST_REJECTED) puts("needs_book");
  tidecast_write_free(write);
}

int main(int argc, char** argv) {
  assert(argc == 4);
  client = OPEN_CLIENT(.servers = argv[1], .name = "c", .timeout_ms = 60000, .read_timeout_ms = 30000);
  reader = tidecast_reader_open(argv[2]);
  tidecast_reader_set_patience(reader, 30000000);
  mirror = tidecast_client_mirror(client, FEED(.staleness_ms = 30000));
  tidecast_feed* feed = tidecast_client_changes(client, NULL);

  tidecast_write* write = tidecast_write_new();
  tidecast_write_clause(write, TIDECAST_PUT, "k", 1, 0, 0, "v", 1);
  const tidecast_outcome own = *tidecast_client_write(client, write);
  const tidecast_event* event = NULL;
  tidecast_feed_next(feed, TIDECAST_FOREVER, &event);
  assert(event && event->sequence.book == own.sequence.book);

  offer(own.sequence);
  offer((tidecast_number){strtoull(argv[3] + 17, NULL, 10), strtoull(argv[3], NULL, 16)});
  offer((tidecast_number){own.sequence.value, 0});
  tidecast_mirror_close(mirror);
}
