// Preloaded into nodes by slowed.py. A node's first loop sleeps, as busy time, until its work has taken
// several times as long. It pays that debt when it reads the clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>

enum { kSlotBytes = 64, kFileBytes = 65536 };
enum { kSecond = 1000000000, kLookEvery = 40000, kShortestNap = 400000, kMostCredit = 5000000 };

// This node's part of the file that it shares with the script. Times are in nanoseconds.
static volatile struct {
  double factor;
  long idle, idle_since, work;
}* slot;
static int (*real_clock)(clockid_t, struct timespec*);
static int (*real_wait)(int, struct epoll_event*, int, int);
static __thread __attribute__((tls_model("initial-exec"))) long is_loop, just_woke, looked_at, used, debt;

static long read_clock(clockid_t clock) {
  struct timespec time;
  real_clock(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// A node's data folder ends in its number.
__attribute__((constructor)) static void find_slot(int argc, char** argv) {
  for (int i = 2; i + 1 < argc && strcmp(argv[1], "node") == 0; ++i) {
    if (strcmp(argv[i], "--data") != 0) continue;
    char* file =
        mmap(0, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("SLOW_FILE"), O_RDWR), 0);
    slot = (void*)(file + kSlotBytes * atoi(strrchr(argv[i + 1], '-') + 1));
  }
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!real_clock) real_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = real_clock(clock, time);
  if (!is_loop || clock != CLOCK_MONOTONIC) return status;
  const long now = time->tv_sec * kSecond + time->tv_nsec;
  if (just_woke) {  // A nap here would pass for idle time.
    just_woke = 0;
    looked_at = now - kLookEvery / 2;
  }
  if (now - looked_at < kLookEvery) return status;
  const long work = read_clock(CLOCK_THREAD_CPUTIME_ID) - used;
  debt += work * (slot->factor - 1);
  slot->work += work;
  used += work;
  looked_at = now;
  if (debt < kShortestNap) return status;
  nanosleep(&(struct timespec){debt / kSecond, debt % kSecond}, 0);
  looked_at = read_clock(CLOCK_MONOTONIC);
  debt -= looked_at - now;
  if (debt < -kMostCredit) debt = -kMostCredit;
  used = read_clock(CLOCK_THREAD_CPUTIME_ID);
  return real_clock(clock, time);
}

int epoll_wait(int poller, struct epoll_event* events, int most, int timeout) {
  if (!real_wait) real_wait = dlsym(RTLD_NEXT, "epoll_wait");
  if (slot && real_clock && !is_loop) {
    char name[16] = "";
    prctl(PR_GET_NAME, name);
    is_loop = strcmp(name, "lane-0") == 0;
    if (is_loop) prctl(PR_SET_TIMERSLACK, 1);
    used = read_clock(CLOCK_THREAD_CPUTIME_ID);
  }
  if (!is_loop || timeout == 0) return real_wait(poller, events, most, timeout);
  const long began = slot->idle_since = read_clock(CLOCK_MONOTONIC);
  const int count = real_wait(poller, events, most, timeout);
  slot->idle_since = 0;
  slot->idle += read_clock(CLOCK_MONOTONIC) - began;
  just_woke = 1;
  return count;
}
