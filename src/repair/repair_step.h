#pragma once

// Decides what a group needs next. Repair, drain and compaction are the same loop: look the group
// up, choose a step, run it, commit it, and start again until there is no step left.

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "archival/plan_compiler.h"
#include "placement/placement.h"
#include "planning/planner.h"
#include "proto/node.pb.h"
#include "repair/protection_group.h"
#include "repair/salvage.h"
#include "repair/source_selection.h"

namespace stripeline {

// Borrowed for the duration of a call.
struct RepairContext {
  PlanningContext planning;
  const ReplicaPlacer* placer = nullptr;
  // Nodes whose live copies are replaced. Other unavailable copies are waited for.
  std::set<NodeId> lost_nodes;
  // Nodes that must not receive copies, such as those on which an earlier step failed.
  std::vector<NodeId> excluded_nodes;
  // Of the group's failed transfers, oldest first.
  std::vector<SuspectSet> suspect_sets;
  const SlowNodeTable* slow_nodes = nullptr;
  // What the group's kAdopt and kScan steps have found. These copies are not verified again.
  IntactRanges intact_ranges;
  // False for a disk that is readable only because it failed by turning read-only.
  std::function<bool(NodeId, DiskIndex)> is_disk_serving = [](NodeId, DiskIndex) { return true; };
  bool are_deletes_frozen = false;  // No copy is then dropped without a replacement.
  // Whether a damaged copy is verified when no other step is possible, as for lack of room.
  bool allows_fallback_adoption = true;
  // Also the source of seeds.
  std::function<RawId()> generate_id = RawId::Generate;
};

// A stored copy, with what its block record says about its contents.
struct ExpectedCopy {
  proto::SourceCopy source;
  std::string fingerprint;
};

struct RepairStep {
  enum class Kind : uint8_t {
    kCopy,             // Run `plan`, then commit.
    kDecode,           // Likewise.
    kSalvage,          // Likewise.
    kScan,             // Only list the intact ranges of `adopted_copy`, a damaged copy.
    kAdopt,            // Verify `adopted_copy`, a spare or damaged copy, then commit it as live.
    kDrop,             // Commit only: drop copies that are no longer needed.
    kStartCompaction,  // SetCompacting.
    kRetireStripe,     // RetireStripe.
  };

  // Returns the request that lists the plan's output copies.
  proto::OpenAttemptsRequest MakeOpenRequest(uint64_t epoch) const;

  // Returns the commit, given the reports of the plan or of the verification.
  proto::CommitRepairRequest MakeCommit(uint64_t epoch,
                                        std::span<const proto::VerifiedCopy> reports) const;

  Kind kind = Kind::kDrop;
  Plan plan;
  PlanBindings bindings;  // Without get_address.
  ExpectedCopy adopted_copy;
  NodeId adopted_node = kNoNode;
  proto::CommitRepairRequest commit;  // Without the epoch and the added copies.
};

const char* GetStepName(RepairStep::Kind kind);

// Returns the next step, or nullopt if there is nothing to do now. Returns Unavailable if too few
// copies are readable, or ResourceExhausted if no node can take a copy.
absl::StatusOr<std::optional<RepairStep>> ChooseRepairStep(const ProtectionGroup& group,
                                                           const RepairContext& context);

proto::SetCompactingRequest MakeCompactingRequest(uint64_t epoch, const std::string& stripe_id,
                                                  bool is_compacting);
proto::RetireStripeRequest MakeRetireRequest(uint64_t epoch, const std::string& stripe_id);

ExpectedCopy MakeExpectedCopy(const proto::BlockRecord& block, const std::string& copy_id);

proto::ParityManifest MakeParityManifest(const ProtectionGroup& group,
                                         const proto::BlockRecord& parity);

}  // namespace stripeline
