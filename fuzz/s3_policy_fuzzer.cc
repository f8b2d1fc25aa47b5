// Fuzzes the parsers of bucket and form policies, CORS rules, ACLs and access blocks. The input is
// a document and, after a NUL byte, a key or an origin.

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <cstdint>
#include <string>
#include <utility>

#include "gateway/s3/acl.h"
#include "gateway/s3/bucket_policy.h"
#include "gateway/s3/cors.h"
#include "gateway/s3/form_policy.h"

namespace stripeline::gateway {
namespace {

void CheckDocument(absl::string_view input) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(input, absl::MaxSplits(absl::ByChar('\0'), 1));
  const auto& [document, name] = parts;
  if (const auto policy = ParseBucketPolicy(document, "media"); policy.ok()) {
    AllowsAnonymousRead(*policy, name);
  }
  if (const auto cors = ParseCorsDocument(document); cors.ok()) {
    MakeCorsHeaders(
        *cors,
        {.method = "GET", .headers = {{"origin", name}, {"access-control-request-headers", name}}});
    FormatCorsDocument(*cors);
  }
  ParseAclDocument(document).IgnoreError();
  ParseAccessBlockDocument(document).IgnoreError();
  CheckFormPolicy({{"policy", absl::Base64Escape(document)}, {"key", name}}, absl::UnixEpoch())
      .IgnoreError();
}

}  // namespace
}  // namespace stripeline::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripeline::gateway::CheckDocument({reinterpret_cast<const char*>(data), size});
  return 0;
}
