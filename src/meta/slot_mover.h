#pragma once

#include <optional>
#include <string>

#include "meta/background_writer.h"
#include "metadata/slot_moves.h"

namespace stripeline {

// Moves this group's slots to their targets (metadata/slot_moves.h). All progress is in the store,
// so any later writer continues. `writer` must outlive it.
class SlotMover {
 public:
  explicit SlotMover(BackgroundWriter& writer) : writer_(writer) {}

  Task<void> MoveSlotsForever();
  Task<void> PurgeNamesForever();

 private:
  // The witness round of one move.
  struct Witness {
    std::string move_id;
    std::optional<TimePoint> end_time;
    bool is_complete = false;
  };

  Task<absl::Status> RunPurgeStep();
  Task<absl::Status> RunMoveStep();
  Task<absl::Status> SendRequest(const proto::OutgoingMove& move,
                                 const proto::ImportNamesRequest& request);
  Task<absl::StatusOr<metadata::NameBatch>> ReadNextBatch(const proto::OutgoingMove& move);
  // The destination has applied the stored batch of `move`. `batch` is the next one, if it has been
  // read already.
  Task<absl::Status> StoreNextBatch(const proto::OutgoingMove& move,
                                    std::optional<metadata::NameBatch> batch);
  Task<absl::Status> AdvanceWitnessRound(const proto::OutgoingMove& move);
  Task<absl::Status> HandOverSlots(const proto::OutgoingMove& move);

  BackgroundWriter& writer_;
  Witness witness_;
};

}  // namespace stripeline
