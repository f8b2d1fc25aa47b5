#include "gateway/storage/backend.h"

namespace stripeline::gateway {
namespace {

constexpr uint32_t kBatchedLookupVersion = 3;

// Decoding gets half of a worker's buffer memory, and read-ahead and write-behind the other half.
uint64_t GetBudgetBytes(const SharedResources& shared) {
  return shared.options.buffer_memory_bytes / shared.worker_executors.size() / 2;
}

}  // namespace

Backend::Backend(SharedResources& shared, size_t worker_index)
    : shared_(shared),
      worker_index_(worker_index),
      executor_(worker_index < shared.worker_executors.size()
                    ? shared.worker_executors[worker_index]
                    : shared.main_executor),
      meta_(executor_, shared.cluster_tls, shared.config),
      transfer_budget_(GetBudgetBytes(shared)),
      decode_budget_(GetBudgetBytes(shared)) {
  meta_.ShareState(shared.meta);
}

Task<absl::StatusOr<proto::LookupObjectResponse>> Backend::LookUpObject(
    proto::LookupObjectRequest request) {
  if (cluster().GetClusterVersion() < kBatchedLookupVersion) return meta_.Call(std::move(request));
  return LookUpObjectAndBlock(meta_, shared_.lookup_batchers, foreign_blocks_, std::move(request));
}

bool Backend::CanStore(NodeId node, uint64_t length) const {
  return cluster().IsNodeKnown(node) && cluster().topology().CanStore(node, length) &&
         !shared_.replica_chooser.HasRecentFailure(node);
}

BlockSizes Backend::ChooseBlockSizes(uint64_t added_bytes) const {
  // A stripe takes its blocks from one group.
  return stripeline::ChooseBlockSizes(
      (cluster().GetStoredBytes() + added_bytes) / meta_.group_count(), config().max_block_size,
      config().pack_objects);
}

}  // namespace stripeline::gateway
