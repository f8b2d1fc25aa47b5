#include "gateway/storage/block_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "coding/checksum.h"
#include "gateway/storage/slice_reader.h"
#include "gateway/storage/transfer_window.h"

namespace stripeline::gateway {
namespace {

// Enough to get past a rack that fails during the write.
constexpr size_t kMaxReplicaAttemptCount = 12;
constexpr int kMaxPendingCopySliceCount = 2;

}  // namespace

BlockWriter::BlockWriter(Backend& backend, const OpenedBlock& opened, uint64_t length)
    : backend_(backend),
      write_id_(opened.write_id),
      length_(length),
      placement_seed_(opened.placement_seed) {
  for (const proto::CopyLocation& copy : opened.copies) replicas_.push_back({.location = copy});
}

absl::Status BlockWriter::AppendSlice(const SharedBytes& bytes) {
  if (std::ranges::none_of(replicas_, &absl::Status::ok, &Replica::status)) return GetLastError();
  const uint64_t offset = digester_.length();
  digester_.Update(*bytes);
  if (bytes->size() == length_) only_slice_ = bytes;
  const proto::WritePieceRequest request = MakeRequest(offset, *bytes);
  for (Replica& replica : replicas_) {
    if (replica.status.ok()) StartSend(replica, request, bytes);
  }
  return absl::OkStatus();
}

Task<absl::StatusOr<proto::WrittenBlock>> BlockWriter::Finish() {
  while (true) {
    co_await WaitForPendingAtMost(0);
    proto::WrittenBlock block = DescribeBlock();
    if (block.copies_size() == kReplicaCount) {
      only_slice_.reset();
      co_return block;
    }
    const bool has_source = only_slice_ != nullptr || !block.copies().empty();
    if (!has_source || replicas_.size() >= kMaxReplicaAttemptCount) co_return GetLastError();
    CO_RETURN_IF_ERROR(co_await WriteReplacement());
  }
}

proto::WritePieceRequest BlockWriter::MakeRequest(uint64_t offset, std::string_view bytes) const {
  proto::WritePieceRequest request;
  request.set_block_id(block_id_.ToBytes());
  request.set_length(length_);
  request.set_offset(offset);
  request.set_chunk_checksums(ComputeChunkChecksums(block_id_, offset, bytes));
  request.set_crc32c(digester_.crc32c());
  return request;
}

void BlockWriter::StartSend(Replica& replica, proto::WritePieceRequest request, SharedBytes bytes) {
  request.set_copy_id(replica.location.copy_id());
  ++replica.pending_count;
  Spawn(backend_.executor(),
        [self = shared_from_this(), &replica,
         write = backend_.WriteCopySlice(replica.location.node_id(), std::move(request),
                                         std::move(bytes))]() mutable -> Task<void> {
          const auto response = co_await std::move(write);
          replica.status.Update(response.status());
          if (response.ok() && response->durable()) {
            replica.synced_incarnation = response->incarnation();
            replica.disk_index = response->disk_index();
          }
          --replica.pending_count;
          self->answered_.NotifyAll();
        });
}

Task<void> BlockWriter::WaitForPendingAtMost(int pending_count) {
  const auto is_busy = [&](const Replica& replica) {
    return replica.status.ok() && replica.pending_count > pending_count;
  };
  while (std::ranges::any_of(replicas_, is_busy)) co_await answered_.Wait();
}

Task<absl::Status> BlockWriter::WriteReplacement() {
  spdlog::warn("writing a replica on another node: {}", std::string(GetLastError().message()));
  backend_.metrics().replaced_replicas.Increment();
  std::vector<NodeId> holders;
  std::vector<NodeId> failed_nodes;
  for (const Replica& replica : replicas_) {
    const bool is_synced = replica.status.ok() && replica.synced_incarnation;
    (is_synced ? holders : failed_nodes).push_back(replica.location.node_id());
  }
  const absl::StatusOr<NodeId> node =
      backend_.ChooseReplacement(placement_seed_, length_, holders, failed_nodes);
  if (!node.ok()) co_return AddContext(node.status(), ToStd(GetLastError().message()));

  const proto::CopyLocation location = GenerateCopyLocation(*node);
  CO_RETURN_IF_ERROR(co_await backend_.OpenCopies(write_id_, {location}));
  Replica& replica = replicas_.emplace_back(Replica{.location = location});
  if (only_slice_ == nullptr) co_return co_await CopyFromSyncedReplicas(replica);
  StartSend(replica, MakeRequest(0, *only_slice_), only_slice_);
  co_return absl::OkStatus();
}

Task<absl::Status> BlockWriter::CopyFromSyncedReplicas(Replica& replica) {
  const auto location = std::make_shared<BlockLocation>();
  location->block.set_block_id(block_id_.ToBytes());
  location->block.set_length(length_);
  const proto::WrittenBlock written = DescribeBlock();
  for (const proto::SyncedCopy& synced : written.copies()) {
    proto::BlockCopy& copy = *location->block.add_copies();
    copy.set_copy_id(synced.copy_id());
    copy.set_node_id(synced.node_id());
    copy.set_disk_index(synced.disk_index());
  }
  for (uint64_t offset = 0; offset < length_ && replica.status.ok(); offset += kSliceBytes) {
    absl::StatusOr<std::string> bytes =
        co_await ReadSlice(backend_, location, offset, std::min(kSliceBytes, length_ - offset));
    if (!bytes.ok()) co_return absl::UnavailableError(bytes.status().message());
    proto::WritePieceRequest request = MakeRequest(offset, *bytes);
    StartSend(replica, std::move(request), std::make_shared<std::string>(*std::move(bytes)));
    co_await WaitForPendingAtMost(kMaxPendingCopySliceCount - 1);
  }
  co_return absl::OkStatus();
}

proto::WrittenBlock BlockWriter::DescribeBlock() const {
  proto::WrittenBlock block;
  block.set_block_id(block_id_.ToBytes());
  block.set_length(length_);
  block.set_crc32c(digester_.crc32c());
  block.set_fingerprint(digester_.GetFingerprint());
  for (const Replica& replica : replicas_) {
    if (!replica.status.ok() || !replica.synced_incarnation) continue;
    proto::SyncedCopy& copy = *block.add_copies();
    copy.set_copy_id(replica.location.copy_id());
    copy.set_node_id(replica.location.node_id());
    copy.set_disk_index(replica.disk_index);
    copy.set_incarnation(*replica.synced_incarnation);
  }
  return block;
}

absl::Status BlockWriter::GetLastError() const {
  std::string cause = "a node restarted before it synced its copy";
  for (const Replica& replica : replicas_) {
    if (replica.status.ok()) continue;
    cause = absl::StrCat("node_id=", replica.location.node_id(), ": ", replica.status.message());
  }
  return absl::UnavailableError(
      absl::StrCat("WriteBlock: block_id=", block_id_.ToHex(), ": ", cause));
}

}  // namespace stripeline::gateway
