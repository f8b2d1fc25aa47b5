#pragma once

// Decides what is compacted, and which blocks form a new stripe. See journal/compaction.md.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "proto/meta.pb.h"
#include "repair/protection_group.h"
#include "topology/topology.h"

namespace stripeline {

struct CompactionPolicy {
  // A stripe or replicated block is compacted once this fraction of its data bytes is deleted.
  // Slots are reused where that costs no more for each freed byte.
  double threshold = 0.15;
  // Bounds how long deleted bytes stay on the disks. Off by default, because one deleted photo then
  // rewrites its whole stripe. Set it if deletion has a legal deadline. See journal/compaction.md.
  std::optional<Duration> max_deleted_age;

  bool IsDue(const proto::BlockRecord& block, int64_t now_unix_ms) const;
  bool IsDue(const proto::StripeRecord& stripe, int64_t now_unix_ms) const;
  // Whether other blocks should take the slots of the stripe's deleted ones. See slot_reuse.h.
  bool ShouldReuseSlots(const proto::StripeRecord& stripe) const;
  // Whether a stripe whose blocks find no new stripe should become replicated blocks.
  bool ShouldReplicate(const proto::StripeRecord& stripe, int64_t now_unix_ms) const;
};

// Whether three replicas of the stripe's live bytes take about its space or less.
bool IsMostlyDeleted(const proto::StripeRecord& stripe);

// Whether every required copy of `block` is on a node that can store a shortened one.
bool CanShorten(const proto::BlockRecord& block, const Topology& topology);

// Whether the nodes have room to regroup all of `windows` at the same time.
bool CanRegroupConcurrently(std::span<const std::span<const ProtectionGroup>> windows,
                            const Topology& topology);

// The blocks whose live bytes form one new block. Several are merged, and are on one node.
using SourceIds = std::vector<std::string>;
using NewStripe = std::vector<SourceIds>;  // Ten.

// Returns new stripes that empty as many of `stripes` as the nodes have room for, the emptiest
// first. At most one stripe is left partly moved. Merges blocks up to `max_merged_bytes`.
std::vector<NewStripe> RegroupBlocks(std::span<const ProtectionGroup> stripes,
                                     const Topology& topology, int max_pieces_per_rack,
                                     uint64_t max_merged_bytes);

}  // namespace stripeline
