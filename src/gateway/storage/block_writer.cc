#include "gateway/storage/block_writer.h"

#include <algorithm>
#include <utility>

#include "gateway/storage/slice_reader.h"
#include "gateway/storage/transfer_window.h"
#include "metadata/block_copies.h"

namespace stripeline::gateway {
namespace {

// Slices that share one sync. The other half of the window is refilled meanwhile.
constexpr size_t kMaxBatchSliceCount = TransferWindow::kMaxSliceCount / 2;
// Leaving a block costs a copy of its prefix, so a late replica gets as long as the prefix took, up
// to this limit.
constexpr Duration kMaxExtraLag = 3s;

}  // namespace

BlockWriter::BlockWriter(Backend& backend, OpenedBlock block, uint64_t length,
                         std::shared_ptr<absl::Status> status)
    : backend_(backend), opened_(std::move(block)), length_(length), status_(std::move(status)) {}

void BlockWriter::AppendSlice(Slice slice) {
  if (queue_.empty()) Spawn(backend_.executor(), Drain(shared_from_this()));
  queue_.push_back(std::move(slice));
}

Task<absl::Status> BlockWriter::Finish() {
  while (!queue_.empty()) co_await drained_.Wait();
  CO_RETURN_IF_ERROR(*status_);
  if (!finished_block_.copies().empty()) co_return absl::OkStatus();
  // A write of unknown size may end without a slice that is marked as the last.
  const Semaphore::Permit lock = co_await append_lock_.Acquire();
  finished_block_ = GetIdleBlock();
  co_return absl::OkStatus();
}

const proto::WrittenBlock& BlockWriter::GetIdleBlock() const {
  if (!finished_block_.copies().empty() || !queue_.empty()) return finished_block_;
  return appender_ && appender_->synced().length() > abandoned_.length() ? appender_->synced()
                                                                         : abandoned_;
}

Task<absl::Status> BlockWriter::Rewrite() {
  const Semaphore::Permit lock = co_await append_lock_.Acquire();
  const bool is_finished = !finished_block_.copies().empty();
  if (is_finished) abandoned_ = finished_block_;
  AbandonAppender();
  co_return co_await WriteBatch({}, is_finished);
}

Task<void> BlockWriter::Drain(std::shared_ptr<BlockWriter> self) {
  std::deque<Slice>& queue = self->queue_;
  while (!queue.empty() && self->status_->ok()) {
    const Semaphore::Permit lock = co_await self->append_lock_.Acquire();
    const size_t count = std::min(queue.size(), kMaxBatchSliceCount);
    std::vector<ByteBuffer> buffers;
    buffers.reserve(count);
    for (size_t index = 0; index < count; ++index) buffers.push_back(queue[index].bytes);
    self->status_->Update(co_await self->WriteBatch(std::move(buffers), queue[count - 1].is_last));
    queue.erase(queue.begin(), queue.begin() + static_cast<ptrdiff_t>(count));
  }
  queue.clear();
  self->drained_.NotifyAll();
}

Task<absl::Status> BlockWriter::WriteBatch(std::vector<ByteBuffer> buffers, bool is_last) {
  const absl::Status status = co_await AppendWithRetries(std::move(buffers), is_last);
  if (status.ok()) abandoned_.Clear();
  DropUnusedCopies();
  co_return status;
}

Task<absl::Status> BlockWriter::AppendWithRetries(std::vector<ByteBuffer> buffers, bool is_last) {
  std::set<NodeId> failed_nodes;
  for (int attempt_count = 1;; ++attempt_count) {
    if (appender_ == nullptr) CO_RETURN_IF_ERROR(co_await OpenAppender(failed_nodes));
    absl::Status status = co_await CopyAbandonedPrefix(*appender_, is_last && buffers.empty());
    if (status.ok() && !buffers.empty()) {
      const TimePoint start_time = Clock::now();
      status = co_await appender_->Append(buffers, is_last, failure_count_,
                                          std::min(append_time_, kMaxExtraLag));
      if (status.ok()) append_time_ += Clock::now() - start_time;
    }
    if (status.ok() && is_last) finished_block_ = appender_->synced();
    if (status.ok()) co_return status;
    failed_nodes.insert(appender_->failed_nodes().begin(), appender_->failed_nodes().end());
    AbandonAppender();
    if (absl::IsNotFound(status)) co_return absl::UnavailableError(status.message());
    if (attempt_count == kMaxAppendFailureCount) co_return status;
    failure_count_ = std::min(failure_count_ + 1, kMaxAppendFailureCount - 1);
    // The next attempt may need their space.
    DropUnusedCopies();
  }
}

void BlockWriter::AbandonAppender() {
  if (appender_ && appender_->synced().length() > abandoned_.length())
    abandoned_ = appender_->synced();
  appender_.reset();
}

Task<absl::Status> BlockWriter::OpenAppender(const std::set<NodeId>& failed_nodes) {
  if (opened_.copies.empty()) {
    CO_ASSIGN_OR_RETURN(opened_, co_await OpenBlock(backend_, opened_.write_id,
                                                    opened_.placement_seed, length_, failed_nodes));
  }
  appender_ = std::make_unique<BlockAppender>(
      backend_, BlockId::Generate(opened_.write_id.GetOwnerGroup()), opened_, length_);
  for (const auto& copy : opened_.copies) listed_copy_ids_.push_back(copy.copy_id());
  // The next appender gets other copies.
  opened_.copies.clear();
  ++opened_.placement_seed;
  co_return absl::OkStatus();
}

// `meta` limits the copies of a write, and each replaced block has added three.
void BlockWriter::DropUnusedCopies() {
  if (listed_copy_ids_.size() <= kReplicaCount) return;
  proto::OpenWriteRequest request;
  request.set_write_id(opened_.write_id.ToBytes());
  for (std::string& copy_id : std::exchange(listed_copy_ids_, {})) {
    const auto is_in = [&](const proto::WrittenBlock& block) {
      return std::ranges::count(block.copies(), copy_id, &proto::SyncedCopy::copy_id) > 0;
    };
    if (is_in(finished_block_) || is_in(abandoned_) || (appender_ && is_in(appender_->synced()))) {
      listed_copy_ids_.push_back(std::move(copy_id));
    } else {
      request.add_dropped_copy_ids(std::move(copy_id));
    }
  }
  if (request.dropped_copy_ids().empty()) return;
  // After an error, the end of the write drops them.
  Spawn(backend_.executor(), [&meta = backend_.meta(), request]() -> Task<void> {
    (co_await meta.Call(request)).IgnoreError();
  });
}

Task<absl::Status> BlockWriter::CopyAbandonedPrefix(BlockAppender& appender, bool is_whole_block) {
  if (appender.synced().length() >= abandoned_.length()) co_return absl::OkStatus();
  const std::shared_ptr<BlockLocation> location = LocateUncommittedBlock(abandoned_);
  for (uint64_t offset = 0; offset < abandoned_.length(); offset += kSliceBytes) {
    absl::StatusOr<ByteBuffer> bytes = co_await ReadSlice(
        backend_, location, offset, std::min(kSliceBytes, abandoned_.length() - offset));
    if (!bytes.ok()) {
      co_return absl::NotFoundError(absl::StrCat("cannot read any copy of the uncommitted block: ",
                                                 bytes.status().message()));
    }
    const bool is_last = is_whole_block && offset + kSliceBytes >= abandoned_.length();
    CO_RETURN_IF_ERROR(co_await appender.Append({*std::move(bytes)}, is_last, failure_count_));
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline::gateway
