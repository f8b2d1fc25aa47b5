#include "gateway/storage/object_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "gateway/storage/packer.h"
#include "metadata/limits.h"
#include "placement/random.h"

namespace stripeline::gateway {
namespace {

// Each repetition takes another fault of a node or disk.
constexpr int kMaxCommitCount = 4;
// If no block had to be rewritten, the holders get the time of one heartbeat to settle.
constexpr Duration kCommitRetryDelay = 1s;
// A declared size is not validated yet. With this many bytes, blocks have their default maximum.
constexpr uint64_t kMaxCountedBytes = 8 * kGiB;

// FNV-1a, which unlike std::hash is the same in every build.
uint64_t HashName(std::string_view name) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : name) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

}  // namespace

uint64_t ComputeMaxWriteSize(uint64_t max_block_size, bool is_size_known) {
  // The blocks of a write of unknown size start small.
  return kMaxBlocksPerWrite * (is_size_known ? max_block_size : std::min(kMiB, max_block_size));
}

ObjectWriter::ObjectWriter(Backend& backend, proto::CommitWriteRequest destination,
                           std::optional<uint64_t> size, PackingClass packing_class)
    : backend_(backend),
      commit_(std::move(destination)),
      group_(backend.meta().GetKeyGroup(commit_.bucket(), commit_.key())),
      packing_class_(packing_class),
      size_(size),
      counted_bytes_(size > kSliceBytes ? std::min(*size, kMaxCountedBytes) : 0),
      window_(backend.transfer_budget()) {
  // The previous version would not maintain the index of the backlog.
  packing_class_.is_infrequent_access &= backend.cluster().IsUpgraded();
  commit_.set_is_infrequent_access(packing_class_.is_infrequent_access);
  // The stored bytes lack the uploads in progress, which at a cluster's first load are all there
  // is. A load balancer gives each gateway about as many.
  const uint64_t uploading_bytes = backend.uploading_bytes() += counted_bytes_;
  ChooseSizes(std::max(size.value_or(0), uploading_bytes * backend.config().gateways.size()));
}

ObjectWriter::~ObjectWriter() {
  backend_.uploading_bytes() -= counted_bytes_;
  if (write_) write_->Abort();
}

uint64_t ObjectWriter::GetMaxSize() const {
  return ComputeMaxWriteSize(backend_.config().max_block_size, size_.has_value());
}

Task<UploadSlice> ObjectWriter::AllocateSlice() {
  const bool starts_block = written_bytes_ == block_end_;
  if (starts_block && !size_) ChooseSizes(written_bytes_);
  const uint64_t remaining_bytes = size_.value_or(UINT64_MAX) - written_bytes_;
  allocated_length_ =
      std::min({kSliceBytes, remaining_bytes,
                starts_block ? sizes_.dedicated_bytes : block_end_ - written_bytes_});
  TransferWindow::Slot slot = co_await window_.Acquire(allocated_length_);
  // A remainder is packed whole. If there is no memory for that, it streams into a dedicated block.
  if (starts_block && remaining_bytes > allocated_length_ &&
      remaining_bytes < sizes_.packing_threshold_bytes) {
    if (auto permit = backend_.transfer_budget().TryAcquire(remaining_bytes)) {
      slot = std::make_shared<std::pair<TransferWindow::Slot, Semaphore::Permit>>(
          std::move(slot), *std::move(permit));
      allocated_length_ = remaining_bytes;
    }
  }
  co_return UploadSlice{.bytes = ByteBuffer::Allocate(allocated_length_), .slot = std::move(slot)};
}

Task<absl::Status> ObjectWriter::AppendSlice(UploadSlice slice) {
  if (write_) CO_RETURN_IF_ERROR(write_->status());
  const uint64_t length = slice.bytes.size();
  if (!size_ && length < allocated_length_) size_ = written_bytes_ + length;
  if (length == 0) co_return absl::OkStatus();
  if (written_bytes_ == block_end_) {
    if (written_bytes_ + length == size_ && length < sizes_.packing_threshold_bytes) {
      written_bytes_ += length;
      remainder_ = std::move(slice);
      co_return absl::OkStatus();
    }
    StartBlock();
  }
  written_bytes_ += length;
  write_->AppendSlice({.bytes = std::move(slice.bytes),
                       .window_slot = std::move(slice.slot),
                       .is_last = written_bytes_ == block_end_ || is_finished()});
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::ObjectChangeResponse>> ObjectWriter::Commit(
    std::string md5, proto::ObjectAttributes attributes) {
  STRIPELINE_CHECK(is_finished());
  commit_.set_etag(EncodeHex(md5));
  *commit_.mutable_attributes() = std::move(attributes);
  absl::StatusOr<proto::ObjectChangeResponse> response = co_await SendCommit(md5);
  for (int count = 1; write_ && count < kMaxCommitCount && absl::IsAborted(response.status());
       ++count) {
    CO_ASSIGN_OR_RETURN(const bool is_rewritten, co_await write_->RewriteStaleBlocks());
    if (!is_rewritten) co_await Sleep(kCommitRetryDelay);
    response = co_await SendCommit(md5);
  }
  CO_RETURN_IF_ERROR(response.status());
  if (write_ && response->outcome() != proto::OBJECT_SOURCE_CHANGED) write_->MarkCommitted();
  backend_.metrics().written_bytes.Increment(static_cast<double>(written_bytes_));
  co_return response;
}

Task<absl::StatusOr<proto::ObjectChangeResponse>> ObjectWriter::SendCommit(const std::string& md5) {
  Semaphore::Permit rewrite_lock;
  if (write_) {
    CO_ASSIGN_OR_RETURN(rewrite_lock, co_await write_->FillCommit(commit_));
  }
  if (remainder_.bytes.empty()) co_return co_await backend_.meta().Call(commit_);
  co_return co_await CommitAtKeyOwner(backend_.meta(), commit_,
                                      [&](GroupId group) { return PackRemainder(group, md5); });
}

void ObjectWriter::ChooseSizes(uint64_t added_bytes) {
  sizes_ = backend_.ChooseBlockSizes(added_bytes);
  if (!packing_class_.is_infrequent_access || sizes_.packed_bytes == 0 || !size_) return;
  // The backlog is archived in small batches, in which only equal blocks avoid padding.
  sizes_.dedicated_bytes =
      std::min(sizes_.dedicated_bytes,
               std::max(sizes_.packed_bytes, std::bit_ceil((*size_ / kMaxBlocksPerWrite) + 1)));
}

uint64_t ObjectWriter::GetPlacementSeed() const {
  const std::optional<uint64_t>& cluster_seed = backend_.config().placement_seed;
  if (!cluster_seed) return RawId::Generate().low;
  return MixBits(
      HashName(absl::StrCat(*cluster_seed, "/", commit_.bucket(), "/", commit_.key(), "/",
                            commit_.part_number(), "/", write_ ? write_->block_count() : 0)));
}

void ObjectWriter::StartBlock() {
  const uint64_t length =
      std::min(sizes_.dedicated_bytes, size_.value_or(UINT64_MAX) - written_bytes_);
  std::optional<OpenedBlock> opened;
  if (!write_ && !backend_.config().placement_seed)
    opened = backend_.write_pool().Take(backend_, group_, length);
  if (!opened) {
    opened = {.write_id = write_ ? write_->write_id() : WriteId::Generate(group_),
              .placement_seed = GetPlacementSeed()};
  }
  if (!write_) write_ = OpenWrite::Start(backend_, opened->write_id);
  block_end_ = written_bytes_ + length;
  write_->StartBlock(*std::move(opened), length);
}

Task<absl::StatusOr<proto::ObjectChangeResponse>> ObjectWriter::PackRemainder(
    GroupId group, const std::string& md5) {
  FrameHeader header{.bucket = commit_.bucket(),
                     .key = commit_.key(),
                     .part_number = commit_.part_number(),
                     .written_unix_ms = GetUnixMilliseconds(),
                     .object_offset = block_end_};
  md5.copy(header.md5.data(), header.md5.size());
  return backend_.ChoosePacker(commit_, remainder_.bytes.size())
      .Write(group, packing_class_, commit_, std::move(header), remainder_.bytes);
}

}  // namespace stripeline::gateway
