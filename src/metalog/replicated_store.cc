#include "metalog/replicated_store.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/ids.h"
#include "metadata/history.h"
#include "metadata/policy.h"
#include "metalog/checkpoint_transfer.h"
#include "metalog/disk_space.h"
#include "metalog/follower.h"
#include "metalog/guard.h"
#include "metalog/identity.h"
#include "metalog/read_barrier.h"
#include "metalog/state_comparison.h"
#include "net/role.h"

namespace stripeline::metalog {
namespace {

constexpr int kPoolThreadCount = 16;
constexpr int kDryRunThreadCount = 16;
constexpr Duration kSnapshotTimeout = 2s;
constexpr Duration kHousekeepingInterval = 250ms;

class EtcdStore final : public ReplicatedStore {
 public:
  EtcdStore(RoleContext& context, RpcServer& server, std::unique_ptr<BlockingPool> pool,
            std::unique_ptr<Replica> replica)
      : pool_(std::move(pool)),
        replica_(std::move(replica)),
        writer_client_(context.executor, context.tls),
        tracker_(context.config, writer_client_),
        metrics_(context.metrics),
        environment_{.config = context.config,
                     .self = context.process,
                     .executor = context.executor,
                     .pool = *pool_,
                     .dry_run_pool = *dry_run_pool_,
                     .replica = *replica_,
                     .tracker = tracker_,
                     .metrics = metrics_},
        follower_(environment_, writer_client_, context.tls),
        guard_(environment_, follower_, context.tls, server),
        read_barrier_(environment_, context.tls, server),
        state_comparison_(environment_, context.tls, server),
        checkpoint_server_(environment_, server, [this](const std::string& caller_name) {
          if (const auto writer = guard_.GetLocalWriter())
            writer->NoteCheckpointRequest(caller_name);
        }) {
    server.Register<pb::FetchLogRequest>(
        [this](pb::FetchLogRequest request,
               ServerCall& call) -> Task<absl::StatusOr<pb::FetchLogResponse>> {
          if (request.name() != call.peer->name) {
            co_return absl::PermissionDeniedError(absl::StrCat(
                "FetchLog: name=", request.name(), " with the certificate of ", call.peer->name));
          }
          const std::shared_ptr<Writer> writer = guard_.GetLocalWriter();
          if (writer == nullptr) co_return MakeNotWriterError();
          co_return co_await writer->ServeFetch(std::move(request));
        });
    server.Register<pb::RetainLogRequest>(
        [this](pb::RetainLogRequest request,
               ServerCall& call) -> Task<absl::StatusOr<pb::RetainLogResponse>> {
          replica_->log_pins().SetPin(
              call.peer->name, request.has_index() ? std::optional(request.index()) : std::nullopt,
              Clock::now());
          co_return pb::RetainLogResponse();
        });
    server.Register<pb::FetchBaseRequest>([this](pb::FetchBaseRequest request) {
      return ServeBase(environment_, std::move(request));
    });
  }

  // Functions on the pool use the other members, so they must finish first.
  ~EtcdStore() override {
    pool_.reset();
    dry_run_pool_.reset();
  }

  Task<absl::Status> Run() override {
    Spawn(environment_.executor, follower_.Run());
    Spawn(environment_.executor, guard_.Run());
    Spawn(environment_.executor, state_comparison_.Run());
    while (!co_await environment_.failed.WaitFor(kHousekeepingInterval)) {
      UpdateMetrics();
      if (const absl::Status status = co_await replica_->RecordIdentityIfDue(); !status.ok()) {
        environment_.Fail(status);
      }
      co_await checkpoint_server_.RemoveExpired();
    }
    RestartIfDiskIsFull(replica_->directory(), environment_.failure);
    co_return environment_.failure;
  }

  Task<absl::Status> Execute(TransactionFunction function, TransactionOptions options) override {
    const std::shared_ptr<Writer> writer = guard_.GetLocalWriter();
    if (writer == nullptr) co_return MakeNotWriterError();
    const TimePoint start = Clock::now();
    const absl::Status status = co_await writer->Execute(std::move(function), std::move(options));
    metrics_.transaction_seconds.Observe(ToSeconds(Clock::now() - start));
    co_return status;
  }

  Task<absl::StatusOr<ReadSnapshot>> GetLinearizableSnapshot() override {
    const TimePoint start = Clock::now();
    CO_RETURN_IF_ERROR(co_await read_barrier_.Wait(start + kSnapshotTimeout));
    metrics_.snapshot_seconds.Observe(ToSeconds(Clock::now() - start));
    co_return replica_->committed_snapshot();
  }

  Task<absl::Status> RunLinearizableRead(ReadFunction read) override {
    const TimePoint start = Clock::now();
    std::optional<Duration> early_read_delay;
    const auto read_early = [&](ReadSnapshot snapshot,
                                std::vector<KeyHashes> entries) -> Task<bool> {
      const Duration delay = Clock::now() - start;
      const ConflictDetectingReader reader(*snapshot, std::move(entries));
      co_await read(reader);
      (reader.has_conflict() ? metrics_.read_conflicts : metrics_.early_reads).Increment();
      if (!reader.has_conflict()) early_read_delay = delay;
      co_return !reader.has_conflict();
    };
    CO_RETURN_IF_ERROR(co_await read_barrier_.Wait(start + kSnapshotTimeout, std::ref(read_early)));
    metrics_.snapshot_seconds.Observe(ToSeconds(early_read_delay.value_or(Clock::now() - start)));
    if (!early_read_delay) {
      const ReadSnapshot snapshot = replica_->committed_snapshot();
      co_await read(*snapshot);
    }
    co_return absl::OkStatus();
  }

  ReadSnapshot GetLocalSnapshot() override { return replica_->committed_snapshot(); }

  proto::HistoryMark GetHistoryMark() override { return RefreshMark(); }

  Task<absl::StatusOr<bool>> FreezeIfLost(const proto::HistoryMark& mark) override {
    if (!CheckClusterId("the mark", mark.cluster_id(), replica_->cluster_id()).ok() ||
        (mark.branch_id() == RefreshMark().branch_id() && mark.index() <= mark_.index())) {
      co_return false;
    }
    const auto get_state = [&] {
      return GetMarkState(*replica_->committed_snapshot(), replica_->committed_index(), mark);
    };
    // Only a current snapshot proves a loss.
    if (get_state() == MarkState::kLost) {
      CO_RETURN_IF_ERROR((co_await GetLinearizableSnapshot()).status());
    }
    if (get_state() != MarkState::kLost) co_return get_state() == MarkState::kLossRecorded;
    const auto record_loss = [mark,
                              index = replica_->committed_index()](KeyValueTransaction& state) {
      if (RecordLoss(state, index, mark, RawId::Generate().ToBytes())) {
        spdlog::error(
            "the metadata lacks acknowledged writes, so a recovery begins (docs/recovery.md): "
            "branch_id={} witnessed_index={}",
            EncodeHex(mark.branch_id()), mark.index());
      }
      return absl::OkStatus();
    };
    CO_RETURN_IF_ERROR(co_await Execute(record_loss, {}));
    co_return true;
  }

  void NoteWitnessedMark(const proto::HistoryMark& mark) override {
    if (mark.index() != 0 && !GetWriter()) replica_->NoteWitnessedMark(mark);
  }

  std::optional<WriterInfo> GetWriter() const override {
    if (const auto writer = guard_.GetLocalWriter(); writer != nullptr && writer->is_elected()) {
      return MakeWriterInfo(writer->id());
    }
    const ProcessConfig* writer = tracker_.FindLiveWriter();
    if (writer == nullptr || writer->name == environment_.self.name) return std::nullopt;
    return MakeWriterInfo(tracker_.writer());
  }

  bool IsReady() const override {
    if (replica_->IsDiskStalled()) return false;
    if (const auto writer = guard_.GetLocalWriter()) return writer->is_serving();
    if (!GetWriter().has_value() || !follower_.IsCaughtUp()) return false;
    return !environment_.self.is_voter ||
           (replica_->member_generation() == replica_->position().generation() &&
            guard_.membership() != nullptr);
  }

 private:
  const proto::HistoryMark& RefreshMark() {
    if (const ReadSnapshot& snapshot = replica_->committed_snapshot();
        mark_snapshot_.lock() != snapshot) {
      mark_snapshot_ = snapshot;
      // The replica of a new cluster records its ID only at the next housekeeping.
      const std::string& cluster_id = replica_->cluster_id();
      mark_.set_cluster_id(cluster_id.empty() ? ReadClusterId(*snapshot) : cluster_id);
      mark_.set_branch_id(GetBranchId(*snapshot));
      mark_.set_index(replica_->committed_index());
      mark_.set_unix_ms(GetMarkUnixMs(*snapshot, GetUnixMilliseconds()));
    }
    return mark_;
  }

  WriterInfo MakeWriterInfo(const pb::WriterId& writer) const {
    // Both parts only grow, and a new tenure increases at least one.
    return {.name = writer.name(),
            .term = writer.generation() + writer.first_index(),
            .is_local = writer.name() == environment_.self.name};
  }

  void UpdateMetrics() {
    const std::shared_ptr<Membership>& membership = guard_.membership();
    const std::optional<WriterInfo> writer = GetWriter();
    metrics_.ready.Set(IsReady() ? 1 : 0);
    metrics_.voter_ready.Set(environment_.self.is_voter && IsReady() ? 1 : 0);
    metrics_.is_writer.Set(writer.has_value() && writer->is_local ? 1 : 0);
    metrics_.generation.Set(static_cast<double>(replica_->position().generation()));
    metrics_.member_count.Set(membership != nullptr ? membership->generation().members_size() : 0);
    metrics_.synced_index.Set(static_cast<double>(replica_->position().index()));
    metrics_.commit_index.Set(static_cast<double>(replica_->committed_index()));
    metrics_.state_verified.Set(replica_->database()->is_state_verified() ? 1 : 0);
    metrics_.table_bytes.Set(static_cast<double>(replica_->compaction_debt().table_bytes));
    metrics_.compaction_debt_ratio.Set(replica_->compaction_debt().ratio_to_limit);
    const ReadSnapshot snapshot = GetLocalSnapshot();
    const metadata::Reader state(*snapshot);
    metrics_.deletes_frozen.Set(state.AreDeletesFrozen() ? 1 : 0);
    metrics_.policy_suspended.Set(
        metadata::IsPolicySuspended(state) || metadata::AreObjectAclsSuspended(state) ? 1 : 0);
  }

  std::unique_ptr<BlockingPool> pool_;
  std::unique_ptr<BlockingPool> dry_run_pool_ = std::make_unique<BlockingPool>(kDryRunThreadCount);
  std::unique_ptr<Replica> replica_;
  RpcClient writer_client_;
  WriterTracker tracker_;
  Metrics metrics_;
  Environment environment_;
  Follower follower_;
  Guard guard_;
  ReadBarrier read_barrier_;
  StateComparison state_comparison_;
  CheckpointServer checkpoint_server_;
  proto::HistoryMark mark_;
  std::weak_ptr<const KeyValueReader> mark_snapshot_;  // The one that `mark_` reflects.
};

}  // namespace
}  // namespace stripeline::metalog

namespace stripeline {

Task<absl::StatusOr<std::unique_ptr<ReplicatedStore>>> OpenReplicatedStore(RoleContext& context,
                                                                           RpcServer& server) {
  CO_ASSIGN_OR_RETURN(const MetalogOptions options, ParseMetalogOptions(context.config));
  const metalog::DataDirectory directory(context.process.data_directory, context.process.name);
  CO_RETURN_IF_ERROR(co_await metalog::WaitForDiskSpace(context, directory));
  metalog::Database::SetNoSpaceHandler(metalog::RestartProcess);
  const TimePoint start = Clock::now();
  auto pool = std::make_unique<BlockingPool>(metalog::kPoolThreadCount);
  auto replica = metalog::Replica::Open(
      directory, metalog::GetMarkerPath(context.config, context.process.name), options, *pool);
  if (!replica.ok()) {
    metalog::RestartIfDiskIsFull(directory, replica.status());
    co_return replica.status();
  }
  spdlog::info("opened the metadata replica in {}: position={}",
               FormatDuration(Clock::now() - start),
               metalog::FormatPosition((*replica)->position()));
  co_return std::make_unique<metalog::EtcdStore>(context, server, std::move(pool),
                                                 *std::move(replica));
}

}  // namespace stripeline
