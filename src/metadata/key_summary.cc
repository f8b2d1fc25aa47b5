#include "metadata/key_summary.h"

#include <algorithm>
#include <string>
#include <utility>

namespace stripeline {
namespace {

constexpr int kMaxPrefixCount = 8;
constexpr size_t kMaxPrefixLength = 128;

size_t GetCommonLength(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

// Replaces the neighbors that have most in common by that part.
void MergeClosestPrefixes(google::protobuf::RepeatedPtrField<std::string>& prefixes) {
  int first = 0;
  size_t length = 0;
  for (int index = 0; index + 1 < prefixes.size(); ++index) {
    if (const size_t common = GetCommonLength(prefixes[index], prefixes[index + 1]);
        common > length) {
      first = index;
      length = common;
    }
  }
  prefixes[first].resize(length);
  int end = first + 1;
  while (end < prefixes.size() && prefixes[end].starts_with(prefixes[first])) ++end;
  prefixes.DeleteSubrange(first + 1, end - first - 1);
}

}  // namespace

bool AddKey(std::string_view key, proto::KeySummary& summary) {
  // A NUL marks a whole key, so that "a" does not cover "ab".
  std::string entry(key.substr(0, kMaxPrefixLength));
  if (entry.size() < kMaxPrefixLength) entry += '\0';
  auto& prefixes = *summary.mutable_prefixes();
  const auto covers_key = [&](const std::string& prefix) { return entry.starts_with(prefix); };
  if (std::ranges::any_of(prefixes, covers_key)) return false;
  prefixes.Add(std::move(entry));
  std::ranges::sort(prefixes);
  if (prefixes.size() > kMaxPrefixCount) MergeClosestPrefixes(prefixes);
  return true;
}

PrefixMatch MatchPrefix(const proto::KeySummary& summary, std::string_view prefix) {
  PrefixMatch match = PrefixMatch::kNoKey;
  for (const std::string& entry : summary.prefixes()) {
    if (entry.starts_with(prefix)) return PrefixMatch::kSomeKey;
    if (prefix.starts_with(entry)) match = PrefixMatch::kUnknown;
  }
  return match;
}

}  // namespace stripeline
