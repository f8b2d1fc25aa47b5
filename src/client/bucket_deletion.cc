#include "client/bucket_deletion.h"

#include "client/meta_groups.h"

namespace stripeline {
namespace {

bool IsSuccess(const ChangeResult& result) {
  return result.ok() && result->outcome() == proto::OBJECT_OK;
}

// A bucket that has objects is refused without being closed, which would delay its writers.
Task<ChangeResult> CheckListingEmpty(MetaGroups& groups, const std::string& bucket) {
  proto::ListObjectsRequest request;
  request.set_bucket(bucket);
  request.set_max_keys(1);
  CO_ASSIGN_OR_RETURN(const auto page, co_await groups.Call(std::move(request)));
  proto::ObjectChangeResponse response;
  response.set_outcome(page.objects().empty() ? page.outcome() : proto::OBJECT_BUCKET_NOT_EMPTY);
  co_return response;
}

Task<ChangeResult> DeleteClosedBucket(MetaGroups& groups,
                                      const proto::DeleteBucketRequest& request) {
  proto::CheckBucketEmptyRequest check;
  check.set_bucket(request.bucket());
  check.set_closing_id(request.closing_id());
  SlotCoverage coverage;
  for (GroupId group = 0; ChangeResult & result : co_await groups.CallAll(check)) {
    if (!IsSuccess(result)) co_return result;
    coverage.AddAnswer(group++, result->owned_slots());
  }
  if (!coverage.IsComplete()) {
    proto::ObjectChangeResponse conflict;
    conflict.set_outcome(proto::OBJECT_CONFLICT);
    co_return conflict;
  }
  co_return co_await groups.root().Call(request);
}

Task<ChangeResult> TryDeleteBucket(MetaGroups& groups, proto::DeleteBucketRequest request) {
  ChangeResult result = co_await CheckListingEmpty(groups, request.bucket());
  if (!IsSuccess(result)) co_return result;
  proto::CloseBucketRequest close;
  close.set_bucket(request.bucket());
  close.set_signer_access_key(request.signer_access_key());
  result = co_await groups.Call(std::move(close));
  if (!IsSuccess(result)) co_return result;
  request.set_closing_id(result->conflict().closing_id());
  result = co_await DeleteClosedBucket(groups, request);
  // If this fails, the bucket's next writer reopens it.
  if (!IsSuccess(result)) {
    (co_await ReopenBucket(groups, request.bucket(), request.closing_id())).IgnoreError();
  }
  co_return result;
}

}  // namespace

Task<ChangeResult> DeleteBucketInAllGroups(MetaGroups& groups, proto::DeleteBucketRequest request) {
  if (groups.group_count() == 1) {
    // A root that has other groups answers with a conflict.
    ChangeResult result = co_await groups.root().Call(request);
    if (!result.ok() || result->outcome() != proto::OBJECT_CONFLICT) co_return result;
  }
  co_return co_await RepeatAfterConflicts(groups, request.bucket(),
                                          [&] { return TryDeleteBucket(groups, request); });
}

Task<absl::Status> ReopenBucket(MetaGroups& groups, std::string bucket, std::string closing_id) {
  proto::ReopenBucketRequest request;
  request.set_bucket(std::move(bucket));
  request.set_closing_id(std::move(closing_id));
  co_return (co_await groups.Call(std::move(request))).status();
}

}  // namespace stripeline
