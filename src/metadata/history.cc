#include "metadata/history.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "metadata/reader.h"
#include "metadata/recovery.h"

namespace stripeline {
namespace {

constexpr std::string_view kBranchKey{"\0branch", 7};

std::string MakeBranchKey(const std::string& branch_id) {
  return std::string(kBranchKey) + "/" + branch_id;
}

// A branch that the state has never been on ends at index 0.
proto::BranchRecord GetBranch(const KeyValueReader& state, const std::string& branch_id) {
  return metadata::Reader(state).GetOrDefault<proto::BranchRecord>(MakeBranchKey(branch_id));
}

// Returns false if the loss was already recorded.
bool SetLossRecorded(KeyValueTransaction& state, const std::string& branch_id) {
  proto::BranchRecord branch = GetBranch(state, branch_id);
  if (branch.is_loss_recorded()) return false;
  branch.set_is_loss_recorded(true);
  state.Put(MakeBranchKey(branch_id), branch.SerializeAsString());
  return true;
}

}  // namespace

std::string GetBranchId(const KeyValueReader& state) { return state.Get(kBranchKey).value_or(""); }

void StartBranch(KeyValueTransaction& state, uint64_t last_index, std::string branch_id) {
  proto::BranchRecord previous;
  previous.set_last_index(last_index);
  state.Put(MakeBranchKey(GetBranchId(state)), previous.SerializeAsString());
  state.Put(std::string(kBranchKey), std::move(branch_id));
}

void StartRecoveredBranch(KeyValueTransaction& state, uint64_t last_index,
                          const std::string& branch_id) {
  const std::string ended_branch_id = GetBranchId(state);
  StartBranch(state, last_index, branch_id);
  SetLossRecorded(state, ended_branch_id);
  BeginRecovery(state, branch_id);
}

int64_t GetMarkUnixMs(const KeyValueReader& state, int64_t now_unix_ms) {
  const auto cluster =
      metadata::Reader(state).GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey);
  return std::max(now_unix_ms, cluster.policy_confirmed_at_unix_ms());
}

MarkState GetMarkState(const KeyValueReader& state, uint64_t index,
                       const proto::HistoryMark& mark) {
  if (mark.branch_id() == GetBranchId(state)) {
    return mark.index() <= index ? MarkState::kContained : MarkState::kLost;
  }
  const proto::BranchRecord branch = GetBranch(state, mark.branch_id());
  if (mark.index() <= branch.last_index()) return MarkState::kContained;
  return branch.is_loss_recorded() ? MarkState::kLossRecorded : MarkState::kLost;
}

bool IsLossRecorded(const KeyValueReader& state, const proto::HistoryMark& mark) {
  // The index matters only on the current branch, which has no recorded loss.
  return GetMarkState(state, /*index=*/0, mark) == MarkState::kLossRecorded;
}

bool RecordLoss(KeyValueTransaction& state, uint64_t index, const proto::HistoryMark& mark,
                const std::string& fresh_id) {
  // Voters that were rolled back together with their memory continue their generation.
  if (mark.branch_id() == GetBranchId(state)) StartBranch(state, index, fresh_id);
  if (!SetLossRecorded(state, mark.branch_id())) return false;
  BeginRecovery(state, fresh_id, mark.unix_ms());
  return true;
}

void UpdateKnownMark(const proto::HistoryMark& sent, const proto::MetaResponse& response,
                     proto::HistoryMark& known) {
  if (response.has_mark()) UpdateKnownMark(sent, response.mark(), known);
}

void UpdateKnownMark(const proto::HistoryMark& sent, const proto::HistoryMark& received,
                     proto::HistoryMark& known) {
  const bool is_newer =
      received.branch_id() == known.branch_id()
          ? received.index() > known.index()
          : sent.branch_id() == known.branch_id() && sent.index() == known.index();
  if (is_newer) known = received;
}

}  // namespace stripeline
