#include "gateway/storage/object_writer.h"

#include <algorithm>
#include <utility>

#include "coding/piece_limits.h"
#include "placement/random.h"
#include "protocol/metadata/limits.h"

namespace stripeline::gateway {
namespace {

// `meta` aborts a write that has not been touched for ten minutes.
constexpr Duration kRenewInterval = 1min;

// FNV-1a, which unlike std::hash is the same in every build.
uint64_t HashName(std::string_view name) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : name) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

}  // namespace

ObjectWriter::ObjectWriter(Backend& backend, proto::CommitWriteRequest destination,
                           std::optional<uint64_t> size)
    : backend_(backend),
      commit_(std::move(destination)),
      block_size_(std::min(backend.config().max_block_size, size ? kMaxPieceBytes : kSliceBytes)),
      size_(size),
      window_(backend.transfer_budget()) {}

ObjectWriter::~ObjectWriter() {
  if (needs_abort_) StartAbort(backend_, write_id_);
}

uint64_t ObjectWriter::GetMaxSize() const { return kMaxBlocksPerWrite * block_size_; }

uint64_t ObjectWriter::GetRemainingBlockBytes() const {
  const uint64_t remaining_bytes = block_size_ - (written_bytes_ % block_size_);
  return size_ ? std::min(remaining_bytes, *size_ - written_bytes_) : remaining_bytes;
}

Task<std::shared_ptr<std::string>> ObjectWriter::AllocateSlice() {
  struct Buffer {
    TransferWindow::Slot slot;
    std::string bytes;
  };
  const uint64_t length = std::min(kSliceBytes, GetRemainingBlockBytes());
  auto buffer = std::make_shared<Buffer>(co_await window_.Acquire(length));
  buffer->bytes.resize(length);
  co_return std::shared_ptr<std::string>(buffer, &buffer->bytes);
}

Task<absl::Status> ObjectWriter::AppendSlice(SharedBytes slice) {
  CO_RETURN_IF_ERROR(progress_->status);
  if (!size_ && slice->size() < block_size_) size_ = written_bytes_ + slice->size();
  if (slice->empty()) co_return absl::OkStatus();
  if (block_ == nullptr) CO_RETURN_IF_ERROR(co_await StartBlock());
  if (Clock::now() - last_open_time_ > kRenewInterval) {
    last_open_time_ = Clock::now();
    CO_RETURN_IF_ERROR(co_await backend_.OpenCopies(write_id_, {}));
  }
  CO_RETURN_IF_ERROR(block_->AppendSlice(slice));
  written_bytes_ += slice->size();
  if (block_->GetRemainingBytes() == 0) FinishBlockInBackground();
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::ObjectChangeResponse>> ObjectWriter::Commit(
    std::string etag, proto::ObjectAttributes attributes) {
  STRIPELINE_CHECK(is_finished());
  while (progress_->unfinished_count > 0) co_await progress_->changed.Wait();
  CO_RETURN_IF_ERROR(progress_->status);
  commit_.set_write_id(write_id_.ToBytes());
  commit_.set_etag(std::move(etag));
  *commit_.mutable_attributes() = std::move(attributes);
  for (proto::WrittenBlock& block : progress_->blocks) *commit_.add_blocks() = std::move(block);
  CO_ASSIGN_OR_RETURN(auto response, co_await backend_.meta().Call(std::move(commit_)));
  needs_abort_ = false;
  backend_.metrics().written_bytes.Increment(static_cast<double>(written_bytes_));
  co_return response;
}

uint64_t ObjectWriter::GetPlacementSeed(uint64_t block_index) const {
  const std::optional<uint64_t>& cluster_seed = backend_.config().placement_seed;
  if (!cluster_seed) return RawId::Generate().low;
  return MixBits(HashName(absl::StrCat(*cluster_seed, "/", commit_.bucket(), "/", commit_.key(),
                                       "/", commit_.part_number(), "/", block_index)));
}

Task<absl::Status> ObjectWriter::StartBlock() {
  const uint64_t length = GetRemainingBlockBytes();
  const uint64_t block_index = progress_->blocks.size();
  needs_abort_ = true;
  last_open_time_ = Clock::now();
  std::optional<OpenedBlock> opened;
  if (block_index == 0 && !backend_.config().placement_seed) {
    opened = backend_.write_pool().Take(length);
  }
  if (!opened) {
    CO_ASSIGN_OR_RETURN(
        opened, co_await OpenBlock(backend_, write_id_, GetPlacementSeed(block_index), length));
  }
  write_id_ = opened->write_id;
  block_ = std::make_shared<BlockWriter>(backend_, *opened, length);
  co_return absl::OkStatus();
}

void ObjectWriter::FinishBlockInBackground() {
  const size_t index = progress_->blocks.size();
  progress_->blocks.emplace_back();
  ++progress_->unfinished_count;
  Spawn(backend_.executor(),
        [progress = progress_, writer = std::exchange(block_, nullptr), index]() -> Task<void> {
          absl::StatusOr<proto::WrittenBlock> block = co_await writer->Finish();
          progress->status.Update(block.status());
          if (block.ok()) progress->blocks[index] = *std::move(block);
          --progress->unfinished_count;
          progress->changed.NotifyAll();
        });
}

}  // namespace stripeline::gateway
