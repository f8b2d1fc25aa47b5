#pragma once

// The removal of uploads and their parts, of which one transaction does a bounded amount.

#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Removes an upload, and releases or queues the parts that it still has. An expired upload may
// have a completion that a rollback has lost, so the deletes of its files are conditional.
void CloseUpload(Transaction& state, std::string_view bucket, std::string_view key,
                 std::string_view upload_id, bool is_expired = false);

// Closes uploads of a bucket that does not exist. If some remain, queues it in kDeletedBucket.
void CloseUploadsOfBucket(Transaction& state, std::string_view bucket);

// Continues with one queued bucket or upload. Returns false if there is none.
bool CollectClosedUploads(Transaction& state);

}  // namespace stripeline::metadata
