// Preloaded into a process, shifts its wall clock by the seconds that the file FAKE_CLOCK_FILE holds
// as a native 64-bit integer. libfaketime deadlocks while jemalloc initializes.

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* offset_s;

__attribute__((constructor)) static void MapOffset(void) {
  const int descriptor = open(getenv("FAKE_CLOCK_FILE"), O_RDONLY);
  offset_s = mmap(NULL, sizeof(*offset_s), PROT_READ, MAP_SHARED, descriptor, 0);
  if (offset_s == MAP_FAILED) abort();
  close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME && offset_s != NULL) now->tv_sec += *offset_s;
  return result;
}

int gettimeofday(struct timeval* now, void* time_zone) {
  const int result = (int)syscall(SYS_gettimeofday, now, time_zone);
  if (offset_s != NULL) now->tv_sec += *offset_s;
  return result;
}

time_t time(time_t* output) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (output != NULL) *output = now.tv_sec;
  return now.tv_sec;
}
