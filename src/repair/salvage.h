#pragma once

// Salvage rebuilds a block that has neither an intact copy nor ten intact pieces, chunk by chunk,
// from whichever copies are intact at each offset.

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "archival/plan_compiler.h"
#include "packing/byte_ranges.h"
#include "repair/protection_group.h"
#include "repair/source_selection.h"

namespace stripeline {

// By copy ID, for the damaged copies that were verified. Empty if the verification failed.
using IntactRanges = std::map<std::string, ByteRanges>;

// Returns copies whose weighted sum is `target`, which is an element of `group.blocks`. Uses the
// readable copies and the `intact_ranges` of the damaged ones, and prefers nodes that are in few
// `suspect_sets`. Returns Unavailable with the offset of a chunk that cannot be recovered.
absl::StatusOr<std::vector<WeightedCopy>> ChooseSalvageSources(
    const ProtectionGroup& group, const proto::BlockRecord& target, const Topology& topology,
    const IntactRanges& intact_ranges, std::span<const SuspectSet> suspect_sets, uint64_t seed,
    const SlowNodeTable* slow_nodes = nullptr);

}  // namespace stripeline
