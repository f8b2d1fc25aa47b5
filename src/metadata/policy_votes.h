#pragma once

// During a recovery, a policy record whose signature cannot be verified is a *candidate*. Each
// node that returns it has one vote.

#include <span>
#include <string>
#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

struct PolicyCandidate {
  bool HasVote(NodeId node_id) const { return node_id < votes.size() && votes[node_id] == '1'; }
  int CountVotes(std::span<const NodeId> node_ids) const;

  std::string key;
  proto::PolicyRecord record;
  std::string votes;  // By node ID; '1' is a vote.
};

// Idempotent. Ignores a new candidate once `node_id` has used its storage quota.
void AddPolicyVote(Transaction& state, NodeId node_id, const proto::PolicyRecord& record);

std::vector<PolicyCandidate> ListPolicyCandidates(const Reader& state);

// Deletes one page of candidates and quota counters.
void DeletePolicyVotes(Transaction& state);

}  // namespace stripeline::metadata
