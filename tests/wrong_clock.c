// Preloaded, it adds to the wall clock as many milliseconds as the link named by CLOCK_ERROR points to.
// libfaketime cannot be used together with jemalloc.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* now) {
  if (syscall(SYS_clock_gettime, clock, now) != 0) return -1;
  char error[24] = "";
  if (clock != CLOCK_REALTIME || readlink(getenv("CLOCK_ERROR"), error, sizeof error - 1) < 0) return 0;
  const long long nanoseconds = now->tv_sec * 1000000000LL + now->tv_nsec + atoll(error) * 1000000;
  *now = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
  return 0;
}
