/* usage: gateway TABLE CORE. Reads the key k until SIGTERM, and then prints its longest read. */
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <tidecast/tidecast.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t last_signal;
static void on_signal(int number) { last_signal = number; }

static double now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  alarm(90);
  signal(SIGTERM, on_signal);
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(atoi(argv[2]), &core);
  const struct sched_param priority = {1};
  if (sched_setaffinity(0, sizeof core, &core) || sched_setscheduler(0, SCHED_FIFO, &priority) ||
      mlockall(MCL_CURRENT | MCL_FUTURE))
    return perror("gateway"), 2;

  double began = now_ms(), longest = 0;
  tidecast_reader* reader = tidecast_reader_open(argv[1]);
  if (!reader) return puts(tidecast_error()), 2;
  printf("opened in %.1f ms\n", now_ms() - began);
  tidecast_reader_set_patience(reader, 0);
  const tidecast_range key = {{"k", 1}, 0, TIDECAST_WHOLE};
  for (int was_served = 0; !last_signal;) {
    began = now_ms();
    const tidecast_reading* reading = tidecast_reader_read(reader, NULL, &key, 1);
    const double took = now_ms() - began;
    if (took > longest) longest = took;
    const int is_served = reading->refusal == TIDECAST_SERVED;
    if (is_served && (reading->values[0].size != 1 || reading->values[0].data[0] != 'v')) abort();
    if (is_served && !was_served) puts("served"), fflush(stdout);
    was_served = is_served;
  }
  printf("longest read %.2f ms\n", longest);
}
