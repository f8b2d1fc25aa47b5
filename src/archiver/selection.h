#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "archiver/block_table.h"
#include "archiver/cold_block_pager.h"
#include "client/meta_client.h"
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

// Returns the position of the cluster's newest block in write order, or 0 if it never had one.
Task<absl::StatusOr<uint64_t>> FetchLastWriteSequence(MetaClient& meta);

// Consecutive blocks of a selection, in write order.
struct Segment {
  BlockTable table;
  std::vector<Block> blocks;
  std::vector<std::array<BlockIndex, kStripeBlockCount>> listed_stripes;
  // Blocks that are old enough and yet not among `blocks`.
  std::vector<SkipSummary> skipped;
  // Of `blocks` and `skipped`.
  uint64_t selected_blocks = 0;
  uint64_t selected_bytes = 0;
  // If this is below 1, the counts above are estimates, and only the blocks whose key is below it
  // are a uniform sample.
  double sample_fraction = 1;
  std::vector<double> sample_keys;  // By BlockIndex. Only from LoadSample.
};

// `selection` is normalized. The options refer to `segment`, which must outlive their use.
EngineOptions MakeEngineOptions(const proto::ArchiveSelection& selection, const Segment& segment,
                                const ClusterConfig& config, uint64_t seed);

// Lists the replicated blocks of a selection from the write-order index of the metadata service.
// Waits through its outages.
class SelectionLoader {
 public:
  // A job seals the open blocks that it selects. A forecast changes nothing.
  enum class Purpose : uint8_t { kJob, kForecast };

  // Ages count back from `started_ms`. No block newer than `last_write_sequence` is listed; 0
  // stands for the newest block: at `started_ms` for a job, at the first request for a forecast.
  SelectionLoader(MetaClient& meta, proto::ArchiveSelection selection, int64_t started_ms,
                  uint64_t last_write_sequence, Purpose purpose);
  SelectionLoader(const SelectionLoader&) = delete;
  SelectionLoader& operator=(const SelectionLoader&) = delete;

  // Returns the next blocks: all of them, or at least `min_block_count`.
  Task<absl::StatusOr<Segment>> LoadSegment(size_t min_block_count);
  // Returns all blocks, or a sample of about `block_count` if there are more. Only the index is
  // read for most of the others. Returns Cancelled soon after a stop is requested.
  Task<absl::StatusOr<Segment>> LoadSample(size_t block_count, std::stop_token stop_token);
  // Replaces the `min_block_count` of a pending LoadSegment.
  void SetMinBlockCount(size_t min_block_count) { min_block_count_ = min_block_count; }

  bool is_finished() const { return is_finished_; }
  uint64_t last_write_sequence() const { return request_.through_write_sequence(); }

 private:
  Task<absl::Status> LoadPrefixBlockIds();
  bool IsSelected(const proto::BlockRecord& record) const;
  // Replaces the open ones of `records` by their sealed form, or by an empty record if they are
  // gone.
  Task<absl::Status> SealOpenBlocks(std::vector<proto::BlockRecord*> records);
  absl::Status CheckNotCancelled() const;
  // Loads the listed stripes or the blocks of the prefix, if there are any.
  Task<absl::Status> BeginSegment(Segment& segment);
  // Lists to the end, and lowers the sample fraction as far as `block_count` requires.
  Task<absl::Status> ListSample(size_t block_count, Segment& segment);
  // Requests consecutive ranges of write sequences at once, and adds them in order.
  Task<absl::Status> LoadPages(Segment& segment);
  Task<absl::Status> AddPage(const proto::SelectColdBlocksRequest& request,
                             proto::SelectColdBlocksResponse& page, Segment& segment);
  // Counts the blocks of the selection that `page`, the response to `request`, left out as read.
  Task<absl::StatusOr<SkipSummary>> CountRecentlyRead(proto::SelectColdBlocksRequest request,
                                                      const proto::SelectColdBlocksResponse& page);
  Task<absl::Status> LoadListedStripe(const proto::ListedStripe& stripe, Segment& segment);

  MetaClient& meta_;
  proto::ArchiveSelection selection_;
  const Purpose purpose_;
  proto::SelectColdBlocksRequest request_;
  ColdBlockPager pager_{request_};
  // With a prefix: the packed blocks that hold one of its objects.
  std::optional<absl::flat_hash_set<std::string>> prefix_block_ids_;
  absl::flat_hash_set<std::string> listed_block_ids_;
  // When the reads before the loader's creation are in the metadata.
  TimePoint reads_reported_at_;
  size_t min_block_count_ = 0;
  bool is_sampling_ = false;
  std::stop_token stop_token_;
  bool is_finished_ = false;
};

}  // namespace stripeline
