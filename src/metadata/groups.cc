// The root's side of the metadata groups.

#include "metadata/handlers.h"
#include "metadata/slots.h"

namespace stripeline::metadata {

absl::StatusOr<proto::SlotMap> GetSlotMap(const Reader& state,
                                          const proto::GetSlotMapRequest& /*request*/) {
  return state.GetOrDefault<proto::SlotMap>(kSlotMapKey);
}

absl::StatusOr<proto::GroupStatus> GetGroupStatus(const Reader& state,
                                                  const proto::GetGroupStatusRequest& /*request*/) {
  proto::GroupStatus status;
  *status.mutable_space() = state.GetSpace();
  status.set_slot_count(kSlotCount);
  status.set_deletes_frozen(state.AreDeletesFrozen());
  return status;
}

absl::StatusOr<proto::SyncGroupResponse> SyncGroup(Transaction& /*state*/,
                                                   const proto::SyncGroupRequest& /*request*/) {
  return absl::FailedPreconditionError("this root has no other groups");
}

}  // namespace stripeline::metadata
