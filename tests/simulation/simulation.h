#pragma once

// Deterministic simulation of a cluster under faults.
//
// The product's archiver role, its metadata service, fsck and the storage side of its gateway run
// unchanged, on this directory's clocks, timers and RPC transport. Nodes and their disks are
// simulated. Each replicated log is one linearizable store that can be unreachable, leave
// outcomes unknown and go back in time; models/ checks its inside.

#include <cstdint>
#include <map>
#include <string>

namespace stripeline::simulation {

// Mistakes that the invariants must catch.
enum class PlantedBug : uint8_t {
  kNone,
  kDeleteParityAfterTimeout,  // Treats a commit that is still in flight as an abort.
  kDeleteSparesBeforeCommit,
  kAcknowledgeBeforeSync,
  kSkipFingerprintCheck,   // Commits with the expected parity fingerprints, not the reported ones.
  kSendAfterLease,         // A node takes its lease to be longer than the leader does.
  kIgnoreRetransmissions,  // A paused node retransmits for longer than the leader waits.
  kRetryAsNewRequest,      // Gives each retry of a metadata call a fresh request ID.
  kNeverAbortAttempts,
  kNeverPurgeCopies,
  kExceedGrantedRate,
  kLeadAfterDeposition,     // A leader takes a refused renewal for an accepted one.
  kTakeOverUnexpiredLease,  // A standby waits only a fraction of the leadership duration.
  // These need rollbacks.
  kSkipQuarantine,
  kIgnoreDeleteConditions,
  kIgnoreHeartbeatGaps,  // A node claims that it would have noticed any rollback.
  kExpireAsClientAbort,  // Takes the expiry of an upload to be as certain as its client's abort.
  // These need several groups.
  kRemoveIntentWithoutAbort,  // A writer does not end the copies whose intents it removes.
  kSkipEmptinessCheck,        // A bucket's deletion relies on the listing before it was closed.
  kListRootOnly,
  // These need moves.
  kDropLastBatch,  // The changes since the last but one batch are lost.
  kApplyBatchOutOfOrder,
  kTakeBackCompleteMove,
  kIgnoreSlotCoverage,  // A listing takes each answer to cover the group's first slots.
  kDropForeignReleases,
  kReleaseMovedExtents,  // A source releases the blocks of the names that it has given away.
};

struct ScheduleOptions {
  bool has_rollbacks = false;  // The metadata is restored from a backup, or rolled back.
  bool has_moves = false;      // Slots move between the groups.
  uint32_t group_count = 1;    // Of the metadata.
  bool has_lifecycle = false;  // Objects of another bucket expire and are undeleted.
  PlantedBug bug = PlantedBug::kNone;
};

struct Outcome {
  std::string violation;  // Empty if every invariant held and the cluster converged.
  uint64_t trace_hash = 0;
  std::map<std::string, uint64_t> event_counts;
};

// Runs the schedule of `seed`. Call it once in a program.
Outcome RunSchedule(uint64_t seed, const ScheduleOptions& options);

}  // namespace stripeline::simulation
