#include "gateway/s3/conditions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <vector>

#include "base/saturating.h"
#include "gateway/http/date.h"
#include "gateway/s3/error.h"
#include "gateway/s3/target.h"

namespace stripeline::gateway {
namespace {

// A weak comparison also matches W/"etag", which a compressing proxy makes of a strong tag.
bool ContainsEtag(absl::string_view list, absl::string_view etag, bool is_weak_comparison) {
  const std::vector<absl::string_view> entries = absl::StrSplit(list, ',');
  return list == "*" || std::ranges::any_of(entries, [&](absl::string_view entry) {
           entry = absl::StripAsciiWhitespace(entry);
           return UnquoteEtag(is_weak_comparison ? absl::StripPrefix(entry, "W/") : entry) == etag;
         });
}

// Returns nullopt if `date` is invalid. HTTP dates have whole seconds.
std::optional<bool> IsModifiedSince(const Validators& validators, absl::string_view date) {
  const std::optional<absl::Time> time = ParseHttpDate(date);
  if (!time) return std::nullopt;
  return absl::ToUnixSeconds(validators.last_modified) > absl::ToUnixSeconds(*time);
}

}  // namespace

absl::StatusOr<ByteRange> RangeSpec::Resolve(uint64_t object_size) const {
  const uint64_t offset = first ? *first : SubtractSaturating(object_size, last.value_or(0));
  if (offset >= object_size) {
    return MakeS3Error(kInvalidRange, absl::StrCat("the range selects no bytes: offset=", offset,
                                                   " object_size=", object_size));
  }
  const uint64_t last_offset = first && last ? std::min(*last, object_size - 1) : object_size - 1;
  return ByteRange{.offset = offset, .length = last_offset - offset + 1};
}

std::optional<RangeSpec> ParseRange(absl::string_view header) {
  if (!absl::ConsumePrefix(&header, "bytes=")) return std::nullopt;
  const std::vector<absl::string_view> bounds = absl::StrSplit(header, '-');
  if (bounds.size() != 2) return std::nullopt;
  const RangeSpec range{.first = ParseDecimal(bounds[0]), .last = ParseDecimal(bounds[1])};
  if ((!range.first && !bounds[0].empty()) || (!range.last && !bounds[1].empty())) {
    return std::nullopt;
  }
  if (!range.first && !range.last) return std::nullopt;
  if (range.first && range.last && *range.first > *range.last) return std::nullopt;
  return range;
}

ConditionResult EvaluateConditions(const FieldMap& headers, absl::string_view header_prefix,
                                   const Validators& validators, absl::Time now) {
  const auto find = [&](absl::string_view name) {
    return headers.Find(absl::StrCat(header_prefix, name));
  };
  // An entity tag condition overrides the date condition of the same pair.
  if (const std::string* etags = find("if-match")) {
    if (!ContainsEtag(*etags, validators.etag, /*is_weak_comparison=*/false)) {
      return ConditionResult::kPreconditionFailed;
    }
  } else if (const std::string* date = find("if-unmodified-since")) {
    if (IsModifiedSince(validators, *date) == true) return ConditionResult::kPreconditionFailed;
  }
  if (const std::string* etags = find("if-none-match")) {
    if (ContainsEtag(*etags, validators.etag, /*is_weak_comparison=*/true)) {
      return ConditionResult::kNotModified;
    }
  } else if (const std::string* date = find("if-modified-since")) {
    // A future date comes from a wrong clock, and would hide every change until then.
    if (ParseHttpDate(*date) <= now && IsModifiedSince(validators, *date) == false) {
      return ConditionResult::kNotModified;
    }
  }
  return ConditionResult::kProceed;
}

bool IsRangeApplicable(const FieldMap& headers, const Validators& validators) {
  const std::string* condition = headers.Find("if-range");
  // A date never matches: two versions of an object can share a second.
  return condition == nullptr || UnquoteEtag(*condition) == validators.etag;
}

std::string QuoteEtag(absl::string_view etag) { return absl::StrCat("\"", etag, "\""); }

std::string UnquoteEtag(absl::string_view etag) {
  return std::string(
      absl::StripSuffix(absl::StripPrefix(absl::StripAsciiWhitespace(etag), "\""), "\""));
}

}  // namespace stripeline::gateway
