/* usage: cursors SERVER TABLE PLACE SEAL. Goes on with a listing, over RESP and locally, and prints each
 * fate. */
#include <stdio.h>
#include <stdlib.h>

#include "options.h"

static void print(const tidecast_reading* page) {
  if (page->refusal == TIDECAST_SERVED) puts("served");
  if (page->refusal == TIDECAST_INVALID)
    printf("%.*s %zu\n", (int)page->reason.size, page->reason.data, page->count);
}

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  const tidecast_cursor cursor = {strtoull(argv[3], NULL, 10), strtoull(argv[4], NULL, 10)};
  tidecast_client* client = OPEN_CLIENT(.servers = argv[1], .name = "c");
  tidecast_reader* reader = tidecast_reader_open(argv[2]);
  tidecast_reader_set_patience(reader, 10000000);
  const tidecast_reading* page = NULL;
  do page = tidecast_client_list(client, "position:", 9, &cursor);
  while (page->refusal == TIDECAST_STALE);
  print(page);
  print(tidecast_reader_list(reader, "position:", 9, &cursor));
  tidecast_reader_close(reader);
  tidecast_client_close(client);
}
