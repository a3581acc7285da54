/* Adds the 64-bit number of seconds in the file CLOCK_OFFSET_FILE to CLOCK_REALTIME of one process.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t* offset_seconds;

__attribute__((constructor)) static void map_offset_file(void) {
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offset_seconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real_clock_gettime)(clockid_t, struct timespec*);
  if (!real_clock_gettime) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int result = real_clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME && offset_seconds) {
    time->tv_sec += *offset_seconds;
  }
  return result;
}
