#pragma once

// Steps shared by the commit of one write and the group commit of appends.

#include <string>

#include "metadata/releases.h"
#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns an error unless `block` is new and its copies are pending copies of the write.
absl::Status CheckWrittenBlock(Transaction& state, const std::string& write_id,
                               const proto::WrittenBlock& block);

// Sets the length, the digests and the time of the last append.
void SetBlockContents(const Transaction& state, const proto::WrittenBlock& written,
                      proto::BlockRecord& block);

// Returns the record of a new data block, with the next write sequence.
proto::BlockRecord MakeDataBlock(Transaction& state, const proto::WrittenBlock& written,
                                 const std::string& bucket, bool is_infrequent_access);

// Publishes an object or part, whose frames the caller has checked, and appends the extents that it
// replaces to `released`. Writes nothing if it returns an error.
absl::StatusOr<proto::ObjectChangeResponse> PublishWrite(Transaction& state,
                                                         const proto::CommitWriteRequest& request,
                                                         Extents& released);

}  // namespace stripeline::metadata
