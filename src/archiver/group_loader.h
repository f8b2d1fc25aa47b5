#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "archiver/cold_block_pager.h"
#include "archiver/group_monitor.h"
#include "archiver/segment.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// What the loaders of all groups share.
struct SelectionQuery {
  // A job seals the open blocks that it selects. A forecast changes nothing.
  enum class Purpose : uint8_t { kJob, kForecast };

  proto::ArchiveSelection selection;
  int64_t started_ms = 0;  // Ages count back from this.
  Purpose purpose = Purpose::kJob;
  // Set by SelectionLoader if lifecycle rules apply. See TransitionSummary.
  std::optional<int64_t> transition_cutoff_ms;
  std::stop_token stop_token;
  bool is_backlog_only = false;  // See BacklogArchiver.

  // After slots have moved, the objects of a block may be in any group. One listing serves all.
  struct PrefixListing {
    Semaphore lock{1};
    // By bucket and prefix.
    std::map<std::pair<std::string, std::string>, std::optional<absl::flat_hash_set<std::string>>>
        block_ids;
  };
  std::shared_ptr<PrefixListing> prefix_listing = std::make_shared<PrefixListing>();
};

// Lists one metadata group's replicated blocks of a selection, from its write-order index. The
// loaders of several groups may add to one segment concurrently.
//
// A forecast waits through outages. For a job, a call returns Unavailable if the group is down, and
// may be repeated. Calls return Cancelled soon after a stop is requested.
class GroupLoader {
 public:
  // No block newer than `last_write_sequence` is listed; 0 stands for the newest block: at
  // `started_ms` for a job, at the first request for a forecast. Borrows its other arguments.
  GroupLoader(GroupMonitor& monitor, GroupId group, const SelectionQuery& query,
              uint64_t last_write_sequence);
  GroupLoader(const GroupLoader&) = delete;
  GroupLoader& operator=(const GroupLoader&) = delete;

  // Adds the listed stripes, or the next few pages.
  Task<absl::Status> LoadMore(Segment& segment);
  // Lists from the start to the end, and lowers the segment's sample fraction as far as
  // `block_count` requires. Only the index is read for the blocks outside the sample.
  Task<absl::Status> ListSample(size_t block_count, Segment& segment);

  bool is_finished() const { return is_finished_; }
  uint64_t last_write_sequence() const { return request_.through_write_sequence(); }

 private:
  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> Call(Request request,
                                                     std::optional<GroupId> group = {});
  // Completes `prefix_block_ids_` for the blocks of `page`, if possible without listing objects.
  Task<absl::Status> MatchPrefix(const proto::SelectColdBlocksResponse& page);
  // Sets `transition_decisions_` for `page`.
  Task<absl::Status> MatchTransitions(const proto::SelectColdBlocksResponse& page);
  Task<absl::Status> ListPrefixObjects();
  // Returns this group's packed blocks that hold an object with `prefix`.
  Task<absl::StatusOr<absl::flat_hash_set<std::string>>> FindPackedBlocks(std::string bucket,
                                                                          std::string prefix);
  Task<absl::Status> ListPackedBlocks(GroupId group, proto::ListPackedBlocksRequest request,
                                      SlotCoverage& coverage,
                                      absl::flat_hash_set<std::string>& block_ids);
  bool IsSelected(const proto::BlockRecord& record) const;
  // Replaces the open ones of `records` by their sealed form, or by an empty record if they are
  // gone.
  Task<absl::Status> SealOpenBlocks(std::vector<proto::BlockRecord*> records);
  // Requests consecutive ranges of write sequences at once, and adds them in order.
  Task<absl::Status> LoadPages(Segment& segment);
  Task<absl::Status> AddPage(const proto::SelectColdBlocksRequest& request,
                             proto::SelectColdBlocksResponse& page, Segment& segment);
  // Counts the blocks of the selection that `page`, the response to `request`, left out as read.
  Task<absl::StatusOr<SkipSummary>> CountRecentlyRead(proto::SelectColdBlocksRequest request,
                                                      const proto::SelectColdBlocksResponse& page);
  Task<absl::Status> LoadListedStripe(const proto::ListedStripe& stripe, Segment& segment);

  GroupMonitor& monitor_;
  const GroupId group_;
  const SelectionQuery& query_;
  const proto::ArchiveSelection& selection_ = query_.selection;
  proto::SelectColdBlocksRequest request_;
  ColdBlockPager pager_{request_};
  // The packed blocks that are known to hold an object with the prefix.
  absl::flat_hash_set<std::string> prefix_block_ids_;
  bool has_listed_objects_ = false;
  // The results of FindPackedBlocks, by entry of ColdBlock.due_prefixes.
  std::map<std::string, absl::flat_hash_set<std::string>> due_prefix_block_ids_;
  // Whether each block of the current page is selected, if the transition rules decide that.
  absl::flat_hash_map<std::string, bool> transition_decisions_;
  absl::flat_hash_set<std::string> listed_block_ids_;
  int next_stripe_index_ = 0;
  bool is_sampling_ = false;
  bool is_finished_ = false;
};

// Returns the fraction of the selected blocks that gives a sample of `block_count`.
double GetSampleFraction(size_t block_count, const Segment& segment);

}  // namespace stripeline
