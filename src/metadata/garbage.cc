// Background expiry. Each queue is scanned from a stored cursor, never from its start, where a
// log-structured store keeps the deletion markers of everything collected so far.

#include "metadata/blocks.h"
#include "metadata/closed_uploads.h"
#include "metadata/completed_uploads.h"
#include "metadata/deletion_rule.h"
#include "metadata/handlers.h"
#include "metadata/operations.h"
#include "metadata/releases.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxCollectedKeys = 2000;

int64_t GetKeyTime(std::string_view key) {
  return static_cast<int64_t>(DecodeKeyInteger<uint64_t>(key.substr(1)));
}

proto::OperationRecord GetIndexedOperation(const Reader& state, std::string_view index_key) {
  return state.Get<proto::OperationRecord>(MakeKey(Table::kOperation, GetTrailingId(index_key)));
}

// A packed block has the ID of the write that created it. This seals it when it is old, whether or
// not its gateway is still there.
void SealOldBlock(Transaction& state, const proto::OperationRecord& write) {
  if (write.is_block_closed() || !SealBlock(state, write.operation_id())) return;
  // The gateway may have ended during an append, or a rollback may have lost commits of appends.
  MarkUncommittedTail(state, write);
}

// Each step below returns true if it did a transaction's worth of work and may have more.

bool AbortAttemptsOfOlderEpochs(Transaction& state) {
  const uint64_t epoch = state.GetOrDefault<proto::LeaseRecord>(kLeaseKey).epoch();
  proto::CursorRecord& cursors = state.GetCursors();
  size_t work_count = 0;
  std::vector<std::string> keys =
      state.ListKeys(MakeKey(Table::kOpenAttempt, cursors.first_open_epoch()),
                     MakeKey(Table::kOpenAttempt, epoch), kMaxCollectedKeys);
  // A group takes the epoch of a restored root, which may be lower than its attempts'.
  for (std::string& key :
       state.ListKeys(MakeKey(Table::kOpenAttempt, epoch + 1),
                      GetPrefixEnd(MakeKey(Table::kOpenAttempt)), kMaxCollectedKeys)) {
    keys.push_back(std::move(key));
  }
  for (const std::string& key : keys) {
    proto::OperationRecord attempt = GetIndexedOperation(state, key);
    AbortOrphanedOperation(state, attempt);
    work_count += 1 + attempt.copy_count();
    if (work_count >= kMaxCollectedKeys) return true;
  }
  cursors.set_first_open_epoch(epoch);
  return work_count > 0;
}

bool ExpireOperations(Transaction& state) {
  proto::CursorRecord& cursors = state.GetCursors();
  size_t work_count = 0;
  for (const std::string& key :
       state.ListKeys(MakeKey(Table::kExpiry, cursors.first_expiry_unix_ms()),
                      MakeKey(Table::kExpiry, state.now_unix_ms()), kMaxCollectedKeys)) {
    proto::OperationRecord operation = GetIndexedOperation(state, key);
    const bool is_finished = IsFinished(operation);
    work_count += is_finished ? 1 : 1 + operation.copy_count();
    // A large write gets a transaction of its own.
    if (work_count > kMaxCollectedKeys && work_count > 1 + operation.copy_count()) return true;
    cursors.set_first_expiry_unix_ms(GetKeyTime(key));
    if (is_finished) {
      if (operation.archiver_epoch() == 0) SealOldBlock(state, operation);
      state.Delete(key);
      state.Delete(MakeKey(Table::kOperation, operation.operation_id()));
    } else {
      AbortOrphanedOperation(state, operation);
    }
  }
  return work_count >= kMaxCollectedKeys;
}

// The horizon follows the results actually forgotten and not the writer's clock, so a clock that
// jumps far ahead and back does not lock every client out.
bool ForgetResults(Transaction& state) {
  proto::CursorRecord& cursors = state.GetCursors();
  const std::vector<std::string> keys = state.ListKeys(
      MakeKey(Table::kResult, cursors.request_horizon_unix_ms() - 1),
      MakeKey(Table::kResult, state.now_unix_ms() - ToMilliseconds(kResultRetention)),
      kMaxCollectedKeys);
  for (const std::string& key : keys) state.Delete(key);
  if (!keys.empty()) cursors.set_request_horizon_unix_ms(GetKeyTime(keys.back()) + 1);
  return keys.size() == kMaxCollectedKeys;
}

}  // namespace

absl::StatusOr<proto::CollectGarbageResponse> CollectGarbage(
    Transaction& state, const proto::CollectGarbageRequest& /*request*/) {
  proto::CollectGarbageResponse response;
  response.set_finished(!AbortAttemptsOfOlderEpochs(state) && !ExpireOperations(state) &&
                        !ForgetResults(state) && !ExpireCompletions(state) &&
                        !CollectClosedUploads(state) && !ReleaseQueuedExtents(state) &&
                        !EndQuarantines(state));
  return response;
}

}  // namespace stripeline::metadata
