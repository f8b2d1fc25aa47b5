#pragma once

// Which metadata group answers a method of methods.h. A method that is in none of these classes
// concerns the records of whichever group receives it, so its caller must choose the group.

#include <concepts>
#include <string>
#include <string_view>
#include <tuple>

#include "proto/buckets.pb.h"
#include "proto/lifecycle.pb.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Part of the error for a client that needs a group which its configuration lacks.
inline constexpr const char* kMissingGroupsMessage =
    " metadata groups, but the client's configuration has ";

template <typename Request, typename... Candidates>
concept OneOf = (std::same_as<Request, Candidates> || ...);

// The root group's methods.
template <typename Request>
concept RootRequest =
    OneOf<Request, proto::CreateBucketRequest, proto::CloseBucketRequest,
          proto::PutBucketSettingRequest, proto::ReportTrafficRequest, proto::ReopenBucketRequest,
          proto::ListBucketsRequest, proto::GetSlotMapRequest, proto::SyncGroupRequest,
          proto::UnfreezeDeletesRequest, proto::GetClusterViewRequest, proto::RegisterNodeRequest,
          proto::SetNodeModeRequest, proto::GetNodeRequest, proto::AttachDisksRequest,
          proto::ChangeDisksRequest, proto::SetMaintenanceRequest, proto::ConfirmManifestsRequest,
          proto::PutAccessKeyRequest, proto::ListAccessKeysRequest, proto::ConfirmPolicyRequest,
          proto::AcquireLeaseRequest, proto::ReleaseLeaseRequest, proto::GetLeaseRequest,
          proto::PutJobRequest, proto::DeleteJobRequest, proto::ListJobsRequest,
          proto::SetShareOverridesRequest, proto::NodeHeartbeatRequest, proto::GetNodeTableRequest,
          proto::GetGroupDirectoryRequest, proto::PublishGroupsRequest,
          proto::ResumeLifecycleRequest, proto::SetSlotTargetsRequest>;

// Answered by the group that owns the slot of `bucket` and GetRoutingKey.
template <typename Request>
concept KeyRequest =
    OneOf<Request, proto::CommitWriteRequest, proto::UpdateObjectRequest,
          proto::LookupObjectRequest, proto::CreateUploadRequest, proto::CompleteUploadRequest,
          proto::AbortUploadRequest, proto::ListPartsRequest, proto::DeleteObjectsRequest,
          proto::AddCopyIntentRequest, proto::RemoveCopyIntentsRequest>;

template <KeyRequest Request>
std::string_view GetRoutingKey(const Request& request) {
  if constexpr (std::same_as<Request, proto::DeleteObjectsRequest>) {
    // Its keys must all be of one group.
    return request.keys().empty() ? std::string_view() : request.keys(0);
  } else {
    return request.key();
  }
}

// Each group answers a part, from which MetaGroups makes the response.
template <typename Request>
concept BucketWideRequest = OneOf<Request, proto::ListObjectsRequest, proto::ListUploadsRequest,
                                  proto::DeleteBucketRequest>;

// The ID whose owner answers a request, or an item of a batch.
#define STRIPELINE_DEFINE_ROUTING_ID(Message, field) \
  inline std::string_view GetRoutingId(const proto::Message& message) { return message.field(); }
STRIPELINE_DEFINE_ROUTING_ID(OpenWriteRequest, write_id)
STRIPELINE_DEFINE_ROUTING_ID(CommitBlocksRequest, write_id)
STRIPELINE_DEFINE_ROUTING_ID(AbortWriteRequest, write_id)
STRIPELINE_DEFINE_ROUTING_ID(IsCopyKnownRequest, copy_id)
STRIPELINE_DEFINE_ROUTING_ID(CommitRepairRequest, attempt_id)
STRIPELINE_DEFINE_ROUTING_ID(CommitCompactionRequest, attempt_id)
STRIPELINE_DEFINE_ROUTING_ID(SetCompactingRequest, stripe_id)
STRIPELINE_DEFINE_ROUTING_ID(RetireStripeRequest, stripe_id)
STRIPELINE_DEFINE_ROUTING_ID(CopyLocation, copy_id)
STRIPELINE_DEFINE_ROUTING_ID(OpenAttemptsRequest::Attempt, attempt_id)
STRIPELINE_DEFINE_ROUTING_ID(StripeCommit, stripe_id)
#undef STRIPELINE_DEFINE_ROUTING_ID
inline std::string_view GetRoutingId(const std::string& id) { return id; }

template <typename Request>
concept IdRequest = requires(const Request& request) { GetRoutingId(request); };

// The lists of a batch, each of whose items is answered by the owner of its ID. The response
// follows the order of the first list.
#define STRIPELINE_DEFINE_ID_LIST(Request, field) \
  inline auto GetIdLists(proto::Request& request) { return std::tuple(request.mutable_##field()); }
STRIPELINE_DEFINE_ID_LIST(LookupBlocksRequest, block_ids)
STRIPELINE_DEFINE_ID_LIST(LookupStripesRequest, stripe_ids)
STRIPELINE_DEFINE_ID_LIST(LookupLiveRangesRequest, block_ids)
STRIPELINE_DEFINE_ID_LIST(SealBlocksRequest, block_ids)
STRIPELINE_DEFINE_ID_LIST(GetReadRatesRequest, block_ids)
STRIPELINE_DEFINE_ID_LIST(IndexColocatedBlocksRequest, block_ids)
STRIPELINE_DEFINE_ID_LIST(ReportBadCopiesRequest, copies)
STRIPELINE_DEFINE_ID_LIST(OpenAttemptsRequest, attempts)
STRIPELINE_DEFINE_ID_LIST(CommitStripesRequest, stripes)
STRIPELINE_DEFINE_ID_LIST(AbortAttemptsRequest, attempt_ids)
STRIPELINE_DEFINE_ID_LIST(ReclaimSparesRequest, stripe_ids)
STRIPELINE_DEFINE_ID_LIST(DropHotReplicasRequest, block_ids)
#undef STRIPELINE_DEFINE_ID_LIST
inline auto GetIdLists(proto::PurgeCopiesRequest& request) {
  return std::tuple(request.mutable_copies(), request.mutable_unconfirmed_copy_ids(),
                    request.mutable_kept_copy_ids());
}

template <typename Request>
concept IdBatchRequest = requires(Request& request) { GetIdLists(request); };

// Calls `visit` with each ID by which `request` is routed.
template <typename Request, typename Visitor>
void VisitRoutingIds(Request& request, Visitor visit) {
  if constexpr (IdRequest<Request>) {
    visit(GetRoutingId(request));
  } else if constexpr (IdBatchRequest<Request>) {
    const auto visit_list = [&](const auto* list) {
      for (const auto& item : *list) visit(GetRoutingId(item));
    };
    std::apply([&](auto... lists) { (visit_list(lists), ...); }, GetIdLists(request));
  }
}

}  // namespace stripeline
