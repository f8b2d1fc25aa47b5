#pragma once

// What compaction gains for its traffic. A gain is the deleted fraction at which rewriting a stripe
// costs as many bytes between racks for each freed byte. See journal/slot-reuse.md.

#include <algorithm>
#include <cstdint>

#include "proto/records.pb.h"

namespace stripeline {

// With the four parities, the old and the new blocks of this many slots are the inputs of one plan.
inline constexpr uint32_t kMaxReusedSlotCount = 3;

inline double GetDeletedFraction(const proto::BlockRecord& block) {
  return static_cast<double>(block.deleted_bytes()) / static_cast<double>(block.length());
}

inline double GetDeletedFraction(const proto::StripeRecord& stripe) {
  return static_cast<double>(stripe.deleted_bytes()) / static_cast<double>(stripe.data_bytes());
}

// The gain of giving the slots of the stripe's deleted blocks to other blocks.
inline double GetSlotReuseGain(const proto::StripeRecord& stripe) {
  // An update costs one crossing for each slot and these, on average.
  constexpr double kUpdateCrossings = 2.4;
  constexpr double kCrossingsPerRewrittenBlock = 1.1;
  if (stripe.deleted_block_count() == 0 || stripe.deleted_block_count() > kMaxReusedSlotCount) {
    return 0;
  }
  const auto freed_bytes = static_cast<double>(stripe.deleted_block_bytes());
  const double rewritten_bytes = (stripe.deleted_block_count() + kUpdateCrossings) *
                                 static_cast<double>(stripe.parity_length()) /
                                 kCrossingsPerRewrittenBlock;
  return freed_bytes / (freed_bytes + rewritten_bytes);
}

inline double GetCompactionGain(const proto::StripeRecord& stripe) {
  return stripe.compacting() ? 1 : std::max(GetDeletedFraction(stripe), GetSlotReuseGain(stripe));
}

// Version 0.1.0 did not record the time of a delete.
inline int64_t GetFirstDeleteTime(const proto::StripeRecord& stripe) {
  return stripe.first_deleted_at_unix_ms() != 0 ? stripe.first_deleted_at_unix_ms()
                                                : stripe.committed_at_unix_ms();
}

}  // namespace stripeline
