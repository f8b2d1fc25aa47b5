#pragma once

#include <optional>
#include <string>

#include "client/meta_client.h"
#include "client/request_batcher.h"
#include "repair/protection_group.h"

namespace stripeline {

// The lookups and transactions of repair in one metadata group, merged into batches. Used from one
// event loop; it and `meta` live until the process ends.
class RepairStore {
 public:
  RepairStore(const Executor& executor, MetaClient& meta);

  // These return nothing for what no longer exists.
  Task<absl::StatusOr<std::optional<proto::BlockRecord>>> LookupBlock(std::string block_id) {
    return block_lookups_.Submit(std::move(block_id));
  }
  // For a block that has joined a stripe, returns the stripe.
  Task<absl::StatusOr<std::optional<ProtectionGroup>>> LookupGroup(std::string id, bool is_stripe);

  // `request` has one attempt.
  Task<absl::StatusOr<proto::AttemptResult>> OpenAttempt(proto::OpenAttemptsRequest request) {
    return opens_.Submit(std::move(request));
  }
  Task<absl::StatusOr<proto::AttemptResult>> Commit(proto::CommitRepairRequest request) {
    return commits_.Submit(std::move(request));
  }
  // Only the recorded abort frees the attempt's files, so it is repeated until it is answered.
  Task<void> AbortAttempt(std::string attempt_id);

 private:
  RequestBatcher<std::string, std::optional<proto::BlockRecord>> block_lookups_;
  RequestBatcher<std::string, std::optional<ProtectionGroup>> stripe_lookups_;
  RequestBatcher<proto::OpenAttemptsRequest, proto::AttemptResult> opens_;
  RequestBatcher<proto::CommitRepairRequest, proto::AttemptResult> commits_;
  RequestBatcher<std::string, proto::AttemptResult> aborts_;
};

}  // namespace stripeline
