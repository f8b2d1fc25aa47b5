#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "client/meta_client.h"
#include "net/task.h"
#include "proto/meta.pb.h"

namespace stripeline::gateway {

// Sends appends to `meta`, those of each block in the order of their submission. Requests that wait
// for a transaction in flight share the next. It must outlive the event loop.
class GroupCommitter {
 public:
  // Receives the results of its own writes, and the refused blocks of the whole transaction.
  using Callback = std::function<void(absl::StatusOr<proto::CommitAppendsResponse>)>;

  // A request above this size has a transaction of its own.
  static constexpr size_t kMaxGroupBytes = 256 * 1024;
  // This many writes are worth a transaction of their own.
  static constexpr int kLargeWriteCount = 64;

  GroupCommitter(Executor executor, MetaClient& meta)
      : executor_(std::move(executor)), meta_(meta) {}

  // Each append to a block must start where the previous one ended.
  void Submit(proto::CommitAppendsRequest request, Callback on_finished);

 private:
  struct Entry {
    proto::CommitAppendsRequest request;
    Callback on_finished;
    int write_count = 0;
    std::vector<std::string> block_ids;  // Appended or sealed.
  };

  // Removes the entries of the next transaction from `queue_`, unless none is due.
  std::vector<Entry> TakeEntries();
  Task<void> Drain();
  Task<void> SendTransaction(std::vector<Entry>& entries);

  const Executor executor_;
  MetaClient& meta_;
  std::deque<Entry> queue_;
  int drain_count_ = 0;  // Not 0 while `queue_` has entries.
  int in_flight_count_ = 0;
  absl::flat_hash_set<std::string> in_flight_block_ids_;
};

}  // namespace stripeline::gateway
