#pragma once

// Two operations span metadata groups, and each leaves a marker that stops conflicting changes:
//
// - A copy from another group stores an *intent* on its source, and commits only while the write
//   that the intent names is open (models/copy_intent.pml).
// - A bucket's deletion *closes* the bucket, and takes effect only if it is still closed once each
//   group has found it empty (models/bucket_deletion.pml).
//
// A change that meets a marker gets OBJECT_CONFLICT. Its client ends the marker's operation
// (client/conflicts.h) and repeats the change, so nobody waits for a gateway that has crashed.

#include <optional>
#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// The OBJECT_CONFLICT response, if the change may not run.
using Conflict = std::optional<proto::ObjectChangeResponse>;

// For adding an object, an upload or a part to `bucket`.
Conflict FindBucketConflict(Transaction& state, std::string_view bucket);

// For replacing, updating or deleting an object. After a conflict it takes no new intents for a
// moment, so that a series of copies cannot starve the change.
Conflict FindObjectConflict(Transaction& state, std::string_view bucket, std::string_view key);

// For publishing an object or a part.
Conflict FindWriteConflict(Transaction& state, const proto::CommitWriteRequest& request);

// Returns OBJECT_OK if the bucket has `closing_id`, which may be empty, and no current or
// retained object in this group.
proto::ObjectOutcome CheckBucketDeletable(const Reader& state, std::string_view bucket,
                                          std::string_view closing_id);

}  // namespace stripeline::metadata
