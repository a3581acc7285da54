/* CLOCK_OFFSET_FILE holds two 64-bit numbers of seconds. The first is added to CLOCK_REALTIME, and
 * the second is subtracted from CLOCK_MONOTONIC, as after a suspension of the machine. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define MIN_REALTIME_SECONDS 1000000000

static volatile struct {
  int64_t error_seconds;
  int64_t suspended_seconds;
}* offsets;

__attribute__((constructor)) static void map_offset_file(void) {
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offsets = mmap(NULL, sizeof(*offsets), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real_clock_gettime)(clockid_t, struct timespec*);
  if (!real_clock_gettime) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int result = real_clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME && offsets) {
    time->tv_sec += offsets->error_seconds;
  } else if (clock == CLOCK_MONOTONIC && offsets) {
    time->tv_sec -= offsets->suspended_seconds;
  }
  return result;
}

/* The kernel compares the deadline with the unchanged monotonic clock. */
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const struct timespec* deadline) {
  static int (*real_wait)(pthread_cond_t*, pthread_mutex_t*, const struct timespec*);
  if (!real_wait) {
    real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  }
  struct timespec real_deadline = *deadline;
  if (offsets && deadline->tv_sec < MIN_REALTIME_SECONDS) {
    real_deadline.tv_sec += offsets->suspended_seconds;
  }
  return real_wait(condition, mutex, &real_deadline);
}
