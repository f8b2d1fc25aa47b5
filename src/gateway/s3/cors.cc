#include "gateway/s3/cors.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <limits>
#include <string>
#include <vector>

#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"
#include "gateway/s3/target.h"
#include "gateway/s3/xml_document.h"
#include "gateway/s3/xml_writer.h"

namespace stripeline::gateway {
namespace {

using Strings = google::protobuf::RepeatedPtrField<std::string>;

constexpr auto kMethods =
    std::to_array<absl::string_view>({"GET", "HEAD", "PUT", "POST", "DELETE"});

absl::Status ReadValues(const pugi::xml_node& rule, const char* name, Strings& values) {
  for (const pugi::xml_node& element : rule.children(name)) {
    RETURN_IF_ERROR(CheckChildNames(element, {}));
    const std::string value(absl::StripAsciiWhitespace(GetText(element)));
    if (value.empty() || !std::ranges::all_of(value, absl::ascii_isgraph) ||
        std::ranges::count(value, '*') > 1) {
      return MakeS3Error(kInvalidRequest, absl::StrCat(name,
                                                       " must be ASCII without spaces, with "
                                                       "at most one *: ",
                                                       QuoteForError(value)));
    }
    *values.Add() = value;
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::CorsRule> ParseRule(const pugi::xml_node& element) {
  RETURN_IF_ERROR(CheckChildNames(element, {"ID", "AllowedOrigin", "AllowedMethod", "AllowedHeader",
                                            "ExposeHeader", "MaxAgeSeconds"}));
  proto::CorsRule rule;
  if (element.child("ID")) rule.set_id(GetChildText(element, "ID"));
  RETURN_IF_ERROR(ReadValues(element, "AllowedOrigin", *rule.mutable_allowed_origins()));
  RETURN_IF_ERROR(ReadValues(element, "AllowedMethod", *rule.mutable_allowed_methods()));
  RETURN_IF_ERROR(ReadValues(element, "AllowedHeader", *rule.mutable_allowed_headers()));
  RETURN_IF_ERROR(ReadValues(element, "ExposeHeader", *rule.mutable_exposed_headers()));
  if (rule.allowed_origins().empty() || rule.allowed_methods().empty()) {
    return MakeS3Error(kMalformedXml,
                       "a <CORSRule> needs an <AllowedOrigin> and an <AllowedMethod>");
  }
  for (const std::string& method : rule.allowed_methods()) {
    if (absl::c_linear_search(kMethods, method)) continue;
    return MakeS3Error(kInvalidRequest, "AllowedMethod must be GET, HEAD, PUT, POST or DELETE: " +
                                            QuoteForError(method));
  }
  if (element.child("MaxAgeSeconds")) {
    const auto seconds =
        ParseDecimal(absl::StripAsciiWhitespace(GetChildText(element, "MaxAgeSeconds")));
    if (!seconds || *seconds > std::numeric_limits<int32_t>::max()) {
      return MakeS3Error(kMalformedXml, "MaxAgeSeconds must be a non-negative 32-bit integer");
    }
    rule.set_max_age_seconds(*seconds);
  }
  return rule;
}

// A pattern has at most one *. Origins and header names ignore case.
bool MatchesAny(const Strings& patterns, absl::string_view text) {
  return absl::c_any_of(patterns, [&](absl::string_view pattern) {
    const size_t star_index = pattern.find('*');
    if (star_index == absl::string_view::npos) return absl::EqualsIgnoreCase(pattern, text);
    return text.size() + 1 >= pattern.size() &&
           absl::StartsWithIgnoreCase(text, pattern.substr(0, star_index)) &&
           absl::EndsWithIgnoreCase(text, pattern.substr(star_index + 1));
  });
}

void AddRuleHeaders(const proto::CorsRule& rule, const std::string& origin, FieldMap& headers) {
  const bool allows_every_origin = absl::c_linear_search(rule.allowed_origins(), "*");
  headers.Set(kAllowOriginHeader, allows_every_origin ? "*" : origin);
  if (!allows_every_origin) headers.Set("Access-Control-Allow-Credentials", "true");
  headers.Set("Access-Control-Allow-Methods", absl::StrJoin(rule.allowed_methods(), ", "));
  if (!rule.exposed_headers().empty()) {
    headers.Set("Access-Control-Expose-Headers", absl::StrJoin(rule.exposed_headers(), ", "));
  }
  if (rule.has_max_age_seconds()) {
    headers.Set("Access-Control-Max-Age", std::to_string(rule.max_age_seconds()));
  }
}

}  // namespace

absl::StatusOr<proto::CorsConfiguration> ParseCorsDocument(absl::string_view text) {
  if (text.size() > kMaxCorsDocumentBytes) {
    return MakeS3Error(kMaxMessageLengthExceeded, absl::StrCat("document_bytes=", text.size(),
                                                               " exceeds ", kMaxCorsDocumentBytes));
  }
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const pugi::xml_node root, ParseRoot(document, text, "CORSConfiguration"));
  RETURN_IF_ERROR(CheckChildNames(root, {"CORSRule"}));
  proto::CorsConfiguration configuration;
  for (const pugi::xml_node& element : root.children("CORSRule")) {
    ASSIGN_OR_RETURN(*configuration.add_rules(), ParseRule(element));
  }
  if (configuration.rules().empty() || configuration.rules_size() > kMaxCorsRuleCount) {
    return MakeS3Error(kMalformedXml, absl::StrCat("rule_count=", configuration.rules_size(),
                                                   " is not in [1, ", kMaxCorsRuleCount, "]"));
  }
  return configuration;
}

HttpResponse FormatCorsDocument(const proto::CorsConfiguration& configuration) {
  XmlWriter xml("CORSConfiguration");
  for (const proto::CorsRule& rule : configuration.rules()) {
    xml.Open("CORSRule");
    if (rule.has_id()) xml.Add("ID", rule.id());
    for (const std::string& value : rule.allowed_origins()) xml.Add("AllowedOrigin", value);
    for (const std::string& value : rule.allowed_methods()) xml.Add("AllowedMethod", value);
    for (const std::string& value : rule.allowed_headers()) xml.Add("AllowedHeader", value);
    for (const std::string& value : rule.exposed_headers()) xml.Add("ExposeHeader", value);
    if (rule.has_max_age_seconds()) xml.Add("MaxAgeSeconds", rule.max_age_seconds());
    xml.Close();
  }
  return xml.Finish();
}

FieldMap MakeCorsHeaders(const proto::CorsConfiguration& configuration,
                         const HttpRequest& request) {
  if (configuration.rules().empty()) return {};
  FieldMap headers = {
      {"Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method"}};
  const std::string origin = request.headers.Get("origin");
  if (origin.empty()) return headers;
  const std::string* announced_method = request.headers.Find("access-control-request-method");
  const std::string& method = announced_method != nullptr ? *announced_method : request.method;
  std::vector<std::string> names =
      absl::StrSplit(request.headers.Get("access-control-request-headers"), absl::ByAnyChar(", \t"),
                     absl::SkipEmpty());
  for (const proto::CorsRule& rule : configuration.rules()) {
    const auto is_allowed = [&](const auto& name) {
      return MatchesAny(rule.allowed_headers(), name);
    };
    if (!absl::c_linear_search(rule.allowed_methods(), method) ||
        !MatchesAny(rule.allowed_origins(), origin) || !std::ranges::all_of(names, is_allowed)) {
      continue;
    }
    AddRuleHeaders(rule, origin, headers);
    if (!names.empty()) headers.Set("Access-Control-Allow-Headers", absl::StrJoin(names, ", "));
    break;
  }
  return headers;
}

}  // namespace stripeline::gateway
