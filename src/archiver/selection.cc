#include "archiver/selection.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <string>
#include <utility>

#include "archival/job_state.h"
#include "archiver/meta_retry.h"
#include "base/scaling.h"
#include "client/read_report_timing.h"
#include "metadata/block_copies.h"
#include "metadata/block_sample.h"
#include "metadata/limits.h"
#include "planning/strategy.h"
#include "striping/stripe_policy.h"

namespace stripeline {
namespace {

// A page is parsed on the event loop, which it should hold for a few milliseconds at most.
constexpr uint32_t kBlocksPerPage = 4000;
constexpr uint32_t kEntriesPerSampledPage = 10'000;
// The sample from which the size of a selection is estimated.
constexpr size_t kCountingSampleBlockCount = 4000;

absl::Status ValidateListedStripes(const proto::ArchiveSelection& selection) {
  if (selection.stripes_size() > kMaxListedStripes) {
    return absl::InvalidArgumentError(absl::StrFormat("too many stripes: stripe_count=%d limit=%d",
                                                      selection.stripes_size(), kMaxListedStripes));
  }
  absl::flat_hash_set<BlockId> listed_ids;
  for (const proto::ListedStripe& stripe : selection.stripes()) {
    if (stripe.block_ids_size() != kStripeBlockCount) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "a stripe needs %d blocks: block_count=%d", kStripeBlockCount, stripe.block_ids_size()));
    }
    for (const std::string& bytes : stripe.block_ids()) {
      ASSIGN_OR_RETURN(const BlockId block_id, BlockId::FromBytes(bytes));
      if (!listed_ids.insert(block_id).second) {
        return absl::InvalidArgumentError("a block is listed twice: block_id=" + block_id.ToHex());
      }
    }
  }
  return absl::OkStatus();
}

absl::Status AppendBlock(const proto::BlockRecord& record, double read_rate, Segment& segment) {
  ASSIGN_OR_RETURN(Block block, segment.table.AppendBlock(record));
  block.read_rate = static_cast<float>(read_rate);
  segment.blocks.push_back(block);
  return absl::OkStatus();
}

void SkipBlocks(const SkipSummary& summary, Segment& segment) {
  AddSkipSummary(summary, segment.skipped);
  segment.selected_blocks += summary.block_count;
  segment.selected_bytes += summary.bytes;
}

// Returns the fraction of the selected blocks that gives a sample of `block_count`.
double GetSampleFraction(size_t block_count, const Segment& segment) {
  uint64_t selected_count = segment.selected_blocks;
  for (const SkipSummary& summary : segment.skipped) selected_count -= summary.block_count;
  if (selected_count <= block_count) return 1;
  return static_cast<double>(block_count) / static_cast<double>(selected_count);
}

// Returns the Unix time `age_ms` before `started_ms`, or 0, which is no limit, for an age of 0.
int64_t GetCutoff(int64_t started_ms, int64_t age_ms) {
  return age_ms == 0 ? 0 : std::max<int64_t>(1, started_ms - age_ms);
}

}  // namespace

absl::StatusOr<proto::ArchiveSelection> NormalizeSelection(proto::ArchiveSelection selection,
                                                           const ClusterConfig& config) {
  if (selection.older_than_ms() < 0 || selection.unread_for_ms() < 0) {
    return absl::InvalidArgumentError(
        absl::StrFormat("durations must not be negative: older_than_ms=%d unread_for_ms=%d",
                        selection.older_than_ms(), selection.unread_for_ms()));
  }
  if (!selection.prefix().empty() && selection.bucket().empty()) {
    return absl::InvalidArgumentError("a prefix requires a bucket");
  }
  if (selection.strategy().empty()) selection.set_strategy(GetStrategyName(Strategy::kAuto));
  RETURN_IF_ERROR(ParseStrategy(selection.strategy()).status());

  const bool has_stripe_list = !selection.stripes().empty();
  if (selection.stripe_policy().empty()) {
    selection.set_stripe_policy(has_stripe_list ? GetStripePolicyName(StripePolicy::kList)
                                                : config.stripe_policy);
  }
  ASSIGN_OR_RETURN(const StripePolicy policy, ParseStripePolicy(selection.stripe_policy()));
  if ((policy == StripePolicy::kList) != has_stripe_list) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a stripe list and the policy \"list\" require each other: "
                        "stripe_policy=%s stripe_count=%d",
                        selection.stripe_policy(), selection.stripes_size()));
  }
  RETURN_IF_ERROR(ValidateListedStripes(selection));
  return selection;
}

Task<absl::StatusOr<uint64_t>> FetchLastWriteSequence(MetaClient& meta) {
  proto::SelectColdBlocksRequest request;
  request.set_after_write_sequence(std::numeric_limits<uint64_t>::max());
  CO_ASSIGN_OR_RETURN(const auto page, co_await CallUntilAnswered(meta, std::move(request)));
  co_return page.last_write_sequence();
}

EngineOptions MakeEngineOptions(const proto::ArchiveSelection& selection, const Segment& segment,
                                const ClusterConfig& config, uint64_t seed) {
  return {.batch = {.strategy = ParseStrategy(selection.strategy()).value(),
                    .striping = {.policy = ParseStripePolicy(selection.stripe_policy()).value(),
                                 .seed = seed,
                                 .max_pieces_per_rack = config.max_pieces_per_rack,
                                 .listed_stripes = segment.listed_stripes}},
          .concurrency_factor = config.concurrency_factor};
}

SelectionLoader::SelectionLoader(MetaClient& meta, proto::ArchiveSelection selection,
                                 int64_t started_ms, uint64_t last_write_sequence, Purpose purpose)
    : meta_(meta),
      selection_(std::move(selection)),
      purpose_(purpose),
      reads_reported_at_(Clock::now() + kMaxReadReportDelay) {
  request_.set_written_before_unix_ms(GetCutoff(started_ms, selection_.older_than_ms()));
  if (purpose == Purpose::kJob && last_write_sequence == 0 && selection_.older_than_ms() == 0) {
    request_.set_written_before_unix_ms(started_ms);
  }
  request_.set_last_read_before_unix_ms(GetCutoff(started_ms, selection_.unread_for_ms()));
  request_.set_bucket(selection_.bucket());
  request_.set_prefix(selection_.prefix());
  request_.set_through_write_sequence(last_write_sequence);
  request_.set_limit(kBlocksPerPage);
}

Task<absl::StatusOr<Segment>> SelectionLoader::LoadSegment(size_t min_block_count) {
  min_block_count_ = min_block_count;
  Segment segment;
  CO_RETURN_IF_ERROR(co_await BeginSegment(segment));
  while (!is_finished_ && segment.blocks.size() < min_block_count_) {
    CO_RETURN_IF_ERROR(co_await LoadPages(segment));
  }
  co_return segment;
}

Task<absl::StatusOr<Segment>> SelectionLoader::LoadSample(size_t block_count,
                                                          std::stop_token stop_token) {
  is_sampling_ = true;
  stop_token_ = std::move(stop_token);
  Segment segment;
  CO_RETURN_IF_ERROR(co_await BeginSegment(segment));
  CO_RETURN_IF_ERROR(
      co_await ListSample(std::min(block_count, kCountingSampleBlockCount), segment));
  if (segment.sample_fraction == 1) co_return segment;

  // With the size known, a second pass looks up only the blocks of the final sample.
  segment = {.sample_fraction = GetSampleFraction(block_count, segment)};
  request_.clear_after_write_sequence();
  is_finished_ = false;
  CO_RETURN_IF_ERROR(co_await ListSample(block_count, segment));
  co_return segment;
}

Task<absl::Status> SelectionLoader::ListSample(size_t block_count, Segment& segment) {
  while (!is_finished_) {
    CO_RETURN_IF_ERROR(CheckNotCancelled());
    request_.set_sample_fraction(segment.sample_fraction < 1 ? segment.sample_fraction : 0);
    const bool is_sparse = segment.sample_fraction * kEntriesPerSampledPage < kBlocksPerPage;
    request_.set_limit(is_sparse ? kEntriesPerSampledPage : kBlocksPerPage);
    CO_RETURN_IF_ERROR(co_await LoadPages(segment));
    // The fraction only falls, so the blocks listed so far contain the final sample.
    segment.sample_fraction =
        std::min(segment.sample_fraction, GetSampleFraction(block_count, segment));
  }
  co_return absl::OkStatus();
}

absl::Status SelectionLoader::CheckNotCancelled() const {
  return stop_token_.stop_requested() ? absl::CancelledError("the selection was cancelled")
                                      : absl::OkStatus();
}

Task<absl::Status> SelectionLoader::BeginSegment(Segment& segment) {
  if (selection_.unread_for_ms() > 0) co_await SleepUntil(reads_reported_at_);
  for (const proto::ListedStripe& stripe : selection_.stripes()) {
    CO_RETURN_IF_ERROR(CheckNotCancelled());
    CO_RETURN_IF_ERROR(co_await LoadListedStripe(stripe, segment));
    is_finished_ = true;
  }
  if (selection_.prefix().empty() || prefix_block_ids_) co_return absl::OkStatus();
  co_return co_await LoadPrefixBlockIds();
}

Task<absl::Status> SelectionLoader::LoadPrefixBlockIds() {
  proto::ListPackedBlocksRequest request;
  request.set_bucket(selection_.bucket());
  request.set_prefix(selection_.prefix());
  prefix_block_ids_.emplace();
  do {
    CO_RETURN_IF_ERROR(CheckNotCancelled());
    CO_ASSIGN_OR_RETURN(const auto page, co_await CallUntilAnswered(meta_, request));
    prefix_block_ids_->insert(page.block_ids().begin(), page.block_ids().end());
    request.set_page_token(page.next_page_token());
  } while (!request.page_token().empty());
  co_return absl::OkStatus();
}

bool SelectionLoader::IsSelected(const proto::BlockRecord& record) const {
  const int64_t cutoff_ms = request_.written_before_unix_ms();
  return !record.block_id().empty() && IsArchivable(record) &&
         (cutoff_ms == 0 || record.written_at_unix_ms() <= cutoff_ms) &&
         (!prefix_block_ids_ || !record.is_packed() ||
          prefix_block_ids_->contains(record.block_id()));
}

Task<absl::Status> SelectionLoader::SealOpenBlocks(std::vector<proto::BlockRecord*> records) {
  std::erase_if(records, [&](auto* record) { return !record->is_open() || !IsSelected(*record); });
  while (purpose_ == Purpose::kJob && !records.empty()) {
    proto::SealBlocksRequest request;
    absl::flat_hash_map<std::string, proto::BlockRecord*> records_by_id;
    for (; !records.empty() && request.block_ids_size() < kMaxGroupCommitCount;
         records.pop_back()) {
      request.add_block_ids(records.back()->block_id());
      records_by_id[records.back()->block_id()] = records.back();
      records.back()->Clear();
    }
    CO_ASSIGN_OR_RETURN(const auto sealed, co_await CallUntilAnswered(meta_, std::move(request)));
    for (const auto& record : sealed.blocks()) *records_by_id.at(record.block_id()) = record;
  }
  co_return absl::OkStatus();
}

Task<absl::Status> SelectionLoader::LoadPages(Segment& segment) {
  const std::vector<proto::SelectColdBlocksRequest> requests = pager_.BeginRound();
  std::vector<Task<absl::StatusOr<proto::SelectColdBlocksResponse>>> calls;
  calls.reserve(requests.size());
  for (const auto& request : requests) calls.push_back(CallUntilAnswered(meta_, request));
  auto pages = co_await WhenAll(std::move(calls));
  for (size_t index = 0; index < pages.size(); ++index) {
    CO_ASSIGN_OR_RETURN(proto::SelectColdBlocksResponse page, std::move(pages[index]));
    CO_RETURN_IF_ERROR(co_await AddPage(requests[index], page, segment));
    if (!pager_.AcceptPage(page)) break;
  }
  is_finished_ = pager_.is_finished();
  co_return absl::OkStatus();
}

Task<absl::Status> SelectionLoader::AddPage(const proto::SelectColdBlocksRequest& request,
                                            proto::SelectColdBlocksResponse& page,
                                            Segment& segment) {
  const double weight = page.is_sample() ? 1 / request.sample_fraction() : 1;
  CO_ASSIGN_OR_RETURN(SkipSummary recently_read, co_await CountRecentlyRead(request, page));
  recently_read.block_count = ScaleCount(recently_read.block_count, weight);
  recently_read.bytes = ScaleCount(recently_read.bytes, weight);
  if (recently_read.block_count > 0) SkipBlocks(recently_read, segment);
  std::vector<proto::BlockRecord*> records;
  for (proto::ColdBlock& cold : *page.mutable_blocks()) records.push_back(cold.mutable_block());
  CO_RETURN_IF_ERROR(co_await SealOpenBlocks(std::move(records)));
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
    CO_RETURN_IF_ERROR(AppendBlock(cold.block(), cold.read_bytes_per_second(), segment));
  }
  segment.selected_blocks += ScaleCount(block_count, weight);
  segment.selected_bytes += ScaleCount(bytes, weight);
  co_return absl::OkStatus();
}

Task<absl::StatusOr<SkipSummary>> SelectionLoader::CountRecentlyRead(
    proto::SelectColdBlocksRequest request, const proto::SelectColdBlocksResponse& page) {
  const Duration unread_for = std::chrono::milliseconds(selection_.unread_for_ms());
  SkipSummary summary{.reason = "recently-read",
                      .detail = "the block was read in the last " + FormatDuration(unread_for)};
  if (!prefix_block_ids_ || page.recently_read_block_count() == 0) {
    summary.block_count = page.recently_read_block_count();
    summary.bytes = page.recently_read_bytes();
    co_return summary;
  }
  // The page's totals include the packed blocks of other prefixes, so its range is listed in full.
  if (!page.is_sample()) request.clear_sample_fraction();
  request.clear_last_read_before_unix_ms();
  request.set_through_write_sequence(page.next_after_write_sequence());
  CO_ASSIGN_OR_RETURN(const auto full_page, co_await CallUntilAnswered(meta_, std::move(request)));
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

Task<absl::Status> SelectionLoader::LoadListedStripe(const proto::ListedStripe& stripe,
                                                     Segment& segment) {
  proto::LookupBlocksRequest request;
  *request.mutable_block_ids() = stripe.block_ids();
  request.set_follow_forwarding(true);
  CO_ASSIGN_OR_RETURN(auto found, co_await CallUntilAnswered(meta_, std::move(request)));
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
      CO_RETURN_IF_ERROR(AppendBlock(record, 0, segment));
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
