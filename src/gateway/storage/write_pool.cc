#include "gateway/storage/write_pool.h"

#include <algorithm>
#include <utility>

#include "gateway/storage/backend.h"
#include "metadata/copy_messages.h"

namespace stripeline::gateway {
namespace {

// A group keeps about as many entries as were taken in this time.
constexpr Duration kDemandWindow = 100ms;
constexpr size_t kMaxEntryCount = 256;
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
    block.copies.push_back(
        MakeCopyLocation(node, CopyId::Generate(write_id.GetOwnerGroup()).ToBytes()));
  CO_RETURN_IF_ERROR(co_await OpenCopies(backend, write_id, block.copies));
  co_return block;
}

void StartAbort(const Executor& executor, MetaGroups& meta, WriteId write_id) {
  proto::AbortWriteRequest request;
  request.set_write_id(write_id.ToBytes());
  Spawn(executor,
        [&meta, request]() -> Task<void> { (co_await meta.Call(request)).IgnoreError(); });
}

WritePool::WritePool(Executor executor, MetaGroups& meta)
    : executor_(std::move(executor)), meta_(meta), groups_(kMaxGroupCount) {
  Spawn(executor_, AbortUnusedWrites());
}

std::optional<OpenedBlock> WritePool::Take(Backend& backend, GroupId group, uint64_t length,
                                           size_t expected_count) {
  std::unique_lock lock(mutex_);
  const TimePoint now = Clock::now();
  std::deque<Entry>& entries = groups_[group].entries;
  // The age check matters after a pause of the process.
  const auto entry = std::ranges::find_if(
      entries, [&](const Entry& other) { return now - other.open_time <= kEntryLifetime; });
  std::optional<OpenedBlock> block;
  if (entry != entries.end()) {
    block = std::move(entry->block);
    entries.erase(entry);
  }
  const size_t refill_count = RecordDemand(groups_[group], expected_count, now);
  lock.unlock();
  for (size_t index = 0; index < refill_count; ++index) {
    Spawn(backend.executor(), Refill(backend, group, length));
  }
  const auto can_store = [&](const auto& copy) { return backend.CanStore(copy.node_id(), length); };
  if (!block || std::ranges::all_of(block->copies, can_store)) return block;
  StartAbort(backend.executor(), backend.meta(), block->write_id);
  return std::nullopt;
}

size_t WritePool::RecordDemand(Group& group, size_t expected_count, TimePoint now) {
  std::deque<TimePoint>& times = group.take_times;
  const bool is_active = !times.empty() && now - times.back() < kEntryLifetime;
  times.push_back(now);
  while (times.size() > kMaxEntryCount || now - times.front() > kDemandWindow) times.pop_front();
  const size_t target_count =
      std::min(kMaxEntryCount, std::max(expected_count, is_active ? times.size() : 0));
  const size_t count = group.entries.size() + group.opening_count;
  if (count >= expected_count && 2 * count >= target_count) return 0;
  const size_t refill_count = target_count - std::min(count, target_count);
  group.opening_count += refill_count;
  return refill_count;
}

Task<void> WritePool::Refill(Backend& backend, GroupId group, uint64_t length) {
  absl::StatusOr<OpenedBlock> block = co_await OpenBlock(
      backend, WriteId::Generate(group), RawId::Generate().low, length, /*failed_nodes=*/{});
  const std::scoped_lock lock(mutex_);
  --groups_[group].opening_count;
  if (!block.ok()) co_return;
  groups_[group].entries.push_back({.block = *std::move(block), .open_time = Clock::now()});
}

Task<void> WritePool::AbortUnusedWrites() {
  while (true) {
    co_await Sleep(kEntryLifetime);
    const std::scoped_lock lock(mutex_);
    for (Group& group : groups_) {
      std::deque<Entry>& entries = group.entries;
      while (!entries.empty() && Clock::now() - entries.front().open_time > kEntryLifetime) {
        StartAbort(executor_, meta_, entries.front().block.write_id);
        entries.pop_front();
      }
    }
  }
}

}  // namespace stripeline::gateway
