#pragma once

// The client's side of moving slots. A change goes to another group only after OBJECT_MOVED, which
// promises that the first never executes it. See journal/growth-while-serving.md.

#include <map>
#include <string_view>
#include <vector>

#include "client/conflicts.h"
#include "metadata/slots.h"

namespace stripeline {

template <typename Response>
bool IsMoved(const absl::StatusOr<Response>& response) {
  if constexpr (requires { response->outcome(); }) {
    return response.ok() && response->outcome() == proto::OBJECT_MOVED;
  } else {
    return false;
  }
}

// Follows the groups' slot maps until the group that `groups` names for each of `slots` has itself
// claimed it. Returns Unavailable if one has no owner at `deadline`.
Task<absl::Status> FindSlotOwners(MetaGroups& groups, std::vector<SlotIndex> slots,
                                  TimePoint deadline);

// As MetaGroups::Call. The keys may have several owners; then some may be deleted despite an error.
Task<ChangeResult> DeleteAtKeyOwners(MetaGroups& groups, proto::DeleteObjectsRequest request,
                                     Duration timeout);

// Sends a commit to the given group, as a new request each time.
using CommitSender = std::function<Task<ChangeResult>(GroupId)>;

// Calls `send` until the key's owner has answered `commit`, and ends conflicts. If the key has left
// the group of `commit.write_id`, the blocks stay there, and `commit` gets a new write of the owner
// that refers to them. The caller aborts only its own write, and may commit that again only after
// Aborted. Needs the slot map.
Task<ChangeResult> CommitAtKeyOwner(MetaGroups& groups, proto::CommitWriteRequest& commit,
                                    CommitSender send);

// Checks that the answers of several groups, each from its own snapshot, cover each slot once.
class SlotCoverage {
 public:
  // Adds the `owned_slots` of an answer. All answers of one group must have the same.
  void AddAnswer(GroupId group, std::string_view owned_slots);

  // Returns the slots that no group has answered for, or several, or one group at times.
  std::vector<SlotIndex> ListDoubtfulSlots() const;
  bool IsComplete() const;
  bool operator==(const SlotCoverage&) const = default;

 private:
  std::map<GroupId, SlotSet> slots_by_group_;  // Of each one's first answer.
  SlotSet changed_;
};

// Returns the first error of a group, if any.
Task<absl::StatusOr<SlotCoverage>> FetchSlotCoverage(MetaGroups& groups);

// Returns whether names may refer to the blocks of other groups. `map` is the root's.
bool HaveSlotsMoved(const proto::SlotMap& map);

}  // namespace stripeline
