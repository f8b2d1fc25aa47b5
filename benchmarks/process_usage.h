#pragma once

// The resources that another process on this machine has used.

#include <absl/strings/str_cat.h>
#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>

#include "base/clock.h"
#include "base/status.h"

namespace stripeline {

inline double GetCpuSeconds(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  STRIPELINE_CHECK(clock_getcpuclockid(process, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return ToSeconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

inline uint64_t GetPeakMemoryKib(pid_t process) {
  std::ifstream file(absl::StrCat("/proc/", process, "/status"));
  for (std::string word; file >> word && word != "VmHWM:";) {
  }
  uint64_t kib = 0;
  file >> kib;
  return kib;
}

}  // namespace stripeline
