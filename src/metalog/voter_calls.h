#pragma once

// The calls that the guard and the administrative commands make to several voters.

#include <vector>

#include "config/cluster_config.h"
#include "metalog/log_entry.h"
#include "net/rpc.h"

namespace stripeline::metalog {

// Returns the status of each voter that answers within a short timeout, in configuration order.
// Leaves out those of another cluster than the majority's.
Task<std::vector<pb::MemberStatus>> ProbeVoters(const ClusterConfig& config, RpcClient& client);

// Asks the writers among `voters` to finish their entries in flight. Safety does not depend on it.
Task<void> DrainWriters(const ClusterConfig& config, RpcClient& client,
                        const std::vector<pb::MemberStatus>& voters);

// Asks the probed `voters` to promise generation `number`, and returns the status of those that do
// within `timeout`.
Task<std::vector<pb::MemberStatus>> CollectPromises(const ClusterConfig& config, RpcClient& client,
                                                    const std::vector<pb::MemberStatus>& voters,
                                                    uint64_t number, Duration timeout);

// Tells the members of `generation` to start it. One that fails to proposes another by itself.
Task<absl::Status> StartMembers(const ClusterConfig& config, RpcClient& client,
                                pb::Generation generation);

}  // namespace stripeline::metalog
