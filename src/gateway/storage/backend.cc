#include "gateway/storage/backend.h"

#include <algorithm>

#include "gateway/storage/packer.h"

namespace stripeline::gateway {
namespace {

constexpr uint32_t kBatchedLookupVersion = 3;
// A worker packs a bucket by itself from about 900 writes or 32 MiB a second on.
constexpr Duration kPackingRateWindow = 125ms;
constexpr uint64_t kPackingThresholdBytes = 2 * kMiB;
constexpr uint64_t kWriteOverheadBytes = 32 * kKiB;
// A few large writes must not open a block in each worker.
constexpr uint64_t kMaxCountedWriteBytes = 256 * kKiB;

// Decoding gets half of a worker's buffer memory, and read-ahead and write-behind the other half.
uint64_t GetBudgetBytes(const SharedResources& shared) {
  return shared.options.buffer_memory_bytes / shared.worker_executors.size() / 2;
}

}  // namespace

Backend::Backend(SharedResources& shared, size_t worker_index, bool is_for_packer)
    : shared_(shared),
      worker_index_(worker_index),
      is_worker_packer_(is_for_packer && worker_index < shared.worker_executors.size()),
      executor_(worker_index < shared.worker_executors.size()
                    ? shared.worker_executors[worker_index]
                    : shared.main_executor),
      meta_(executor_, shared.cluster_tls, shared.config),
      transfer_budget_(GetBudgetBytes(shared)),
      decode_budget_(GetBudgetBytes(shared)),
      packing_rates_(kPackingRateWindow) {
  meta_.ShareState(shared.meta);
}

Backend::~Backend() = default;

Task<absl::StatusOr<proto::LookupObjectResponse>> Backend::LookUpObject(
    proto::LookupObjectRequest request) {
  if (cluster().GetClusterVersion() < kBatchedLookupVersion) return meta_.Call(std::move(request));
  return LookUpObjectAndBlock(meta_, shared_.lookup_batchers, foreign_blocks_, std::move(request));
}

Packer& Backend::ChoosePacker(const proto::CommitWriteRequest& commit, uint64_t byte_count) {
  // The parts of an upload stay together.
  if (shared_.worker_executors.size() == 1 || !commit.upload_id().empty() ||
      !packing_rates_.RecordWrite(commit.bucket(),
                                  kWriteOverheadBytes + std::min(byte_count, kMaxCountedWriteBytes),
                                  kPackingThresholdBytes, Clock::now())) {
    return *shared_.packer;
  }
  if (!own_packer_) own_packer_ = std::make_unique<Packer>(shared_, worker_index_);
  return *own_packer_;
}

Task<absl::StatusOr<proto::AppendPieceResponse>> Backend::AppendPiece(
    NodeId node, proto::AppendPieceRequest request, ByteBuffer bytes) {
  return nodes().Append(node, std::move(request), std::move(bytes),
                        is_worker_packer_ ? std::optional(worker_index_) : std::nullopt);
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
