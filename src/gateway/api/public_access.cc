#include "gateway/api/public_access.h"

#include "gateway/s3/acl.h"
#include "gateway/s3/bucket_policy.h"

namespace stripeline::gateway {
namespace {

std::shared_ptr<const proto::AccessKeyRecord> GetAnonymousKey() {
  thread_local const auto kKey = [] {
    auto key = std::make_shared<proto::AccessKeyRecord>();
    key->set_access_key("anonymous");
    key->set_permissions(kGetPermission);
    return key;
  }();
  return kKey;
}

bool IsAllowedByPolicy(const Call& call) {
  return AllowsAnonymousRead(call.bucket->public_access.policy, call.target.key);
}

bool MayBeReadable(const Call& call) {
  const metadata::PublicAccess& access = call.bucket->public_access;
  return access.may_have_public_objects || access.has_public_acl || IsAllowedByPolicy(call);
}

absl::Status MakeAnonymousRefusal() {
  return MakeS3Error(kAccessDenied, "the request is not signed, and the object is not public");
}

}  // namespace

Task<absl::Status> AuthorizeAnonymousRead(Call& call) {
  CO_RETURN_IF_ERROR(ValidateBucketName(call.target.bucket));
  if (call.bucket == nullptr) co_return call.CheckOutcome(proto::OBJECT_NO_SUCH_BUCKET);
  // So a grant through another gateway works at once.
  if (!MayBeReadable(call)) CO_RETURN_IF_ERROR(co_await call.RefreshBucket());
  if (!MayBeReadable(call)) co_return MakeAnonymousRefusal();
  for (const auto& [name, value] : call.target.query) {
    // Anyone could otherwise make a browser run an uploaded image as a page.
    if (!name.starts_with("response-")) continue;
    co_return MakeS3Error(kInvalidRequest, "only a signed request can override response headers");
  }
  call.key = GetAnonymousKey();
  call.is_anonymous = true;
  co_return absl::OkStatus();
}

Task<absl::Status> CheckObjectIsPublic(Call& call, const proto::LookupObjectResponse& lookup) {
  const auto is_allowed = [&] {
    const metadata::PublicAccess& access = call.bucket->public_access;
    if (IsAllowedByPolicy(call)) return true;
    if (lookup.outcome() != proto::OBJECT_OK) return access.has_public_acl;
    return access.may_have_public_objects && lookup.object().attributes().is_public() &&
           !lookup.is_acl_suspended();
  };
  // The object may be newer than a withdrawal that ended while the request waited.
  call.bucket = call.buckets.Find(call.target.bucket);
  if (call.bucket == nullptr || !is_allowed()) CO_RETURN_IF_ERROR(co_await call.RefreshBucket());
  co_return is_allowed() ? absl::OkStatus() : MakeAnonymousRefusal();
}

Task<absl::Status> PrepareAcl(Call& call, std::string acl) {
  if (IsPrivateAcl(acl)) co_return absl::OkStatus();
  const bool is_object = !call.target.key.empty();
  // A key that may get can already publish an object, by a presigned URL.
  CO_RETURN_IF_ERROR(call.CheckPermissions(is_object ? kGetPermission : kAllPermissions));
  const auto is_blocked = [&] { return call.bucket->public_access.block.block_public_acls(); };
  CO_RETURN_IF_ERROR(co_await call.LoadBucket());
  if (is_blocked()) CO_RETURN_IF_ERROR(co_await call.RefreshBucket());
  if (is_blocked()) co_return MakeS3Error(kAccessDenied, "the bucket has BlockPublicAcls");
  CO_RETURN_IF_ERROR(CheckCannedAcl(acl));
  if (!is_object || metadata::FindBucketSetting<proto::PublicObjectMarker>(call.bucket->record)) {
    co_return absl::OkStatus();
  }
  co_return co_await call.StoreSetting(proto::PublicObjectMarker());
}

}  // namespace stripeline::gateway
