// Preloaded into a node. Operation number $FAIL_AT on a file in the folder $FAIL_IN gives EIO, and is logged.
// So does every read of the file $UNREADABLE, if that is set.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails_path(const char* path) {
  static atomic_int count;
  if (strstr(path, getenv("FAIL_IN")) != path || ++count != atoi(getenv("FAIL_AT"))) return 0;
  fprintf(stderr, "injected a failure at %s\n", path);
  errno = EIO;
  return 1;
}

static int is_unreadable(const char* path) {
  const char* unreadable = getenv("UNREADABLE");
  if (!unreadable || strcmp(path, unreadable) != 0) return fails_path(path);
  errno = EIO;
  return 1;
}

static int path_of_fd(int fd, int (*test)(const char*)) {
  char link[32], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && test(path);
}

static int fails_fd(int fd) { return path_of_fd(fd, fails_path); }

#define WRAP(type, name, fails, parameters, arguments) \
  type name parameters { return (fails) ? -1 : ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments; }

WRAP(int, open, fails_path(path), (const char* path, int flags, int mode), (path, flags, mode))
WRAP(int, openat, fails_path(path), (int at, const char* path, int flags, int mode), (at, path, flags, mode))
WRAP(int, stat, fails_path(path), (const char* path, void* into), (path, into))
WRAP(int, access, fails_path(path), (const char* path, int mode), (path, mode))
WRAP(int, unlink, fails_path(path), (const char* path), (path))
WRAP(int, fstat, fails_fd(fd), (int fd, void* into), (fd, into))
WRAP(int, fsync, fails_fd(fd), (int fd), (fd))
WRAP(int, fdatasync, fails_fd(fd), (int fd), (fd))
WRAP(int, unlinkat, fails_fd(at), (int at, const char* name, int flags), (at, name, flags))
WRAP(ssize_t, pread, path_of_fd(fd, is_unreadable), (int fd, void* into, size_t size, off_t at),
     (fd, into, size, at))
WRAP(ssize_t, pwrite, fails_fd(fd), (int fd, const void* from, size_t size, off_t at), (fd, from, size, at))
