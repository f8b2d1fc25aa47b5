#include "metadata/copy_digest.h"

#include <utility>

namespace stripeline {
namespace {

// The finalizer of MurmurHash3. Stored digests depend on it.
uint64_t FinalizeHash(uint64_t value) {
  value = (value ^ (value >> 33U)) * 0xff51afd7ed558ccd;
  value = (value ^ (value >> 33U)) * 0xc4ceb9fe1a85ec53;
  return value ^ (value >> 33U);
}

std::string MakeToken(size_t prefix) {
  return prefix == kCopyPrefixCount ? "" : std::string(1, static_cast<char>(prefix));
}

}  // namespace

CopyDigests MakeEmptyDigests() {
  CopyDigests digests;
  for (size_t prefix = 0; prefix < kCopyPrefixCount; ++prefix) digests.Add();
  return digests;
}

void AddToDigest(proto::CopyDigest& digest, CopyId copy_id, DiskIndex disk_index,
                 uint64_t file_length, int sign) {
  const uint64_t hash = FinalizeHash(FinalizeHash(copy_id.high()) ^ copy_id.low());
  const auto factor = static_cast<uint64_t>(int64_t{sign});
  digest.set_location_sum(digest.location_sum() + (factor * FinalizeHash(hash ^ disk_index)));
  digest.set_length_sum(digest.length_sum() + (factor * FinalizeHash(hash ^ file_length)));
  digest.set_copy_count(digest.copy_count() + factor);
}

CopyPrefixSet FindDifferingPrefixes(const CopyDigests& left, const CopyDigests& right,
                                    bool compares_lengths) {
  if (std::cmp_not_equal(left.size(), kCopyPrefixCount) || left.size() != right.size()) {
    return ~CopyPrefixSet();
  }
  CopyPrefixSet prefixes;
  for (int prefix = 0; prefix < left.size(); ++prefix) {
    prefixes[prefix] =
        left[prefix].location_sum() != right[prefix].location_sum() ||
        left[prefix].copy_count() != right[prefix].copy_count() ||
        (compares_lengths && left[prefix].length_sum() != right[prefix].length_sum());
  }
  return prefixes;
}

std::vector<CopyIdRange> ListPrefixRanges(const CopyPrefixSet& prefixes, size_t max_prefix_count) {
  std::vector<CopyIdRange> ranges;
  for (size_t begin = 0, end = 0; begin < kCopyPrefixCount; begin = std::max(end, begin + 1)) {
    end = begin;
    while (end < kCopyPrefixCount && end - begin < max_prefix_count && prefixes[end]) ++end;
    if (end > begin)
      ranges.push_back({.page_token = MakeToken(begin), .end_token = MakeToken(end)});
  }
  return ranges;
}

}  // namespace stripeline
