#include "gateway/storage/write_pool.h"

#include <algorithm>
#include <utility>

#include "gateway/storage/backend.h"
#include "metadata/copy_messages.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kMaxEntryCount = 64;
// An entry unused for this long is aborted, and PUTs further apart than this do not fill the pool.
constexpr Duration kEntryLifetime = 1s;

}  // namespace

Task<absl::Status> OpenCopies(Backend& backend, WriteId write_id,
                              std::vector<proto::CopyLocation> copies) {
  proto::OpenWriteRequest request;
  request.set_write_id(write_id.ToBytes());
  request.mutable_copies()->Add(copies.begin(), copies.end());
  co_return (co_await backend.meta().Call(std::move(request))).status();
}

Task<absl::StatusOr<OpenedBlock>> OpenBlock(Backend& backend, WriteId write_id,
                                            uint64_t placement_seed, uint64_t length,
                                            std::set<NodeId> failed_nodes) {
  CO_ASSIGN_OR_RETURN(const ReplicaNodes nodes,
                      co_await backend.replica_chooser().ChooseReplicas(placement_seed, length,
                                                                        std::move(failed_nodes)));
  OpenedBlock block{.write_id = write_id, .placement_seed = placement_seed};
  for (const NodeId node : nodes)
    block.copies.push_back(MakeCopyLocation(node, CopyId::Generate().ToBytes()));
  CO_RETURN_IF_ERROR(co_await OpenCopies(backend, write_id, block.copies));
  co_return block;
}

void StartAbort(Backend& backend, WriteId write_id) {
  proto::AbortWriteRequest request;
  request.set_write_id(write_id.ToBytes());
  Spawn(backend.executor(), [&meta = backend.meta(), request]() -> Task<void> {
    (co_await meta.Call(request)).IgnoreError();
  });
}

void WritePool::Start() { Spawn(backend_.executor(), AbortUnusedWrites()); }

std::optional<OpenedBlock> WritePool::Take(uint64_t length) {
  const TimePoint now = Clock::now();
  if (now - std::exchange(last_take_time_, now) < kEntryLifetime &&
      entries_.size() + opening_count_ < kMaxEntryCount) {
    ++opening_count_;
    Spawn(backend_.executor(), Refill(length));
  }
  // The newest first, so that a surplus expires. The age check matters after a pause of the
  // process.
  if (entries_.empty() || now - entries_.back().open_time > kEntryLifetime) return std::nullopt;
  OpenedBlock block = std::move(entries_.back().block);
  entries_.pop_back();
  const auto can_store = [&](const auto& copy) {
    return backend_.CanStore(copy.node_id(), length);
  };
  if (std::ranges::all_of(block.copies, can_store)) return block;
  StartAbort(backend_, block.write_id);
  return std::nullopt;
}

Task<void> WritePool::Refill(uint64_t length) {
  absl::StatusOr<OpenedBlock> block = co_await OpenBlock(
      backend_, WriteId::Generate(), RawId::Generate().low, length, /*failed_nodes=*/{});
  --opening_count_;
  if (block.ok()) entries_.push_back({.block = *std::move(block), .open_time = Clock::now()});
}

Task<void> WritePool::AbortUnusedWrites() {
  while (true) {
    co_await Sleep(kEntryLifetime);
    while (!entries_.empty() && Clock::now() - entries_.front().open_time > kEntryLifetime) {
      StartAbort(backend_, entries_.front().block.write_id);
      entries_.pop_front();
    }
  }
}

}  // namespace stripeline::gateway
