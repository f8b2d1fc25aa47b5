#pragma once

// The client's side of the changes that involve several metadata groups. metadata/conflicts.h
// describes the protocol.

#include <functional>
#include <string>

#include "client/meta_client.h"

namespace stripeline {

class MetaGroups;

using ChangeResult = absl::StatusOr<proto::ObjectChangeResponse>;
// Sends a change of an object to its group, as a new request each time.
using ChangeSender = std::function<Task<ChangeResult>()>;

// Calls `send` again after each OBJECT_CONFLICT, which it first ends. Returns Unavailable if they
// continue for kDefaultMetaTimeout. `bucket` must outlive the call.
Task<ChangeResult> RepeatAfterConflicts(MetaGroups& groups, const std::string& bucket,
                                        ChangeSender send);

// As above, for a `send` that commits `commit` in `group`. If its source is in another group, each
// call of `send` runs under an intent on that source, which this sets in `commit`. After
// OBJECT_SOURCE_CHANGED the write may still be open. Needs the slot map.
Task<ChangeResult> CommitWriteInGroup(MetaGroups& groups, GroupId group,
                                      proto::CommitWriteRequest& commit, ChangeSender send);

}  // namespace stripeline
