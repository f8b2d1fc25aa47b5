#pragma once

// Detects metadata that has gone back in time.
//
// Log indexes and generation numbers repeat after a rollback, so each generation also starts a
// branch with a random ID and stores where the previous branch ended. A branch ID and an index
// then identify one entry forever, and any state can tell whether that entry led to it.

#include <cstdint>
#include <string>

#include "metadata/key_value.h"
#include "proto/meta.pb.h"

namespace stripeline {

enum class MarkState : uint8_t {
  kContained,
  kLost,
  kLossRecorded,  // Lost, and RecordLoss has run for its branch.
};

// Returns the ID of the current branch, which is empty before the first StartBranch.
std::string GetBranchId(const KeyValueReader& state);

// Ends the current branch at `last_index` and starts the branch `branch_id`.
void StartBranch(KeyValueTransaction& state, uint64_t last_index, std::string branch_id);

// StartBranch for a forced recovery, which presumes that the ended branch has lost entries. A mark
// of those then begins no second recovery, which could follow the `fsck` that ended the first.
// `branch_id` is random.
void StartRecoveredBranch(KeyValueTransaction& state, uint64_t last_index,
                          const std::string& branch_id);

// Returns the time for a mark of `state`. It never precedes the state's confirmation of the policy,
// even if the clock has gone back since.
int64_t GetMarkUnixMs(const KeyValueReader& state, int64_t now_unix_ms);

// Compares `mark` with the history of `state`, which is the result of the entry `index`.
MarkState GetMarkState(const KeyValueReader& state, uint64_t index, const proto::HistoryMark& mark);

bool IsLossRecorded(const KeyValueReader& state, const proto::HistoryMark& mark);

// Freezes deletes because `mark` is lost, once per branch. `state` contains the entry `index`.
// `fresh_id` is random. Returns whether it began a freeze.
bool RecordLoss(KeyValueTransaction& state, uint64_t index, const proto::HistoryMark& mark,
                const std::string& fresh_id);

// Updates a client's `known` mark from the `response` to a request that carried `sent`. A mark is
// given up only for a later one of its branch, or after `meta` has checked it.
void UpdateKnownMark(const proto::HistoryMark& sent, const proto::MetaResponse& response,
                     proto::HistoryMark& known);
void UpdateKnownMark(const proto::HistoryMark& sent, const proto::HistoryMark& received,
                     proto::HistoryMark& known);

}  // namespace stripeline
