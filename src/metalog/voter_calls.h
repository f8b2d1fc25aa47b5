#pragma once

#include <vector>

#include "config/cluster_config.h"
#include "metalog/log_entry.h"
#include "net/rpc.h"

namespace stripeline::metalog {

// Sends `request` to all `addresses` at once and returns the successful answers, in order.
Task<std::vector<pb::MemberStatus>> CollectStatuses(RpcClient& client,
                                                    std::vector<Address> addresses,
                                                    const google::protobuf::Message& request,
                                                    Duration timeout);

// Returns the status of each voter that answers within a short timeout, in configuration order.
Task<std::vector<pb::MemberStatus>> ProbeVoters(const ClusterConfig& config, RpcClient& client);

}  // namespace stripeline::metalog
