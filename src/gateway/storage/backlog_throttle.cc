#include "gateway/storage/backlog_throttle.h"

#include <utility>

#include "coding/reed_solomon.h"
#include "net/run_on_executor.h"
#include "placement/placement.h"
#include "topology/free_space.h"

namespace stripeline::gateway {
namespace {

// The free space stays this many times the backlog.
constexpr double kFreeSpaceFactor = 2;
// A write or a delete takes up to this long to reach the view, through heartbeats and the root.
constexpr Duration kReportDelay = 2s;
constexpr Duration kPollInterval = 50ms;
// Less than the read timeout of most clients, so that they see the cause.
constexpr Duration kStallTimeout = 50s;

}  // namespace

Task<absl::StatusOr<BacklogThrottle::Ticket>> BacklogThrottle::AdmitUpload(uint64_t size) {
  return RunOnExecutor(cluster_.executor(), WaitForSpace(size));
}

Task<absl::StatusOr<BacklogThrottle::Ticket>> BacklogThrottle::WaitForSpace(uint64_t size) {
  const Semaphore::Permit lock = co_await queue_lock_.Acquire();
  for (bool is_counted = false;; co_await Sleep(kPollInterval)) {
    const Topology& topology = cluster_.watcher().topology();
    const proto::SpaceCounters& space = cluster_.watcher().view().space();
    const uint64_t free_bytes = SumFreeBytes(topology);
    const double headroom_bytes = static_cast<double>(free_bytes) -
                                  (kFreeSpaceFactor * static_cast<double>(space.backlog_bytes()));
    // A load balancer gives each gateway about as many uploads.
    const auto added_bytes = static_cast<double>(size + (unreported_bytes_ * gateway_count_));
    if (headroom_bytes >= (kReplicaCount + kFreeSpaceFactor) * added_bytes) break;
    const TimePoint now = Clock::now();
    // Each group keeps the blocks that do not fill a stripe.
    if (std::cmp_greater(space.backlog_block_count(),
                         (kDataPieceCount - 1) * meta_.group_count())) {
      backlog_time_ = now;
    }
    const bool can_free_space = now - backlog_time_ < 2 * kReportDelay;
    if (topology.node_count() < kStripePieceCount || (unreported_bytes_ == 0 && !can_free_space)) {
      break;
    }
    if (can_free_space && !std::exchange(is_counted, true)) delayed_uploads_.Increment();
    if (!std::exchange(is_blocked_, true) || !can_free_space ||
        headroom_bytes > last_headroom_bytes_) {
      progress_time_ = now;
    }
    last_headroom_bytes_ = headroom_bytes;
    if (now - progress_time_ > kStallTimeout) {
      co_return absl::ResourceExhaustedError(
          absl::StrFormat("STANDARD_IA uploads wait for archival, which has freed no space for %s: "
                          "backlog_bytes=%d free_bytes=%d; see `stripeline archive status`",
                          FormatDuration(now - progress_time_), space.backlog_bytes(), free_bytes));
    }
  }
  is_blocked_ = false;
  unreported_bytes_ += size;
  co_return Ticket(this, [size](BacklogThrottle* self) {
    Spawn(self->cluster_.executor(), self->ForgetUpload(size));
  });
}

Task<void> BacklogThrottle::ForgetUpload(uint64_t size) {
  co_await Sleep(kReportDelay);
  unreported_bytes_ -= size;
}

}  // namespace stripeline::gateway
