// Preloaded into a node. While the file $HANG exists, nothing is cached, and the reads of searches hang.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_failing(void) { return access(getenv("HANG"), F_OK) == 0; }

ssize_t pread(int fd, void* into, size_t size, off_t at) {
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  if (strcmp(thread, "read") == 0 && is_failing()) {
    fputs("a read hangs\n", stderr);
    while (is_failing()) usleep(100000);
  }
  return ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(fd, into, size, at);
}

ssize_t preadv2(int fd, const struct iovec* into, int count, off_t at, int flags) {
  if (!is_failing()) return ((typeof(&preadv2))dlsym(RTLD_NEXT, "preadv2"))(fd, into, count, at, flags);
  errno = EAGAIN;
  return -1;
}
