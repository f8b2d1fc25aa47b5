#pragma once

// Listings of a bucket, whose keys are spread over the metadata groups. A page is that of one store
// which holds all keys, but not of one snapshot: it has every change that was acknowledged before
// the call. It fails unless the groups' answers cover each slot once.

#include "client/meta_client.h"

namespace stripeline {

class MetaGroups;

// For MetaGroups::Call. These need the slot map.
Task<absl::StatusOr<proto::ListObjectsResponse>> MergeListings(MetaGroups& groups,
                                                               proto::ListObjectsRequest request,
                                                               Duration timeout);
Task<absl::StatusOr<proto::ListUploadsResponse>> MergeListings(MetaGroups& groups,
                                                               proto::ListUploadsRequest request,
                                                               Duration timeout);

}  // namespace stripeline
