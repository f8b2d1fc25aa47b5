#include "client/meta_listings.h"

#include "metadata/cluster_view_pages.h"
#include "metadata/job_order.h"

namespace stripeline {

Task<absl::StatusOr<proto::ListJobsResponse>> FetchJobs(MetaClient& meta, Duration timeout) {
  CO_ASSIGN_OR_RETURN(auto response, co_await meta.JoinPages(proto::ListJobsRequest(), timeout));
  SortJobsByAge(response);
  co_return response;
}

Task<absl::StatusOr<proto::ListBucketsResponse>> FetchBuckets(MetaClient& meta) {
  return meta.JoinPages(proto::ListBucketsRequest());
}

Task<absl::StatusOr<proto::BucketRecord>> FetchBucket(MetaClient& meta, std::string bucket) {
  proto::ListBucketsRequest request;
  request.set_bucket(bucket);
  CO_ASSIGN_OR_RETURN(const auto found, co_await meta.Call(std::move(request)));
  if (bucket.empty() || found.buckets().empty()) {
    co_return absl::NotFoundError("no such bucket: " + bucket);
  }
  co_return found.buckets(0);
}

Task<absl::StatusOr<proto::LookupLiveRangesResponse>> FetchLiveRanges(
    MetaClient& meta, proto::LookupLiveRangesRequest request) {
  request.set_allows_partial(true);
  proto::LookupLiveRangesResponse response;
  while (!request.block_ids().empty()) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await meta.Call(request));
    request.mutable_block_ids()->DeleteSubrange(0, page.blocks_size());
    response.MergeFrom(page);
  }
  co_return response;
}

Task<absl::StatusOr<proto::ClusterView>> FetchClusterView(MetaClient& meta,
                                                          proto::GetClusterViewRequest request,
                                                          Duration timeout) {
  request.set_is_paged(true);
  CO_ASSIGN_OR_RETURN(proto::ClusterView view, co_await meta.Call(request, timeout));
  while (view.next_node_id() != 0) {
    request.set_first_node_id(view.next_node_id());
    CO_ASSIGN_OR_RETURN(proto::ClusterView page, co_await meta.Call(request, timeout));
    CO_RETURN_IF_ERROR(AppendPage(std::move(page), view));
  }
  co_return view;
}

}  // namespace stripeline
