#include "archiver/selection.h"

#include <algorithm>
#include <string>
#include <utility>

#include "archiver/meta_retry.h"
#include "archiver/transition_summary.h"
#include "client/read_report_timing.h"
#include "planning/strategy.h"
#include "striping/stripe_policy.h"

namespace stripeline {
namespace {

constexpr Duration kGroupPollInterval = 200ms;
// The sample from which the size of a selection is estimated.
constexpr size_t kCountingSampleBlockCount = 4000;

absl::Status ValidateListedStripes(const proto::ArchiveSelection& selection, GroupId group_count) {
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
      ASSIGN_OR_RETURN(const GroupId group, FindOwnerGroup(bytes, group_count));
      if (group != FindOwnerGroup(stripe.block_ids(0), group_count).value()) {
        return absl::InvalidArgumentError(absl::StrFormat(
            "the blocks of a stripe must belong to one metadata group: block_id=%s group=%d "
            "first_block_id=%s",
            block_id.ToHex(), group, EncodeHex(stripe.block_ids(0))));
      }
    }
  }
  return absl::OkStatus();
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
  if (selection.lifecycle_use() != proto::ArchiveSelection::LIFECYCLE_IGNORED &&
      !selection.stripes().empty()) {
    return absl::InvalidArgumentError("lifecycle rules and a stripe list exclude each other");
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
  RETURN_IF_ERROR(ValidateListedStripes(selection, config.GetMetaGroupCount()));
  return selection;
}

EngineOptions MakeEngineOptions(const proto::ArchiveSelection& selection, const Segment& segment,
                                const ClusterConfig& config, uint64_t seed) {
  return {.batch = {.strategy = ParseStrategy(selection.strategy()).value(),
                    .striping = {.policy = ParseStripePolicy(selection.stripe_policy()).value(),
                                 .seed = seed,
                                 .max_pieces_per_rack = config.max_pieces_per_rack,
                                 .listed_stripes = segment.listed_stripes,
                                 .padding = segment.padding}},
          .concurrency_factor = config.concurrency_factor};
}

SelectionLoader::SelectionLoader(GroupMonitor& monitor, SelectionQuery query,
                                 std::span<const uint64_t> last_write_sequences)
    : root_(monitor.groups().root()),
      query_(std::move(query)),
      reads_reported_at_(Clock::now() + kMaxReadReportDelay) {
  for (GroupId group = 0; group < monitor.group_count(); ++group) {
    loaders_.emplace_back(monitor, group, query_,
                          group < last_write_sequences.size() ? last_write_sequences[group] : 0);
  }
}

Task<absl::StatusOr<Segment>> SelectionLoader::LoadSegment(size_t min_block_count) {
  min_block_count_ = min_block_count;
  Segment segment;
  const auto load = [&](GroupLoader& loader) -> Task<absl::Status> {
    absl::Status status;
    while (status.ok() && !loader.is_finished() && segment.blocks.size() < min_block_count_) {
      status = co_await loader.LoadMore(segment);
    }
    co_return absl::IsUnavailable(status) ? absl::OkStatus() : status;
  };
  while (true) {
    CO_RETURN_IF_ERROR(co_await RunLoaders(load));
    if (is_finished() || !segment.blocks.empty()) co_return segment;
    co_await Sleep(kGroupPollInterval);
  }
}

Task<absl::StatusOr<Segment>> SelectionLoader::LoadSample(size_t block_count) {
  Segment segment;
  size_t sample_size = std::min(block_count, kCountingSampleBlockCount);
  const auto list = [&](GroupLoader& loader) { return loader.ListSample(sample_size, segment); };
  CO_RETURN_IF_ERROR(co_await RunLoaders(list));
  if (segment.sample_fraction == 1) co_return segment;

  // With the size known, a second pass looks up only the blocks of the final sample.
  segment = {.sample_fraction = GetSampleFraction(block_count, segment)};
  sample_size = block_count;
  CO_RETURN_IF_ERROR(co_await RunLoaders(list));
  co_return segment;
}

bool SelectionLoader::is_finished() const {
  return std::ranges::all_of(loaders_, &GroupLoader::is_finished);
}

Task<absl::Status> SelectionLoader::RunLoaders(
    std::function<Task<absl::Status>(GroupLoader&)> load) {
  if (query_.selection.unread_for_ms() > 0) co_await SleepUntil(reads_reported_at_);
  while (query_.selection.lifecycle_use() != proto::ArchiveSelection::LIFECYCLE_IGNORED &&
         !query_.transition_cutoff_ms) {
    const auto rules = co_await FetchTransitionSummary(root_, query_.started_ms);
    if (IsRetryable(rules.status())) continue;
    CO_RETURN_IF_ERROR(rules.status());
    query_.transition_cutoff_ms = rules->written_before_unix_ms;
  }
  std::vector<Task<absl::Status>> loads;
  loads.reserve(loaders_.size());
  for (GroupLoader& loader : loaders_) loads.push_back(load(loader));
  absl::Status status;
  for (const absl::Status& result : co_await WhenAll(std::move(loads))) status.Update(result);
  co_return status;
}

}  // namespace stripeline
