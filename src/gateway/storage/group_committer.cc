#include "gateway/storage/group_committer.h"

#include <algorithm>
#include <utility>

#include "metadata/limits.h"
#include "net/async.h"

namespace stripeline::gateway {
namespace {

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
  if (queue_.empty()) Spawn(executor_, Drain());
  const int write_count = request.writes_size();
  queue_.push_back({std::move(request), std::move(on_finished), write_count});
}

Task<void> GroupCommitter::Drain() {
  while (!queue_.empty()) {
    proto::CommitAppendsRequest group;
    size_t entry_count = 0;
    for (size_t group_bytes = 0; entry_count < queue_.size(); ++entry_count) {
      proto::CommitAppendsRequest& request = queue_[entry_count].request;
      group_bytes += request.ByteSizeLong();
      if (entry_count > 0 && (group_bytes > kMaxGroupBytes ||
                              CountEntries(group) + CountEntries(request) > kMaxGroupCommitCount)) {
        break;
      }
      MergeRequest(std::move(request), group);
    }
    absl::StatusOr<proto::CommitAppendsResponse> response = co_await meta_.Call(std::move(group));
    for (int result_index = 0; entry_count > 0; --entry_count, queue_.pop_front()) {
      const Entry& entry = queue_.front();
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
}

}  // namespace stripeline::gateway
