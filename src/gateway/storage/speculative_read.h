#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "gateway/s3/conditions.h"
#include "gateway/storage/extent_reader.h"

namespace stripeline::gateway {

// Reads the first slice of a GET from where the object last was, while its lookup is pending. The
// bytes are used only if that lookup names the same range of the same block. Such a range never
// changes, so the GET is as linearizable as its lookup.
class SpeculativeRead {
 public:
  // A GET holds the slice for as long as the metadata is slow, and longer reads gain little.
  static constexpr uint64_t kMaxBytes = 256 * kKiB;

  SpeculativeRead(Backend& backend, std::string_view bucket, std::string_view key)
      : backend_(backend), name_hash_(LocationCache::HashName(bucket, key)) {}

  // Does nothing without a hint for the object.
  void Start(const std::optional<RangeSpec>& range_spec);

  // Returns the read if it is of this range of the original block, and otherwise null. `block` is
  // the record from the lookup.
  std::shared_ptr<PendingSlice> TakeSlice(const proto::BlockRecord& block, uint64_t offset,
                                          uint64_t length);

  // Stores the hint for the object's next GET.
  void RecordLookup(const proto::LookupObjectResponse& lookup);
  void EraseHint() { backend_.location_cache().EraseHint(name_hash_); }

 private:
  Backend& backend_;
  const size_t name_hash_;
  std::shared_ptr<BlockLocation> location_;
  std::string original_id_;
  uint64_t offset_ = 0;
  uint64_t length_ = 0;
  std::shared_ptr<PendingSlice> slice_;
};

}  // namespace stripeline::gateway
