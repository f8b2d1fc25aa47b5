#pragma once

// The removal of uploads and their parts, of which one transaction does a bounded amount.

#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Removes an upload, and releases or queues the parts that it still has.
void CloseUpload(Transaction& state, std::string_view bucket, std::string_view key,
                 std::string_view upload_id);

// Closes uploads of a bucket that does not exist. If some remain, queues it in kDeletedBucket.
void CloseUploadsOfBucket(Transaction& state, std::string_view bucket);

// Continues with one queued bucket or upload. Returns false if there is none.
bool CollectClosedUploads(Transaction& state);

}  // namespace stripeline::metadata
