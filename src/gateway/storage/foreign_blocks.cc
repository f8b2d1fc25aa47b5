#include "gateway/storage/foreign_blocks.h"

#include <absl/hash/hash.h>

#include "metadata/hot_replicas.h"
#include "packing/block_origin.h"

namespace stripeline::gateway {
namespace {

// A request of this size is still a short query.
constexpr BatchLimits kBatchLimits{.max_item_count = 100, .max_in_flight_count = 2};

size_t GetCacheIndex(const std::string& original_id) {
  return absl::Hash<std::string>()(original_id) % ForeignBlockCache::kMaxBlockCount;
}

// Returns nullptr if `request` asks for no block.
const proto::Extent* FindRequestedExtent(const proto::LookupObjectRequest& request,
                                         const proto::LookupObjectResponse& response) {
  if (request.max_block_count() == 0) return nullptr;
  uint64_t extent_end = response.page().extent_offset();
  for (const proto::Extent& extent : response.object().extents()) {
    extent_end += extent.length();
    if (extent_end > request.offset()) return &extent;
  }
  return nullptr;
}

bool IsIncomplete(const proto::LookupObjectRequest& request,
                  const proto::LookupObjectResponse& response) {
  return response.is_first_block_foreign() ||
         (response.blocks().empty() && FindRequestedExtent(request, response) != nullptr);
}

}  // namespace

std::optional<proto::BlockRecord> ForeignBlockCache::FindBlock(const proto::Extent& extent,
                                                               TimePoint now) const {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(GetCacheIndex(extent.block_id()));
  if (entry == entries_.end() || entry->second.original_id != extent.block_id() ||
      now - entry->second.lookup_time > kMaxAge) {
    return std::nullopt;
  }
  const std::string bytes = entry->second.block_record;
  lock.unlock();
  proto::BlockRecord block;
  STRIPELINE_CHECK(block.ParseFromString(bytes));
  if (!OriginMap::FromBlock(block).FindStoredOffset(extent.offset(), extent.length()))
    return std::nullopt;
  return block;
}

void ForeignBlockCache::AddBlock(const proto::BlockRecord& block, TimePoint lookup_time) {
  // The kept ranges of a block with many holes would take the memory of thousands of others.
  constexpr size_t kMaxRecordBytes = 2 * kKiB;
  if (block.ByteSizeLong() > kMaxRecordBytes) return;
  Entry entry{GetOriginalId(block), lookup_time, block.SerializeAsString()};
  const std::scoped_lock lock(mutex_);
  entries_[GetCacheIndex(GetOriginalId(block))] = std::move(entry);
}

bool ForeignBlockCache::EraseIfOlder(const std::string& original_id, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(GetCacheIndex(original_id));
  if (entry == entries_.end() || entry->second.original_id != original_id ||
      entry->second.lookup_time >= time) {
    return false;
  }
  entries_.erase(entry);
  return true;
}

Task<absl::Status> ForeignBlockResolver::CompleteLookup(const proto::LookupObjectRequest& request,
                                                        proto::LookupObjectResponse& response) {
  const proto::Extent* requested = FindRequestedExtent(request, response);
  if (requested != nullptr && response.blocks().empty()) {
    CO_ASSIGN_OR_RETURN(Block block, co_await FindBlock(*requested, /*uses_cache=*/true));
    if (block) *response.add_blocks() = *std::move(block);
  }
  if (!response.is_first_block_foreign()) co_return absl::OkStatus();
  const proto::Extent& first =
      response.has_page() ? response.page().first_extent() : response.object().extents(0);
  if (!response.blocks().empty() && GetOriginalId(response.blocks(0)) == first.block_id()) {
    response.set_archived(IsArchivedAndCold(response.blocks(0)));
    co_return absl::OkStatus();
  }
  CO_ASSIGN_OR_RETURN(const Block block, co_await FindBlock(first, requested != nullptr));
  response.set_archived(block && IsArchivedAndCold(*block));
  co_return absl::OkStatus();
}

Task<absl::StatusOr<ForeignBlockResolver::Block>> ForeignBlockResolver::FindBlock(
    const proto::Extent& extent, bool uses_cache) {
  if (Block block = uses_cache ? cache_.FindBlock(extent, Clock::now()) : Block()) co_return block;
  CO_ASSIGN_OR_RETURN(const GroupId group, meta_.FindIdGroup(extent.block_id()));
  const auto send = std::bind_front(&ForeignBlockResolver::LookUpBlocks, this, group);
  auto& batcher = batchers_.try_emplace(group, executor_, kBatchLimits, send).first->second;
  co_return co_await batcher.Submit(extent.block_id());
}

Task<absl::StatusOr<std::vector<ForeignBlockResolver::Block>>> ForeignBlockResolver::LookUpBlocks(
    GroupId group, std::vector<std::string> block_ids) {
  absl::flat_hash_map<std::string, Block> blocks;
  proto::LookupBlocksRequest request;
  request.set_follow_forwarding(true);
  for (const std::string& block_id : block_ids) {
    if (blocks.try_emplace(block_id).second) request.add_block_ids(block_id);
  }
  const TimePoint lookup_time = Clock::now();
  CO_ASSIGN_OR_RETURN(const auto found, co_await meta_.group(group).Call(std::move(request)));
  for (const proto::BlockRecord& block : found.blocks()) {
    cache_.AddBlock(block, lookup_time);
    blocks[GetOriginalId(block)] = block;
  }
  std::vector<Block> results;
  results.reserve(block_ids.size());
  for (const std::string& block_id : block_ids) results.push_back(blocks[block_id]);
  co_return results;
}

Task<absl::StatusOr<proto::LookupObjectResponse>> LookUpObjectAndBlock(
    MetaGroups& meta, std::span<LookupBatcher> batchers, ForeignBlockResolver& resolver,
    proto::LookupObjectRequest request) {
  const GroupId group = meta.GetKeyGroup(request.bucket(), request.key());
  auto response = co_await batchers[group].LookUp(meta.group(group), request);
  if (IsMoved(response)) response = co_await meta.Call(request);
  if (response.ok() && IsIncomplete(request, *response)) {
    CO_RETURN_IF_ERROR(co_await resolver.CompleteLookup(request, *response));
  }
  co_return response;
}

}  // namespace stripeline::gateway
