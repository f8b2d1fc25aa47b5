#pragma once

#include <cstdint>
#include <memory>
#include <stop_token>

#include "archiver/batch_run.h"
#include "archiver/leader_services.h"
#include "client/cluster_view.h"

namespace stripeline {

// Archives the *backlog*, the sealed blocks that were written as STANDARD_IA, whenever no job runs.
// It stores nothing: archived blocks drop out of the backlog's index. See journal/migration.md.
//
// Used from one event loop. It lives as long as the leadership.
class BacklogArchiver {
 public:
  BacklogArchiver(LeaderServices& services, const ClusterViewWatcher& watcher)
      : services_(services), watcher_(watcher) {}

  Task<void> RunForever();

  // Aborts the stripes in flight. No other starts until the result is destroyed. One caller at a
  // time.
  Task<Semaphore::Permit> Suspend();

  // Null unless stripes are being archived.
  const BatchRun* current_run() const { return run_.get(); }

 private:
  // Padding is permanent, so a round accepts it only as later blocks become unlikely.
  enum class Round : uint8_t {
    kNone,
    kByLocality,  // Leaves padded stripes for a later round.
    kByLength,    // Regroups their blocks by length, and leaves those that are still padded.
    kFinal,       // Archives every stripe that frees space.
  };

  Task<Round> WaitUntilDue();
  Task<proto::SpaceCounters> FetchSpace();
  Round ChooseRound(const proto::SpaceCounters& space, Duration wait_time) const;
  // Returns whether it has archived a block.
  Task<absl::StatusOr<bool>> ArchiveBacklog(Round round);

  LeaderServices& services_;
  const ClusterViewWatcher& watcher_;
  int64_t backlog_bytes_ = 0;
  TimePoint change_time_;                    // Of `backlog_bytes_`.
  Round unsuccessful_round_ = Round::kNone;  // The last since then that has archived nothing.
  Semaphore link_lock_{1};
  bool is_suspending_ = false;
  std::stop_source stop_source_;
  std::unique_ptr<BatchRun> run_;
};

}  // namespace stripeline
