#include "metalog/voter_calls.h"

#include <utility>

#include "net/async.h"

namespace stripeline::metalog {
namespace {

constexpr Duration kProbeTimeout = 500ms;

}  // namespace

Task<std::vector<pb::MemberStatus>> CollectStatuses(RpcClient& client,
                                                    std::vector<Address> addresses,
                                                    const google::protobuf::Message& request,
                                                    Duration timeout) {
  std::vector<pb::MemberStatus> responses(addresses.size());
  std::vector<Task<absl::Status>> calls;
  calls.reserve(addresses.size());
  for (size_t index = 0; index < addresses.size(); ++index) {
    calls.push_back(
        client.Invoke(addresses[index], request, responses[index], {.timeout = timeout}));
  }
  const std::vector<absl::Status> results = co_await WhenAll(std::move(calls));
  std::vector<pb::MemberStatus> statuses;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].ok()) statuses.push_back(std::move(responses[index]));
  }
  co_return statuses;
}

Task<std::vector<pb::MemberStatus>> ProbeVoters(const ClusterConfig& config, RpcClient& client) {
  std::vector<Address> addresses;
  for (const ProcessConfig& meta : config.metas) {
    if (meta.is_voter) addresses.push_back(meta.address);
  }
  std::vector<pb::MemberStatus> voters =
      co_await CollectStatuses(client, addresses, pb::MemberStatusRequest(), kProbeTimeout);
  std::erase_if(voters, [&](const pb::MemberStatus& voter) {
    return config.FindProcess(voter.name()) == nullptr;
  });
  co_return voters;
}

}  // namespace stripeline::metalog
