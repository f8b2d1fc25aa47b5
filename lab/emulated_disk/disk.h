// The timing of a hard disk, as docs/lab.md specifies it.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <ostream>
#include <random>

namespace emulated_disk {

enum class Operation : uint8_t { kRead, kWrite, kCreate, kSync, kRename, kDelete };

// One served request, as written to the request log. emulated_disk.py reads this layout.
struct RequestRecord {
  double arrival_time = 0;  // Unix seconds, like the next two.
  double start_time = 0;
  double end_time = 0;
  float reply_lag_s = 0;  // From end_time until the reply: the emulator's own error.
  uint32_t byte_count = 0;
  uint16_t io_class = 0;
  Operation operation = Operation::kRead;
  uint8_t access_count = 0;
  uint32_t thread_id = 0;
};
static_assert(sizeof(RequestRecord) == 40);

struct DiskOptions {
  double access_s = 0;
  double bytes_per_s = 0;  // 0 is infinitely fast.
  uint64_t seed = 0;
};

// A read or write as the kernel delivers it: all of a system call, or one part of a large one.
struct Fragment {
  Operation operation;
  pid_t thread_id;
  uint64_t inode;
  uint64_t offset;
  uint64_t length;
  uint64_t max_end_offset;  // For a read, the size of the file.
};

// Serves requests one at a time, in order of arrival, and runs each `complete` when its request
// ends. While it is not delayed, it runs them at once and logs nothing.
class Disk {
 public:
  Disk(const DiskOptions& options, std::ostream& log);

  void SetDelayed(bool is_delayed) { is_delayed_ = is_delayed; }
  // Later requests take 1 / `factor` times as long.
  void SetSpeedFactor(double factor) { speed_factor_ = factor; }

  void SubmitAccess(Operation operation, pid_t thread_id, std::function<void()> complete);
  // The first fragment of a system call enters the queue with the length of the whole call. Only
  // the last one waits.
  void SubmitTransfer(const Fragment& fragment, std::function<void()> complete);

  // Completes the requests that have ended. Returns the seconds until the next one does.
  std::optional<double> CompleteRequests();

 private:
  struct Position {
    uint64_t inode;
    uint64_t offset;
    bool operator==(const Position&) const = default;
  };
  struct SplitCall {
    RequestRecord record;
    Position next_position;
    uint64_t end_offset;
  };
  struct Completion {
    RequestRecord record;
    std::function<void()> complete;
  };

  SplitCall StartCall(const Fragment& fragment);
  RequestRecord ReserveTime(Operation operation, pid_t thread_id, double arrival_time,
                            bool needs_access, uint64_t byte_count);

  const DiskOptions options_;
  std::ostream& log_;
  std::mt19937_64 random_;
  bool is_delayed_ = false;
  double speed_factor_ = 1;
  double busy_until_ = 0;
  std::optional<Position> head_position_;
  std::map<pid_t, SplitCall> split_calls_;
  std::multimap<double, Completion> completions_;  // By end time.
};

}  // namespace emulated_disk
