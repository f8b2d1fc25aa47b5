#pragma once

// A digest stands for a set of copies, so that a node and the metadata can compare their sets
// without listing them. It consists of sums of hashes, which are updated one copy at a time. A node
// has one digest in each metadata group for each *prefix*, the first byte of a copy ID.
// See journal/inventory-digests.md.

#include <bitset>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "proto/records.pb.h"

namespace stripeline {

inline constexpr size_t kCopyPrefixCount = 256;
using CopyPrefixSet = std::bitset<kCopyPrefixCount>;
using CopyDigests = google::protobuf::RepeatedPtrField<proto::CopyDigest>;  // By prefix.

// Stands for the length of a file that may still grow. No file has it.
inline constexpr uint64_t kUnknownFileLength = UINT64_MAX;

inline size_t GetCopyPrefix(CopyId copy_id) { return copy_id.high() >> 56U; }

// Returns the digests of no copies.
CopyDigests MakeEmptyDigests();

// Adds a copy (sign = 1) or removes it (sign = -1). `file_length` counts payload bytes.
void AddToDigest(proto::CopyDigest& digest, CopyId copy_id, DiskIndex disk_index,
                 uint64_t file_length, int sign = 1);

// Returns the prefixes whose digests differ, which are all if either side has no digests.
CopyPrefixSet FindDifferingPrefixes(const CopyDigests& left, const CopyDigests& right,
                                    bool compares_lengths);

// Consecutive prefixes, as the tokens of a listing. The last range has an empty `end_token`.
struct CopyIdRange {
  std::string page_token;
  std::string end_token;

  bool Contains(std::string_view copy_id) const {
    return copy_id >= page_token && (end_token.empty() || copy_id < end_token);
  }
  bool operator==(const CopyIdRange&) const = default;
};

// Covers `prefixes` by ranges of at most `max_prefix_count`.
std::vector<CopyIdRange> ListPrefixRanges(const CopyPrefixSet& prefixes, size_t max_prefix_count);

}  // namespace stripeline
