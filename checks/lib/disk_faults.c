/* LD_PRELOAD library. While DISK_FAULT_FILE holds a count above 0 in its field sync_errno, the disk
 * fails that many writes, starting at the next write of both copies of a progress file. As in
 * SimulatedFile.persistPartially, a failed write garbles the 512-byte sectors that it covers, and
 * no other. The next fsync of the thread returns EIO. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct {
  volatile int unused, remaining_count;
}* control;
static volatile int has_started;
static __thread int has_failed_write;

__attribute__((constructor)) static void map_control_block(void) {
  const char* path = getenv("DISK_FAULT_FILE");
  int descriptor = path ? open(path, O_RDWR) : -1;
  if (descriptor >= 0) {
    control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  }
}

static void read_path(int descriptor, char* path, size_t capacity) {
  char link_path[64];
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  ssize_t size = readlink(link_path, path, capacity - 1);
  path[size > 0 ? size : 0] = 0;
}

ssize_t pwrite64(int descriptor, const void* buffer, size_t size, off64_t position) {
  char path[1024];
  if (!control || control->remaining_count <= 0) {
    return syscall(SYS_pwrite64, descriptor, buffer, size, position);
  }
  read_path(descriptor, path, sizeof path);
  if (strstr(path, "/storage.progress") && size == 8192) {
    has_started = 1;
  }
  if (!has_started || !strstr(path, "/data/")) {
    return syscall(SYS_pwrite64, descriptor, buffer, size, position);
  }
  off64_t start = position / 512 * 512, end = (position + size + 511) / 512 * 512;
  char* garbage =
      memset(aligned_alloc(4096, (end - start + 4095) / 4096 * 4096), 0xA5, end - start);
  syscall(SYS_pwrite64, descriptor, garbage, end - start, start);
  free(garbage);
  fprintf(stderr, "INJECTED failed write of file=%s at position=%ld with size=%zu\n",
          strrchr(path, '/') + 1, position, size);
  has_failed_write = 1;
  return size;
}

static int run_sync(long syscall_number, int descriptor) {
  if (!has_failed_write) {
    return syscall(syscall_number, descriptor);
  }
  has_failed_write = 0;
  control->remaining_count--;
  return errno = EIO, -1;
}
int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
