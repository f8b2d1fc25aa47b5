#include "metadata/policy_votes.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/units.h"

namespace stripeline::metadata {
namespace {

constexpr std::string_view kVotePrefix{"\0policy_vote/", 13};
// Followed by the serialized record.
constexpr std::string_view kCandidatePrefix{"\0policy_vote/record/", 20};
// Followed by a node ID. The value is the size of the candidates that the node was first to return.
constexpr std::string_view kQuotaPrefix{"\0policy_vote/quota/", 19};
constexpr uint64_t kQuotaBytes = kMiB;
constexpr uint64_t kCandidateOverheadBytes = 1024;
constexpr int kMaxListedKeys = 10'000;

std::vector<std::string> ListKeysWithPrefix(const Reader& state, std::string_view prefix) {
  const std::string start(prefix);
  return state.ListKeys(start, GetPrefixEnd(start), kMaxListedKeys);
}

bool TryChargeQuota(Transaction& state, NodeId node_id, uint64_t byte_count) {
  std::string key = std::string(kQuotaPrefix) + absl::StrCat(node_id);
  const uint64_t used_bytes = std::stoull(state.store().Get(key).value_or("0")) + byte_count;
  if (used_bytes > kQuotaBytes) return false;
  state.PutBytes(std::move(key), absl::StrCat(used_bytes));
  return true;
}

}  // namespace

int PolicyCandidate::CountVotes(std::span<const NodeId> node_ids) const {
  return static_cast<int>(
      std::ranges::count_if(node_ids, [&](NodeId node_id) { return HasVote(node_id); }));
}

void AddPolicyVote(Transaction& state, NodeId node_id, const proto::PolicyRecord& record) {
  std::string key = std::string(kCandidatePrefix) + record.SerializeAsString();
  std::string votes = state.store().Get(key).value_or("");
  if (votes.empty() && !TryChargeQuota(state, node_id, key.size() + kCandidateOverheadBytes)) {
    return;
  }
  if (votes.size() <= node_id) votes.resize(node_id + 1, '0');
  votes[node_id] = '1';
  state.PutBytes(std::move(key), std::move(votes));
}

std::vector<PolicyCandidate> ListPolicyCandidates(const Reader& state) {
  std::vector<PolicyCandidate> candidates;
  for (const std::string& key : ListKeysWithPrefix(state, kCandidatePrefix)) {
    PolicyCandidate& candidate = candidates.emplace_back();
    candidate.key = key;
    STRIPELINE_CHECK(candidate.record.ParseFromString(key.substr(kCandidatePrefix.size())));
    candidate.votes = state.store().Get(key).value_or("");
  }
  return candidates;
}

void DeletePolicyVotes(Transaction& state) {
  for (const std::string& key : ListKeysWithPrefix(state, kVotePrefix)) state.Delete(key);
}

}  // namespace stripeline::metadata
