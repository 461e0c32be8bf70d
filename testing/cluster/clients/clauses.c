/* usage: clauses SERVER. Prints what Clauses.java does, for test_clauses.py. */
#include <stdio.h>

#include "options.h"

static void show_value(const tidecast_value* value) {
  printf(" %s=", value->name);
  if (value->type == TIDECAST_INTEGER) printf("%ld", (long)value->number);
  if (value->type == TIDECAST_TEXT) printf("%.*s", (int)value->data.size, value->data.data);
}

static void show(tidecast_client* client, tidecast_write* write) {
  const tidecast_outcome* outcome = tidecast_client_write(client, write);
  const tidecast_explanation* why = outcome->explanation;
  printf("%d %u %s", (int)outcome->skipped_ifs, outcome->clause, outcome->reason.data);
  if (why) {
    printf(" %.*s", (int)why->key.size, why->key.data);
    show_value(&why->found);
    printf(" %s", why->bound_key.data ? why->bound_key.data : "null");
    show_value(&why->bound);
  }
  puts("");
  tidecast_write_clear(write);
}

int main(int argc, char** argv) {
  if (argc != 2) return 1;
  tidecast_client* client = OPEN_CLIENT(.servers = argv[1], .name = "c");
  tidecast_write* write = tidecast_write_new();
  const tidecast_bytes key = {"account:7", 9};
  const tidecast_field used = {key, "used"}, limit = {key, "limit"};
  const tidecast_value shut = {"state", TIDECAST_TEXT, .data = {"shut", 4}};
  const tidecast_value no_age = {"used", TIDECAST_INTEGER, .number = -1};

  tidecast_write_only_if(write, 1);
  tidecast_write_clause(write, TIDECAST_EXISTS, key.data, key.size, 0, 0, NULL, 0);
  tidecast_write_add_key(write, &used, &limit, 3, &used);
  tidecast_write_only_if(write, 1);
  tidecast_write_clause(write, TIDECAST_EXISTS, "none", 4, 0, 0, NULL, 0);
  tidecast_write_clause(write, TIDECAST_REMOVE, key.data, key.size, 0, 0, NULL, 0);
  show(client, write);
  tidecast_write_add_key(write, &used, &limit, 2, NULL);
  tidecast_write_bound(write, TIDECAST_AT_MOST_KEY, &used, &limit);
  show(client, write);
  tidecast_write_fields(write, TIDECAST_EQUALS, key.data, key.size, &shut, 1);
  show(client, write);
  tidecast_write_fields(write, TIDECAST_RECENT, key.data, key.size, &no_age, 1);
  show(client, write);
}
