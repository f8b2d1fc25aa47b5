#include "gateway/s3/lifecycle_document.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <string>
#include <utility>

#include "base/ids.h"
#include "gateway/http/date.h"
#include "gateway/s3/error.h"
#include "gateway/s3/target.h"
#include "gateway/s3/xml_document.h"
#include "gateway/s3/xml_writer.h"
#include "metadata/limits.h"

namespace stripeline::gateway {
namespace {

using Rule = proto::LifecycleRule;
using Element = pugi::xml_node;

constexpr int kMaxRuleCount = 1000;
constexpr size_t kMaxIdBytes = 255;
constexpr const char* kArchivedClass = "STANDARD_IA";

absl::Status RefuseChild(const Element& parent, const char* name, const char* cause) {
  if (!parent.child(name)) return absl::OkStatus();
  return MakeS3Error(kNotImplemented, absl::StrCat("<", name, "> is not supported: ", cause));
}

absl::Status CheckUniqueChildren(const Element& element,
                                 std::initializer_list<absl::string_view> names) {
  for (const Element& child : element.children()) {
    if (child.type() == pugi::node_element) {
      if (!child.next_sibling(child.name())) continue;
      return MakeS3Error(kMalformedXml, absl::StrCat("<", element.name(), "> repeats an element"));
    }
    // <Filter>logs/</Filter> would select every object.
    if (!absl::StripAsciiWhitespace(child.value()).empty()) {
      return MakeS3Error(kMalformedXml, absl::StrCat("<", element.name(), "> contains text"));
    }
  }
  return CheckChildNames(element, names);
}

absl::StatusOr<std::string> ParseText(const Element& element) {
  RETURN_IF_ERROR(CheckChildNames(element, {}));
  return GetText(element);
}

template <typename Integer>
absl::StatusOr<Integer> ParseInteger(const Element& element, Integer minimum) {
  ASSIGN_OR_RETURN(const std::string text, ParseText(element));
  Integer value = 0;
  if (absl::SimpleAtoi(text, &value) && value >= minimum) return value;
  return MakeS3Error(kInvalidArgument, absl::StrCat("<", element.name(),
                                                    "> must be an integer of at least ", minimum));
}

absl::StatusOr<int64_t> ParseDate(const Element& element) {
  ASSIGN_OR_RETURN(const std::string text, ParseText(element));
  absl::Time time;
  const absl::TimeZone utc = absl::UTCTimeZone();
  constexpr absl::CivilDay kLastDay(9999, 12, 31);
  const auto parse = [&](const char* format) {
    return absl::ParseTime(format, text, &time, nullptr);
  };
  if (!(parse(absl::RFC3339_full) || parse("%Y-%m-%d")) || time < absl::UnixEpoch() ||
      time > absl::FromCivil(kLastDay, utc) ||
      time != absl::FromCivil(absl::ToCivilDay(time, utc), utc)) {
    return MakeS3Error(kInvalidArgument, "<Date> must be a midnight in UTC, in ISO 8601 form");
  }
  return absl::ToUnixMillis(time);
}

absl::Status ParseTrigger(const Element& action, const char* days_name, int32_t min_days,
                          Rule::Trigger& trigger) {
  const Element days = action.child(days_name);
  const Element date = action.child("Date");
  if (days.empty() == date.empty()) {
    return MakeS3Error(kMalformedXml, absl::StrCat("<", action.name(), "> needs exactly one time"));
  }
  if (days.empty()) {
    ASSIGN_OR_RETURN(const int64_t date_unix_ms, ParseDate(date));
    trigger.set_date_unix_ms(date_unix_ms);
  } else {
    ASSIGN_OR_RETURN(const int32_t day_count, ParseInteger(days, min_days));
    trigger.set_days(day_count);
  }
  return absl::OkStatus();
}

absl::Status ParseFilter(const Element& element, Rule& rule) {
  Element filter = element.child("Filter");
  rule.set_has_legacy_prefix(!element.child("Prefix").empty());
  // As in S3, a rule for the whole bucket must say so.
  if (rule.has_legacy_prefix() == !filter.empty()) {
    return MakeS3Error(kMalformedXml, "a <Rule> needs either a <Filter> or a <Prefix>");
  }
  if (!filter.child("And").empty()) {
    RETURN_IF_ERROR(CheckUniqueChildren(filter, {"And"}));
    filter = filter.child("And");
  }
  RETURN_IF_ERROR(RefuseChild(filter, "Tag", "objects have no tags"));
  RETURN_IF_ERROR(
      CheckUniqueChildren(filter, {"Prefix", "ObjectSizeGreaterThan", "ObjectSizeLessThan"}));
  ASSIGN_OR_RETURN(*rule.mutable_prefix(),
                   ParseText((rule.has_legacy_prefix() ? element : filter).child("Prefix")));
  if (rule.prefix().size() > kMaxKeyBytes || !IsValidUtf8(rule.prefix())) {
    return MakeS3Error(kInvalidArgument, absl::StrCat("a <Prefix> must be UTF-8 of at most ",
                                                      kMaxKeyBytes, " bytes"));
  }
  if (const Element limit = filter.child("ObjectSizeGreaterThan")) {
    ASSIGN_OR_RETURN(const uint64_t size, ParseInteger<uint64_t>(limit, 0));
    rule.set_size_greater_than(size);
  }
  if (const Element limit = filter.child("ObjectSizeLessThan")) {
    ASSIGN_OR_RETURN(const uint64_t size, ParseInteger<uint64_t>(limit, 1));
    if (size <= rule.size_greater_than()) {
      return MakeS3Error(kInvalidArgument,
                         "<ObjectSizeLessThan> must exceed <ObjectSizeGreaterThan>");
    }
    rule.set_size_less_than(size);
  }
  return absl::OkStatus();
}

absl::Status ParseExpiration(const Element& action, Rule& rule) {
  if (action.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(CheckUniqueChildren(action, {"Days", "Date", "ExpiredObjectDeleteMarker"}));
  if (const Element marker = action.child("ExpiredObjectDeleteMarker")) {
    bool is_set = false;
    if (!absl::SimpleAtob(GetText(marker), &is_set)) {
      return MakeS3Error(kMalformedXml, "<ExpiredObjectDeleteMarker> must be true or false");
    }
    rule.set_expires_delete_markers(is_set);
    if (action.child("Days").empty() && action.child("Date").empty()) return absl::OkStatus();
  }
  return ParseTrigger(action, "Days", /*min_days=*/1, *rule.mutable_expiration());
}

absl::Status ParseTransition(const Element& action, Rule& rule) {
  RETURN_IF_ERROR(CheckUniqueChildren(action, {"Days", "Date", "StorageClass"}));
  if (rule.has_transition()) {
    return MakeS3Error(kNotImplemented, "a <Rule> can have one <Transition>, to STANDARD_IA");
  }
  RETURN_IF_ERROR(ParseTrigger(action, "Days", /*min_days=*/0, *rule.mutable_transition()));
  if (GetChildText(action, "StorageClass") == kArchivedClass) return absl::OkStatus();
  return MakeS3Error(kNotImplemented, "the <StorageClass> of a <Transition> must be STANDARD_IA");
}

absl::Status ParseActions(const Element& element, Rule& rule) {
  RETURN_IF_ERROR(ParseExpiration(element.child("Expiration"), rule));
  if (const Element action = element.child("AbortIncompleteMultipartUpload")) {
    RETURN_IF_ERROR(CheckUniqueChildren(action, {"DaysAfterInitiation"}));
    RETURN_IF_ERROR(
        ParseTrigger(action, "DaysAfterInitiation", /*min_days=*/1, *rule.mutable_upload_abort()));
  }
  if (rule.has_size_greater_than() || rule.has_size_less_than()) {
    if (rule.has_upload_abort()) {
      return MakeS3Error(kInvalidRequest, "an unfinished upload has no size to filter by");
    }
    if (rule.has_transition()) {
      return MakeS3Error(kNotImplemented,
                         "a <Transition> cannot filter by size, because objects share blocks");
    }
  }
  if (rule.has_transition() || rule.has_expiration() || rule.has_upload_abort() ||
      rule.has_expires_delete_markers()) {
    return absl::OkStatus();
  }
  return MakeS3Error(kInvalidRequest, "a <Rule> needs an action");
}

absl::StatusOr<Rule> ParseRule(const Element& element) {
  for (const char* name : {"NoncurrentVersionExpiration", "NoncurrentVersionTransition"}) {
    RETURN_IF_ERROR(RefuseChild(
        element, name, "buckets have no versions; `stripeline retention` keeps removed objects"));
  }
  Rule rule;
  for (const Element& action : element.children("Transition")) {
    RETURN_IF_ERROR(ParseTransition(action, rule));
  }
  RETURN_IF_ERROR(CheckUniqueChildren(element, {"ID", "Status", "Filter", "Prefix", "Transition",
                                                "Expiration", "AbortIncompleteMultipartUpload"}));
  ASSIGN_OR_RETURN(std::string id, ParseText(element.child("ID")));
  // It becomes part of a header.
  if (id.size() > kMaxIdBytes || !IsValidUtf8(id) || std::ranges::any_of(id, absl::ascii_iscntrl)) {
    return MakeS3Error(kInvalidArgument, absl::StrCat("an <ID> must be printable text of at most ",
                                                      kMaxIdBytes, " bytes"));
  }
  rule.set_id(id.empty() ? RawId::Generate().ToHex() : std::move(id));
  const std::string status = GetChildText(element, "Status");
  if (status != "Enabled" && status != "Disabled") {
    return MakeS3Error(kMalformedXml, "<Status> must be Enabled or Disabled");
  }
  rule.set_is_enabled(status == "Enabled");
  RETURN_IF_ERROR(ParseFilter(element, rule));
  RETURN_IF_ERROR(ParseActions(element, rule));
  return rule;
}

void AddFilter(const Rule& rule, XmlWriter& xml) {
  if (rule.has_legacy_prefix()) return xml.Add("Prefix", rule.prefix());
  const int size_limit_count =
      static_cast<int>(rule.has_size_greater_than()) + static_cast<int>(rule.has_size_less_than());
  const bool has_prefix = !rule.prefix().empty() || size_limit_count == 0;
  const bool needs_conjunction = size_limit_count + static_cast<int>(has_prefix) > 1;
  xml.Open("Filter");
  if (needs_conjunction) xml.Open("And");
  if (has_prefix) xml.Add("Prefix", rule.prefix());
  if (rule.has_size_greater_than()) xml.Add("ObjectSizeGreaterThan", rule.size_greater_than());
  if (rule.has_size_less_than()) xml.Add("ObjectSizeLessThan", rule.size_less_than());
  if (needs_conjunction) xml.Close();
  xml.Close();
}

void AddTrigger(const Rule::Trigger& trigger, const char* days_name, XmlWriter& xml) {
  if (trigger.has_days()) xml.Add(days_name, trigger.days());
  if (trigger.has_date_unix_ms()) {
    xml.Add("Date", FormatIsoDate(absl::FromUnixMillis(trigger.date_unix_ms())));
  }
}

void AddRule(const Rule& rule, XmlWriter& xml) {
  xml.Open("Rule");
  xml.Add("ID", rule.id());
  AddFilter(rule, xml);
  xml.Add("Status", rule.is_enabled() ? "Enabled" : "Disabled");
  if (rule.has_transition()) {
    xml.Open("Transition");
    AddTrigger(rule.transition(), "Days", xml);
    xml.Add("StorageClass", kArchivedClass);
    xml.Close();
  }
  if (rule.has_expiration() || rule.has_expires_delete_markers()) {
    xml.Open("Expiration");
    AddTrigger(rule.expiration(), "Days", xml);
    if (rule.has_expires_delete_markers()) {
      xml.AddBool("ExpiredObjectDeleteMarker", rule.expires_delete_markers());
    }
    xml.Close();
  }
  if (rule.has_upload_abort()) {
    xml.Open("AbortIncompleteMultipartUpload");
    AddTrigger(rule.upload_abort(), "DaysAfterInitiation", xml);
    xml.Close();
  }
  xml.Close();
}

}  // namespace

absl::StatusOr<proto::LifecycleConfiguration> ParseLifecycleDocument(absl::string_view text) {
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const Element root, ParseRoot(document, text, "LifecycleConfiguration"));
  RETURN_IF_ERROR(CheckChildNames(root, {"Rule"}));
  const auto elements = root.children("Rule");
  if (const auto count = std::distance(elements.begin(), elements.end());
      count == 0 || count > kMaxRuleCount) {
    return MakeS3Error(kMalformedXml,
                       absl::StrCat("expected 1 to ", kMaxRuleCount, " rules: rule_count=", count));
  }
  proto::LifecycleConfiguration lifecycle;
  std::set<std::string> ids;
  for (const Element& element : elements) {
    ASSIGN_OR_RETURN(Rule rule, ParseRule(element));
    if (!ids.insert(rule.id()).second) {
      return MakeS3Error(kInvalidArgument, absl::StrCat("two rules have the <ID> ", rule.id()));
    }
    *lifecycle.add_rules() = std::move(rule);
  }
  return lifecycle;
}

HttpResponse FormatLifecycleDocument(const proto::LifecycleConfiguration& lifecycle) {
  XmlWriter xml("LifecycleConfiguration");
  for (const Rule& rule : lifecycle.rules()) AddRule(rule, xml);
  return xml.Finish();
}

}  // namespace stripeline::gateway
