#include "maintenance/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "maintenance/scan_progress.h"

namespace stripeline {
namespace {

constexpr const char* kProgressName = "scrub";
constexpr uint32_t kPageCopiesPerDisk = 64;
constexpr uint32_t kMaxPageCopyCount = 1000;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kMaxSleep = 1min;
// One isolated finding costs this many reads; a disk on which 1% is bad is very likely read to the
// end.
constexpr size_t kExpeditedCopyCount = 512;
constexpr double kExpeditedRateFactor = 8;

}  // namespace

Task<void> Scrubber::RunForever() {
  const proto::ScrubProgress progress = co_await LoadProgress();
  Spawn(services_.executor, StoreProgressForever());
  while (true) {
    while (nodes_.size() < services_.runner.directory().topology().node_count()) {
      const NodeId node = nodes_.size();
      proto::CopyPosition& position = nodes_.emplace_back().position;
      if (std::cmp_less(node, progress.positions_size())) {
        position = progress.positions(static_cast<int>(node));
      } else {
        // Copy IDs are random, so leaders without stored progress favor no copy.
        const RawId start = RawId::Generate();
        position.set_group_id(start.low);
        position.set_page_token(start.ToBytes());
      }
      position.set_group_id(position.group_id() % services_.groups.group_count());
      Spawn(services_.executor, ScrubNodeForever(node));
    }
    co_await Sleep(kIdleInterval);
  }
}

Task<proto::ScrubProgress> Scrubber::LoadProgress() {
  proto::ScrubProgress progress;
  if (!SupportsParallelScans(services_.cluster)) co_return progress;
  const absl::Status status =
      co_await LoadScanProgress(services_.groups.root(), kProgressName, progress);
  if (!status.ok()) spdlog::warn("the scrub starts at random copies: {}", status.ToString());
  co_return progress;
}

Task<void> Scrubber::StoreProgressForever() {
  std::string stored;
  while (true) {
    co_await Sleep(
        std::clamp<Duration>(services_.options.scrub_interval / 10, kIdleInterval, kMaxSleep));
    proto::ScrubProgress progress;
    for (const NodeScrub& node : nodes_) *progress.add_positions() = node.position;
    if (!SupportsParallelScans(services_.cluster) || progress.SerializeAsString() == stored)
      continue;
    stored = progress.SerializeAsString();
    co_await StoreScanProgress(services_.groups.root(), kProgressName, stored);
  }
}

void Scrubber::ExpediteNode(NodeId node) {
  if (node >= nodes_.size()) return;
  nodes_[node].expedited_copy_count = kExpeditedCopyCount;
  nodes_[node].expedited_time = Clock::now();
  nodes_[node].expedited.NotifyAll();
}

bool Scrubber::CanScrub(NodeId node) const {
  return node < services_.cluster.topology().node_count() &&
         services_.runner.directory().topology().node_state(node).alive;
}

Task<void> Scrubber::ScrubNodeForever(NodeId node) {
  NodeScrub& scrub = nodes_[node];
  // The first pass starts somewhere in the interval, which spreads the nodes' lookups.
  const Duration min_pass_time = std::min<Duration>(services_.options.scrub_interval, kMaxSleep);
  co_await scrub.expedited.WaitFor(Duration(RawId::Generate().low % min_pass_time.count()));
  std::optional<TimePoint> pass_start_time;
  while (true) {
    const auto is_at_start = [&] { return scrub.position.ByteSizeLong() == 0; };
    if (is_at_start()) pass_start_time = Clock::now();
    if (!CanScrub(node)) {
      co_await Sleep(kIdleInterval);
    } else if (const absl::Status status = co_await ScrubPage(node); !status.ok()) {
      spdlog::warn("scrub of node_id={}: {}", node, status.ToString());
      co_await Sleep(kIdleInterval);
    } else if (is_at_start() && pass_start_time) {
      // A whole pass since the last finding has read all there is.
      if (scrub.expedited_time <= *pass_start_time) scrub.expedited_copy_count = 0;
      if (scrub.expedited_copy_count > 0) continue;
      co_await scrub.expedited.WaitUntil(*pass_start_time + min_pass_time);
    }
  }
}

ScrubPace Scrubber::GetPace(NodeId node) const {
  const MaintenanceOptions& options = services_.options;
  if (nodes_[node].expedited_copy_count > 0) {
    return {.disk_bytes_per_s = options.scrub_rate * kExpeditedRateFactor};
  }
  const auto copy_count = static_cast<int64_t>(services_.cluster.status(node).load().copy_count());
  return {.disk_bytes_per_s = options.scrub_rate,
          .copy_interval = options.scrub_interval / std::max<int64_t>(1, copy_count)};
}

Task<std::vector<ExpectedCopy>> Scrubber::WaitForBatch(NodeId node,
                                                       std::vector<ExpectedCopy>& copies) {
  const TimePoint start_time = Clock::now();
  ScrubBatchChoice choice = ChooseScrubBatch(copies, GetPace(node));
  while (Clock::now() < start_time + choice.delay) {
    // The delay shrinks as a new node fills.
    co_await nodes_[node].expedited.WaitUntil(
        std::min(start_time + choice.delay, Clock::now() + kMaxSleep));
    choice = ChooseScrubBatch(copies, GetPace(node));
  }
  std::vector<ExpectedCopy> batch;
  for (size_t index = 0; ExpectedCopy & copy : std::exchange(copies, {})) {
    (choice.is_chosen[index++] ? batch : copies).push_back(std::move(copy));
  }
  co_return batch;
}

Task<absl::Status> Scrubber::ScrubPage(NodeId node) {
  proto::CopyPosition& position = nodes_[node].position;
  MetaClient& meta = services_.groups.group(position.group_id());
  const GroupId next_group = (position.group_id() + 1) % services_.groups.group_count();
  proto::ListNodeCopiesRequest request;
  request.set_node_id(node);
  request.set_limit(
      std::min(kMaxPageCopyCount, kPageCopiesPerDisk * services_.cluster.node(node).disks_size()));
  request.set_page_token(position.page_token());
  absl::StatusOr<proto::ListCopiesResponse> page = co_await meta.Call(std::move(request));
  if (!page.ok()) {
    // A group that is down must not stop the pass.
    position.set_group_id(next_group);
    co_return page.status();
  }
  CO_ASSIGN_OR_RETURN(std::vector<ExpectedCopy> copies, co_await LookupExpectedCopies(meta, *page));
  const std::string next_page_token = page->next_page_token();
  // It would stay in memory for minutes.
  page = proto::ListCopiesResponse();
  const DiskMask unavailable_disks =
      services_.runner.directory().topology().node_state(node).unavailable_disks;
  std::erase_if(copies, [&](const ExpectedCopy& copy) {
    return unavailable_disks[copy.source.disk_index()];
  });
  // Neither must a batch that keeps failing.
  absl::Status status;
  while (!copies.empty()) {
    position.set_page_token(copies.front().source.copy_id());
    if (!CanScrub(node)) co_return status;
    const std::vector<ExpectedCopy> batch = co_await WaitForBatch(node, copies);
    status.Update(co_await ScrubBatch(meta, node, batch));
    nodes_[node].expedited_copy_count -= std::min(batch.size(), nodes_[node].expedited_copy_count);
  }
  position.set_page_token(next_page_token);
  if (next_page_token.empty()) position.set_group_id(next_group);
  co_return status;
}

Task<absl::Status> Scrubber::ScrubBatch(MetaClient& meta, NodeId node,
                                        std::span<const ExpectedCopy> copies) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await VerifyCopies(services_.runner.channel(), node,
                                                                 MakeVerifyRequest(copies)));
  absl::StatusOr<std::vector<BadCopy>> findings = FindBadCopies(copies, response);
  if (!findings.ok() && copies.size() > 1) {
    // A copy that the node could not check must not hide the findings on the others.
    absl::Status status;
    for (const ExpectedCopy& copy : copies) {
      status.Update(co_await ScrubBatch(meta, node, std::span(&copy, 1)));
    }
    co_return status;
  }
  CO_ASSIGN_OR_RETURN(std::vector<BadCopy> bad_copies, std::move(findings));
  for (const ExpectedCopy& copy : copies) {
    metrics_.scrubbed_bytes.Increment(static_cast<double>(copy.source.length()));
  }
  CO_RETURN_IF_ERROR(co_await RemoveDeletedCopies(meta, node, bad_copies));
  for (const BadCopy& copy : bad_copies) {
    metrics_.scrub_bad_copies.Increment();
    CO_RETURN_IF_ERROR(
        co_await ReportBadCopy(meta, node, copy.source.copy_id(), "scrub: " + copy.cause));
  }
  CO_ASSIGN_OR_RETURN(const auto requests, co_await LookupMissingManifests(meta, copies, response));
  for (const proto::AddManifestRequest& request : requests) {
    const auto added =
        co_await services_.runner.channel().Call<proto::AddManifestResponse>(node, request);
    // A full disk must not stop the scrub.
    if (!added.ok()) spdlog::warn("AddManifest on node_id={}: {}", node, added.status().ToString());
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
