#include "gateway/storage/block_appender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "coding/checksum.h"

namespace stripeline::gateway {
namespace {

// Once the first replica has synced, another may take this much longer, plus kLagFactor times the
// first one's time and its own transfer time. The lag is relative so that a busy gateway or
// cluster, which delays all three, abandons no block. See journal/packing.md.
constexpr Duration kMinLag = 400ms;
constexpr int kLagFactor = 3;

// A timer that fires this late shows that the gateway was stalled, and may have answers to read.
constexpr Duration kMaxTimerDelay = 50ms;

}  // namespace

// The requests of one Append, which may outlive it.
struct BlockAppender::Round {
  explicit Round(Backend& owner) : backend(owner) {}

  static Task<void> Send(std::shared_ptr<Round> round, int index, proto::AppendPieceRequest request,
                         ByteBuffer bytes) {
    proto::SyncedCopy& copy = *round->block.mutable_copies(index);
    request.set_copy_id(copy.copy_id());
    const auto response =
        co_await round->backend.AppendPiece(copy.node_id(), std::move(request), std::move(bytes));
    if (response.ok()) {
      copy.set_incarnation(response->incarnation());
      copy.set_disk_index(response->disk_index());
      copy.set_disk_generation(response->disk_generation());
      round->synced_lengths[index] =
          std::max(round->synced_lengths[index], response->synced_length());
    } else {
      // FailedPrecondition means that the copy is closed, which says nothing about the node.
      if (!absl::IsFailedPrecondition(response.status())) round->RecordFailure(copy.node_id());
      round->status.Update(AddContext(response.status(), absl::StrCat("node_id=", copy.node_id())));
    }
    --round->pending_counts[index];
    round->changed.NotifyAll();
  }

  Task<absl::Status> WaitForReplicas(uint64_t byte_count, int failure_count, Duration extra_lag) {
    const TimePoint start_time = Clock::now();
    while (status.ok() && CountFinished() == 0) co_await changed.Wait();
    Duration transfer_time{};
    for (const proto::SyncedCopy& copy : block.copies()) {
      transfer_time =
          std::max(transfer_time, backend.cluster().GetTransferTime(copy.node_id(), byte_count));
    }
    const Duration lag = kMinLag + kLagFactor * (Clock::now() - start_time + transfer_time);
    const TimePoint deadline = Clock::now() + lag * (1 << failure_count) + extra_lag;
    co_await WaitUntilFinished(deadline);
    if (Clock::now() > deadline + kMaxTimerDelay)
      co_await WaitUntilFinished(Clock::now() + kMinLag);
    absl::Status result = status;
    for (int index = 0; status.ok() && index < block.copies_size(); ++index) {
      if (synced_lengths[index] == block.length()) continue;
      const NodeId node = block.copies(index).node_id();
      RecordFailure(node);
      result =
          absl::DeadlineExceededError(absl::StrFormat("node_id=%d has not synced after %d ms", node,
                                                      ToMilliseconds(Clock::now() - start_time)));
    }
    co_return result;
  }

  Task<void> WaitUntilFinished(TimePoint deadline) {
    while (status.ok() && CountFinished() < block.copies_size() &&
           co_await changed.WaitUntil(deadline)) {
    }
  }

  void RecordFailure(NodeId node) {
    failed_nodes.insert(node);
    backend.replica_chooser().RecordFailure(node);
  }

  int CountFinished() const { return static_cast<int>(std::ranges::count(pending_counts, 0)); }

  Backend& backend;
  proto::WrittenBlock block;
  std::array<size_t, kReplicaCount> pending_counts{};
  std::array<uint64_t, kReplicaCount> synced_lengths{};
  absl::Status status;
  std::set<NodeId> failed_nodes;
  Condition changed;
};

BlockAppender::BlockAppender(Backend& backend, BlockId block_id, const OpenedBlock& opened,
                             uint64_t expected_length)
    : backend_(backend), expected_length_(expected_length) {
  synced_.set_block_id(block_id.ToBytes());
  for (const proto::CopyLocation& location : opened.copies) {
    proto::SyncedCopy& copy = *synced_.add_copies();
    copy.set_copy_id(location.copy_id());
    copy.set_node_id(location.node_id());
  }
}

Task<absl::Status> BlockAppender::Append(std::vector<ByteBuffer> buffers, bool is_last,
                                         int failure_count, Duration extra_lag) {
  const auto round = std::make_shared<Round>(backend_);
  round->block = synced_;
  round->pending_counts.fill(buffers.size());
  for (const ByteBuffer& bytes : buffers) {
    proto::AppendPieceRequest request;
    request.set_block_id(synced_.block_id());
    request.set_offset(digester_.length());
    request.set_expected_length(expected_length_);
    request.set_crc32c(ComputeCrc32c(bytes));
    request.set_defer_sync(&bytes != &buffers.back());
    request.set_is_last(is_last && !request.defer_sync());
    for (int index = 0; index < synced_.copies_size(); ++index) {
      Spawn(backend_.executor(), Round::Send(round, index, request, bytes));
    }
    digester_.Update(bytes);
  }
  buffers.clear();
  round->block.set_length(digester_.length());
  round->block.set_crc32c(digester_.crc32c());
  round->block.set_fingerprint(digester_.GetFingerprint());

  const absl::Status status = co_await round->WaitForReplicas(digester_.length() - synced_.length(),
                                                              failure_count, extra_lag);
  if (status.ok()) {
    synced_ = round->block;
    co_return status;
  }
  failed_nodes_ = round->failed_nodes;
  if (round->status.ok()) lagging_round_ = round;
  const std::string message =
      absl::StrCat("AppendPiece: block_id=", EncodeHex(synced_.block_id()), ": ", status.message());
  // A copy is closed when its block has been deleted, which is routine.
  if (!absl::IsFailedPrecondition(status)) spdlog::warn("continuing in a new block: {}", message);
  backend_.metrics().replaced_replicas.Increment();
  co_return absl::UnavailableError(message);
}

Task<bool> BlockAppender::FinishLaggingAppend() {
  const std::shared_ptr<Round> round = std::move(lagging_round_);
  co_await round->WaitUntilFinished(TimePoint::max());
  if (!round->status.ok() ||
      std::ranges::count(round->synced_lengths, round->block.length()) != kReplicaCount) {
    co_return false;
  }
  synced_ = round->block;
  failed_nodes_.clear();
  co_return true;
}

}  // namespace stripeline::gateway
