#include "metadata/hot_replicas.h"

#include "metadata/blocks.h"
#include "metadata/handlers.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxBlocksPerDrop = 1000;

}  // namespace

absl::StatusOr<proto::ListBlocksResponse> ListHotBlocks(
    const Reader& state, const proto::ListHotBlocksRequest& request) {
  proto::ListBlocksResponse response;
  response.set_next_page_token(
      state.ScanPage(MakeKey(Table::kHotBlock), request.page_token(), request.limit(),
                     [&](std::string_view key, std::string_view) {
                       *response.add_blocks() = state.GetBlock(GetTrailingId(key));
                     }));
  return response;
}

// Deletes nothing by itself: reclaim decides whether the stripe can do without its spares.
absl::StatusOr<proto::ReclaimSparesResponse> DropHotReplicas(
    Transaction& state, const proto::DropHotReplicasRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  RETURN_IF_ERROR(CheckCount("block_ids", request.block_ids_size(), kMaxBlocksPerDrop));
  proto::ReclaimSparesRequest reclaim;
  reclaim.set_epoch(request.epoch());
  const int64_t cutoff_unix_ms = request.last_read_before_unix_ms();
  for (const std::string& block_id : request.block_ids()) {
    const std::optional<proto::BlockRecord> block = state.FindBlock(block_id);
    if (!block || CountHotReplicas(*block) == 0 ||
        (cutoff_unix_ms != 0 && block->read_until_unix_ms() > cutoff_unix_ms)) {
      continue;
    }
    proto::BlockRecord after = *block;
    for (proto::BlockCopy& copy : *after.mutable_copies()) copy.clear_is_hot();
    UpdateBlock(state, *block, after, proto::TOMBSTONE_CAUSE_UNSPECIFIED);
    reclaim.add_stripe_ids(block->stripe_id());
  }
  return ReclaimSpares(state, reclaim);
}

}  // namespace stripeline::metadata
