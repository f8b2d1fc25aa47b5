#include "disk.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "caller.h"

namespace emulated_disk {
namespace {

constexpr double kMinAccessFactor = 0.25;
constexpr double kMaxAccessFactor = 1.75;
// The kernel splits a call after 256 pages or vector segments, so a shorter fragment is a whole
// call unless its segments average under 512 bytes.
constexpr uint64_t kMinSplitBytes = 256 * 512;

double GetTime() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace

Disk::Disk(const DiskOptions& options, std::ostream& log)
    : options_(options), log_(log), random_(options.seed) {}

void Disk::SubmitAccess(Operation operation, pid_t thread_id, std::function<void()> complete) {
  if (!is_delayed_) return complete();
  head_position_.reset();
  const RequestRecord record = ReserveTime(operation, thread_id, GetTime(), true, 0);
  completions_.emplace(record.end_time, Completion{record, std::move(complete)});
}

void Disk::SubmitTransfer(const Fragment& fragment, std::function<void()> complete) {
  const auto earlier = split_calls_.extract(fragment.thread_id);
  if (!is_delayed_ || fragment.offset >= fragment.max_end_offset) return complete();
  const bool is_continuation =
      earlier && earlier.mapped().next_position == Position{fragment.inode, fragment.offset};
  SplitCall call = is_continuation ? earlier.mapped() : StartCall(fragment);
  call.next_position.offset += fragment.length;
  if (call.next_position.offset < call.end_offset) {
    split_calls_.emplace(fragment.thread_id, call);
    return complete();
  }
  completions_.emplace(call.record.end_time, Completion{call.record, std::move(complete)});
}

Disk::SplitCall Disk::StartCall(const Fragment& fragment) {
  const double arrival_time = GetTime();
  uint64_t length = fragment.length;
  if (length >= kMinSplitBytes && fragment.offset + length < fragment.max_end_offset) {
    length = std::max(length, GetSystemCallLength(fragment.thread_id).value_or(0));
  }
  const Position start{fragment.inode, fragment.offset};
  const uint64_t end_offset = std::min(start.offset + length, fragment.max_end_offset);
  const bool needs_access = std::exchange(head_position_, {{start.inode, end_offset}}) != start;
  return {ReserveTime(fragment.operation, fragment.thread_id, arrival_time, needs_access,
                      end_offset - start.offset),
          start, end_offset};
}

RequestRecord Disk::ReserveTime(Operation operation, pid_t thread_id, double arrival_time,
                                bool needs_access, uint64_t byte_count) {
  double service_s = options_.bytes_per_s > 0 ? byte_count / options_.bytes_per_s : 0;
  if (needs_access) {
    service_s += options_.access_s *
                 std::uniform_real_distribution(kMinAccessFactor, kMaxAccessFactor)(random_);
  }
  const double start_time = std::max(arrival_time, busy_until_);
  busy_until_ = start_time + service_s / speed_factor_;
  return {.arrival_time = arrival_time,
          .start_time = start_time,
          .end_time = busy_until_,
          .byte_count = static_cast<uint32_t>(byte_count),
          .io_class = GetIoClass(thread_id),
          .operation = operation,
          .access_count = needs_access,
          .thread_id = static_cast<uint32_t>(thread_id)};
}

std::optional<double> Disk::CompleteRequests() {
  while (!completions_.empty()) {
    const double remaining_s = completions_.begin()->first - GetTime();
    if (remaining_s > 0) return remaining_s;
    auto [record, complete] = std::move(completions_.extract(completions_.begin()).mapped());
    record.reply_lag_s = static_cast<float>(-remaining_s);
    complete();
    log_.write(reinterpret_cast<const char*>(&record), sizeof(record));
  }
  return std::nullopt;
}

}  // namespace emulated_disk
