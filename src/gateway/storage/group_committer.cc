#include "gateway/storage/group_committer.h"

#include <algorithm>
#include <utility>

#include "metadata/limits.h"
#include "net/async.h"

namespace stripeline::gateway {
namespace {

// Each transaction costs every voter a log entry, so only large ones may exceed the first limit.
constexpr int kMaxSmallInFlightCount = 2;
constexpr int kMaxInFlightCount = 4;

int CountEntries(const proto::CommitAppendsRequest& request) {
  return request.appends_size() + request.writes_size() + request.sealed_block_ids_size();
}

void MergeRequest(proto::CommitAppendsRequest request, proto::CommitAppendsRequest& group) {
  for (proto::BlockAppend& append : *request.mutable_appends()) {
    const auto earlier = std::ranges::find_if(*group.mutable_appends(), [&](const auto& other) {
      return other.block().block_id() == append.block().block_id();
    });
    if (earlier == group.mutable_appends()->end()) {
      *group.add_appends() = std::move(append);
    } else {
      earlier->mutable_block()->Swap(append.mutable_block());
    }
  }
  for (auto& write : *request.mutable_writes()) *group.add_writes() = std::move(write);
  group.mutable_sealed_block_ids()->MergeFrom(request.sealed_block_ids());
  group.mutable_sealed_lengths()->MergeFrom(request.sealed_lengths());
  group.mutable_abandoned_block_ids()->MergeFrom(request.abandoned_block_ids());
}

}  // namespace

void GroupCommitter::Submit(proto::CommitAppendsRequest request, Callback on_finished) {
  Entry entry{.on_finished = std::move(on_finished), .write_count = request.writes_size()};
  entry.block_ids.assign(request.sealed_block_ids().begin(), request.sealed_block_ids().end());
  for (const auto& append : request.appends()) entry.block_ids.push_back(append.block().block_id());
  entry.request = std::move(request);
  queue_.push_back(std::move(entry));
  if (drain_count_ == kMaxInFlightCount) return;
  ++drain_count_;
  Spawn(executor_, Drain());
}

std::vector<GroupCommitter::Entry> GroupCommitter::TakeEntries() {
  absl::flat_hash_set<std::string> blocked_ids = in_flight_block_ids_;
  std::vector<size_t> indexes;
  size_t group_bytes = 0;
  int record_count = 0;
  int write_count = 0;
  for (size_t index = 0; index < queue_.size(); ++index) {
    const Entry& entry = queue_[index];
    if (std::ranges::any_of(entry.block_ids,
                            [&](const auto& id) { return blocked_ids.contains(id); })) {
      blocked_ids.insert(entry.block_ids.begin(), entry.block_ids.end());
      continue;
    }
    group_bytes += entry.request.ByteSizeLong();
    record_count += CountEntries(entry.request);
    if (!indexes.empty() && (group_bytes > kMaxGroupBytes || record_count > kMaxGroupCommitCount))
      break;
    indexes.push_back(index);
    write_count += entry.write_count;
  }
  if (in_flight_count_ >= kMaxSmallInFlightCount && write_count < kLargeWriteCount) return {};
  std::vector<Entry> entries;
  for (const size_t index : indexes) {
    const auto position = queue_.begin() + static_cast<ptrdiff_t>(index - entries.size());
    entries.push_back(std::move(*position));
    queue_.erase(position);
  }
  return entries;
}

// Entries that it leaves wait for a transaction in flight, whose Drain continues with them.
Task<void> GroupCommitter::Drain() {
  for (std::vector<Entry> entries; !(entries = TakeEntries()).empty();) {
    for (const Entry& entry : entries) {
      in_flight_block_ids_.insert(entry.block_ids.begin(), entry.block_ids.end());
    }
    ++in_flight_count_;
    co_await SendTransaction(entries);
    --in_flight_count_;
    for (const Entry& entry : entries) {
      for (const std::string& block_id : entry.block_ids) in_flight_block_ids_.erase(block_id);
    }
  }
  --drain_count_;
}

Task<void> GroupCommitter::SendTransaction(std::vector<Entry>& entries) {
  proto::CommitAppendsRequest group;
  for (Entry& entry : entries) MergeRequest(std::move(entry.request), group);
  absl::StatusOr<proto::CommitAppendsResponse> response = co_await meta_.Call(std::move(group));
  for (int result_index = 0; const Entry& entry : entries) {
    if (!response.ok()) {
      entry.on_finished(response.status());
      continue;
    }
    proto::CommitAppendsResponse own;
    *own.mutable_refused_block_ids() = response->refused_block_ids();
    for (int index = 0; index < entry.write_count; ++index) {
      *own.add_results() = std::move(*response->mutable_results(result_index++));
    }
    entry.on_finished(std::move(own));
  }
}

}  // namespace stripeline::gateway
