#pragma once

#include <map>
#include <string>

#include "metadata/reader.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Checks the moves of slots. Until the first rollback, a slot has at most one owner, and a new
// owner has exactly the names that the last one had. Without faults, a handover takes under a
// second. At all times, no node deletes the file of a deleted block that another group's name
// needs.
class MoveInvariants {
 public:
  explicit MoveInvariants(World& world) : world_(world) {}

  // `after` holds a transaction's writes on top of `before`.
  void CheckTransaction(GroupId group, const metadata::Reader& before,
                        const BufferedTransaction& after);
  // Call it before `node` removes the file.
  void CheckDeletion(NodeId node, const std::string& copy_id);
  void RecordLastTargets() { has_last_targets_ = true; }

  // Returns what keeps the slots from being at rest at their targets, or nothing.
  std::string FindUnfinishedWork() const;

 private:
  struct Handover {
    SlotSet slots;
    std::map<std::string, std::string> names;
    TimePoint time;
  };

  void CheckNewSlots(GroupId group, const metadata::Reader& after, const SlotSet& slots);

  World& world_;
  std::map<GroupId, Handover> handovers_;  // By source: those of slots without an owner.
  bool has_last_targets_ = false;
};

}  // namespace stripeline::simulation
