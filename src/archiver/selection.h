#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <span>

#include "archiver/group_loader.h"
#include "config/cluster_config.h"
#include "proto/archiver.pb.h"
#include "scheduling/batch_engine.h"

namespace stripeline {

// Bounds the size of a job's record.
inline constexpr int kMaxListedStripes = 10'000;

// Returns `selection` with the default strategy and stripe policy filled in, or InvalidArgument
// with the field and the cause.
absl::StatusOr<proto::ArchiveSelection> NormalizeSelection(proto::ArchiveSelection selection,
                                                           const ClusterConfig& config);

// `selection` is normalized. The options refer to `segment`, which must outlive their use.
EngineOptions MakeEngineOptions(const proto::ArchiveSelection& selection, const Segment& segment,
                                const ClusterConfig& config, uint64_t seed);

// Lists the replicated blocks of a selection in all metadata groups at once.
class SelectionLoader {
 public:
  // `last_write_sequences` is indexed by group, and may be empty. See GroupLoader.
  SelectionLoader(GroupMonitor& monitor, SelectionQuery query,
                  std::span<const uint64_t> last_write_sequences = {});
  SelectionLoader(const SelectionLoader&) = delete;
  SelectionLoader& operator=(const SelectionLoader&) = delete;

  // Returns the next blocks: at least `min_block_count`, or all of the groups that are up. Waits
  // for a group that is down only if the others have no blocks left.
  Task<absl::StatusOr<Segment>> LoadSegment(size_t min_block_count);
  // Returns all blocks, or a sample of about `block_count` if there are more.
  Task<absl::StatusOr<Segment>> LoadSample(size_t block_count);
  // Replaces the `min_block_count` of a pending LoadSegment.
  void SetMinBlockCount(size_t min_block_count) { min_block_count_ = min_block_count; }

  bool is_finished() const;
  uint64_t GetLastWriteSequence(GroupId group) const {
    return loaders_[group].last_write_sequence();
  }

 private:
  // Runs `load` for each group concurrently, and returns the first error.
  Task<absl::Status> RunLoaders(std::function<Task<absl::Status>(GroupLoader&)> load);

  MetaClient& root_;
  SelectionQuery query_;
  std::deque<GroupLoader> loaders_;
  // When the reads before the loader's creation are in the metadata.
  TimePoint reads_reported_at_;
  size_t min_block_count_ = 0;
};

}  // namespace stripeline
