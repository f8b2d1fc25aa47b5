// The age of the oldest deleted byte that may still be on a disk.

#include <algorithm>
#include <limits>
#include <utility>

#include "metadata/compaction_gain.h"
#include "metadata/compaction_index.h"
#include "metadata/handlers.h"

namespace stripeline::metadata {
namespace {

// A node that is down can have a tombstone for each of its files.
constexpr int kMaxTombstonesPerNode = 1000;
constexpr int kMaxTombstoneCount = 50'000;

// 0 stands for no time.
int64_t GetEarlierTime(int64_t unix_ms, int64_t other_unix_ms) {
  return unix_ms == 0 || other_unix_ms == 0 ? std::max(unix_ms, other_unix_ms)
                                            : std::min(unix_ms, other_unix_ms);
}

template <typename Request>
Request MakeOldestRequest() {
  Request request;
  request.set_limit(1);
  request.mutable_filter()->set_max_first_delete_unix_ms(std::numeric_limits<int64_t>::max());
  return request;
}

absl::Status FindOldestHole(const Reader& state, proto::GetOldestDeletionResponse& response) {
  ASSIGN_OR_RETURN(const auto stripes,
                   ListSparseStripes(state, MakeOldestRequest<proto::ListSparseStripesRequest>()));
  ASSIGN_OR_RETURN(const auto blocks,
                   ListSparseBlocks(state, MakeOldestRequest<proto::ListSparseBlocksRequest>()));
  const auto add_time = [&](int64_t unix_ms) {
    response.set_hole_unix_ms(GetEarlierTime(response.hole_unix_ms(), unix_ms));
    if (unix_ms == 0 || !HasCompactionIndex(state)) response.set_is_lower_bound(true);
  };
  for (const proto::StripeDetail& detail : stripes.stripes())
    add_time(GetFirstDeleteTime(detail.stripe()));
  for (const proto::BlockRecord& block : blocks.blocks())
    add_time(block.first_deleted_at_unix_ms());
  return absl::OkStatus();
}

void FindOldestTombstone(const Reader& state, proto::GetOldestDeletionResponse& response) {
  const std::string end = GetPrefixEnd(MakeKey(Table::kTombstone));
  std::string next_begin = MakeKey(Table::kTombstone);
  NodeId current_node_id = 0;
  int node_count = 0;
  int total_count = 0;
  const auto visit = [&](std::string_view key, std::string_view value) {
    const auto node_id = DecodeKeyInteger<NodeId>(key.substr(1));
    if (std::exchange(current_node_id, node_id) != node_id) node_count = 0;
    // Beyond the total limit, every node still contributes one.
    if (node_count >= (total_count < kMaxTombstoneCount ? kMaxTombstonesPerNode : 1)) {
      response.set_is_lower_bound(true);
      next_begin = GetPrefixEnd(MakeKey(Table::kTombstone, node_id));
      return false;
    }
    ++node_count;
    ++total_count;
    const int64_t unix_ms = ParseRecord<proto::CopyRecord>(value).deleted_at_unix_ms();
    response.set_tombstone_unix_ms(GetEarlierTime(response.tombstone_unix_ms(), unix_ms));
    if (unix_ms == 0) response.set_is_lower_bound(true);  // Version 0.2.1 wrote it.
    return true;
  };
  while (next_begin < end) state.store().Scan(std::exchange(next_begin, end), end, visit);
}

}  // namespace

absl::StatusOr<proto::GetOldestDeletionResponse> GetOldestDeletion(
    const Reader& state, const proto::GetOldestDeletionRequest& /*request*/) {
  proto::GetOldestDeletionResponse response;
  RETURN_IF_ERROR(FindOldestHole(state, response));
  FindOldestTombstone(state, response);
  return response;
}

}  // namespace stripeline::metadata
