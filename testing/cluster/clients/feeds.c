/* usage: feeds SERVER TABLE FILE. Prints what Feeds.java does. The key k:1 holds "abc". */
#include <stdio.h>
#include <stdlib.h>

#include "options.h"

static void check(int holds) {
  if (holds) return;
  fprintf(stderr, "%s\n", tidecast_error());
  exit(1);
}

static void show(tidecast_bytes bytes, const char* then) {
  printf("%.*s%s", bytes.data ? (int)bytes.size : 4, bytes.data ? bytes.data : "null", then);
}

int main(int argc, char** argv) {
  check(argc == 4);
  const tidecast_bytes prefix = {"k:", 2}, key = {"k:1", 3}, old = {"abc", 3};
  tidecast_client* client = OPEN_CLIENT(.servers = argv[1], .name = "c", .timeout_ms = 60000);
  tidecast_reader* reader = tidecast_reader_open(argv[2]);
  tidecast_feed* changes = tidecast_client_changes(client, FEED(.prefixes = &prefix, .count = 1));
  tidecast_feed* values =
      tidecast_client_follow(client, FEED(.prefixes = &prefix, .count = 1, .file = argv[3]));
  check(reader && changes && values);
  const tidecast_event* event = NULL;
  const tidecast_reading* reading = tidecast_feed_contents(values, NULL);
  show(reading->values[0], " ");
  show(reading->values[1], "\n");
  tidecast_reader_set_patience(reader, 30000000);
  check(tidecast_feed_next(changes, 1000, &event) == 0);
  check(tidecast_reader_wait(reader, &key, &old, 1, 1000, &reading) == 0);

  tidecast_write* write = tidecast_write_new();
  tidecast_write_clause(write, TIDECAST_PATCH, "k:1", 3, 1, 0, "B", 1);
  tidecast_write_clause(write, TIDECAST_PUT, "k:2", 3, 0, 0, "new", 3);
  const tidecast_number number = tidecast_client_write(client, write)->sequence;
  check(tidecast_reader_wait(reader, &key, &old, 1, TIDECAST_FOREVER, &reading) == 1);
  show(reading->values[0], "\n");
  check(tidecast_feed_next(changes, TIDECAST_FOREVER, &event) == 1 && event->sequence.value == number.value);
  for (const tidecast_change* change = event->changes; change < event->changes + event->count; ++change) {
    printf("%u %u ", change->kind, change->offset);
    show(change->key, " ");
    show(change->bytes, "\n");
  }
  check(tidecast_feed_next(values, TIDECAST_FOREVER, &event) == 1 && event->sequence.value == number.value);
  for (const tidecast_update* update = event->updates; update < event->updates + event->count; ++update) {
    show(update->before, " ");
    show(update->after, "\n");
  }
  check(!tidecast_feed_mirror(changes) && tidecast_mirror_save(tidecast_feed_mirror(values)) == 0);

  tidecast_mirror* mirror = tidecast_client_mirror(
      client, FEED(.prefixes = &prefix, .count = 1, .file = argv[3], .staleness_ms = 30000));
  check(mirror && !tidecast_client_mirror(client, FEED(.file = argv[3])));
  puts(tidecast_error_broken());
  tidecast_client_close(client);
  const tidecast_range range = {key, 1, TIDECAST_WHOLE};
  show(tidecast_mirror_read(mirror, &number, &range, 1)->values[0], " ");
  printf("%zu\n", tidecast_mirror_list(mirror, "", 0, NULL)->count);
  tidecast_mirror_close(mirror);
  tidecast_feed_close(values);
  tidecast_feed_close(changes);
  tidecast_reader_close(reader);
  tidecast_write_free(write);
}
