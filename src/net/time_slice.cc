#include "net/time_slice.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace stripeline {
namespace {

// The first version of struct sched_attr. The kernel's header conflicts with the C library's.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

}  // namespace

void SetTimeSlice(Duration slice) {
  SchedulingAttributes attributes{};
  // A failure only costs latency.
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = std::chrono::nanoseconds(slice).count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace stripeline
