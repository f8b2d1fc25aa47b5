#pragma once

#include <deque>
#include <functional>

#include "client/meta_client.h"
#include "net/task.h"
#include "proto/meta.pb.h"

namespace stripeline::gateway {

// Sends appends to `meta` in the order of their submission. Those that are submitted while one
// transaction is in flight share the next. It must outlive the event loop.
class GroupCommitter {
 public:
  // Receives the results of its own writes, and the refused blocks of the whole transaction.
  using Callback = std::function<void(absl::StatusOr<proto::CommitAppendsResponse>)>;

  // A request above this size has a transaction of its own.
  static constexpr size_t kMaxGroupBytes = 256 * 1024;

  GroupCommitter(Executor executor, MetaClient& meta)
      : executor_(std::move(executor)), meta_(meta) {}

  // Each append to a block must start where the previous one ended.
  void Submit(proto::CommitAppendsRequest request, Callback on_finished);

 private:
  struct Entry {
    proto::CommitAppendsRequest request;
    Callback on_finished;
    int write_count = 0;
  };

  Task<void> Drain();

  const Executor executor_;
  MetaClient& meta_;
  std::deque<Entry> queue_;  // Drain is running if and only if this is not empty.
};

}  // namespace stripeline::gateway
