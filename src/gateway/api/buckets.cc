#include <absl/strings/match.h>

#include <algorithm>
#include <limits>

#include "gateway/api/attributes.h"
#include "gateway/api/handlers.h"
#include "gateway/api/public_access.h"
#include "gateway/api/request_body.h"
#include "gateway/api/xml_response.h"
#include "gateway/s3/error.h"
#include "gateway/s3/xml_parser.h"

namespace stripeline::gateway {

Task<absl::Status> ListBuckets(Call& call) {
  CO_ASSIGN_OR_RETURN(uint32_t remaining_count,
                      call.GetLimitParameter("max-buckets", std::numeric_limits<uint32_t>::max()));
  if (remaining_count == 0) co_return MakeS3Error(kInvalidArgument, "max-buckets must be above 0");
  const std::string prefix = call.target.query.Get("prefix");
  std::string last_name = call.target.query.Get("continuation-token");
  proto::ListBucketsRequest request;
  request.set_is_paged(true);
  request.set_page_token(std::max(prefix, last_name));
  bool is_truncated = false;
  XmlWriter xml("ListAllMyBucketsResult");
  AddAccountElement("Owner", xml);
  xml.Open("Buckets");
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await call.backend.meta().Call(request));
    for (const proto::BucketRecord& bucket : page.buckets()) {
      if (bucket.name() <= last_name || !absl::StartsWith(bucket.name(), prefix)) continue;
      if (!call.CheckBucketAccess(bucket.name()).ok()) continue;
      is_truncated = remaining_count-- == 0;
      if (is_truncated) break;
      xml.Open("Bucket");
      xml.Add("Name", bucket.name());
      xml.Add("CreationDate", FormatTimestamp(bucket.created_at_unix_ms()));
      xml.Close();
      last_name = bucket.name();
    }
    CO_RETURN_IF_ERROR(co_await FlushXmlIfLarge(call, xml));
    request.set_page_token(page.next_page_token());
  } while (!is_truncated && !request.page_token().empty() &&
           request.page_token().starts_with(prefix));
  xml.Close();
  if (!prefix.empty()) xml.Add("Prefix", prefix);
  if (is_truncated) xml.Add("ContinuationToken", last_name);
  co_return co_await FinishXmlResponse(call, xml);
}

Task<absl::Status> CreateBucket(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await ReadXmlBody(call));
  CO_RETURN_IF_ERROR(ValidateCreateBucketDocument(body));
  const std::string* acl = call.headers.Find(kAclHeader);
  const bool is_public = acl != nullptr && !IsPrivateAcl(*acl);
  if (is_public) {
    CO_RETURN_IF_ERROR(CheckCannedAcl(*acl));
    CO_RETURN_IF_ERROR(call.CheckPermissions(kAllPermissions));
    CO_RETURN_IF_ERROR(call.CheckClusterIsUpgraded());
  }
  CO_RETURN_IF_ERROR(
      (co_await call.CallMeta(call.MakeRequest<proto::CreateBucketRequest>())).status());
  if (is_public) {
    CO_RETURN_IF_ERROR(co_await PrepareAcl(call, *acl));
    CO_RETURN_IF_ERROR(co_await call.StoreSetting(proto::PublicBucketAcl()));
  }
  co_return co_await call.Send({.headers = {{"Location", "/" + call.target.bucket}}});
}

Task<absl::Status> HeadBucket(Call& call) {
  CO_RETURN_IF_ERROR((co_await call.ReadBucketRecord()).status());
  co_return co_await call.Send({.headers = {{"x-amz-bucket-region", "us-east-1"}}});
}

Task<absl::Status> DeleteBucket(Call& call) {
  CO_ASSIGN_OR_RETURN(proto::BucketRecord bucket, co_await call.ReadBucketRecord());
  call.LogDeletion("");
  const auto response = co_await call.CallMeta(call.MakeRequest<proto::DeleteBucketRequest>());
  if (!response.ok()) {
    call.LogFailedDeletions(/*count=*/1, response.status());
    co_return response.status();
  }
  co_await call.WaitForCaches(std::move(bucket), /*after=*/{});
  co_return co_await call.Send({.status_code = 204});
}

}  // namespace stripeline::gateway
