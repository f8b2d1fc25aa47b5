#include "gateway/s3/form_policy.h"

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/http/date.h"
#include "gateway/s3/json_document.h"
#include "gateway/s3/target.h"

namespace stripeline::gateway {
namespace {

using Json = nlohmann::json;

struct Condition {
  std::string field_name;
  std::string value;
  bool is_prefix = false;
};

struct Policy {
  absl::Time expiry_time;
  std::vector<Condition> conditions;
  SizeLimits size_limits;
};

std::string GetLowerCaseString(const Json& value) {
  return value.is_string() ? absl::AsciiStrToLower(value.get<std::string>()) : "";
}

std::optional<uint64_t> ParseByteCount(const Json& value) {
  if (value.is_number_unsigned()) return value.get<uint64_t>();
  return ParseDecimal(GetLowerCaseString(value));
}

// Returns false if `condition` is invalid.
bool AddCondition(const Json& condition, Policy& policy) {
  if (condition.is_object()) {
    for (const auto& item : condition.items()) {
      if (!item.value().is_string()) return false;
      policy.conditions.push_back(
          {.field_name = absl::AsciiStrToLower(item.key()), .value = item.value()});
    }
    return !condition.empty();
  }
  if (!condition.is_array() || condition.size() != 3) return false;
  const std::string operation = GetLowerCaseString(condition[0]);
  if (operation == "content-length-range") {
    const std::optional<uint64_t> min_bytes = ParseByteCount(condition[1]);
    const std::optional<uint64_t> max_bytes = ParseByteCount(condition[2]);
    if (!min_bytes || !max_bytes) return false;
    policy.size_limits.min_bytes = std::max(policy.size_limits.min_bytes, *min_bytes);
    policy.size_limits.max_bytes = std::min(policy.size_limits.max_bytes, *max_bytes);
    return true;
  }
  const std::string variable = GetLowerCaseString(condition[1]);
  if (!variable.starts_with('$') || !condition[2].is_string()) return false;
  policy.conditions.push_back({.field_name = variable.substr(1),
                               .value = condition[2],
                               .is_prefix = operation == "starts-with"});
  return operation == "eq" || operation == "starts-with";
}

absl::StatusOr<Policy> ParsePolicy(const std::string& encoded) {
  std::string text;
  if (!absl::Base64Unescape(encoded, &text)) {
    return MakeS3Error(kInvalidPolicyDocument, "the field policy must be in base64");
  }
  ASSIGN_OR_RETURN(const Json root, ParsePolicyObject(text, kInvalidPolicyDocument));
  const Json expiration = root.value("expiration", Json());
  const Json conditions = root.value("conditions", Json());
  const std::optional<absl::Time> expiry_time =
      ParseIsoDate(expiration.is_string() ? expiration.get<std::string>() : "");
  if (!expiry_time || !conditions.is_array() || root.size() != 2) {
    return MakeS3Error(kInvalidPolicyDocument,
                       "the policy must have exactly an ISO 8601 expiration and a list conditions");
  }
  Policy policy{.expiry_time = *expiry_time};
  for (const Json& condition : conditions) {
    if (AddCondition(condition, policy)) continue;
    return MakeS3Error(kInvalidPolicyDocument,
                       "the policy has an invalid condition: " + QuoteForError(condition.dump()));
  }
  return policy;
}

bool IsSatisfied(const Condition& condition, const std::string& value) {
  if (!condition.is_prefix) return value == condition.value;
  if (condition.field_name != "content-type") return value.starts_with(condition.value);
  // A browser takes the last type of "image/png, text/html".
  return absl::c_all_of(absl::StrSplit(value, ','), [&](absl::string_view type) {
    return absl::StartsWith(absl::StripAsciiWhitespace(type), condition.value);
  });
}

// The others carry the signature, or can only make the upload fail.
bool NeedsCondition(const std::string& name) {
  constexpr std::array kExemptNames = {"awsaccesskeyid", "policy", "signature", "x-amz-signature"};
  return !absl::c_linear_search(kExemptNames, name) && !name.starts_with("x-ignore-") &&
         !name.starts_with("x-amz-checksum-");
}

}  // namespace

absl::StatusOr<SizeLimits> CheckFormPolicy(const FieldMap& fields, absl::Time now) {
  ASSIGN_OR_RETURN(const Policy policy, ParsePolicy(fields.Get("policy")));
  if (now > policy.expiry_time) {
    return MakeS3Error(kAccessDenied,
                       "the policy has expired: expiration=" + FormatIsoDate(policy.expiry_time));
  }
  std::set<std::string> checked_names;
  for (const Condition& condition : policy.conditions) {
    if (!IsSatisfied(condition, fields.Get(condition.field_name))) {
      return MakeS3Error(
          kAccessDenied,
          absl::StrCat("the policy requires that the field ", QuoteForError(condition.field_name),
                       condition.is_prefix ? " starts with " : " equals ",
                       QuoteForError(condition.value)));
    }
    checked_names.insert(condition.field_name);
  }
  for (const auto& [name, value] : fields) {
    if (checked_names.contains(name) || !NeedsCondition(name)) continue;
    return MakeS3Error(kAccessDenied,
                       "the policy has no condition for the field " + QuoteForError(name));
  }
  return policy.size_limits;
}

}  // namespace stripeline::gateway
