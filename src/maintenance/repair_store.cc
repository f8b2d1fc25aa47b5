#include "maintenance/repair_store.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "maintenance/group_lookup.h"
#include "metadata/block_copies.h"

namespace stripeline {
namespace {

constexpr BatchLimits kLookupLimits{.max_item_count = 64, .max_in_flight_count = 8};
constexpr BatchLimits kTransactionLimits{.max_item_count = 32, .max_in_flight_count = 8};
constexpr Duration kRetryInterval = 200ms;

using AttemptResults = absl::StatusOr<std::vector<proto::AttemptResult>>;

// Returns the record of each of `ids`. `found` is in the same order, but lacks the absent ones.
template <typename Record, typename Records, typename GetId>
std::vector<std::optional<Record>> MatchRecords(const std::vector<std::string>& ids, Records& found,
                                                GetId get_id) {
  std::vector<std::optional<Record>> records(ids.size());
  auto next = found.begin();
  for (size_t index = 0; index < ids.size() && next != found.end(); ++index) {
    if (std::invoke(get_id, *next) == ids[index]) records[index] = std::move(*next++);
  }
  return records;
}

Task<absl::StatusOr<std::vector<std::optional<proto::BlockRecord>>>> LookupBlocks(
    MetaClient& meta, std::vector<std::string> ids) {
  proto::LookupBlocksRequest request;
  request.mutable_block_ids()->Add(ids.begin(), ids.end());
  CO_ASSIGN_OR_RETURN(auto found, co_await meta.Call(std::move(request)));
  co_return MatchRecords<proto::BlockRecord>(ids, *found.mutable_blocks(),
                                             &proto::BlockRecord::block_id);
}

Task<absl::StatusOr<std::vector<std::optional<ProtectionGroup>>>> LookupStripes(
    MetaClient& meta, std::vector<std::string> ids) {
  CO_ASSIGN_OR_RETURN(auto found, co_await LookupStripeGroups(meta, ids));
  co_return MatchRecords<ProtectionGroup>(ids, found, &ProtectionGroup::id);
}

template <typename Request>
Task<AttemptResults> SendAttempts(MetaClient& meta, Request batch) {
  CO_ASSIGN_OR_RETURN(const proto::AttemptResults response, co_await meta.Call(std::move(batch)));
  co_return std::vector(response.results().begin(), response.results().end());
}

Task<AttemptResults> OpenAttempts(MetaClient& meta, std::vector<proto::OpenAttemptsRequest> items) {
  for (size_t index = 1; index < items.size(); ++index) items.front().MergeFrom(items[index]);
  return SendAttempts(meta, std::move(items.front()));
}

Task<AttemptResults> CommitRepairs(MetaClient& meta,
                                   std::vector<proto::CommitRepairRequest> items) {
  proto::CommitRepairsRequest batch;
  for (proto::CommitRepairRequest& item : items) *batch.add_commits() = std::move(item);
  return SendAttempts(meta, std::move(batch));
}

Task<AttemptResults> AbortAttempts(MetaClient& meta, std::vector<std::string> ids) {
  proto::AbortAttemptsRequest batch;
  for (std::string& id : ids) batch.add_attempt_ids(std::move(id));
  return SendAttempts(meta, std::move(batch));
}

}  // namespace

RepairStore::RepairStore(const Executor& executor, MetaClient& meta)
    : block_lookups_(executor, kLookupLimits, std::bind_front(LookupBlocks, std::ref(meta))),
      stripe_lookups_(executor, kLookupLimits, std::bind_front(LookupStripes, std::ref(meta))),
      opens_(executor, kTransactionLimits, std::bind_front(OpenAttempts, std::ref(meta))),
      commits_(executor, kTransactionLimits, std::bind_front(CommitRepairs, std::ref(meta))),
      aborts_(executor, kTransactionLimits, std::bind_front(AbortAttempts, std::ref(meta))) {}

Task<absl::StatusOr<std::optional<ProtectionGroup>>> RepairStore::LookupGroup(std::string id,
                                                                              bool is_stripe) {
  if (!is_stripe) {
    CO_ASSIGN_OR_RETURN(std::optional<proto::BlockRecord> block, co_await LookupBlock(id));
    if (!block) co_return std::nullopt;
    if (!IsStriped(*block)) co_return ProtectionGroup::FromBlock(*std::move(block));
    id = block->stripe_id();
  }
  co_return co_await stripe_lookups_.Submit(std::move(id));
}

Task<void> RepairStore::AbortAttempt(std::string attempt_id) {
  while (!(co_await aborts_.Submit(attempt_id)).ok()) co_await Sleep(kRetryInterval);
}

}  // namespace stripeline
