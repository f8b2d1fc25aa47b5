// Fuzzes everything that parses an S3 request header. The input is a method, a target and then
// NAME:VALUE header fields, one per line.

#include <absl/strings/str_split.h>

#include <array>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "gateway/api/attributes.h"
#include "gateway/api/router.h"
#include "gateway/s3/conditions.h"
#include "gateway/s3/payload.h"
#include "gateway/s3/signature.h"

namespace stripeline::gateway {
namespace {

constexpr uint64_t kObjectSize = 1000;

void CheckHeaders(const FieldMap& headers, absl::Time now) {
  ParsePayloadSpec(headers, kObjectSize).IgnoreError();
  ParseAttributes(headers).IgnoreError();
  ParsePrecondition(headers).IgnoreError();
  EvaluateConditions(headers, "", {.etag = "etag", .last_modified = now}, now);
  if (const std::optional<RangeSpec> spec = ParseRange(headers.Get("range"))) {
    const absl::StatusOr<ByteRange> range = spec->Resolve(kObjectSize);
    STRIPELINE_CHECK(!range.ok() || (range->offset < range->end() && range->end() <= kObjectSize));
  }
}

void CheckRequest(absl::string_view input) {
  const std::vector<std::string> lines = absl::StrSplit(input, '\n');
  if (lines.size() < 2) return;
  HttpRequest request{.method = lines[0], .target = lines[1]};
  for (size_t index = 2; index < lines.size(); ++index) {
    std::pair<std::string, std::string> field =
        absl::StrSplit(lines[index], absl::MaxSplits(':', 1));
    request.headers.Append(std::move(field.first), std::move(field.second));
  }
  const absl::Time now = absl::UnixEpoch();
  CheckHeaders(request.headers, now);
  absl::StatusOr<Target> target = ParseRequestTarget(request, std::array{std::string("s3.test")});
  if (!target.ok()) return;
  STRIPELINE_CHECK(ParseTarget(EncodeUriPath(target->path))->key == target->key);
  const auto find_secret = [](absl::string_view) { return absl::StatusOr<std::string>("secret"); };
  STRIPELINE_CHECK(!Authenticator().Authenticate(request, *target, find_secret, now).ok());
  MoveQueryToHeaders(*target, request.headers).IgnoreError();
  FindRoute(request.method, *target, request.headers).IgnoreError();
}

}  // namespace
}  // namespace stripeline::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripeline::gateway::CheckRequest({reinterpret_cast<const char*>(data), size});
  return 0;
}
