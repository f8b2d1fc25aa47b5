#include "gateway/storage/open_write.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "gateway/storage/slice_reader.h"

namespace stripeline::gateway {
namespace {

// `meta` aborts a write that has not been touched for ten minutes.
constexpr Duration kRenewInterval = 1min;
constexpr Duration kRepairInterval = 1s;
// As long as a read waits for them.
constexpr Duration kHolderReturnTimeout = 15s;

}  // namespace

std::shared_ptr<OpenWrite> OpenWrite::Start(Backend& backend, WriteId write_id) {
  auto write = std::make_shared<OpenWrite>(backend, write_id);
  Spawn(backend.executor(), RenewUntilClosed(write));
  Spawn(backend.executor(), RepairUntilClosed(write));
  return write;
}

void OpenWrite::StartBlock(OpenedBlock opened, uint64_t length) {
  blocks_.push_back(std::make_shared<BlockWriter>(backend_, std::move(opened), length, status_));
}

Task<absl::StatusOr<Semaphore::Permit>> OpenWrite::FillCommit(proto::CommitWriteRequest& commit) {
  for (const auto& block : blocks_) CO_RETURN_IF_ERROR(co_await block->Finish());
  Semaphore::Permit lock = co_await rewrite_lock_.Acquire();
  if (write_id_.GetOwnerGroup() != kRootGroup) CO_RETURN_IF_ERROR(co_await VerifyHolders());
  commit.set_write_id(write_id_.ToBytes());
  commit.clear_blocks();
  for (const auto& block : blocks_) *commit.add_blocks() = block->finished_block();
  co_return lock;
}

// A group that cannot reach the root takes any holder for alive. So the gateway reads a byte of the
// blocks of which its own view does not show a live copy, or of all if that view is stale too.
Task<absl::Status> OpenWrite::VerifyHolders() {
  if (Clock::now() - start_time_ < kRepairInterval) co_return absl::OkStatus();
  const bool is_stale = backend_.cluster_monitor().IsStale();
  std::vector<Task<absl::StatusOr<ByteBuffer>>> reads;
  for (const auto& writer : blocks_) {
    const proto::WrittenBlock& block = writer->finished_block();
    if (!is_stale && HasAvailableCopy(block)) continue;
    reads.push_back(ReadSlice(backend_, LocateUncommittedBlock(block), 0, 1));
  }
  for (const auto& bytes : co_await WhenAll(std::move(reads))) {
    if (bytes.ok()) continue;
    co_return absl::UnavailableError(
        absl::StrCat("no holder of a written block answers: ", bytes.status().message()));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> OpenWrite::WaitForAvailableCopies() {
  const TimePoint deadline = Clock::now() + kHolderReturnTimeout;
  while (true) {
    CO_RETURN_IF_ERROR(co_await backend_.cluster_monitor().Refresh());
    const auto unavailable = std::ranges::find_if(
        blocks_, [&](const auto& block) { return !HasAvailableCopy(block->finished_block()); });
    if (unavailable == blocks_.end()) co_return absl::OkStatus();
    if (Clock::now() >= deadline) {
      co_return absl::UnavailableError(absl::StrCat(
          "every copy of block_id=", EncodeHex((*unavailable)->finished_block().block_id()),
          " is on a node or disk that is down"));
    }
    co_await Sleep(kRepairInterval);
  }
}

Task<absl::StatusOr<bool>> OpenWrite::RewriteStaleBlocks() {
  CO_RETURN_IF_ERROR(co_await WaitForAvailableCopies());
  const Semaphore::Permit lock = co_await rewrite_lock_.Acquire();
  bool is_rewritten = false;
  for (const std::shared_ptr<BlockWriter>& writer : blocks_) {
    const proto::WrittenBlock& block = writer->finished_block();
    if (!backend_.cluster().HasStaleCopy(block) || !HasAvailableCopy(block)) continue;
    CO_RETURN_IF_ERROR(co_await writer->Rewrite());
    is_rewritten = true;
  }
  co_return is_rewritten;
}

void OpenWrite::Abort() {
  if (is_closed_.is_set()) return;
  is_closed_.Set();
  status_->Update(absl::CancelledError("the write was aborted"));
  StartAbort(backend_.executor(), backend_.meta(), write_id_);
}

Task<void> OpenWrite::RenewUntilClosed(std::shared_ptr<OpenWrite> self) {
  while (!co_await self->is_closed_.WaitFor(kRenewInterval)) {
    const absl::Status status = co_await OpenCopies(self->backend_, self->write_id_, {});
    // After any other error, a later renewal may still be in time.
    if (absl::IsAborted(status)) self->status_->Update(status);
  }
}

Task<void> OpenWrite::RepairUntilClosed(std::shared_ptr<OpenWrite> self) {
  while (!co_await self->is_closed_.WaitFor(kRepairInterval)) {
    const Semaphore::Permit lock = co_await self->rewrite_lock_.Acquire();
    // By index, because `blocks_` grows meanwhile.
    for (size_t index = 0; index < self->blocks_.size() && !self->is_closed_.is_set(); ++index) {
      BlockWriter& writer = *self->blocks_[index];
      const proto::WrittenBlock& block = writer.GetIdleBlock();
      if (!self->backend_.cluster().NeedsOtherHolders(block) || !self->HasAvailableCopy(block)) {
        continue;
      }
      const std::string block_id = block.block_id();
      if (const absl::Status status = co_await writer.Rewrite(); !status.ok()) {
        spdlog::warn("cannot rewrite block_id={} of an open write: {}", EncodeHex(block_id),
                     ToStd(status.message()));
        break;
      }
    }
  }
}

bool OpenWrite::HasAvailableCopy(const proto::WrittenBlock& block) const {
  return backend_.cluster().CountUnavailableCopies(block) < block.copies_size();
}

}  // namespace stripeline::gateway
