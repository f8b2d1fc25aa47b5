#include "tests/simulation/operator.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "client/archiver_client.h"
#include "client/placement_options.h"
#include "coding/reed_solomon.h"
#include "maintenance/fsck.h"
#include "metadata/hot_replicas.h"
#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "metadata/policy.h"
#include "metadata/slot_map.h"
#include "proto/archiver.pb.h"
#include "tests/simulation/gateway.h"
#include "tests/simulation/loss_invariant.h"
#include "tests/simulation/meta_server.h"

namespace stripeline::simulation {
namespace {

using metadata::MakeKey;
using metadata::Table;

constexpr Duration kUploadExpiry = 5s;
// By then every process runs again, and the last restore has ended.
constexpr Duration kLastCheckDelay = 10s;
constexpr double kPopularBlockProbability = 0.1;

}  // namespace

bool Operator::has_recovery_work() const {
  const auto is_frozen = [](const auto& meta) { return meta->state().AreDeletesFrozen(); };
  return world_.has_rollbacks &&
         (!has_checked_after_faults_ || std::ranges::any_of(world_.metas, is_frozen));
}

void Operator::OnStart() {
  Spawn(StartJobsForever());
  Spawn(ReportPopularBlocks());
  if (!world_.has_rollbacks && !world_.has_moves) return;
  for (const auto& meta : world_.metas) Spawn(ExpireUploadsForever(*meta));
  if (world_.has_rollbacks) Spawn(RecoverForever());
}

Task<void> Operator::StartJobsForever() {
  ArchiverClient client(executor(), nullptr, world_.config);
  while (true) {
    co_await SleepBetween(200ms, 2s);
    proto::StartJobRequest request;
    request.set_job_id(RawId::Generate().ToBytes());
    (co_await client.Call<proto::StartJobResponse>(request)).IgnoreError();
  }
}

// Stands for more reads of some archived blocks than a schedule could make.
Task<void> Operator::ReportPopularBlocks() {
  // A late message may refer to this after the faults.
  MetaGroups& groups = *new MetaGroups(executor(), nullptr, world_.config);
  while (timeline().now() < world_.fault_end_time) {
    co_await SleepBetween(500ms, 3s);
    for (const auto& meta : world_.metas) {
      proto::ReportReadsRequest request;
      for (const auto& block : meta->state().List<proto::BlockRecord>(MakeKey(Table::kBlock))) {
        if (!LacksHotReplicas(block) || block.piece_index() >= kDataPieceCount ||
            !timeline().DrawChance(kPopularBlockProbability)) {
          continue;
        }
        proto::ReportReadsRequest::Read& read = *request.add_reads();
        read.set_block_id(block.block_id());
        read.set_read_bytes(kGiB);
        read.set_archived_length(block.length());
      }
      if (request.reads().empty()) continue;
      (co_await groups.group(meta->group()).Call(std::move(request))).IgnoreError();
    }
  }
}

// The product's gateways do this.
Task<void> Operator::ExpireUploadsForever(MetaServer& meta) {
  for (;; co_await Sleep(1s)) {
    if (!meta.is_up()) continue;
    const int64_t cutoff_unix_ms = GetUnixMilliseconds() - ToMilliseconds(kUploadExpiry);
    for (const auto& upload : meta.state().List<proto::UploadRecord>(MakeKey(Table::kUpload))) {
      if (upload.created_at_unix_ms() >= cutoff_unix_ms) continue;
      proto::AbortUploadRequest request;
      request.set_bucket(kBucket);
      request.set_key(upload.key());
      request.set_upload_id(upload.upload_id());
      if (world_.bug != PlantedBug::kExpireAsClientAbort) {
        request.set_if_idle_since_unix_ms(cutoff_unix_ms);
      }
      if (meta.RunRequest(request)->outcome() != proto::OBJECT_OK) continue;
      world_.Count("upload_expired");
      world_.loss_invariant->RecordExpiry(EncodeHex(upload.upload_id()));
    }
  }
}

Task<void> Operator::RecoverForever() {
  while (true) {
    co_await SleepBetween(200ms, 3s);
    if (!world_.root().is_up()) continue;
    if (metadata::IsPolicySuspended(world_.root().state())) {
      STRIPELINE_CHECK(world_.root().RunRequest(proto::ConfirmPolicyRequest()).ok());
    }
    // A routine check must precede the end of the quarantine, in case a rollback went unnoticed.
    const bool is_after_faults = timeline().now() >= world_.fault_end_time + kLastCheckDelay;
    if (!world_.root().state().AreDeletesFrozen() &&
        (!is_after_faults || has_checked_after_faults_))
      continue;
    for (const auto& meta : world_.metas) {
      if (is_after_faults) DeleteRevivedObjects(*meta);
    }
    if (world_.has_moves && (is_after_faults || timeline().DrawChance(0.3))) AdoptUnownedSlots();
    if (co_await RunFsck() && is_after_faults) has_checked_after_faults_ = true;
  }
}

void Operator::DeleteRevivedObjects(MetaServer& meta) {
  proto::DeleteObjectsRequest request;
  request.set_bucket(kBucket);
  meta.store().ScanPrefix(metadata::MakeObjectKey(kBucket, ""),
                          [&](std::string_view key, std::string_view value) {
                            const proto::ObjectRecord object = metadata::DecodeObject(key, value);
                            if (metadata::OwnsName(meta.state(), key) &&
                                world_.loss_invariant->MayBeUnreadable(object.etag()))
                              request.add_keys(object.key());
                            return true;
                          });
  if (!request.keys().empty()) STRIPELINE_CHECK(meta.RunRequest(request).ok());
}

void Operator::AdoptUnownedSlots() {
  proto::AdoptSlotsRequest request;
  request.set_slots(metadata::LoadSlotMap(world_.root().state()).unowned_slots());
  MetaServer& meta = *world_.metas[timeline().random().DrawIndex(world_.group_count)];
  if (request.slots().empty() || !meta.is_up()) return;
  if (meta.RunRequest(request).ok()) world_.Count("slots_adopted");
}

Task<bool> Operator::RunFsck() {
  // A late message may refer to these after the check.
  MetaGroups& meta = *new MetaGroups(executor(), nullptr, world_.config);
  ClusterViewWatcher& cluster = *new ClusterViewWatcher(executor(), meta.root());
  RpcClient& rpc = *new RpcClient(executor(), nullptr);
  FsckContext context{.meta = meta,
                      .cluster = cluster,
                      .rpc = rpc,
                      .options = {.force_unfreeze = true,
                                  .max_pieces_per_rack = world_.config.max_pieces_per_rack,
                                  .placement = *GetPlacementOptions(world_.config)}};
  const bool was_frozen = world_.root().state().AreDeletesFrozen();
  // The routine check after the faults is a full one.
  if (was_frozen && timeline().DrawChance(0.7)) context.options.scope = FsckScope::kChanges;
  const absl::Status status = co_await stripeline::RunFsck(context, world_.config);
  spdlog::info("fsck: {} is_frozen={}", status.ToString(), context.report.are_deletes_frozen);
  for (const auto& [kind, detail] : context.report.problems) spdlog::info("{}: {}", kind, detail);
  for (const auto& [kind, count] : context.report.problem_counts) world_.Count("fsck_" + kind);
  if (!status.ok() || context.report.are_deletes_frozen) co_return false;
  if (was_frozen) world_.Count("unfreeze");
  // Only a check after the freeze drops the lost blocks that no object uses.
  if (was_frozen && world_.has_moves) co_return false;
  co_return context.options.scope == FsckScope::kFull &&
      !context.report.problem_counts.contains(kUnreadableObject);
}

}  // namespace stripeline::simulation
