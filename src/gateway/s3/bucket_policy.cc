#include "gateway/s3/bucket_policy.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <initializer_list>
#include <span>
#include <string>
#include <vector>

#include "gateway/s3/json_document.h"

namespace stripeline::gateway {
namespace {

using Json = nlohmann::json;

absl::Status MakeRefusal(absl::string_view cause) {
  return MakeS3Error(kMalformedPolicy,
                     absl::StrCat(cause,
                                  "; a policy can only allow s3:GetObject to the Principal "
                                  "\"*\", without a Condition"));
}

absl::Status CheckNames(const Json& object, std::initializer_list<absl::string_view> names) {
  for (const auto& item : object.items()) {
    if (absl::c_linear_search(names, item.key())) continue;
    return MakeRefusal("the element is not supported: " + QuoteForError(item.key()));
  }
  return absl::OkStatus();
}

// A policy may give one value in place of a list.
std::span<const Json> GetList(const Json& object, const char* name) {
  const auto value = object.find(name);
  if (value == object.end()) return {};
  if (value->is_array()) return value->get_ref<const Json::array_t&>();
  return {&*value, 1};
}

absl::StatusOr<std::vector<std::string>> GetStrings(const Json& object, const char* name) {
  const std::span<const Json> values = GetList(object, name);
  if (values.empty() || !std::ranges::all_of(values, &Json::is_string)) {
    return MakeRefusal(absl::StrCat(name, " must be a string or a list of strings"));
  }
  return std::vector<std::string>(values.begin(), values.end());
}

bool IsEveryone(const Json& principal) {
  return principal == "*" || principal == Json{{"AWS", "*"}} ||
         principal == Json{{"AWS", Json::array({"*"})}};
}

absl::Status CheckActions(const Json& statement) {
  ASSIGN_OR_RETURN(const std::vector<std::string> actions, GetStrings(statement, "Action"));
  bool has_get_object = false;
  for (const std::string& action : actions) {
    if (absl::EqualsIgnoreCase(action, "s3:GetObject")) {
      has_get_object = true;
    } else if (!absl::EqualsIgnoreCase(action, "s3:GetObjectVersion")) {
      return MakeRefusal("the Action is not supported: " + QuoteForError(action));
    }
  }
  // An object has one version, so s3:GetObjectVersion adds nothing.
  return has_get_object ? absl::OkStatus() : MakeRefusal("the Action lacks s3:GetObject");
}

absl::Status AddStatement(const Json& statement, absl::string_view bucket,
                          proto::BucketPolicy& policy) {
  if (!statement.is_object()) return MakeRefusal("a Statement must be an object");
  RETURN_IF_ERROR(CheckNames(statement, {"Sid", "Effect", "Principal", "Action", "Resource"}));
  if (statement.value("Effect", Json()) != "Allow") return MakeRefusal("Effect must be Allow");
  if (!IsEveryone(statement.value("Principal", Json()))) {
    return MakeRefusal("the Principal is not supported");
  }
  RETURN_IF_ERROR(CheckActions(statement));
  ASSIGN_OR_RETURN(const std::vector<std::string> resources, GetStrings(statement, "Resource"));
  const std::string bucket_arn = absl::StrCat("arn:aws:s3:::", bucket);
  const int previous_count = policy.key_patterns_size();
  for (absl::string_view resource : resources) {
    if (resource == bucket_arn) continue;  // s3:GetObject does not apply to it.
    if (!absl::ConsumePrefix(&resource, bucket_arn + "/") || absl::StrContains(resource, "${")) {
      return MakeS3Error(kMalformedPolicy, absl::StrCat("a Resource must start with ", bucket_arn,
                                                        "/ and have no policy variable"));
    }
    policy.add_key_patterns(std::string(resource));
  }
  if (policy.key_patterns_size() > previous_count) return absl::OkStatus();
  return MakeS3Error(kMalformedPolicy,
                     "s3:GetObject needs a Resource such as " + bucket_arn + "/*");
}

// Returns the index after the UTF-8 character at `index`.
size_t SkipCharacter(absl::string_view text, size_t index) {
  do ++index;
  while (index < text.size() && (static_cast<uint8_t>(text[index]) & 0xC0U) == 0x80U);
  return index;
}

// After a mismatch, the last * takes one more character.
bool MatchesPattern(absl::string_view pattern, absl::string_view key) {
  size_t pattern_index = 0;
  size_t key_index = 0;
  size_t star_end = 0;  // In `pattern`; 0 before the first *.
  size_t star_key_index = 0;
  while (key_index < key.size()) {
    const bool has_symbol = pattern_index < pattern.size();
    if (has_symbol && pattern[pattern_index] == '*') {
      star_end = ++pattern_index;
      star_key_index = key_index;
    } else if (has_symbol && pattern[pattern_index] == '?') {
      ++pattern_index;
      key_index = SkipCharacter(key, key_index);
    } else if (has_symbol && pattern[pattern_index] == key[key_index]) {
      ++pattern_index;
      ++key_index;
    } else if (star_end != 0) {
      pattern_index = star_end;
      key_index = star_key_index = SkipCharacter(key, star_key_index);
    } else {
      return false;
    }
    if (star_end != 0 && star_end == pattern.size()) return true;
  }
  return pattern.find_first_not_of('*', pattern_index) == absl::string_view::npos;
}

}  // namespace

absl::StatusOr<proto::BucketPolicy> ParseBucketPolicy(absl::string_view document,
                                                      absl::string_view bucket) {
  ASSIGN_OR_RETURN(const Json root, ParsePolicyObject(document, kMalformedPolicy));
  RETURN_IF_ERROR(CheckNames(root, {"Version", "Id", "Statement"}));
  const Json version = root.value("Version", Json("2008-10-17"));
  if (version != "2012-10-17" && version != "2008-10-17") {
    return MakeS3Error(kMalformedPolicy, "Version must be 2012-10-17 or 2008-10-17");
  }
  proto::BucketPolicy policy;
  for (const Json& statement : GetList(root, "Statement")) {
    RETURN_IF_ERROR(AddStatement(statement, bucket, policy));
  }
  if (policy.key_patterns().empty()) return MakeRefusal("the policy has no Statement");
  policy.set_document(std::string(document));
  return policy;
}

bool AllowsAnonymousRead(const proto::BucketPolicy& policy, absl::string_view key) {
  return absl::c_any_of(policy.key_patterns(),
                        [&](const std::string& pattern) { return MatchesPattern(pattern, key); });
}

}  // namespace stripeline::gateway
