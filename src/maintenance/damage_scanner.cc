#include "maintenance/damage_scanner.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "metadata/keys.h"

namespace stripeline {
namespace {

// Five replicas have 20 threads for scans, which listings of objects need too.
constexpr size_t kMaxConcurrentPageCount = 15;
constexpr uint32_t kPageBlockCount = 2000;
constexpr Duration kRetryInterval = 500ms;
constexpr Duration kUnreachableTimeout = 5s;

constexpr Duration kCheckInterval = 1s;
// Checks and rounds read at most 50,000 index entries a second.
constexpr Duration kPausePerEntry = 20us;
constexpr size_t kRoundEntriesPerCheck = 20'000;
constexpr Duration kRoundTimePerCheck = 500ms;
constexpr size_t kMinEntriesPerRequest = 200;
// A disk that failed stays affected until an operator comes.
constexpr Duration kMaxEmptyScanInterval = 1h;

constexpr size_t kEntriesPerYield = 10'000;

uint64_t GetTokenPosition(std::string token) {
  token.resize(sizeof(uint64_t));
  return metadata::DecodeKeyInteger<uint64_t>(token);
}

// Returns a token that halves a range of random IDs, unless the range is too short.
std::optional<std::string> FindMiddleToken(const std::string& begin, const std::string& end) {
  const uint64_t low = GetTokenPosition(begin);
  const uint64_t middle = std::midpoint(low, end.empty() ? UINT64_MAX : GetTokenPosition(end));
  if (middle <= low) return std::nullopt;
  std::string token;
  metadata::AppendKeyPart(token, middle);
  return token;
}

}  // namespace

proto::ScanPlacementsRequest MakeNodeScanRequest(NodeId node, const DiskMask& disks) {
  proto::ScanPlacementsRequest request;
  request.set_node_id(node);
  for (DiskIndex index = 0; index < disks.size() && !disks.all(); ++index) {
    if (disks[index]) request.add_disk_indexes(index);
  }
  return request;
}

Task<void> VisitShards(std::function<size_t(size_t)> visit_shard) {
  size_t entry_count = 0;
  for (size_t index = 0; index < DamageTable::kShardCount; ++index) {
    entry_count += visit_shard(index);
    if (entry_count < kEntriesPerYield) continue;
    entry_count = 0;
    co_await Sleep(Duration::zero());
  }
}

DamageScanner::DamageScanner(Executor executor, MetaClient& meta, const DamageAssessor& assessor,
                             Callbacks callbacks)
    : executor_(std::move(executor)),
      meta_(meta),
      assessor_(assessor),
      callbacks_(std::move(callbacks)) {}

void DamageScanner::Start() {
  for (size_t index = 0; index < kMaxConcurrentPageCount; ++index) {
    Spawn(executor_, RunFirstScans());
  }
  Spawn(executor_, RunChecks());
}

void DamageScanner::UpdateNode(NodeId node) {
  const DiskMask disks = assessor_.GetAffectedDisks(node);
  const auto known = affected_nodes_.find(node);
  const DiskMask old_disks = known == affected_nodes_.end() ? DiskMask() : known->second.disks;
  affected_nodes_[node] = {.disks = disks};
  if (disks.none()) affected_nodes_.erase(node);
  // The round's earlier pages predate the change, so they cannot show the node to be empty.
  if (cursor_.node == node) cursor_.has_copies = true;
  for (KeyRange& range : ranges_) {
    if (range.node == node) range.disks &= disks;
  }
  ranges_.remove_if(
      [](const KeyRange& range) { return range.disks.none() && !range.is_in_flight; });
  if ((disks & ~old_disks).none()) return;
  ranges_.push_front({.node = node, .disks = disks});
  has_ranges_.NotifyOne();
}

void DamageScanner::RescanNodes() {
  for (const auto& [node, state] : std::exchange(affected_nodes_, {})) UpdateNode(node);
}

size_t DamageScanner::CountUnscannedNodes() const {
  std::set<NodeId> nodes;
  for (const KeyRange& range : ranges_) {
    if (range.disks.any()) nodes.insert(range.node);
  }
  return nodes.size();
}

bool DamageScanner::IsReachable() const {
  return !unanswered_since_ || Clock::now() - *unanswered_since_ < kUnreachableTimeout;
}

Task<void> DamageScanner::RunFirstScans() {
  while (true) {
    const auto range = std::ranges::find(ranges_, false, &KeyRange::is_in_flight);
    if (range == ranges_.end()) {
      co_await has_ranges_.Wait();
    } else if (callbacks_.is_memory_exhausted()) {
      co_await Sleep(kRetryInterval);
    } else {
      range->is_in_flight = true;
      co_await ScanNextPage(range);
      callbacks_.on_progress();
    }
  }
}

Task<void> DamageScanner::ScanNextPage(std::list<KeyRange>::iterator range) {
  proto::ScanPlacementsRequest request = MakeNodeScanRequest(range->node, range->disks);
  request.set_page_token(range->begin);
  request.set_end_token(range->end);
  const absl::StatusOr<proto::PlacementPage> page = co_await ScanPage(std::move(request));
  if (!page.ok()) {
    spdlog::warn("damage scan of node_id={}: {}", range->node, page.status().ToString());
    co_await Sleep(kRetryInterval);
  }
  range->is_in_flight = false;
  if (range->disks.none() || (page.ok() && page->next_page_token().empty())) {
    ranges_.erase(range);
    co_return;
  }
  if (!page.ok()) co_return;
  range->begin = page->next_page_token();
  // The node at the front gets all workers.
  const auto range_count = std::ranges::count(ranges_, range->node, &KeyRange::node);
  const std::optional<std::string> middle = FindMiddleToken(range->begin, range->end);
  if (!middle || std::cmp_greater_equal(range_count, kMaxConcurrentPageCount)) co_return;
  ranges_.insert(range, *range)->end = *middle;
  range->begin = *middle;
  has_ranges_.NotifyOne();
}

Task<void> DamageScanner::RunChecks() {
  const auto run_check = [this]() -> Task<absl::StatusOr<size_t>> {
    CO_ASSIGN_OR_RETURN(const size_t damaged_count, co_await ScanDamagedBlocks());
    CO_ASSIGN_OR_RETURN(const size_t round_count, co_await ContinueRound());
    co_return damaged_count + round_count;
  };
  while (true) {
    is_check_requested_.Reset();
    const TimePoint start_time = Clock::now();
    const absl::StatusOr<size_t> entry_count = co_await run_check();
    if (!entry_count.ok()) {
      spdlog::warn("damage check: {}", entry_count.status().ToString());
      co_await Sleep(kRetryInterval);
      continue;
    }
    check_time_ = start_time;
    callbacks_.on_progress();
    const TimePoint end_time = Clock::now();
    co_await Sleep(kPausePerEntry * static_cast<int64_t>(*entry_count));
    co_await is_check_requested_.WaitUntil(end_time + kCheckInterval);
  }
}

Task<absl::StatusOr<size_t>> DamageScanner::ScanDamagedBlocks() {
  absl::flat_hash_set<size_t> hashes;
  const auto observe = [&](const BlockPlacement& block) {
    for (const CopyPlacement& copy : block.copies) {
      if (copy.state != proto::COPY_DAMAGED || copy.node == CopyPlacement::kUnknownHolder) continue;
      const RawId& id = block.protection_group_id;
      const size_t hash = absl::HashOf(id.high, id.low, copy.piece_index, copy.node);
      hashes.insert(hash);
      if (!damaged_copy_hashes_.contains(hash)) callbacks_.on_new_damaged_copy(copy.node);
    }
  };
  size_t entry_count = 0;
  proto::ScanPlacementsRequest request;
  do {
    CO_ASSIGN_OR_RETURN(const proto::PlacementPage page, co_await ScanPage(request, observe));
    entry_count += page.scanned_entry_count();
    request.set_page_token(page.next_page_token());
  } while (!request.page_token().empty());
  damaged_copy_hashes_ = std::move(hashes);
  co_return entry_count;
}

Task<absl::StatusOr<size_t>> DamageScanner::ContinueRound() {
  size_t entry_count = 0;
  size_t cost = 0;
  const TimePoint deadline = Clock::now() + kRoundTimePerCheck;
  while (ranges_.empty() && cost < kRoundEntriesPerCheck && Clock::now() < deadline) {
    auto position = affected_nodes_.lower_bound(cursor_.node);
    if (position == affected_nodes_.end()) {
      cursor_ = {};
      co_await VisitShards([this](size_t index) { return table_.ExpireShard(index); });
      break;
    }
    const auto [node, state] = *position;
    if (node != cursor_.node) cursor_ = {.node = node};
    const TimePoint now = Clock::now();
    // An open write can still commit a copy on a draining node.
    if (state.empty_since && cursor_.page_token.empty() && !assessor_.outages().IsDraining(node) &&
        now < state.scan_time +
                  std::min((state.scan_time - *state.empty_since) / 2, kMaxEmptyScanInterval)) {
      cursor_ = {.node = node + 1};
      continue;
    }
    proto::ScanPlacementsRequest request = MakeNodeScanRequest(node, state.disks);
    request.set_page_token(cursor_.page_token);
    CO_ASSIGN_OR_RETURN(const proto::PlacementPage page, co_await ScanPage(std::move(request)));
    entry_count += page.scanned_entry_count();
    cost += std::max<size_t>(page.scanned_entry_count(), kMinEntriesPerRequest);
    cursor_.has_copies |= !page.copy_counts().empty();
    cursor_.page_token = page.next_page_token();
    if (!cursor_.page_token.empty()) continue;
    if (position = affected_nodes_.find(node); position != affected_nodes_.end()) {
      position->second.scan_time = now;
      position->second.empty_since =
          cursor_.has_copies ? std::nullopt
                             : std::optional(position->second.empty_since.value_or(now));
    }
    cursor_ = {.node = node + 1};
  }
  co_return entry_count;
}

Task<absl::StatusOr<proto::PlacementPage>> DamageScanner::ScanPage(
    proto::ScanPlacementsRequest request, std::function<void(const BlockPlacement&)> observe) {
  request.set_limit(kPageBlockCount);
  if (!unanswered_since_) unanswered_since_ = Clock::now();
  CO_ASSIGN_OR_RETURN(proto::PlacementPage page, co_await meta_.Call(std::move(request)));
  unanswered_since_.reset();
  CO_RETURN_IF_ERROR(VisitPlacements(page, [&](const BlockPlacement& block) {
    table_.UpdateBlock(block);
    observe(block);
  }));
  if (!page.copy_counts().empty()) callbacks_.on_progress();
  co_return page;
}

}  // namespace stripeline
