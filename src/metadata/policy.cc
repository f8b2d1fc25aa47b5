#include "metadata/policy.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "metadata/handlers.h"
#include "metadata/policy_votes.h"
#include "metadata/recovery.h"
#include "metadata/signature.h"

namespace stripeline::metadata {
namespace {

constexpr std::string_view kSecretKey{"\0policy_secret", 14};
// Holds the Unix time at which enough nodes had returned their records, or nothing before that.
constexpr std::string_view kRecoveryKey{"\0policy_recovery", 16};
// Two heartbeats.
constexpr Duration kRecoveryDuration = 2s;
constexpr int kMinWriteQuorum = 3;

uint64_t SignRecord(const Reader& state, proto::PolicyRecord record) {
  record.clear_signature();
  return DecodeKeyInteger<uint64_t>(
      ComputeSignature(state.store().Get(kSecretKey).value_or(""), record.SerializeAsString()));
}

bool IsShareRecord(const proto::PolicyRecord& record) {
  return record.revoked_access_key().empty();
}

// A share record replaces the previous one.
void StoreRecord(Transaction& state, const proto::PolicyRecord& record) {
  auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  uint64_t digest = cluster.policy_digest() ^ record.signature();
  if (IsShareRecord(record)) {
    std::string key = MakeKey(Table::kPolicy, cluster.share_policy_unix_ms());
    if (const auto previous = state.Find<proto::PolicyRecord>(key)) {
      digest ^= previous->signature();
      state.Delete(std::move(key));
    }
    cluster.set_share_policy_unix_ms(record.unix_ms());
  }
  cluster.set_policy_digest(digest);
  cluster.set_latest_policy_unix_ms(std::max(cluster.latest_policy_unix_ms(), record.unix_ms()));
  state.Put(kClusterKey, cluster);
  state.Put(MakeKey(Table::kPolicy, record.unix_ms()), record);
}

// Returns whether `record` is valid, and neither stored nor superseded.
bool IsRecordMissing(const Reader& state, const proto::PolicyRecord& record) {
  if (record.unix_ms() <= 0 || state.Contains(MakeKey(Table::kPolicy, record.unix_ms()))) {
    return false;
  }
  return !IsShareRecord(record) ||
         (record.unix_ms() > state.Get<proto::ClusterRecord>(kClusterKey).share_policy_unix_ms() &&
          CheckShareOverrides(record.share_overrides()).ok());
}

void RecoverRecord(Transaction& state, const proto::PolicyRecord& record) {
  if (IsShareRecord(record)) {
    auto cluster = state.Get<proto::ClusterRecord>(kClusterKey);
    *cluster.mutable_share_overrides() = record.share_overrides();
    state.Put(kClusterKey, cluster);
    // A leader reads the overrides only when it starts.
    auto lease = state.GetOrDefault<proto::LeaseRecord>(kLeaseKey);
    DeposeLeader(lease, 1);
    state.Put(kLeaseKey, lease);
  } else {
    const std::string key = MakeKey(Table::kAccessKey, record.revoked_access_key());
    auto access_key = state.GetOrDefault<proto::AccessKeyRecord>(key);
    access_key.set_access_key(record.revoked_access_key());
    access_key.clear_secret_key();
    access_key.set_revoked(true);
    state.Put(key, access_key);
  }
  StoreRecord(state, record);
}

std::vector<NodeId> ListPolicyHolders(const Transaction& state) {
  std::vector<NodeId> node_ids;
  const NodeId node_count = state.GetOrDefault<proto::ClusterRecord>(kClusterKey).node_count();
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    const auto node = state.GetNode(node_id);
    if (node.ok() && IsPolicyHolder(*node)) node_ids.push_back(node_id);
  }
  return node_ids;
}

// Recovers the candidates that have a majority, and returns the highest vote count of the others.
int RecoverCandidates(Transaction& state) {
  const std::vector<PolicyCandidate> candidates = ListPolicyCandidates(state);
  if (candidates.empty()) return 0;
  const std::vector<NodeId> node_ids = ListPolicyHolders(state);
  const int majority = std::max(2, (static_cast<int>(node_ids.size()) / 2) + 1);
  int max_vote_count = 0;
  for (const PolicyCandidate& candidate : candidates) {
    const int vote_count = candidate.CountVotes(node_ids);
    if (IsRecordMissing(state, candidate.record)) {
      if (vote_count < majority) {
        max_vote_count = std::max(max_vote_count, vote_count);
        continue;
      }
      RecoverRecord(state, candidate.record);
    }
    state.Delete(candidate.key);
  }
  return max_vote_count;
}

// Returns whether a record that a write quorum has stored may still be missing.
bool CanRecordBeMissing(const Transaction& state, int max_vote_count) {
  const auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  const std::vector<NodeId> holders = ListPolicyHolders(state);
  const std::vector<PolicyCandidate> candidates = ListPolicyCandidates(state);
  // The lost entries may have registered these nodes, and counted them toward a write quorum.
  const auto unregistered_count = static_cast<int>(std::ranges::count_if(
      state.environment().configured_node_names,
      [&](const std::string& name) { return !state.Contains(MakeKey(Table::kNodeName, name)); }));
  int pending_count = unregistered_count;
  // A node whose drain the lost entries have cancelled answers for one that they have drained.
  int former_holder_count = 0;
  bool may_have_other_holder = false;
  for (NodeId node_id = 0; node_id < cluster.node_count(); ++node_id) {
    const proto::NodeStatus status = state.environment().get_node_status(node_id);
    const int64_t stored_unix_ms =
        status.reported() ? status.load().stored_policy_unix_ms() : kPolicyNotLoaded;
    // The successors of a drained node may be in neither the backup nor the configuration.
    may_have_other_holder |=
        stored_unix_ms == kPolicyNotLoaded || stored_unix_ms == kFormerPolicyHolder;
    const auto is_latest_record = [&](const PolicyCandidate& candidate) {
      return candidate.record.unix_ms() == stored_unix_ms && candidate.HasVote(node_id);
    };
    const bool has_answered =
        stored_unix_ms >= 0 && (stored_unix_ms <= cluster.latest_policy_unix_ms() ||
                                std::ranges::any_of(candidates, is_latest_record));
    if (!std::ranges::binary_search(holders, node_id)) {
      if (has_answered) --former_holder_count;
    } else if (!has_answered) {
      ++(stored_unix_ms == kFormerPolicyHolder || stored_unix_ms == kEmptyPolicyHolder
             ? former_holder_count
             : pending_count);
    }
  }
  // No node is left that could return a record.
  if (!may_have_other_holder && pending_count + max_vote_count == 0) return false;
  return pending_count + std::max(former_holder_count, 0) + max_vote_count >=
         GetPolicyWriteQuorum(static_cast<int>(holders.size()) + unregistered_count);
}

}  // namespace

void CreatePolicySecret(KeyValueTransaction& store) {
  if (store.Get(kSecretKey)) return;
  store.Put(std::string(kSecretKey), RawId::Generate().ToBytes());
}

bool IsPolicyHolder(const proto::NodeRecord& node) { return node.mode() == proto::NODE_ACTIVE; }

int GetPolicyWriteQuorum(int holder_count) {
  return std::max((holder_count / 2) + 1, std::min(holder_count, kMinWriteQuorum));
}

absl::Status CheckShareOverrides(const ShareOverrideList& overrides) {
  for (const proto::ShareOverride& entry : overrides) {
    if (entry.share() > 0 && entry.share() <= 1) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("share=%g of scope=%s is not in (0, 1]", entry.share(), entry.scope()));
  }
  return absl::OkStatus();
}

void AddPolicyRecord(Transaction& state, proto::PolicyRecord record) {
  const auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  record.set_unix_ms(std::max(state.now_unix_ms(), cluster.latest_policy_unix_ms() + 1));
  record.set_signature(SignRecord(state, record));
  StoreRecord(state, record);
}

bool IsPolicyRecovering(const Reader& state) {
  return state.AreDeletesFrozen() || state.Contains(kRecoveryKey);
}

void BeginPolicyRecovery(KeyValueTransaction& store) { store.Put(std::string(kRecoveryKey), ""); }

void AdvancePolicyRecovery(Transaction& state) {
  const int max_vote_count = RecoverCandidates(state);
  if (!IsPolicyRecovering(state)) DeletePolicyVotes(state);
  const std::optional<std::string> value = state.store().Get(kRecoveryKey);
  if (!value) return;
  if (int64_t start_unix_ms = 0; !absl::SimpleAtoi(*value, &start_unix_ms)) {
    if (!CanRecordBeMissing(state, max_vote_count)) {
      state.PutBytes(std::string(kRecoveryKey), absl::StrCat(state.now_unix_ms()));
    }
  } else if (std::abs(state.now_unix_ms() - start_unix_ms) >= ToMilliseconds(kRecoveryDuration)) {
    state.Delete(std::string(kRecoveryKey));
  }
}

absl::Status CheckPolicyIsCurrent(const Reader& state) {
  // A writer of an earlier release ends the freeze, but never deletes the key.
  if (!state.Contains(kRecoveryKey) || !state.AreDeletesFrozen()) return absl::OkStatus();
  return absl::UnavailableError(
      "the recovered metadata waits for half of the nodes to return revocations and share "
      "overrides; start the nodes, or drain those that are lost or were drained before");
}

absl::StatusOr<proto::ExchangePolicyResponse> ExchangePolicy(
    Transaction& state, const proto::ExchangePolicyRequest& request) {
  RETURN_IF_ERROR(CheckCount("records", request.records_size(), kPolicyPageSize));
  RETURN_IF_ERROR(state.GetNode(request.node_id()).status());
  for (const proto::PolicyRecord& record : request.records()) {
    if (!IsRecordMissing(state, record)) continue;
    if (state.Contains(kSecretKey) && record.signature() == SignRecord(state, record)) {
      RecoverRecord(state, record);
    } else if (IsPolicyRecovering(state)) {
      AddPolicyVote(state, request.node_id(), record);
    }
  }
  proto::ExchangePolicyResponse response;
  response.set_policy_digest(state.Get<proto::ClusterRecord>(kClusterKey).policy_digest());
  response.set_is_recovering(IsPolicyRecovering(state));
  if (!request.has_after_unix_ms()) return response;
  for (const std::string& key :
       state.ListKeys(MakeKey(Table::kPolicy, request.after_unix_ms(), kSeparator),
                      GetPrefixEnd(MakeKey(Table::kPolicy)), kPolicyPageSize)) {
    *response.add_records() = state.Get<proto::PolicyRecord>(key);
  }
  return response;
}

}  // namespace stripeline::metadata
