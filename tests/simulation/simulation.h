#pragma once

// Deterministic simulation of a cluster under faults.
//
// The product's own code runs unchanged: the metadata state machine and failure detector, leader
// election, node leases, the batch engine with its planner and link ledger, plan compilation, the
// commit protocol, reclaim, and the choice of repair steps. This directory supplies what does I/O:
// the network, disks, clocks, and the loops that drive that code. The replicated log is one
// linearizable store that can be unreachable and leave outcomes unknown; models/ checks its inside.

#include <cstdint>
#include <map>
#include <string>

namespace stripeline::simulation {

// Mistakes that the invariants must catch, each in one of the simulated drivers.
enum class PlantedBug : uint8_t {
  kNone,
  kDeleteParityAfterTimeout,  // Treats an unanswered commit as an abort.
  kDeleteSparesBeforeCommit,
  kAcknowledgeBeforeSync,
  kSkipFingerprintCheck,   // Commits with the expected parity fingerprints, not the reported ones.
  kReuseCapacityAtOnce,    // Does not wait for the lease of a silent node to expire.
  kIgnoreRetransmissions,  // Waits for that lease, but not for the kernel's retransmissions.
  kRetryAsNewRequest,      // Gives each retry of a metadata call a fresh request ID.
  kNeverAbortAttempts,
  kTakeOverUnexpiredLease,  // A standby waits only half of the leadership duration.
};

struct Outcome {
  std::string violation;  // Empty if every invariant held and the cluster converged.
  uint64_t trace_hash = 0;
  std::map<std::string, uint64_t> event_counts;
};

// Runs the schedule of `seed`. A pure function, safe to call from several threads.
Outcome RunSchedule(uint64_t seed, PlantedBug bug = PlantedBug::kNone);

}  // namespace stripeline::simulation
