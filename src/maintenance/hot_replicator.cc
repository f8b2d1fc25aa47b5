#include "maintenance/hot_replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/version.h"
#include "maintenance/group_lookup.h"
#include "metadata/hot_replicas.h"

namespace stripeline {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr uint32_t kBlocksPerRound = 64;
// The cluster view counts a commit of any metadata group within this time.
constexpr Duration kCounterDelay = 5s;
constexpr uint32_t kEvictionPageSize = 256;
// A block displaces only those that are read this many times less, so that two never alternate.
constexpr double kMinEvictionRatio = 4;

}  // namespace

Task<void> HotReplicator::RunForever(GroupId meta_group) {
  std::string eviction_token;
  while (services_.options.hot_replica_budget > 0) {
    co_await Sleep(kRoundInterval);
    const proto::ClusterRecord& cluster = services_.cluster.view().cluster();
    // An earlier version would reclaim hot replicas without updating their index.
    if (cluster.format_version() <= kPreviousProtocolVersion || cluster.deletes_frozen() ||
        !services_.runner.directory().is_settled() || !services_.damage.IsReachable(meta_group)) {
      continue;
    }
    const absl::Status status =
        co_await RunRound(services_.groups.group(meta_group), eviction_token);
    if (!status.ok()) spdlog::warn("hot replicas of group={}: {}", meta_group, status.ToString());
  }
}

double HotReplicator::GetBudgetBytes() const {
  return services_.options.hot_replica_budget *
         services_.cluster.topology().total_space().capacity_bytes;
}

double HotReplicator::GetAvailableBytes() {
  while (!recent_bytes_.empty() && recent_bytes_.front().first < Clock::now()) {
    recent_bytes_.pop_front();
  }
  double used_bytes =
      running_bytes_ + static_cast<double>(services_.cluster.view().space().hot_copy_bytes());
  for (const auto& [expiry_time, bytes] : recent_bytes_) used_bytes += bytes;
  return GetBudgetBytes() - used_bytes;
}

Task<absl::Status> HotReplicator::RunRound(MetaClient& meta, std::string& eviction_token) {
  proto::TakePopularBlocksRequest request;
  request.set_min_bytes_per_second(services_.options.hot_read_rate);
  request.set_limit(kBlocksPerRound);
  CO_ASSIGN_OR_RETURN(const auto popular, co_await meta.Call(std::move(request)));
  if (popular.block_ids().empty()) co_return absl::OkStatus();
  std::vector<std::string> block_ids(popular.block_ids().begin(), popular.block_ids().end());
  CO_ASSIGN_OR_RETURN(const std::vector<ProtectionGroup> groups,
                      co_await LookupBlockGroups(meta, std::move(block_ids)));
  std::map<std::string_view, std::pair<const ProtectionGroup*, const proto::BlockRecord*>> pieces;
  for (const ProtectionGroup& group : groups) {
    for (const proto::BlockRecord& block : group.blocks) {
      if (LacksHotReplicas(block)) pieces[block.block_id()] = {&group, &block};
    }
  }
  std::vector<Task<void>> transfers;
  absl::Status status;
  for (int index = 0; index < popular.block_ids_size(); ++index) {
    const auto entry = pieces.find(popular.block_ids(index));
    if (entry == pieces.end()) continue;
    const auto [group, block] = entry->second;
    const auto length = static_cast<double>(block->length());
    const double bytes = length * (kHotReplicaCount - CountHotReplicas(*block));
    if (bytes <= GetAvailableBytes()) {
      running_bytes_ += bytes;
      transfers.push_back(ReplicateBlock(*group, block->piece_index(), bytes));
      continue;
    }
    if (bytes > GetBudgetBytes()) continue;
    // A later round finds the room, if the block is still being read.
    if (running_bytes_ > 0 || !recent_bytes_.empty()) break;
    status = co_await EvictBlocks(meta, eviction_token, bytes - GetAvailableBytes(),
                                  popular.bytes_per_second(index) / length / kMinEvictionRatio);
    break;
  }
  co_await WhenAll(std::move(transfers));
  co_return status;
}

Task<void> HotReplicator::ReplicateBlock(const ProtectionGroup& group, uint8_t piece_index,
                                         double bytes) {
  const uint64_t added_bytes = co_await repairer_.AddHotReplicas(group, piece_index);
  running_bytes_ -= bytes;
  if (added_bytes > 0) recent_bytes_.emplace_back(Clock::now() + kCounterDelay, added_bytes);
}

Task<absl::Status> HotReplicator::EvictBlocks(MetaClient& meta, std::string& page_token,
                                              double bytes, double max_reads_per_s) {
  proto::ListHotBlocksRequest listing;
  listing.set_page_token(page_token);
  listing.set_limit(kEvictionPageSize);
  CO_ASSIGN_OR_RETURN(const auto page, co_await meta.Call(std::move(listing)));
  page_token = page.next_page_token();
  proto::GetReadRatesRequest lookup;
  for (const proto::BlockRecord& block : page.blocks()) lookup.add_block_ids(block.block_id());
  CO_ASSIGN_OR_RETURN(const auto rates, co_await meta.Call(std::move(lookup)));
  std::multimap<double, const proto::BlockRecord*> blocks_by_reads;
  for (int index = 0; index < page.blocks_size(); ++index) {
    const proto::BlockRecord& block = page.blocks(index);
    blocks_by_reads.emplace(rates.bytes_per_second(index) / static_cast<double>(block.length()),
                            &block);
  }
  proto::DropHotReplicasRequest request;
  request.set_epoch(services_.runner.directory().epoch());
  for (const auto& [reads_per_s, block] : blocks_by_reads) {
    if (bytes <= 0 || reads_per_s > max_reads_per_s) break;
    request.add_block_ids(block->block_id());
    bytes -= static_cast<double>(block->length()) * CountHotReplicas(*block);
  }
  if (request.block_ids().empty()) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const auto response, co_await meta.Call(std::move(request)));
  services_.add_tombstones(response.tombstones());
  // Delays the next eviction until the view has counted this one.
  recent_bytes_.emplace_back(Clock::now() + kCounterDelay, 0);
  co_return absl::OkStatus();
}

}  // namespace stripeline
