/* A FUSE file that behaves like a block device with a volatile write cache. Attach a loop device to
 * it. Usage: volatile_disk MOUNT_FILE SIZE_MIB SEED. Each line of stdin is a command, and is
 * answered with one line: power N     loses power at the Nth next flush, or now if N is 0. All
 * later requests fail until "resume". errors P D  fails P per mille of the writes; with D=1 only
 * those that hold the store's data. delay MS    delays each flush.    resume   ends all faults.
 * status   only answers. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { BLOCK_BYTES = 4096, SECTOR_BYTES = 512 };
static char *image, **durable_blocks, request[(1 << 20) + 8192];
static long image_bytes, *dirty_indexes, dirty_count, flush_countdown, reverted_count,
    garbled_count, failed_count;
static int device, is_off, error_per_mille, fails_only_data, delay_millis;

static int holds_store_data(const char* bytes, long size) {
  return memmem(bytes, size, "node-", 5) || memmem(bytes, size, "mark", 4) ||
         memmem(bytes, size, "storage-", 8) || memmem(bytes, size, "layout-", 7);
}

static void flush_cache(void) {
  while (dirty_count > 0) {
    long index = dirty_indexes[--dirty_count];
    free(durable_blocks[index]);
    durable_blocks[index] = NULL;
  }
}

/* Reverts random sectors of the unflushed blocks. Only blocks of the store are garbled, because
 * file systems assume atomic sectors. */
static void lose_power(void) {
  int percent = (int[]){0, 10, 50, 50, 90, 100}[random() % 6], garbles = random() % 2,
      is_torn = random() % 2;
  for (long position = 0; position < dirty_count; position++) {
    long index = dirty_indexes[position];
    char* block = image + index * BLOCK_BYTES;
    int is_data = holds_store_data(block, BLOCK_BYTES), reverts = random() % 100 < percent;
    for (int offset = 0; offset < BLOCK_BYTES; offset += SECTOR_BYTES) {
      if (is_torn && is_data) {
        reverts = random() % 100 < percent;
      }
      if (reverts) {
        memcpy(block + offset, durable_blocks[index] + offset, SECTOR_BYTES);
        reverted_count++;
      }
      if (garbles && is_data && random() % 4) {
        for (int byte = 0; byte < SECTOR_BYTES; byte++) {
          block[offset + byte] = random();
        }
        garbled_count++;
      }
    }
  }
  flush_cache();
  is_off = 1;
  flush_countdown = 0;
}

static void send_reply(struct fuse_in_header* input, int error, void* body, size_t size) {
  struct fuse_out_header header = {sizeof header + size, -error, input->unique};
  if (writev(device, (struct iovec[]){{&header, sizeof header}, {body, size}}, 2) < 0 &&
      errno != ENOENT) {
    exit(1);
  }
}

static void handle_request(void) {
  if (read(device, request, sizeof request) < 0) {
    if (errno == ENODEV) {
      exit(0);
    }
    return;
  }
  struct fuse_in_header* input = (void*)request;
  void* body = input + 1;
  switch (input->opcode) {
    case FUSE_INIT: {
      struct fuse_init_out output = {.major = 7,
                                     .minor = 31,
                                     .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES,
                                     .max_write = 1 << 20,
                                     .max_pages = 256};
      return send_reply(input, 0, &output, sizeof output);
    }
    case FUSE_GETATTR: {
      struct fuse_attr_out output = {
          .attr_valid = 100000,
          .attr = {.ino = 1, .size = image_bytes, .mode = S_IFREG | 0600, .nlink = 1}};
      return send_reply(input, 0, &output, sizeof output);
    }
    case FUSE_OPEN: {
      struct fuse_open_out output = {.open_flags = FOPEN_DIRECT_IO};
      return send_reply(input, 0, &output, sizeof output);
    }
    case FUSE_READ: {
      struct fuse_read_in* range = body;
      long size = range->offset >= image_bytes                ? 0
                  : image_bytes - range->offset < range->size ? image_bytes - range->offset
                                                              : range->size;
      return send_reply(input, is_off ? EIO : 0, image + range->offset, is_off ? 0 : size);
    }
    case FUSE_WRITE: {
      struct fuse_write_in* range = body;
      char* bytes = (char*)(range + 1);
      if (is_off) {
        return send_reply(input, EIO, NULL, 0);
      }
      if (random() % 1000 < error_per_mille &&
          (!fails_only_data || holds_store_data(bytes, range->size))) {
        failed_count++;
        return send_reply(input, EIO, NULL, 0);
      }
      for (long index = range->offset / BLOCK_BYTES;
           index * BLOCK_BYTES < range->offset + range->size; index++) {
        if (!durable_blocks[index]) {
          durable_blocks[index] =
              memcpy(malloc(BLOCK_BYTES), image + index * BLOCK_BYTES, BLOCK_BYTES);
          dirty_indexes[dirty_count++] = index;
        }
      }
      memcpy(image + range->offset, bytes, range->size);
      struct fuse_write_out output = {range->size};
      return send_reply(input, 0, &output, sizeof output);
    }
    case FUSE_FSYNC:
      if (delay_millis) {
        usleep(1000 * delay_millis);
      }
      if (flush_countdown > 0 && --flush_countdown == 0) {
        lose_power();
      }
      flush_cache();
      return send_reply(input, is_off ? EIO : 0, NULL, 0);
    case FUSE_STATFS: {
      struct fuse_statfs_out output = {.st.bsize = 4096};
      return send_reply(input, 0, &output, sizeof output);
    }
    case FUSE_RELEASE:
    case FUSE_FLUSH:
      return send_reply(input, 0, NULL, 0);
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
      return;
    default:
      return send_reply(input, ENOSYS, NULL, 0);
  }
}

static void handle_command(void) {
  char line[100] = {0};
  if (read(0, line, sizeof line - 1) <= 0) {
    exit(0);
  }
  if (sscanf(line, "power %ld", &flush_countdown) == 1 && flush_countdown == 0 && !is_off) {
    lose_power();
  }
  sscanf(line, "errors %d %d", &error_per_mille, &fails_only_data);
  sscanf(line, "delay %d", &delay_millis);
  if (!strncmp(line, "resume", 6)) {
    is_off = error_per_mille = delay_millis = flush_countdown = 0;
  }
  printf("isOff=%d revertedSectors=%ld garbledSectors=%ld failedWrites=%ld\n", is_off,
         reverted_count, garbled_count, failed_count);
  fflush(stdout);
}

int main(int count, char** arguments) {
  image_bytes = atol(arguments[2]) << 20;
  srandom(atoi(arguments[3]));
  image = mmap(NULL, image_bytes, PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  durable_blocks = calloc(image_bytes / BLOCK_BYTES, sizeof(char*));
  dirty_indexes = calloc(image_bytes / BLOCK_BYTES, sizeof(long));
  char options[100];
  sprintf(options, "fd=%d,rootmode=100000,user_id=0,group_id=0,allow_other",
          device = open("/dev/fuse", O_RDWR | O_NONBLOCK));
  if (mount("volatile_disk", arguments[1], "fuse", 0, options)) {
    return perror("mount"), 1;
  }
  for (;;) {
    struct pollfd events[] = {{device, POLLIN}, {0, POLLIN}};
    poll(events, 2, -1);
    if (events[1].revents) {
      handle_command();
    }
    if (events[0].revents) {
      handle_request();
    }
  }
}
