#pragma once

// Deletes a bucket whose keys are spread over the metadata groups (models/bucket_deletion.pml).

#include <string>

#include "client/conflicts.h"

namespace stripeline {

// For MetaGroups::Call. Fails unless every group answers.
Task<ChangeResult> DeleteBucketInAllGroups(MetaGroups& groups, proto::DeleteBucketRequest request);

// Makes the deletion with `closing_id` fail, unless it has already taken effect.
Task<absl::Status> ReopenBucket(MetaGroups& groups, std::string bucket, std::string closing_id);

}  // namespace stripeline
