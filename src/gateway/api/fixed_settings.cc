#include <utility>

#include "gateway/api/attributes.h"
#include "gateway/api/handlers.h"

namespace stripeline::gateway {
namespace {

Task<absl::Status> SendIfTargetExists(Call& call, XmlWriter xml) {
  if (call.target.key.empty()) {
    CO_RETURN_IF_ERROR((co_await call.ReadBucketRecord()).status());
  } else {
    auto request = call.MakeRequest<proto::LookupObjectRequest>();
    request.set_allows_partial(true);
    CO_RETURN_IF_ERROR((co_await call.CallMeta(std::move(request))).status());
  }
  co_return co_await call.Send(xml.Finish());
}

}  // namespace

// An empty constraint stands for us-east-1.
Task<absl::Status> GetBucketLocation(Call& call) {
  return SendIfTargetExists(call, XmlWriter("LocationConstraint"));
}

// An empty configuration means that versioning was never enabled.
Task<absl::Status> GetBucketVersioning(Call& call) {
  return SendIfTargetExists(call, XmlWriter("VersioningConfiguration"));
}

Task<absl::Status> GetObjectTagging(Call& call) {
  XmlWriter xml("Tagging");
  xml.Open("TagSet");
  return SendIfTargetExists(call, std::move(xml));
}

}  // namespace stripeline::gateway
