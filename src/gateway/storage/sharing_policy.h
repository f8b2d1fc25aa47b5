#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "base/clock.h"
#include "base/ids.h"

namespace stripeline::gateway {

// Packed blocks hold only objects of one class, so that they are due for archival together.
struct PackingClass {
  bool is_infrequent_access = false;
  // Equal for objects that their buckets' rules archive at the same age. An object without it
  // shares no block with other buckets.
  std::optional<int64_t> transition_id;
  // In its place while buckets do not share: it keeps the prefixes of one bucket apart.
  std::optional<int64_t> unshared_transition_id;

  auto operator<=>(const PackingClass&) const = default;
};

// Decides whether a bucket fills packed blocks of its own, or is *quiet* and shares them with other
// quiet buckets. See journal/shared-blocks.md.
class SharingPolicy {
 public:
  // The rate decays in this time. Half a block in it fills one before it is sealed for its age.
  static constexpr Duration kRateWindow = 4min;

  // Records a write of `byte_count` bytes, and returns whether the bucket is quiet.
  bool RecordWrite(GroupId group, const std::string& bucket, PackingClass packing_class,
                   uint64_t byte_count, uint64_t block_capacity, TimePoint now);

  size_t bucket_count() const { return rates_.size(); }

 private:
  struct Rate {
    double decayed_bytes = 0;
    TimePoint time;
    bool is_quiet = true;
  };

  std::map<std::tuple<GroupId, std::string, PackingClass>, Rate> rates_;
  TimePoint prune_time_;
};

}  // namespace stripeline::gateway
