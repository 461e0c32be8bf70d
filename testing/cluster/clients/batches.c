/* For test_batches.py, which says what it does. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidecast/tidecast.h>

enum { kMost = TIDECAST_MOST_QUERIES + 1 };
static tidecast_field fields[kMost][2];
static tidecast_range ranges[kMost];
static tidecast_field_query named[kMost];
static tidecast_query queries[kMost];
static tidecast_client* client;
static tidecast_reader* reader;
static tidecast_mirror* mirror;
static int shows_ages;

static void show(const tidecast_answer* answer) {
  if (answer->refusal != TIDECAST_SERVED) printf("%s", answer->reason);
  if (answer->refusal == TIDECAST_SERVED && shows_ages) printf("%" PRIu64 " ", answer->age_us);
  if (answer->refusal == TIDECAST_SERVED)
    printf("%" PRIu64 " %" PRIu64, answer->sequence.value, answer->sequence.book);
  for (const tidecast_value* value = answer->values; value < answer->values + answer->count; value++) {
    if (value->type == TIDECAST_MISSING) printf(" None");
    if (value->type == TIDECAST_INTEGER) printf(" %" PRId64, value->number);
    if (value->type == TIDECAST_BYTES) printf(" %.*s", (int)value->data.size, value->data.data);
  }
  printf(";");
}

static void read_alone(void) {
  const tidecast_reading* got = mirror   ? tidecast_mirror_read_fields(mirror, &named->after, fields[0], 2)
                                : reader ? tidecast_reader_read_fields(reader, &named->after, fields[0], 2)
                                         : tidecast_client_read_fields(client, &named->after, fields[0], 2);
  const int is_served = got->refusal == TIDECAST_SERVED;
  show(&(tidecast_answer){got->refusal, got->sequence, got->age_us, got->reason.data,
                          is_served ? got->records->fields : NULL, 2 * is_served});
}

static int64_t read_all(const char* kind, size_t count, tidecast_answer* to, size_t room) {
  if (strcmp(kind, "ranges") == 0)
    return mirror   ? tidecast_mirror_read_batch(mirror, queries, count, to, room)
           : reader ? tidecast_reader_read_batch(reader, queries, count, to, room)
                    : tidecast_client_read_batch(client, queries, count, to, room);
  return mirror   ? tidecast_mirror_read_fields_batch(mirror, named, count, to, room)
         : reader ? tidecast_reader_read_fields_batch(reader, named, count, to, room)
                  : tidecast_client_read_fields_batch(client, named, count, to, room);
}

int main(int argc, char** argv) {
  shows_ages = argc > 5;
  const tidecast_client_options options = {sizeof options, .servers = argv[3], .read_timeout_ms = 1000,
                                           .fallback_timeout_ms = atoi(argv[4]),
                                           .max_age_us = shows_ages ? atoi(argv[5]) : 0};
  if (strcmp(argv[1], "remote") == 0) client = tidecast_client_open(&options);
  if (strcmp(argv[1], "local") == 0) reader = tidecast_reader_open(argv[2]);
  if (reader) tidecast_reader_set_max_age(reader, options.max_age_us);
  if (strcmp(argv[1], "fallback") == 0) reader = tidecast_reader_open_with(argv[2], &options);
  const tidecast_feed_options bound = {sizeof bound, .staleness_ms = options.fallback_timeout_ms};
  if (strcmp(argv[1], "mirror") == 0) mirror = tidecast_client_mirror(tidecast_client_open(&options), &bound);
  char* line = NULL;
  for (size_t size = 0; getline(&line, &size, stdin) > 0; printf("\n"), fflush(stdout)) {
    const char* kind = strtok(line, " \n");
    size_t count = 0;
    for (const char* word; (word = strtok(NULL, " \n")); count++) {
      const tidecast_bytes key = {word, strlen(word)};
      tidecast_number after;
      after.value = strtoull(strtok(NULL, " \n"), NULL, 10);
      after.book = strtoull(strtok(NULL, " \n"), NULL, 10);
      fields[count][0] = (tidecast_field){key, "a"};
      fields[count][1] = (tidecast_field){key, "b"};
      ranges[count] = (tidecast_range){key, 16, 4};
      named[count] = (tidecast_field_query){fields[count], 2, after};
      queries[count] = (tidecast_query){&ranges[count], 1, after};
    }
    if (strcmp(kind, "lone") == 0) {
      read_alone();
      continue;
    }
    /* "tight" has room for the values of one query. */
    const size_t room =
        count * TIDECAST_LEAST_ROOM + (strcmp(kind, "tight") == 0 ? 1 : count) * 2 * sizeof(tidecast_value);
    tidecast_answer* answers = malloc(room);
    const int64_t needed = read_all(kind, count, answers, room);
    if (needed < 0) printf("%s;", tidecast_error());
    for (size_t at = 0; needed >= 0 && at < count; at++) show(&answers[at]);
    if (needed > (int64_t)room) printf("lacks %" PRId64 ";", needed - (int64_t)room);
    free(answers);
  }
}
