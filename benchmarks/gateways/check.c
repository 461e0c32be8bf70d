/* For benchmarks/bindings. usage: check SERVER TABLE CALLS < PLAN */
#include <stdio.h>
#include <stdlib.h>
#include <tidecast/tidecast.h>
#include <time.h>

typedef struct {
  long number;
  size_t size;
  char key[24];
} Account;

static long refused;

static long nanoseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static void expect(int holds) {
  if (holds) return;
  fprintf(stderr, "a wrong answer, or a failure: %s\n", tidecast_error());
  exit(1);
}

static long time_writes(tidecast_client* client, const Account* plan, long calls) {
  const tidecast_value one = {"used", TIDECAST_INTEGER, 1}, most = {"used", TIDECAST_INTEGER, 1L << 40};
  tidecast_write* write = tidecast_write_new();
  const long start = nanoseconds();
  for (long call = 0; call < calls || tidecast_client_pending(client) > 0; call++) {
    if (call < calls) {
      tidecast_write_clear(write);
      tidecast_write_fields(write, TIDECAST_ADD, plan[call].key, plan[call].size, &one, 1);
      tidecast_write_fields(write, TIDECAST_AT_MOST, plan[call].key, plan[call].size, &most, 1);
      expect(tidecast_client_submit(client, write) == 0);
    }
    if (call < 4000) continue;
    const tidecast_outcome* outcome = tidecast_client_next(client);
    expect(outcome && outcome->status == TIDECAST_APPLIED);
  }
  tidecast_write_free(write);
  return (nanoseconds() - start) / calls;
}

/* Through the reader, if there is one. */
static long time_reads(tidecast_client* client, tidecast_reader* reader, const Account* plan, long calls) {
  const long start = nanoseconds();
  for (const Account* three = plan; three < plan + calls; three++) {
    tidecast_field fields[3];
    for (int i = 0; i < 3; i++) fields[i] = (tidecast_field){{three[i].key, three[i].size}, "number"};
    const tidecast_reading* got = reader ? tidecast_reader_read_fields(reader, NULL, fields, 3)
                                         : tidecast_client_read_fields(client, NULL, fields, 3);
    expect(got != NULL);
    refused += got->refusal != TIDECAST_SERVED;
    for (int i = 0; i < 3 && got->refusal == TIDECAST_SERVED; i++) {
      const tidecast_value* value = &got->records->fields[i];
      expect(value->type == TIDECAST_INTEGER && value->number == three[i].number);
    }
  }
  return (nanoseconds() - start) / calls;
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const long calls = atol(argv[3]);
  Account* plan = calloc(calls + 2, sizeof *plan);
  for (Account* each = plan; each < plan + calls + 2; each++) {
    expect(scanf("%ld", &each->number) == 1);
    each->size = snprintf(each->key, sizeof each->key, "account:%ld", each->number);
  }
  const tidecast_client_options options = {sizeof options, .servers = argv[1], .name = "c"};
  tidecast_client* client = tidecast_client_open(&options);
  tidecast_reader* reader = tidecast_reader_open(argv[2]);
  expect(client && reader);
  const long write = time_writes(client, plan, calls);
  const long local = time_reads(client, reader, plan, calls);
  const long remote = time_reads(client, NULL, plan, calls / 100);
  printf("C      %6ld %6ld %6ld  %ld\n", write, local, remote, refused);
}
