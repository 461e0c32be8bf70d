/* usage: slips SERVER TABLE. Passes NULL wherever something is needed, and the longest time wherever one is
 * taken. */
#include <assert.h>
#include <string.h>

#include "options.h"

#define REFUSED(failed)              \
  tidecast_reader_open("/no/table"); \
  assert((failed) && strstr(tidecast_error(), "NULL"))

static const tidecast_range kRange = {{"k", 1}, 0, 1}, kNoRange = {{NULL, 1}, 0, 1};
static const tidecast_bytes kKey = {"k", 1}, kNoKey = {NULL, 1};
static const tidecast_reading* reading;
static const tidecast_event* event;
static tidecast_number written = {1, 0};
static char room[64];

static void with_no_object(void) {
  REFUSED(!tidecast_reader_open(NULL));
  REFUSED(!tidecast_reader_read(NULL, NULL, &kRange, 1));
  REFUSED(!tidecast_reader_list(NULL, "", 0, NULL));
  REFUSED(!tidecast_reader_find(NULL, NULL, "k*", NULL, 0, NULL, 0));
  REFUSED(tidecast_reader_wait(NULL, &kKey, &kKey, 1, 0, &reading) < 0);
  REFUSED(tidecast_write_clause(NULL, TIDECAST_REMOVE, "k", 1, 0, 0, NULL, 0) < 0);
  REFUSED(!tidecast_client_open(NULL));
  REFUSED(!tidecast_client_session(NULL));
  REFUSED(tidecast_client_flush(NULL) < 0);
  REFUSED(!tidecast_client_next(NULL));
  REFUSED(!tidecast_client_poll(NULL));
  REFUSED(!tidecast_client_pending(NULL));
  REFUSED(tidecast_client_sequence(NULL, &written) < 0);
  REFUSED(tidecast_client_last_request(NULL) < 0);
  REFUSED(!tidecast_client_last_outcome(NULL));
  REFUSED(tidecast_client_forget(NULL) < 0);
  REFUSED(tidecast_client_wait_remote(NULL, &written, 0) < 0);
  REFUSED(!tidecast_client_read(NULL, NULL, &kRange, 1));
  REFUSED(!tidecast_client_list(NULL, "", 0, NULL));
  REFUSED(!tidecast_client_find(NULL, NULL, "k*", NULL, 0, NULL, 0));
  REFUSED(!tidecast_client_changes(NULL, NULL));
  REFUSED(!tidecast_client_follow(NULL, NULL));
  REFUSED(!tidecast_client_mirror(NULL, NULL));
  REFUSED(tidecast_feed_next(NULL, 0, &event) < 0);
  REFUSED(tidecast_feed_copy(NULL, 0, 0, room, sizeof room) < 0);
  REFUSED(!tidecast_feed_cursor(NULL));
  REFUSED(!tidecast_feed_contents(NULL, NULL));
  REFUSED(!tidecast_feed_mirror(NULL));
  REFUSED(!tidecast_mirror_session(NULL));
  REFUSED(!tidecast_mirror_read(NULL, NULL, &kRange, 1));
  REFUSED(!tidecast_mirror_list(NULL, "", 0, NULL));
  REFUSED(tidecast_mirror_save(NULL) < 0);
  REFUSED(!tidecast_mirror_trouble(NULL));
  REFUSED(!tidecast_reading_copy(NULL, room, sizeof room));
  tidecast_reader_set_patience(NULL, 0);
  tidecast_write_clear(NULL);
}

/* As programs do that were built with an earlier header, with a later one, or carelessly. */
static void with_other_sizes(const char* servers) {
  struct {
    tidecast_client_options known;
    int64_t later;
  } options = {{.size = offsetof(tidecast_client_options, name), .servers = servers, .name = (char*)1}, 0};
  tidecast_client* client = tidecast_client_open(&options.known);
  assert(client && tidecast_client_last_request(client) < 0 && strstr(tidecast_error(), "name"));
  tidecast_client_close(client);

  options.known = (tidecast_client_options){.size = sizeof options, .servers = servers};
  assert((client = tidecast_client_open(&options.known)));
  tidecast_client_close(client);
  options.later = 1;
  assert(!tidecast_client_open(&options.known) && strstr(tidecast_error(), "lacks"));
  options.known.size = 0;
  assert(!tidecast_client_open(&options.known) && strstr(tidecast_error(), "size"));
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  with_no_object();
  with_other_sizes(argv[1]);
  const int64_t ever = TIDECAST_FOREVER;
  tidecast_client* client = OPEN_CLIENT(.servers = argv[1], .name = "c", .timeout_ms = ever,
                                        .silence_ms = ever, .read_timeout_ms = ever);
  tidecast_reader* reader = tidecast_reader_open(argv[2]);
  tidecast_write* write = tidecast_write_new();
  tidecast_feed* feed = tidecast_client_follow(client, FEED(.staleness_ms = ever));
  assert(client && reader && write && feed);

  REFUSED(!tidecast_reader_read_fields(reader, NULL, NULL, 1));
  REFUSED(!tidecast_client_read_records(client, NULL, &kNoKey, 1));
  REFUSED(!tidecast_mirror_read_fields(NULL, NULL, NULL, 0));
  REFUSED(!tidecast_reader_find_records(NULL, NULL, "k*", NULL, 0, NULL, 0));
  REFUSED(tidecast_write_fields(write, TIDECAST_PUT, "k", 1, NULL, 1) < 0);
  REFUSED(tidecast_write_bound(write, TIDECAST_AT_MOST_KEY, NULL, NULL) < 0);
  REFUSED(tidecast_client_declare(client, NULL, "INT", NULL) < 0);
  REFUSED(tidecast_client_adopt(client, "k", NULL, NULL) < 0);
  REFUSED(tidecast_client_drop_layout(NULL, "k", NULL) < 0);
  REFUSED(!tidecast_client_layouts(NULL));
  REFUSED(!tidecast_reader_read(reader, NULL, NULL, 1));
  REFUSED(!tidecast_client_read(client, NULL, &kNoRange, 1));
  REFUSED(!tidecast_reader_list(reader, NULL, 1, NULL));
  REFUSED(!tidecast_client_find(client, NULL, "k?*", &kNoKey, 1, NULL, 0));
  REFUSED(tidecast_reader_wait(reader, &kKey, NULL, 1, 0, &reading) < 0);
  REFUSED(tidecast_reader_wait(reader, &kKey, &kKey, 1, 0, NULL) < 0);
  REFUSED(tidecast_write_clause(write, TIDECAST_PUT, NULL, 1, 0, 0, "v", 1) < 0);
  REFUSED(tidecast_write_clause(write, TIDECAST_PUT, "k", 1, 0, 0, NULL, 1) < 0);
  REFUSED(!tidecast_client_write(client, NULL));
  REFUSED(tidecast_client_submit(NULL, write) < 0);
  REFUSED(!tidecast_client_changes(client, FEED(.prefixes = &kNoKey, .count = 1)));
  REFUSED(tidecast_client_sequence(client, NULL) < 0);
  REFUSED(tidecast_client_wait_remote(client, NULL, 0) < 0);
  REFUSED(tidecast_write_unchanged(write, "k", 1, NULL) < 0);

  tidecast_write_clause(write, TIDECAST_PUT, "k", 1, 0, 0, NULL, 0);
  written = tidecast_client_write(client, write)->sequence;
  REFUSED(tidecast_feed_next(feed, ever, NULL) < 0);
  REFUSED(tidecast_feed_copy(feed, 0, ever, NULL, 4096) < 0);
  assert(tidecast_feed_next(feed, ever, &event) == 1 && event->sequence.value == written.value);
  assert(tidecast_client_read(client, NULL, &kRange, 1));
  tidecast_reader_set_patience(reader, ever);
  assert(tidecast_reader_read(reader, &written, &kRange, 1)->refusal == TIDECAST_SERVED);
  assert(tidecast_reader_wait(reader, &kKey, &kKey, 1, ever, &reading) == 1);
  assert(tidecast_client_wait_remote(client, &written, ever) < 0 && strstr(tidecast_error(), "ALONE"));
  tidecast_feed_close(feed);
  tidecast_write_free(write);
  tidecast_reader_close(reader);
  tidecast_client_close(client);
}
