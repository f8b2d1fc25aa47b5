#include <utility>

#include "gateway/api/handlers.h"
#include "gateway/api/public_access.h"
#include "gateway/api/request_body.h"
#include "gateway/s3/acl.h"

namespace stripeline::gateway {
namespace {

// Returns whether the ACL in the request's header or body is public-read.
Task<absl::StatusOr<bool>> ReadAcl(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await ReadXmlBody(call));
  if (body.empty() != call.headers.Contains(kAclHeader)) {
    co_return MakeS3Error(kInvalidRequest, "the request needs either x-amz-acl or an ACL document");
  }
  if (body.empty()) co_return call.headers.Get(kAclHeader) == kPublicReadAcl;
  CO_ASSIGN_OR_RETURN(const bool is_public, ParseAclDocument(body));
  if (is_public) CO_RETURN_IF_ERROR(co_await PrepareAcl(call, kPublicReadAcl));
  co_return is_public;
}

}  // namespace

Task<absl::Status> GetBucketAcl(Call& call) {
  CO_ASSIGN_OR_RETURN(const proto::BucketRecord bucket, co_await call.ReadBucketRecord());
  const bool is_public = metadata::FindBucketSetting<proto::PublicBucketAcl>(bucket).has_value();
  co_return co_await call.Send(FormatAclDocument(is_public));
}

Task<absl::Status> PutBucketAcl(Call& call) {
  CO_ASSIGN_OR_RETURN(const bool is_public, co_await ReadAcl(call));
  CO_RETURN_IF_ERROR(co_await (is_public ? call.StoreSetting(proto::PublicBucketAcl())
                                         : call.RemoveSetting<proto::PublicBucketAcl>()));
  co_return co_await call.Send({});
}

Task<absl::Status> GetObjectAcl(Call& call) {
  auto request = call.MakeRequest<proto::LookupObjectRequest>();
  request.set_allows_partial(true);
  CO_ASSIGN_OR_RETURN(const auto lookup, co_await call.CallMeta(std::move(request)));
  co_return co_await call.Send(FormatAclDocument(lookup.object().attributes().is_public()));
}

Task<absl::Status> PutObjectAcl(Call& call) {
  // The previous version would replace all of the object's attributes.
  CO_RETURN_IF_ERROR(call.CheckClusterIsUpgraded());
  CO_ASSIGN_OR_RETURN(const bool is_public, co_await ReadAcl(call));
  auto request = call.MakeRequest<proto::UpdateObjectRequest>();
  request.set_is_public(is_public);
  CO_RETURN_IF_ERROR((co_await call.CallMeta(std::move(request))).status());
  co_return co_await call.Send({});
}

}  // namespace stripeline::gateway
