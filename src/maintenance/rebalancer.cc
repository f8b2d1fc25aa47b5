#include "maintenance/rebalancer.h"

#include <algorithm>
#include <utility>

#include "base/saturating.h"
#include "maintenance/group_lookup.h"

namespace stripeline {
namespace {

// A round counts its own moves. Between rounds, deletes finish and the nodes report their space.
constexpr Duration kRoundDuration = 1min;
constexpr Duration kRoundInterval = 3s;
constexpr int kMovesPerDestination = 2;
constexpr size_t kMaxDestinationCount = 256;
constexpr uint32_t kSampleCopyCount = 32;
// A destination waits for the next round after this many samples of each metadata group without a
// move.
constexpr size_t kMaxUselessSampleCount = 4;

uint64_t GetCopyLength(const ProtectionGroup& group, NodeId node) {
  for (const proto::BlockRecord& block : group.blocks) {
    if (std::ranges::count(block.copies(), node, &proto::BlockCopy::node_id) > 0) {
      return block.length();
    }
  }
  return 0;
}

}  // namespace

Task<void> Rebalancer::RunForever() {
  while (true) {
    co_await Sleep(kRoundInterval);
    const NodeDirectory& directory = services_.runner.directory();
    if (!directory.is_settled() || services_.is_job_running() ||
        services_.cluster.view().cluster().deletes_frozen()) {
      continue;
    }
    FillBalance balance(services_.cluster.view(), directory.topology());
    const TimePoint deadline = Clock::now() + kRoundDuration;
    std::vector<Task<void>> workers;
    for (const NodeId destination : ListDestinations(balance)) {
      for (int index = 0; index < kMovesPerDestination; ++index) {
        workers.push_back(FillNode(balance, destination, deadline));
      }
    }
    if (workers.empty()) continue;
    has_moved_copy_ = false;
    co_await WhenAll(std::move(workers));
    // The placement rules may permit no further move.
    if (!has_moved_copy_ && !services_.is_job_running()) underfull_since_.clear();
  }
}

std::vector<NodeId> Rebalancer::ListDestinations(const FillBalance& balance) {
  const TimePoint now = Clock::now();
  std::vector<NodeId> destinations;
  double backlog_bytes = 0;
  for (NodeId node = 0; node < balance.node_count(); ++node) {
    const auto entry = underfull_since_.find(node);
    const bool is_filling =
        entry != underfull_since_.end() && now - entry->second >= services_.options.rebalance_delay;
    if (is_filling && balance.GetMissingBytes(node, kMaxRebalanceThreshold) > 0) {
      backlog_bytes += balance.GetMissingBytes(node, kMaxRebalanceThreshold);
      if (destinations.size() < kMaxDestinationCount) destinations.push_back(node);
    } else if (balance.IsUnderfull(node, services_.options.rebalance_threshold)) {
      underfull_since_.try_emplace(node, now);
    } else {
      underfull_since_.erase(node);
    }
  }
  metrics_.rebalance_bytes.Set(backlog_bytes);
  services_.rebalancing.remaining_bytes = static_cast<uint64_t>(backlog_bytes);
  return destinations;
}

Task<absl::StatusOr<std::vector<ProtectionGroup>>> Rebalancer::SampleGroups(NodeId source) {
  const GroupId meta_group = RawId::Generate().high % services_.groups.group_count();
  if (!services_.damage.IsReachable(meta_group)) co_return std::vector<ProtectionGroup>();
  MetaClient& meta = services_.groups.group(meta_group);
  proto::ListNodeCopiesRequest request;
  request.set_node_id(source);
  request.set_limit(kSampleCopyCount);
  request.set_page_token(RawId::Generate().ToBytes());
  CO_ASSIGN_OR_RETURN(const auto page, co_await meta.Call(std::move(request)));
  CO_ASSIGN_OR_RETURN(std::vector<ProtectionGroup> groups,
                      co_await LookupBlockGroups(meta, ListBlockIds(page)));
  // Compaction is about to replace their pieces.
  std::erase_if(groups, [this](const ProtectionGroup& group) {
    return group.stripe && services_.options.compaction.IsDue(*group.stripe, GetUnixMilliseconds());
  });
  const auto replicated = std::ranges::partition(
      groups, [](const ProtectionGroup& group) { return group.stripe.has_value(); });
  // A moved replica would leave its copyset.
  if (services_.options.placement.policy == PlacementPolicy::kCopyset) {
    groups.erase(replicated.begin(), replicated.end());
  }
  co_return groups;
}

Task<void> Rebalancer::FillNode(FillBalance& balance, NodeId destination, TimePoint deadline) {
  const auto should_continue = [&] {
    return Clock::now() < deadline && !services_.is_job_running() &&
           balance.GetMissingBytes(destination, kMaxRebalanceThreshold) > 0;
  };
  const size_t max_useless_count = kMaxUselessSampleCount * services_.groups.group_count();
  for (size_t useless_count = 0; useless_count < max_useless_count && should_continue();) {
    const std::optional<NodeId> source = balance.DrawSource(RawId::Generate().low);
    if (!source) co_return;
    const auto groups = co_await SampleGroups(*source);
    if (!groups.ok()) co_return;
    ++useless_count;
    for (const ProtectionGroup& group : *groups) {
      if (!should_continue() || !balance.HasSurplus(*source)) break;
      const uint64_t length = GetCopyLength(group, *source);
      balance.RecordMove(*source, destination, length);
      if (co_await repairer_.MoveCopy(group, *source, destination)) {
        useless_count = 0;
        has_moved_copy_ = true;
        RebalanceProgress& progress = services_.rebalancing;
        progress.moved_bytes += length;
        progress.remaining_bytes = SubtractSaturating(progress.remaining_bytes, length);
      } else {
        balance.RecordMove(destination, *source, length);
      }
    }
  }
}

}  // namespace stripeline
