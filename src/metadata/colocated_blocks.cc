#include "metadata/colocated_blocks.h"

#include <algorithm>
#include <string>

#include "metadata/block_copies.h"
#include "metadata/handlers.h"

namespace stripeline::metadata {
namespace {

// Returns the largest number of live copies in one rack, up to three; 0 for a piece of a stripe.
uint8_t CountColocatedCopies(Transaction& state, const proto::BlockRecord& block) {
  if (IsStriped(block)) return 0;
  int max_count = 0;
  for (const proto::BlockCopy& copy : block.copies()) {
    max_count = std::max(max_count, CountLiveCopiesInRack(state, block, copy.node_id()));
  }
  return std::min(max_count, kLiveReplicaCount);
}

// A block that was stored before the index existed has no entry, so the counters follow the keys.
void SetEntry(Transaction& state, uint8_t copy_count, const std::string& block_id, bool is_listed) {
  if (copy_count < 2) return;
  std::string key = MakeKey(Table::kColocated, copy_count, block_id);
  if (state.Contains(key) == is_listed) return;
  if (copy_count != kSurplusReplicaCount) {
    state.AddSpace(copy_count == 2 ? proto::SpaceCounters::kTwoInRackBlockCountFieldNumber
                                   : proto::SpaceCounters::kThreeInRackBlockCountFieldNumber,
                   is_listed ? 1 : -1);
  }
  if (is_listed) {
    state.PutBytes(std::move(key));
  } else {
    state.Delete(std::move(key));
  }
}

}  // namespace

int CountLiveCopiesInRack(Transaction& state, const proto::BlockRecord& block, NodeId node_id) {
  const auto node = state.GetCachedNode(node_id);
  if (!node.ok()) return 0;
  return static_cast<int>(std::ranges::count_if(block.copies(), [&](const proto::BlockCopy& copy) {
    const auto other = state.GetCachedNode(copy.node_id());
    return copy.state() == proto::COPY_LIVE && other.ok() &&
           (*other)->rack_id() == (*node)->rack_id();
  }));
}

void UpdateColocatedIndex(Transaction& state, const proto::BlockRecord& before,
                          const proto::BlockRecord& after) {
  const uint8_t old_count = CountColocatedCopies(state, before);
  const uint8_t new_count = CountColocatedCopies(state, after);
  if (old_count != new_count) SetEntry(state, old_count, before.block_id(), false);
  SetEntry(state, new_count, after.block_id(), true);
  if (HasSurplusReplicas(after)) {
    SetEntry(state, kSurplusReplicaCount, after.block_id(), true);
  } else if (HasSurplusReplicas(before)) {
    SetEntry(state, kSurplusReplicaCount, before.block_id(), false);
  }
}

absl::StatusOr<proto::ListBlocksResponse> ListColocatedBlocks(
    const Reader& state, const proto::ListColocatedBlocksRequest& request) {
  proto::ListBlocksResponse response;
  response.set_next_page_token(state.ScanPage(
      MakeKey(Table::kColocated, static_cast<uint8_t>(request.replicas_in_rack())),
      request.page_token(), request.limit(), [&](std::string_view key, std::string_view) {
        proto::BlockRecord& block = *response.add_blocks();
        block = state.FindBlock(GetTrailingId(key)).value_or(proto::BlockRecord());
        block.set_block_id(GetTrailingId(key));
      }));
  return response;
}

absl::StatusOr<proto::MetaAck> IndexColocatedBlocks(
    Transaction& state, const proto::IndexColocatedBlocksRequest& request) {
  RETURN_IF_ERROR(CheckCount("block_ids", request.block_ids_size(), kMaxPageEntries));
  for (const std::string& block_id : request.block_ids()) {
    const std::optional<proto::BlockRecord> block = state.FindBlock(block_id);
    const uint8_t copy_count = block ? CountColocatedCopies(state, *block) : 0;
    for (const uint8_t count : {2, 3}) SetEntry(state, count, block_id, count == copy_count);
    SetEntry(state, kSurplusReplicaCount, block_id, block && HasSurplusReplicas(*block));
  }
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
