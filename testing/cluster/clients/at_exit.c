/* usage: at_exit TABLE. Makes calls during exit, after the destructors of what main()'s calls made. */
#include <stdio.h>
#include <stdlib.h>
#include <tidecast/tidecast.h>

static const char* table;

static void call_again(void) {
  puts(tidecast_error());
  tidecast_reader_open("/no/second/table/whose/name/is/a/good/deal/longer/than/that/of/the/first");
  puts(tidecast_error());
  /* As a reader does whose node is down. */
  for (int count = 0; count < 100; ++count) tidecast_reader_close(tidecast_reader_open(table));
}

int main(int argc, char** argv) {
  if (argc != 2 || atexit(call_again) != 0) return 2;
  table = argv[1];
  tidecast_reader_close(tidecast_reader_open(table));
  tidecast_reader_open("/no/first/table");
}
