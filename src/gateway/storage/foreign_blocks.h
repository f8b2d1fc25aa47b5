#pragma once

// An object whose slot has moved keeps its blocks in the group that wrote them, so reading it takes
// a second lookup. That one is cached and batched. A stale location can fail a read, which then
// looks the block up again, but cannot falsify it. See journal/growth-while-serving.md.

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "client/meta_groups.h"
#include "client/request_batcher.h"
#include "gateway/storage/lookup_batcher.h"

namespace stripeline::gateway {

// Block records by the ID that extents name. Thread-safe.
class ForeignBlockCache {
 public:
  static constexpr size_t kMaxBlockCount = size_t{1} << 17;
  // Also bounds how long a GET may lack the storage class of a block that has been archived.
  static constexpr Duration kMaxAge = 1min;

  // Returns nothing if the record predates `extent`, which was then appended to an open block.
  std::optional<proto::BlockRecord> FindBlock(const proto::Extent& extent, TimePoint now) const;
  // May evict another block.
  void AddBlock(const proto::BlockRecord& block, TimePoint lookup_time);
  // Returns whether it had a record that was looked up before `time`, and erases that.
  bool EraseIfOlder(const std::string& original_id, TimePoint time);

 private:
  struct Entry {
    std::string original_id;
    TimePoint lookup_time;
    std::string block_record;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<size_t, Entry> entries_;  // By a hash below kMaxBlockCount.
};

// Used from the event loop of `meta`, which it must outlive.
class ForeignBlockResolver {
 public:
  ForeignBlockResolver(Executor executor, MetaGroups& meta, ForeignBlockCache& cache)
      : executor_(std::move(executor)), meta_(meta), cache_(cache) {}

  // Sets `archived`, and adds the first requested block unless it has been deleted. Only a request
  // for blocks uses the cache.
  Task<absl::Status> CompleteLookup(const proto::LookupObjectRequest& request,
                                    proto::LookupObjectResponse& response);

 private:
  using Block = std::optional<proto::BlockRecord>;

  Task<absl::StatusOr<Block>> FindBlock(const proto::Extent& extent, bool uses_cache);
  Task<absl::StatusOr<std::vector<Block>>> LookUpBlocks(GroupId group,
                                                        std::vector<std::string> block_ids);

  const Executor executor_;
  MetaGroups& meta_;
  ForeignBlockCache& cache_;
  std::map<GroupId, RequestBatcher<std::string, Block>> batchers_;
};

// As meta.Call(request), but through the batcher of the key's group, and with CompleteLookup.
Task<absl::StatusOr<proto::LookupObjectResponse>> LookUpObjectAndBlock(
    MetaGroups& meta, std::span<LookupBatcher> batchers, ForeignBlockResolver& resolver,
    proto::LookupObjectRequest request);

}  // namespace stripeline::gateway
