/* Finds the holders of x, whose values are their accounts, through a client and a reader. usage: SERVERS
 * TABLE */
#include <assert.h>
#include <stdio.h>
#include <string.h>

#include "options.h"

static const tidecast_reading* find(tidecast_client* client, tidecast_reader* reader, const char* pattern,
                                    tidecast_bytes from) {
  const tidecast_bytes part = {"x", 1};
  return client ? tidecast_client_find(client, NULL, pattern, &part, 1, from.data, from.size)
                : tidecast_reader_find(reader, NULL, pattern, &part, 1, from.data, from.size);
}

static void report(tidecast_client* client, tidecast_reader* reader) {
  const tidecast_reading* page;
  tidecast_bytes from = {NULL, 0};
  int keys = 0, pages = 0;
  do {
    page = find(client, reader, "pos:*:?", from);
    assert(page && page->refusal == TIDECAST_SERVED);
    for (size_t at = 0; at < page->count; at += 2) {
      char key[32];
      from = page->values[at];
      assert(from.size == (size_t)sprintf(key, "pos:%04d:x", keys++) &&
             memcmp(from.data, key, from.size) == 0);
      assert(page->values[at + 1].size == 4 && memcmp(page->values[at + 1].data, key + 4, 4) == 0);
    }
    from = page->next;
    pages++;
  } while (from.size != 0);
  page = find(client, reader, "order:*:?", (tidecast_bytes){NULL, 0});
  assert(page && page->refusal == TIDECAST_NO_INDEX);
  printf("%d keys in %d pages, %.*s\n", keys, pages, (int)page->reason.size, page->reason.data);
}

int main(int argc, char** argv) {
  assert(argc == 3);
  report(OPEN_CLIENT(.servers = argv[1], .read_timeout_ms = 30000), NULL);
  tidecast_reader* reader = tidecast_reader_open(argv[2]);
  tidecast_reader_set_patience(reader, 30000000);
  report(NULL, reader);
}
