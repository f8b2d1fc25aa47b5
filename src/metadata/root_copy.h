#pragma once

// Every group other than the root keeps a copy of the root's nodes, racks, buckets, access keys and
// job IDs in its own log, with the archiver's epoch and the freeze. So its transactions read one
// store, and go on while the root is down. Its writer updates the copy by SyncGroup; see
// meta/root_link.h, and Reader::RequireCurrentRoot for requests that the copy's lag would mislead.
//
// A group has its own value of these fields of a NodeRecord: `reconciled`, `awaits_reconcile`,
// `awaits_comparison`, and the drained modes. What the root must learn waits in an outbox.

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns FailedPrecondition if `state` has data that a member of `group` must not serve: that of
// another group or, for a root, of more groups than `group_count`.
absl::Status CheckStoreGroup(const Reader& state, GroupId group, GroupId group_count);

// Returns Unavailable until the copy is whole, and from the start of a recovery in this group until
// the root has followed it.
absl::Status CheckRootCopyIsUsable(const Reader& state);

// Fills all fields that come from the store.
proto::SyncGroupRequest MakeSyncRequest(const Reader& state, GroupId group);

// Returns false if the sync must be repeated: the copy has changed since `request`, or one
// transaction cannot do all. Writes nothing if the root has not changed.
absl::StatusOr<bool> ApplySyncResponse(Transaction& state, const proto::SyncGroupRequest& request,
                                       const proto::SyncGroupResponse& response);

// Call it before a transaction stores `node`. Outside the root, it passes a resumed drain and a
// request to reconcile on to the root.
void NoteNodeChange(Transaction& state, const proto::NodeRecord& node);

}  // namespace stripeline::metadata
