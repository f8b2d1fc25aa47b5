#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string_view>

#include "base/clock.h"

namespace stripeline::gateway {

// Decides which objects are read through the SliceCache. An archived object has one disk, and is
// popular from about one request a second. Any object becomes popular when several clients read it
// at once, and stays so at that rate. See journal/hard-traffic.md.
//
// Thread-safe. It must outlive its requests.
class PopularityTable {
 public:
  static constexpr int kPopularRequestCount = 8;
  static constexpr int kPopularConcurrency = 4;

  // Counts as in progress until it is destroyed.
  class Request {
   public:
    Request(PopularityTable& table, std::string_view bucket, std::string_view key, uint64_t offset,
            bool is_archived, TimePoint now);
    Request(Request&& other) noexcept;
    ~Request();

    // May change while the request is in progress.
    bool IsPopular() const;

   private:
    PopularityTable* table_;  // Null after a move.
    size_t object_hash_;
    // Includes the first slice, because the ranges of one parallel download share no bytes.
    size_t position_hash_;
  };

 private:
  void DecayCounts(TimePoint now);

  std::mutex mutex_;
  // By object_hash_. A replicated object has no entry until it has been read concurrently.
  absl::flat_hash_map<size_t, int> request_counts_;
  absl::flat_hash_map<size_t, int> concurrent_counts_;  // By position_hash_.
  TimePoint next_decay_time_;
};

}  // namespace stripeline::gateway
