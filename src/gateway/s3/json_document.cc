#include "gateway/s3/json_document.h"

#include <absl/strings/match.h>

#include <set>
#include <string>
#include <vector>

#include "gateway/s3/limits.h"

namespace stripeline::gateway {

absl::StatusOr<nlohmann::json> ParsePolicyObject(absl::string_view text,
                                                 const S3ErrorKind& error_kind) {
  using Event = nlohmann::json::parse_event_t;
  constexpr int kMaxDepth = 8;
  if (text.size() > kMaxPolicyBytes) {
    return MakeS3Error(error_kind,
                       absl::StrCat("policy_bytes=", text.size(), " exceeds ", kMaxPolicyBytes));
  }
  // The parser takes NUL for the end of its input.
  bool is_valid = !absl::StrContains(text, '\0');
  std::vector<std::set<std::string>> names;  // Of each open object.
  const auto check_event = [&](int depth, Event event, const nlohmann::json& value) {
    if (event == Event::object_start) names.emplace_back();
    if (event == Event::object_end) names.pop_back();
    if (event == Event::key && !names.back().insert(value.get<std::string>()).second) {
      is_valid = false;
    }
    if (depth > kMaxDepth) is_valid = false;
    return true;
  };
  auto document = nlohmann::json::parse(text, check_event, /*allow_exceptions=*/false);
  if (is_valid && document.is_object()) return document;
  return MakeS3Error(error_kind, absl::StrCat("the policy must be a JSON object without repeated "
                                              "names, nested at most ",
                                              kMaxDepth, " deep"));
}

}  // namespace stripeline::gateway
