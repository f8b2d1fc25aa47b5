#include "client/history_witnesses.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "net/async.h"
#include "proto/node_history.pb.h"

namespace stripeline {
namespace {

constexpr size_t kMaxWitnessCount = 32;
constexpr Duration kSyncTimeout = 10s;

}  // namespace

Task<size_t> SyncHistoryMarks(RpcClient& client, const ClusterViewWatcher& cluster) {
  std::vector<Address> addresses;
  for (const proto::NodeRecord& node : cluster.view().nodes()) {
    if (cluster.status(node.node_id()).alive()) addresses.push_back(GetNodeAddress(node));
  }
  size_t synced_count = 0;
  const auto sync_mark = [&](Address address) -> Task<void> {
    const auto response = co_await client.Call<proto::SyncHistoryMarkResponse>(
        std::move(address), proto::SyncHistoryMarkRequest(), {.timeout = kSyncTimeout});
    if (response.ok()) ++synced_count;
  };
  // An even stride, because the nodes of a rack often have consecutive IDs.
  const size_t witness_count = std::min(addresses.size(), kMaxWitnessCount);
  std::vector<Task<void>> calls;
  calls.reserve(witness_count);
  for (size_t index = 0; index < witness_count; ++index) {
    calls.push_back(sync_mark(addresses[index * addresses.size() / witness_count]));
  }
  co_await WhenAll(std::move(calls));
  co_return synced_count;
}

}  // namespace stripeline
