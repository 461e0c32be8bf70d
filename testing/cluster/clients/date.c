/* Preloaded, it shifts the date by the seconds that the file $DATE_SHIFT holds, as 8 bytes. If the next
   8 are not zero, it shifts only that of the process with that id. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*next)(clockid_t, struct timespec*);
static const volatile long* shift;

__attribute__((constructor)) static void map_shift(void) {
  const int file = open(getenv("DATE_SHIFT"), O_RDONLY | O_CLOEXEC);
  shift = mmap(NULL, 2 * sizeof *shift, PROT_READ, MAP_SHARED, file, 0);
  if (shift == MAP_FAILED) abort();
  close(file);
  next = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!next) map_shift(); /* Another library's constructor may ask first. */
  const int result = next(clock, time);
  if (clock == CLOCK_REALTIME && (shift[1] == 0 || shift[1] == getpid())) time->tv_sec += *shift;
  return result;
}
