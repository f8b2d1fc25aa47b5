#include "maintenance/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace stripeline {
namespace {

constexpr uint32_t kPageCopyCount = 64;
// Copies are verified together until their delays add up to this.
constexpr Duration kBatchDelay = 1s;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kMaxSleep = 1min;
// A smaller copy costs a seek all the same.
constexpr uint64_t kMinChargedBytes = 64 * kKiB;
// One isolated finding costs this many reads; a disk on which 1% is bad is very likely read to the
// end.
constexpr size_t kExpeditedCopyCount = 512;
constexpr double kExpeditedRateFactor = 8;

}  // namespace

Task<void> Scrubber::RunForever() {
  while (true) {
    while (nodes_.size() < services_.runner.directory().topology().node_count()) {
      Spawn(services_.executor, ScrubNodeForever(nodes_.size()));
      nodes_.emplace_back();
    }
    co_await Sleep(kIdleInterval);
  }
}

void Scrubber::ExpediteNode(NodeId node) {
  if (node >= nodes_.size()) return;
  nodes_[node].expedited_copy_count = kExpeditedCopyCount;
  nodes_[node].expedited.NotifyAll();
}

bool Scrubber::CanScrub(NodeId node) const {
  return node < services_.cluster.topology().node_count() &&
         services_.runner.directory().topology().node_state(node).alive;
}

Task<void> Scrubber::ScrubNodeForever(NodeId node) {
  const RawId start = RawId::Generate();
  proto::ListNodeCopiesRequest request;
  request.set_node_id(node);
  request.set_limit(kPageCopyCount);
  request.set_page_token(start.ToBytes());
  // The first pass starts somewhere in the interval, which spreads the nodes' lookups.
  const Duration interval = services_.options.scrub_interval;
  const Duration empty_node_delay = std::min<Duration>(interval, kMaxSleep);
  co_await nodes_[node].expedited.WaitFor(Duration(start.low % empty_node_delay.count()));
  while (true) {
    const TimePoint page_start_time = Clock::now();
    const bool is_first_page = request.page_token().empty();
    if (!CanScrub(node)) {
      co_await Sleep(kIdleInterval);
    } else if (const absl::Status status = co_await ScrubPage(request); !status.ok()) {
      spdlog::warn("scrub of node_id={}: {}", node, status.ToString());
      co_await Sleep(kIdleInterval);
    } else if (is_first_page && request.page_token().empty()) {
      nodes_[node].expedited_copy_count = 0;
      co_await nodes_[node].expedited.WaitUntil(page_start_time + empty_node_delay);
    }
  }
}

Duration Scrubber::GetDelay(NodeId node, const ExpectedCopy& copy) const {
  const uint64_t copy_count = services_.cluster.status(node).load().copy_count();
  const uint64_t charged_bytes = std::max(copy.source.length(), kMinChargedBytes);
  const double read_s = static_cast<double>(charged_bytes) / services_.options.scrub_rate;
  if (nodes_[node].expedited_copy_count > 0) return FromSeconds(read_s / kExpeditedRateFactor);
  return std::max<Duration>(
      FromSeconds(read_s),
      services_.options.scrub_interval / std::max<int64_t>(1, static_cast<int64_t>(copy_count)));
}

Task<size_t> Scrubber::WaitForBatch(NodeId node, std::span<const ExpectedCopy> copies) {
  const TimePoint start_time = Clock::now();
  while (true) {
    Duration delay{};
    size_t count = 0;
    while (count < copies.size() && delay < kBatchDelay) delay += GetDelay(node, copies[count++]);
    if (Clock::now() >= start_time + delay) co_return count;
    // The delay shrinks as a new node fills.
    co_await nodes_[node].expedited.WaitUntil(
        std::min(start_time + delay, Clock::now() + kMaxSleep));
  }
}

Task<absl::Status> Scrubber::ScrubPage(proto::ListNodeCopiesRequest& request) {
  const NodeId node = request.node_id();
  CO_ASSIGN_OR_RETURN(const auto page, co_await services_.meta.Call(request));
  CO_ASSIGN_OR_RETURN(std::vector<ExpectedCopy> copies,
                      co_await LookupExpectedCopies(services_.meta, page));
  std::erase_if(copies, [&](const ExpectedCopy& copy) {
    return services_.runner.directory()
        .topology()
        .node_state(node)
        .unavailable_disks[copy.source.disk_index()];
  });
  // A page that keeps failing must not stop the pass.
  request.set_page_token(page.next_page_token());
  absl::Status status;
  for (std::span<const ExpectedCopy> remaining(copies); CanScrub(node) && !remaining.empty();) {
    const size_t count = co_await WaitForBatch(node, remaining);
    status.Update(co_await ScrubBatch(node, remaining.first(count)));
    nodes_[node].expedited_copy_count -= std::min(count, nodes_[node].expedited_copy_count);
    remaining = remaining.subspan(count);
  }
  co_return status;
}

Task<absl::Status> Scrubber::ScrubBatch(NodeId node, std::span<const ExpectedCopy> copies) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await VerifyCopies(services_.runner.channel(), node,
                                                                 MakeVerifyRequest(copies)));
  absl::StatusOr<std::vector<BadCopy>> findings = FindBadCopies(copies, response);
  if (!findings.ok() && copies.size() > 1) {
    // A copy that the node could not check must not hide the findings on the others.
    absl::Status status;
    for (const ExpectedCopy& copy : copies) {
      status.Update(co_await ScrubBatch(node, std::span(&copy, 1)));
    }
    co_return status;
  }
  CO_ASSIGN_OR_RETURN(std::vector<BadCopy> bad_copies, std::move(findings));
  for (const ExpectedCopy& copy : copies) {
    metrics_.scrubbed_bytes.Increment(static_cast<double>(copy.source.length()));
  }
  CO_RETURN_IF_ERROR(co_await RemoveDeletedCopies(services_.meta, node, bad_copies));
  for (const BadCopy& copy : bad_copies) {
    metrics_.scrub_bad_copies.Increment();
    CO_RETURN_IF_ERROR(co_await ReportBadCopy(services_.meta, node, copy.source.copy_id(),
                                              "scrub: " + copy.cause));
  }
  CO_ASSIGN_OR_RETURN(const auto requests,
                      co_await LookupMissingManifests(services_.meta, copies, response));
  for (const proto::AddManifestRequest& request : requests) {
    const auto added =
        co_await services_.runner.channel().Call<proto::AddManifestResponse>(node, request);
    // A full disk must not stop the scrub.
    if (!added.ok()) spdlog::warn("AddManifest on node_id={}: {}", node, added.status().ToString());
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
