#pragma once

// Queries whose whole result can exceed one RPC. Each joins the pages, which are separate reads.

#include "client/meta_client.h"

namespace stripeline {

// Oldest first. `timeout` applies to each page.
Task<absl::StatusOr<proto::ListJobsResponse>> FetchJobs(MetaClient& meta,
                                                        Duration timeout = kDefaultMetaTimeout);

Task<absl::StatusOr<proto::ListBucketsResponse>> FetchBuckets(MetaClient& meta);
// Returns NotFound if there is no such bucket.
Task<absl::StatusOr<proto::BucketRecord>> FetchBucket(MetaClient& meta, std::string bucket);

Task<absl::StatusOr<proto::LookupLiveRangesResponse>> FetchLiveRanges(
    MetaClient& meta, proto::LookupLiveRangesRequest request);

Task<absl::StatusOr<proto::ClusterView>> FetchClusterView(MetaClient& meta,
                                                          proto::GetClusterViewRequest request,
                                                          Duration timeout = kDefaultMetaTimeout);

}  // namespace stripeline
