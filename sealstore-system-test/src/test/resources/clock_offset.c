/* With LD_PRELOAD, adds the native 64-bit seconds in CLOCK_OFFSET_FILE to a process's wall clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static const volatile int64_t *offset_seconds;

__attribute__((constructor)) static void map_offset_file(void) {
  read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offset_seconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (offset_seconds == MAP_FAILED) abort();
  close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = read_real_clock(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += *offset_seconds;
  return result;
}
