#include "metadata/bucket_summary.h"

#include <algorithm>

namespace stripeline {
namespace {

constexpr size_t kMaxDirectoryLength = 32;

std::string MakeEntry(std::string_view bucket, std::string_view directory = "") {
  return std::string(bucket).append(1, '\0').append(directory);
}

// Returns the position of the entry that starts with `name`, or that at which it belongs.
int FindEntry(const proto::KeySummary& summary, const std::string& name) {
  return static_cast<int>(std::ranges::lower_bound(summary.prefixes(), name) -
                          summary.prefixes().begin());
}

bool HasEntry(const proto::KeySummary& summary, int index, const std::string& name) {
  return index < summary.prefixes_size() && summary.prefixes(index).starts_with(name);
}

}  // namespace

bool AddBucketKey(std::string_view bucket, std::string_view key, proto::KeySummary& summary) {
  const std::string name = MakeEntry(bucket);
  const int index = FindEntry(summary, name);
  if (HasEntry(summary, index, name)) {
    if (MakeEntry(bucket, key).starts_with(summary.prefixes(index))) return false;
    summary.set_prefixes(index, name);
    return true;
  }
  const size_t slash_index = key.substr(0, kMaxDirectoryLength).find('/');
  auto& entries = *summary.mutable_prefixes();
  entries.Add(slash_index == std::string_view::npos
                  ? std::string(name)
                  : MakeEntry(bucket, key.substr(0, slash_index + 1)));
  std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1, entries.pointer_end());
  return true;
}

std::vector<std::string_view> ListBlockBuckets(const proto::BlockRecord& block,
                                               const proto::UnarchivedRecord& entry) {
  if (!IsShared(block)) return {block.bucket()};
  std::vector<std::string_view> buckets;
  for (const std::string_view prefix : entry.keys().prefixes()) {
    buckets.push_back(prefix.substr(0, prefix.find('\0')));
  }
  return buckets;
}

PrefixMatch MatchBlock(const proto::BlockRecord& block, const proto::UnarchivedRecord& entry,
                       std::string_view bucket, std::string_view prefix) {
  if (bucket.empty() && prefix.empty()) return PrefixMatch::kSomeKey;
  if (!IsShared(block)) {
    if (!bucket.empty() && block.bucket() != bucket) return PrefixMatch::kNoKey;
    if (prefix.empty()) return PrefixMatch::kSomeKey;
    if (!block.is_packed()) {
      return block.key().starts_with(prefix) ? PrefixMatch::kSomeKey : PrefixMatch::kNoKey;
    }
    return entry.has_keys() ? MatchPrefix(entry.keys(), prefix) : PrefixMatch::kUnknown;
  }
  if (!entry.has_keys()) return PrefixMatch::kUnknown;
  const std::string name = MakeEntry(bucket);
  const int index = FindEntry(entry.keys(), name);
  if (!HasEntry(entry.keys(), index, name)) return PrefixMatch::kNoKey;
  proto::KeySummary directory;
  directory.add_prefixes(entry.keys().prefixes(index).substr(name.size()));
  return MatchPrefix(directory, prefix);
}

}  // namespace stripeline
