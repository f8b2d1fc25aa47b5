#include "archiver/reclaimer.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <utility>
#include <vector>

#include "archiver/stop_point.h"
#include "metadata/copy_messages.h"
#include "proto/node.pb.h"

namespace stripeline {
namespace {

constexpr Duration kDispatchInterval = 100ms;
// Bounds how often the queues of all nodes are scanned while flushing.
constexpr Duration kMinDispatchInterval = 5ms;
constexpr Duration kPollInterval = 1s;
constexpr double kRelistedCopiesPerSecond = 5000;
constexpr int kConcurrentPurges = 16;
constexpr int kCopiesPerPurge = 1000;
constexpr uint32_t kStripesPerPoll = 1000;
constexpr uint32_t kTombstonesPerNodeAndPoll = 8 * ReclaimQueue::kMaxBatchSize;
constexpr Duration kDeleteTimeout = 30s;

// Returns a name such as "spare_replica".
std::string GetCauseName(proto::TombstoneCause cause) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::TombstoneCause_Name(cause), "TOMBSTONE_"));
}

}  // namespace

Reclaimer::Reclaimer(GroupMonitor& monitor, ControlChannel& archival_channel,
                     ControlChannel& repair_channel)
    : monitor_(monitor),
      archival_channel_(archival_channel),
      repair_channel_(repair_channel),
      directory_(archival_channel.directory()) {}

void Reclaimer::Start() {
  Spawn(archival_channel_.executor(), DispatchBatches());
  for (int index = 0; index < kConcurrentPurges; ++index) {
    Spawn(archival_channel_.executor(), PurgeDeletedBatches());
  }
  for (GroupId group = 0; group < monitor_.group_count(); ++group) {
    Spawn(archival_channel_.executor(), PollMetadata(monitor_.groups().group(group)));
  }
}

void Reclaimer::AddTombstones(
    const google::protobuf::RepeatedPtrField<proto::CopyRecord>& tombstones) {
  for (const proto::CopyRecord& record : tombstones) {
    queue_.AddTombstone(record);
    if (observer_) observer_(record);
  }
  if (is_flushing_) has_work_.Set();
}

void Reclaimer::SetFlushing(bool is_flushing) {
  if (std::exchange(is_flushing_, is_flushing) != is_flushing) has_work_.Set();
}

Task<void> Reclaimer::WaitUntilIdle(TimePoint deadline) {
  if (queue_.copy_count() > 0) co_await became_idle_.WaitUntil(deadline);
}

Task<void> Reclaimer::DispatchBatches() {
  const auto is_deletable = [this](NodeId node) { return directory_.HasSession(node); };
  while (true) {
    has_work_.Reset();
    for (DeleteBatch& batch : queue_.TakeBatches(Clock::now(), is_flushing_, is_deletable)) {
      Spawn(archival_channel_.executor(), DeleteFromNode(std::move(batch)));
    }
    co_await Sleep(kMinDispatchInterval);
    co_await has_work_.WaitFor(kDispatchInterval);
  }
}

Task<void> Reclaimer::DeleteFromNode(DeleteBatch batch) {
  proto::DeleteCopiesRequest request;
  request.set_epoch(directory_.epoch());
  request.set_cause(GetCauseName(batch.cause));
  request.mutable_copy_ids()->Assign(batch.copy_ids.begin(), batch.copy_ids.end());
  request.mutable_disk_indexes()->Assign(batch.disk_indexes.begin(), batch.disk_indexes.end());
  request.mutable_conditions()->insert(batch.conditions.begin(), batch.conditions.end());
  const bool is_spare = batch.cause == proto::TOMBSTONE_SPARE_REPLICA;
  ControlChannel& channel = is_spare ? archival_channel_ : repair_channel_;
  // A job flushes after its last transfer, so no other message needs the archival reserve.
  const ControlPriority priority =
      is_spare && is_flushing_ ? ControlPriority::kUrgent : ControlPriority::kBackground;
  const auto response = co_await channel.Call<proto::DeleteCopiesResponse>(
      batch.node, std::move(request), {.priority = priority, .timeout = kDeleteTimeout});
  if (!response.ok()) {
    spdlog::warn("Delete failed and will be repeated: node={} copy_count={} cause={}",
                 directory_.topology().node(batch.node).name, batch.copy_ids.size(),
                 response.status().ToString());
    FinishBatch(batch);
    co_return;
  }
  ReachStopPoint("copies-deleted");
  if (is_spare && spare_delete_observer_) spare_delete_observer_(batch.node);
  deleted_copy_count_ += batch.copy_ids.size();
  for (const std::string& copy_id : batch.copy_ids) {
    if (absl::c_linear_search(response->unconfirmed_copy_ids(), copy_id)) {
      batch.unconfirmed_copy_ids.push_back(copy_id);
    } else if (absl::c_linear_search(response->kept_copy_ids(), copy_id)) {
      batch.kept_copy_ids.push_back(copy_id);
    }
  }
  deleted_batches_.push_back(std::move(batch));
  has_deleted_batches_.Set();
}

Task<void> Reclaimer::PurgeDeletedBatches() {
  while (true) {
    co_await has_deleted_batches_.Wait();
    std::vector<DeleteBatch> batches;
    proto::PurgeCopiesRequest request;
    while (!deleted_batches_.empty() && request.copies_size() < kCopiesPerPurge) {
      const DeleteBatch& batch = batches.emplace_back(std::move(deleted_batches_.front()));
      deleted_batches_.pop_front();
      for (const std::string& copy_id : batch.copy_ids) {
        *request.add_copies() = MakeCopyLocation(batch.node, copy_id);
      }
      request.mutable_unconfirmed_copy_ids()->Add(batch.unconfirmed_copy_ids.begin(),
                                                  batch.unconfirmed_copy_ids.end());
      request.mutable_kept_copy_ids()->Add(batch.kept_copy_ids.begin(), batch.kept_copy_ids.end());
    }
    if (deleted_batches_.empty()) has_deleted_batches_.Reset();
    if (batches.empty()) continue;
    if (const absl::Status status = co_await PurgeCopies(std::move(request)); !status.ok()) {
      spdlog::warn("PurgeCopies failed and will be repeated: {}", status.ToString());
    }
    for (const DeleteBatch& batch : batches) FinishBatch(batch);
  }
}

Task<absl::Status> Reclaimer::PurgeCopies(proto::PurgeCopiesRequest request) {
  CO_ASSIGN_OR_RETURN(auto parts, monitor_.groups().SplitByGroup(std::move(request)));
  std::vector<Task<absl::StatusOr<MetaResponseOf<proto::PurgeCopiesRequest>>>> calls;
  for (auto& part : parts) {
    if (monitor_.IsDown(part.group)) continue;
    MetaClient& meta = monitor_.groups().group(part.group);
    calls.push_back(monitor_.Await(part.group, meta.Call(std::move(part.request))));
  }
  absl::Status status;
  for (const auto& response : co_await WhenAll(std::move(calls))) status.Update(response.status());
  co_return status;
}

void Reclaimer::FinishBatch(const DeleteBatch& batch) {
  queue_.FinishBatch(batch);
  if (queue_.copy_count() == 0) became_idle_.NotifyAll();
  if (is_flushing_ || batch.copy_ids.size() == ReclaimQueue::kMaxBatchSize) has_work_.Set();
}

Task<void> Reclaimer::PollMetadata(MetaClient& meta) {
  std::string spare_page_token;
  while (true) {
    // A poll lists the queued tombstones again, so its cost grows with the queue.
    const double listing_s = static_cast<double>(queue_.copy_count()) / kRelistedCopiesPerSecond;
    co_await became_idle_.WaitFor(FromSeconds(listing_s));
    co_await Sleep(kPollInterval);
    absl::Status status = co_await ReclaimDeferredSpares(meta, spare_page_token);
    status.Update(co_await LoadTombstones(meta));
    if (!status.ok()) spdlog::warn("Polling for tombstones failed: {}", status.ToString());
  }
}

Task<absl::Status> Reclaimer::ReclaimDeferredSpares(MetaClient& meta, std::string& page_token) {
  proto::ListSpareStripesRequest list;
  list.set_page_token(page_token);
  list.set_limit(kStripesPerPoll);
  CO_ASSIGN_OR_RETURN(const auto page, co_await meta.Call(std::move(list)));
  page_token = page.next_page_token();
  if (page.stripe_ids().empty()) co_return absl::OkStatus();

  proto::ReclaimSparesRequest request;
  request.set_epoch(directory_.epoch());
  *request.mutable_stripe_ids() = page.stripe_ids();
  CO_ASSIGN_OR_RETURN(const auto response, co_await meta.Call(std::move(request)));
  AddTombstones(response.tombstones());
  co_return absl::OkStatus();
}

Task<absl::Status> Reclaimer::LoadTombstones(MetaClient& meta) {
  proto::ListTombstonesRequest request;
  request.set_per_node_limit(kTombstonesPerNodeAndPoll);
  for (NodeId node = 0; node < directory_.topology().node_count(); ++node) {
    if (!directory_.HasSession(node)) request.add_skipped_node_ids(node);
  }
  co_return co_await meta.VisitPages(
      std::move(request),
      [this](const proto::ListCopiesResponse& page) { AddTombstones(page.copies()); });
}

}  // namespace stripeline
