/* usage: fields SERVER TABLE. Prints what Named.java and test_clients_fields.py do. */
#include <stdio.h>
#include <stdlib.h>

#include "options.h"

#define INT(name, value) {name, TIDECAST_INTEGER, .number = (value)}
#define TEXT(name, text) {name, TIDECAST_TEXT, .data = {text, sizeof(text) - 1}}

static void check(int holds) {
  if (holds) return;
  fprintf(stderr, "%s\n", tidecast_error());
  exit(1);
}

static void show(const tidecast_record* records, size_t count) {
  for (const tidecast_record* record = records; record < records + count; ++record) {
    printf("[");
    for (const tidecast_value* field = record->fields; field < record->fields + record->count; ++field) {
      if (field->type == TIDECAST_INTEGER) printf(" %s=%ld", field->name, (long)field->number);
      if (field->type == TIDECAST_TEXT || field->type == TIDECAST_BYTES)
        printf(" %s=%.*s", field->name, (int)field->data.size, field->data.data);
    }
    printf(" ]");
  }
  puts("");
}

static void show_reading(const tidecast_reading* reading) {
  check(reading != NULL);
  printf("%.*s", (int)reading->reason.size, reading->reason.data);
  show(reading->records, reading->record_count);
}

static void show_next(tidecast_feed* feed) {
  const tidecast_event* event = NULL;
  check(tidecast_feed_next(feed, TIDECAST_FOREVER, &event) == 1);
  show(event->records, event->record_count);
}

int main(int argc, char** argv) {
  check(argc == 3);
  tidecast_client* client = OPEN_CLIENT(.servers = argv[1], .name = "c", .read_timeout_ms = 30000);
  tidecast_reader* reader = tidecast_reader_open(argv[2]);
  tidecast_reader_set_patience(reader, 30000000);
  tidecast_number at;
  check(tidecast_client_declare(client, "a:?:*", "limit INT used INT state TEXT 8 tag BYTES 2", NULL) == 0);
  check(tidecast_client_declare(client, "cap", "INT", NULL) < 0);
  check(tidecast_client_adopt(client, "cap", "INT", &at) == 0 && at.value > 0);
  check(tidecast_client_declare(client, "spare", "INT", NULL) == 0);
  check(tidecast_client_drop_layout(client, "spare", NULL) == 0);
  printf("%s", tidecast_client_layouts(client));

  const tidecast_bytes prefix = {"a:", 2}, part = {"7", 1},
                       keys[] = {{"a:7:x", 5}, {"a:8:x", 5}, {"plain", 5}};
  tidecast_feed* changes =
      tidecast_client_changes(client, FEED(.prefixes = &prefix, .count = 1, .with_records = 1));
  tidecast_feed* values =
      tidecast_client_follow(client, FEED(.prefixes = &prefix, .count = 1, .with_records = 1));
  tidecast_mirror* mirror = tidecast_client_mirror(client, FEED(.staleness_ms = 30000));
  const tidecast_value all[] = {INT("limit", 100), INT("used", 0), TEXT("state", "open"), TEXT("tag", "ab")};
  const tidecast_value more = INT("used", 60), halted = TEXT("state", "halted");
  const tidecast_field fields[] = {
      {keys[0], "used"}, {keys[0], "state"}, {{"cap", 3}, NULL}, {keys[1], "used"}};
  const tidecast_field limit = {keys[0], "limit"}, unknown = {keys[0], "none"};

  tidecast_write* write = tidecast_write_new();
  const tidecast_value as_read[] = {
      all[0], all[1], all[2], all[3], {.name = "fees", .type = TIDECAST_MISSING}};
  check(tidecast_write_fields(write, TIDECAST_PATCH, "a:7:x", 5, as_read, 5) < 0);
  tidecast_write_clear(write);
  check(tidecast_write_fields(write, TIDECAST_PUT, "a:7:x", 5, as_read, 5) == 0);
  check(tidecast_client_write(client, write)->status == TIDECAST_APPLIED);
  tidecast_write_clear(write);
  check(tidecast_write_fields(write, TIDECAST_ADD, "a:7:x", 5, &halted, 1) < 0);
  check(tidecast_write_fields(write, TIDECAST_ADD, "a:7:x", 5, all, 2) < 0);
  tidecast_write_fields(write, TIDECAST_DEFAULT, "a:7:x", 5, all, 4);
  tidecast_write_fields(write, TIDECAST_ADD, "a:7:x", 5, &more, 1);
  tidecast_write_bound(write, TIDECAST_AT_MOST_KEY, &fields[0], &limit);
  tidecast_write_bound(write, TIDECAST_AT_LEAST_KEY, &fields[0], &fields[2]);
  tidecast_write_fields(write, TIDECAST_AT_MOST, "a:7:x", 5, &more, 1);
  tidecast_write_fields(write, TIDECAST_AT_LEAST, "a:7:x", 5, &more, 1);
  tidecast_write_fields(write, TIDECAST_EQUALS, "a:7:x", 5, &all[0], 1);
  tidecast_write_fields(write, TIDECAST_EQUALS, "a:7:x", 5, &all[2], 1);
  tidecast_write_fields(write, TIDECAST_PATCH, "a:7:x", 5, &halted, 1);
  at = tidecast_client_write(client, write)->sequence;
  const tidecast_outcome* again = tidecast_client_write(client, write);
  printf("%u %s\n", again->clause, again->reason.data);

  show_reading(tidecast_client_read_fields(client, &at, fields, 4));
  show_reading(tidecast_reader_read_fields(reader, &at, fields, 4));
  show_reading(tidecast_mirror_read_fields(mirror, &at, fields, 4));
  show_reading(tidecast_client_read_records(client, &at, keys, 3));
  show_reading(tidecast_reader_read_records(reader, &at, keys, 3));
  show_reading(tidecast_mirror_read_records(mirror, &at, keys, 3));
  show_reading(tidecast_client_find_records(client, &at, "a:?:*", &part, 1, NULL, 0));
  show_reading(tidecast_reader_find_records(reader, &at, "a:?:*", &part, 1, NULL, 0));
  show_reading(tidecast_reader_read_fields(reader, &at, &unknown, 1));
  for (int count = 0; count < 2; ++count) show_next(changes), show_next(values);
  show_reading(tidecast_feed_contents(values, NULL));
  tidecast_mirror_close(mirror);
}
