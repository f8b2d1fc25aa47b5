#include "metalog/voter_calls.h"

#include <utility>

#include "metalog/etcd_process.h"
#include "metalog/identity.h"
#include "net/async.h"

namespace stripeline::metalog {
namespace {

constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kDrainTimeout = 1s;
constexpr Duration kStartTimeout = 12s;
// Well below the time for which a promise outlasts the timeout of CollectPromises.
constexpr Duration kFirstMemberTimeout = 1500ms;

// Sends `request` to all `addresses` at once and returns the successful answers, in order.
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
    if (results[index].ok() && responses[index].name() == addresses[index].name) {
      statuses.push_back(std::move(responses[index]));
    }
  }
  co_return statuses;
}

}  // namespace

Task<std::vector<pb::MemberStatus>> ProbeVoters(const ClusterConfig& config, RpcClient& client) {
  std::vector<Address> addresses;
  for (const ProcessConfig& meta : config.metas) {
    if (meta.is_voter) addresses.push_back(meta.address);
  }
  std::vector<pb::MemberStatus> voters =
      co_await CollectStatuses(client, addresses, pb::MemberStatusRequest(), kProbeTimeout);
  const std::string cluster_id = FindMajorityClusterId(voters);
  std::erase_if(voters, [&](const pb::MemberStatus& voter) {
    return !CheckClusterId(voter.name(), voter.cluster_id(), cluster_id).ok();
  });
  co_return voters;
}

Task<void> DrainWriters(const ClusterConfig& config, RpcClient& client,
                        const std::vector<pb::MemberStatus>& voters) {
  for (const pb::MemberStatus& voter : voters) {
    if (!voter.has_local_writer()) continue;
    (co_await client.Call<pb::DrainWriterResponse>(config.FindProcess(voter.name())->address,
                                                   pb::DrainWriterRequest(),
                                                   {.timeout = kDrainTimeout}))
        .IgnoreError();
  }
}

Task<std::vector<pb::MemberStatus>> CollectPromises(const ClusterConfig& config, RpcClient& client,
                                                    const std::vector<pb::MemberStatus>& voters,
                                                    uint64_t number, Duration timeout) {
  pb::PromiseRequest request;
  request.set_generation(number);
  request.set_voter_set(FormatVoterSet(config));
  request.set_timeout_ms(static_cast<uint32_t>(timeout / 1ms));
  request.set_cluster_id(GetCommonClusterId(voters).value_or(""));
  std::vector<Address> addresses;
  addresses.reserve(voters.size());
  for (const pb::MemberStatus& voter : voters) {
    addresses.push_back(config.FindProcess(voter.name())->address);
    request.add_incarnations(voter.incarnation());
  }
  co_return co_await CollectStatuses(client, std::move(addresses), request, timeout);
}

Task<absl::Status> StartMembers(const ClusterConfig& config, RpcClient& client,
                                pb::Generation generation) {
  CO_ASSIGN_OR_RETURN(const auto members, ListMembers(config, generation));
  pb::StartGenerationRequest request;
  *request.mutable_generation() = std::move(generation);
  // A starting etcd member waits a second for each peer that listens but does not serve yet,
  // until one answers. Starting the first alone avoids those waits.
  Event first_started;
  const auto start_member = [&](const ProcessConfig* member) -> Task<void> {
    if (member != members.front()) co_await first_started.WaitFor(kFirstMemberTimeout);
    (co_await client.Call<pb::StartGenerationResponse>(member->address, request,
                                                       {.timeout = kStartTimeout}))
        .IgnoreError();
    first_started.Set();
  };
  std::vector<Task<void>> calls;
  calls.reserve(members.size());
  for (const ProcessConfig* member : members) calls.push_back(start_member(member));
  co_await WhenAll(std::move(calls));
  co_return absl::OkStatus();
}

}  // namespace stripeline::metalog
