#include "archiver/group_loader.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>

#include "archival/job_state.h"
#include "base/scaling.h"
#include "metadata/block_copies.h"
#include "metadata/block_sample.h"
#include "metadata/limits.h"

namespace stripeline {
namespace {

using Purpose = SelectionQuery::Purpose;

// A page is parsed on the event loop, which it should hold for a few milliseconds at most.
constexpr uint32_t kBlocksPerPage = 4000;
constexpr Duration kListingRetryDelay = 1s;

absl::Status AppendBlock(const proto::BlockRecord& record, GroupId group, double read_rate,
                         Segment& segment) {
  ASSIGN_OR_RETURN(Block block, segment.table.AppendBlock(record));
  block.read_rate = static_cast<float>(read_rate);
  block.group = static_cast<uint8_t>(group);
  block.is_packed = record.is_packed();
  block.bucket_hash = static_cast<uint16_t>(std::hash<std::string>()(record.bucket()));
  segment.blocks.push_back(block);
  return absl::OkStatus();
}

void SkipBlocks(const SkipSummary& summary, Segment& segment) {
  AddSkipSummary(summary, segment.skipped);
  segment.selected_blocks += summary.block_count;
  segment.selected_bytes += summary.bytes;
}

// Returns the Unix time `age_ms` before `started_ms`, or 0, which is no limit, for an age of 0.
int64_t GetCutoff(int64_t started_ms, int64_t age_ms) {
  return age_ms == 0 ? 0 : std::max<int64_t>(1, started_ms - age_ms);
}

}  // namespace

double GetSampleFraction(size_t block_count, const Segment& segment) {
  uint64_t selected_count = segment.selected_blocks;
  for (const SkipSummary& summary : segment.skipped) selected_count -= summary.block_count;
  if (selected_count <= block_count) return 1;
  return static_cast<double>(block_count) / static_cast<double>(selected_count);
}

GroupLoader::GroupLoader(GroupMonitor& monitor, GroupId group, const SelectionQuery& query,
                         uint64_t last_write_sequence)
    : monitor_(monitor), group_(group), query_(query) {
  const int64_t started_ms = query.started_ms;
  request_.set_written_before_unix_ms(GetCutoff(started_ms, selection_.older_than_ms()));
  if (query.purpose == Purpose::kJob && last_write_sequence == 0 && !query.is_backlog_only &&
      selection_.older_than_ms() == 0) {
    request_.set_written_before_unix_ms(started_ms);
  }
  request_.set_last_read_before_unix_ms(GetCutoff(started_ms, selection_.unread_for_ms()));
  request_.set_bucket(selection_.bucket());
  request_.set_prefix(selection_.prefix());
  request_.set_through_write_sequence(last_write_sequence);
  request_.set_is_backlog_only(query.is_backlog_only);
  request_.set_limit(kBlocksPerPage);
}

template <typename Request>
Task<absl::StatusOr<MetaResponseOf<Request>>> GroupLoader::Call(Request request,
                                                                std::optional<GroupId> group) {
  if (query_.stop_token.stop_requested()) {
    co_return absl::CancelledError("the selection was cancelled");
  }
  if (query_.purpose == Purpose::kJob)
    co_return co_await monitor_.Call(group.value_or(group_), std::move(request));
  co_return co_await CallUntilAnswered(monitor_.groups().group(group.value_or(group_)),
                                       std::move(request));
}

Task<absl::Status> GroupLoader::LoadMore(Segment& segment) {
  if (selection_.stripes().empty()) co_return co_await LoadPages(segment);
  if (!selection_.prefix().empty() && !has_listed_objects_) {
    CO_RETURN_IF_ERROR(co_await ListPrefixObjects());
  }
  for (; next_stripe_index_ < selection_.stripes_size(); ++next_stripe_index_) {
    const proto::ListedStripe& stripe = selection_.stripes(next_stripe_index_);
    CO_ASSIGN_OR_RETURN(const GroupId owner, monitor_.groups().FindIdGroup(stripe.block_ids(0)));
    if (owner == group_) CO_RETURN_IF_ERROR(co_await LoadListedStripe(stripe, segment));
  }
  is_finished_ = true;
  co_return absl::OkStatus();
}

Task<absl::Status> GroupLoader::ListSample(size_t block_count, Segment& segment) {
  if (!selection_.stripes().empty()) co_return co_await LoadMore(segment);
  is_sampling_ = true;
  is_finished_ = false;
  request_.clear_after_write_sequence();
  while (!is_finished_) {
    request_.set_sample_fraction(segment.sample_fraction < 1 ? segment.sample_fraction : 0);
    CO_RETURN_IF_ERROR(co_await LoadMore(segment));
    // The fraction only falls, so the blocks listed so far contain the final sample.
    segment.sample_fraction =
        std::min(segment.sample_fraction, GetSampleFraction(block_count, segment));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> GroupLoader::MatchPrefix(const proto::SelectColdBlocksResponse& page) {
  if (selection_.prefix().empty()) co_return absl::OkStatus();
  for (const proto::ColdBlock& cold : page.blocks()) {
    if (cold.has_prefix()) {
      prefix_block_ids_.insert(cold.block().block_id());
    } else if (cold.block().is_packed() && !has_listed_objects_ && !cold.is_only_for_lifecycle() &&
               !cold.is_transition_due()) {
      CO_RETURN_IF_ERROR(co_await ListPrefixObjects());
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> GroupLoader::MatchTransitions(const proto::SelectColdBlocksResponse& page) {
  transition_decisions_.clear();
  for (const proto::ColdBlock& cold : page.blocks()) {
    bool is_due = cold.is_transition_due();
    for (const std::string& entry : cold.due_prefixes()) {
      if (is_due) break;
      if (!due_prefix_block_ids_.contains(entry)) {
        const size_t separator_index = entry.find('\0');
        CO_ASSIGN_OR_RETURN(auto block_ids,
                            co_await FindPackedBlocks(entry.substr(0, separator_index),
                                                      entry.substr(separator_index + 1)));
        due_prefix_block_ids_[entry] = std::move(block_ids);
      }
      is_due = due_prefix_block_ids_[entry].contains(cold.block().block_id());
    }
    if (is_due || cold.is_only_for_lifecycle()) {
      transition_decisions_[cold.block().block_id()] = is_due;
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> GroupLoader::ListPrefixObjects() {
  CO_ASSIGN_OR_RETURN(auto block_ids,
                      co_await FindPackedBlocks(selection_.bucket(), selection_.prefix()));
  prefix_block_ids_.merge(block_ids);
  has_listed_objects_ = true;
  co_return absl::OkStatus();
}

Task<absl::StatusOr<absl::flat_hash_set<std::string>>> GroupLoader::FindPackedBlocks(
    std::string bucket, std::string prefix) {
  proto::ListPackedBlocksRequest request;
  request.set_bucket(bucket);
  request.set_prefix(prefix);
  proto::SlotMap slots;
  if (monitor_.group_count() > 1) {
    CO_ASSIGN_OR_RETURN(slots, co_await Call(proto::GetSlotMapRequest(), kRootGroup));
  }
  absl::flat_hash_set<std::string> own_block_ids;
  if (!HaveSlotsMoved(slots)) {
    SlotCoverage coverage;
    CO_RETURN_IF_ERROR(co_await ListPackedBlocks(group_, request, coverage, own_block_ids));
    co_return own_block_ids;
  }
  const Semaphore::Permit lock = co_await query_.prefix_listing->lock.Acquire();
  auto& listing = query_.prefix_listing->block_ids[{bucket, prefix}];
  while (!listing) {
    SlotCoverage coverage;
    absl::flat_hash_set<std::string> block_ids;
    for (GroupId group = 0; group < monitor_.group_count(); ++group) {
      CO_RETURN_IF_ERROR(co_await ListPackedBlocks(group, request, coverage, block_ids));
    }
    if (coverage.IsComplete()) listing = std::move(block_ids);
    if (!coverage.IsComplete()) co_await Sleep(kListingRetryDelay);
  }
  for (const std::string& block_id : *listing) {
    if (GetOwnerGroup(block_id) == group_) own_block_ids.insert(block_id);
  }
  co_return own_block_ids;
}

Task<absl::Status> GroupLoader::ListPackedBlocks(GroupId group,
                                                 proto::ListPackedBlocksRequest request,
                                                 SlotCoverage& coverage,
                                                 absl::flat_hash_set<std::string>& block_ids) {
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await Call(request, group));
    coverage.AddAnswer(group, page.owned_slots());
    block_ids.insert(page.block_ids().begin(), page.block_ids().end());
    request.set_page_token(page.next_page_token());
  } while (!request.page_token().empty());
  co_return absl::OkStatus();
}

bool GroupLoader::IsSelected(const proto::BlockRecord& record) const {
  if (record.block_id().empty() || !IsArchivable(record)) return false;
  const auto decision = transition_decisions_.find(record.block_id());
  if (decision != transition_decisions_.end()) return decision->second;
  const int64_t cutoff_ms = request_.written_before_unix_ms();
  return (cutoff_ms == 0 || record.written_at_unix_ms() <= cutoff_ms) &&
         (selection_.prefix().empty() || !record.is_packed() ||
          prefix_block_ids_.contains(record.block_id()));
}

Task<absl::Status> GroupLoader::SealOpenBlocks(std::vector<proto::BlockRecord*> records) {
  std::erase_if(records, [&](auto* record) { return !record->is_open() || !IsSelected(*record); });
  while (query_.purpose == Purpose::kJob && !records.empty()) {
    proto::SealBlocksRequest request;
    absl::flat_hash_map<std::string, proto::BlockRecord*> records_by_id;
    for (; !records.empty() && request.block_ids_size() < kMaxGroupCommitCount;
         records.pop_back()) {
      request.add_block_ids(records.back()->block_id());
      records_by_id[records.back()->block_id()] = records.back();
      records.back()->Clear();
    }
    CO_ASSIGN_OR_RETURN(const auto sealed, co_await Call(std::move(request)));
    for (const auto& record : sealed.blocks()) *records_by_id.at(record.block_id()) = record;
  }
  co_return absl::OkStatus();
}

Task<absl::Status> GroupLoader::LoadPages(Segment& segment) {
  const bool is_lifecycle_only =
      selection_.lifecycle_use() == proto::ArchiveSelection::LIFECYCLE_ONLY;
  // A rule exists only at a cluster version whose members know these fields.
  if (const int64_t cutoff_ms = query_.transition_cutoff_ms.value_or(0); cutoff_ms > 0) {
    request_.set_lifecycle_unix_ms(query_.started_ms);
    request_.set_lifecycle_written_before_unix_ms(cutoff_ms);
    request_.set_selects_only_by_lifecycle(is_lifecycle_only);
  } else if (is_lifecycle_only) {
    is_finished_ = true;
    co_return absl::OkStatus();
  }
  const std::vector<proto::SelectColdBlocksRequest> requests = pager_.BeginRound();
  std::vector<Task<absl::StatusOr<proto::SelectColdBlocksResponse>>> calls;
  calls.reserve(requests.size());
  for (const auto& request : requests) calls.push_back(Call(request));
  auto pages = co_await WhenAll(std::move(calls));
  for (size_t index = 0; index < pages.size(); ++index) {
    CO_ASSIGN_OR_RETURN(proto::SelectColdBlocksResponse page, std::move(pages[index]));
    CO_RETURN_IF_ERROR(co_await AddPage(requests[index], page, segment));
    if (!pager_.AcceptPage(page)) break;
  }
  is_finished_ = pager_.is_finished();
  co_return absl::OkStatus();
}

Task<absl::Status> GroupLoader::AddPage(const proto::SelectColdBlocksRequest& request,
                                        proto::SelectColdBlocksResponse& page, Segment& segment) {
  CO_RETURN_IF_ERROR(co_await MatchPrefix(page));
  CO_RETURN_IF_ERROR(co_await MatchTransitions(page));
  const double weight = page.is_sample() ? 1 / request.sample_fraction() : 1;
  CO_ASSIGN_OR_RETURN(SkipSummary recently_read, co_await CountRecentlyRead(request, page));
  recently_read.block_count = ScaleCount(recently_read.block_count, weight);
  recently_read.bytes = ScaleCount(recently_read.bytes, weight);
  std::vector<proto::BlockRecord*> records;
  for (proto::ColdBlock& cold : *page.mutable_blocks()) records.push_back(cold.mutable_block());
  CO_RETURN_IF_ERROR(co_await SealOpenBlocks(std::move(records)));
  // No call fails from here on, so a page that is loaded again is added only once.
  if (recently_read.block_count > 0) SkipBlocks(recently_read, segment);
  uint64_t block_count = 0;
  uint64_t bytes = 0;
  for (const proto::ColdBlock& cold : page.blocks()) {
    if (!IsSelected(cold.block())) continue;
    ++block_count;
    bytes += cold.block().length();
    if (is_sampling_) {
      const double key = GetSampleKey(cold.block().write_sequence());
      if (key >= segment.sample_fraction) continue;
      segment.sample_keys.push_back(key);
    }
    CO_RETURN_IF_ERROR(AppendBlock(cold.block(), group_, cold.read_bytes_per_second(), segment));
  }
  segment.selected_blocks += ScaleCount(block_count, weight);
  segment.selected_bytes += ScaleCount(bytes, weight);
  co_return absl::OkStatus();
}

Task<absl::StatusOr<SkipSummary>> GroupLoader::CountRecentlyRead(
    proto::SelectColdBlocksRequest request, const proto::SelectColdBlocksResponse& page) {
  const Duration unread_for = std::chrono::milliseconds(selection_.unread_for_ms());
  SkipSummary summary{.reason = "recently-read",
                      .detail = "the block was read in the last " + FormatDuration(unread_for)};
  if (selection_.prefix().empty() || page.recently_read_block_count() == 0) {
    summary.block_count = page.recently_read_block_count();
    summary.bytes = page.recently_read_bytes();
    co_return summary;
  }
  // The page's totals include the packed blocks of other prefixes, so its range is listed in full.
  if (!page.is_sample()) request.clear_sample_fraction();
  request.clear_last_read_before_unix_ms();
  request.clear_lifecycle_unix_ms();
  request.set_through_write_sequence(page.next_after_write_sequence());
  CO_ASSIGN_OR_RETURN(const auto full_page, co_await Call(std::move(request)));
  CO_RETURN_IF_ERROR(co_await MatchPrefix(full_page));
  absl::flat_hash_set<uint64_t> unread_sequences;
  for (const proto::ColdBlock& cold : page.blocks()) {
    unread_sequences.insert(cold.block().write_sequence());
  }
  for (const proto::ColdBlock& cold : full_page.blocks()) {
    const proto::BlockRecord& block = cold.block();
    if (!IsSelected(block) || unread_sequences.contains(block.write_sequence())) continue;
    ++summary.block_count;
    summary.bytes += block.length();
  }
  co_return summary;
}

Task<absl::Status> GroupLoader::LoadListedStripe(const proto::ListedStripe& stripe,
                                                 Segment& segment) {
  proto::LookupBlocksRequest request;
  *request.mutable_block_ids() = stripe.block_ids();
  request.set_follow_forwarding(true);
  CO_ASSIGN_OR_RETURN(auto found, co_await Call(std::move(request)));
  auto& records = *found.mutable_blocks();
  CO_RETURN_IF_ERROR(
      co_await SealOpenBlocks(std::vector(records.pointer_begin(), records.pointer_end())));

  // A shortened block can be listed under its own ID and under its original's.
  const auto is_cold = [&](const proto::BlockRecord& record) {
    return IsSelected(record) && listed_block_ids_.insert(record.block_id()).second;
  };
  if (std::ranges::count_if(found.blocks(), is_cold) == kStripeBlockCount) {
    auto& members = segment.listed_stripes.emplace_back();
    for (size_t index = 0; const proto::BlockRecord& record : found.blocks()) {
      members[index++] = static_cast<BlockIndex>(segment.blocks.size());
      CO_RETURN_IF_ERROR(AppendBlock(record, group_, 0, segment));
      ++segment.selected_blocks;
      segment.selected_bytes += record.length();
    }
    co_return absl::OkStatus();
  }
  for (const proto::BlockRecord& record : found.blocks()) {
    if (record.block_id().empty() || !IsArchivable(record)) continue;
    SkipBlocks({.reason = "incomplete-stripe",
                .detail = "a block of the listed stripe is deleted, archived or too recent: "
                          "first_block_id=" +
                          EncodeHex(stripe.block_ids(0)),
                .block_count = 1,
                .bytes = record.length()},
               segment);
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
