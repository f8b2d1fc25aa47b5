// Preloaded into a process, delays each fsync by the milliseconds that the file SLOW_SYNC_FILE
// holds in decimal. RocksDB's log uses fdatasync, which is not delayed.

#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  FILE* file = fopen(getenv("SLOW_SYNC_FILE"), "re");
  unsigned delay_ms = 0;
  if (file != NULL) {
    if (fscanf(file, "%u", &delay_ms) == 1) usleep(delay_ms * 1000);
    fclose(file);
  }
  return (int)syscall(SYS_fsync, descriptor);
}
