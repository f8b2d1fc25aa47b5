#pragma once

#include <string>

#include "meta/batching_executor.h"
#include "meta/group_gate.h"
#include "meta/heartbeat_responder.h"
#include "meta/liveness_publisher.h"
#include "meta/node_credentials.h"
#include "meta/node_health.h"
#include "meta/read_tracker.h"
#include "meta/slot_mover.h"
#include "meta/view_service.h"
#include "metadata/methods.h"
#include "metadata/transaction.h"
#include "metalog/replicated_store.h"
#include "net/async.h"

namespace stripeline {

// Serves proto/meta.proto from one replica of the store, which must outlive it. Used from the
// store's event loop; long queries run on a pool.
class MetaService {
 public:
  MetaService(ReplicatedStore& store, WriterQueryFunction query_writer,
              Duration quarantine_duration, Duration write_timeout, const GroupOptions& groups);

  // The blocks that a gateway looks up count as read.
  Task<absl::StatusOr<proto::MetaResponse>> Handle(proto::MetaRequest request,
                                                   bool is_from_gateway = false) {
    return groups_.is_partitioned() ? groups_.Handle(std::move(request), is_from_gateway)
                                    : Serve(std::move(request), is_from_gateway);
  }
  // As Handle, for a peer that has only the certificate of the storage node `node_name`.
  Task<absl::StatusOr<proto::MetaResponse>> HandleFromNode(std::string node_name,
                                                           proto::MetaRequest request);

  // As TryAnswerHeartbeat. It also refuses one that a relay has delayed or reordered.
  std::optional<proto::MetaResponse> AnswerRelayedHeartbeat(const std::string& node_name,
                                                            const proto::MetaRequest& envelope) {
    return TryAnswerHeartbeat(node_name, envelope, /*is_relayed=*/true);
  }

  // Its owner must run GroupGate::RunForever.
  GroupGate& groups() { return groups_; }

  // Collects garbage and advances the failure detector while this replica is the writer.
  Task<void> CollectGarbageForever();
  Task<void> ExpireRecordsForever();
  Task<void> AdvanceTimeForever();
  Task<void> MigrateRecordsForever();
  // Runs the moves of slots, and the work that they leave behind.
  Task<void> MoveSlotsForever();
  Task<void> ReportLookupsForever() { return reads_.ReportLookupsForever(); }

 private:
  using Result = absl::StatusOr<std::string>;  // A serialized response.

  Task<absl::StatusOr<proto::MetaResponse>> Serve(proto::MetaRequest request, bool is_from_gateway);

  // Returns whether this replica is the writer and, if so, brings its soft state up to date.
  bool UpdateWriterState();
  // Returns whether this replica is a writer whose records are known to be current.
  bool MayRemoveRecords();

  // Answers a heartbeat that the writer accepts and whose mark its history contains, from memory.
  // Returns nullopt, with no effect, for any other request.
  std::optional<proto::MetaResponse> TryAnswerHeartbeat(const std::string& node_name,
                                                        const proto::MetaRequest& envelope,
                                                        bool is_relayed);
  Task<Result> RunQuery(const proto::MetaRequest& request, MetaMethodKind kind,
                        bool is_from_gateway);
  Task<Result> RecordReads(proto::MetaRequest request);
  Task<Result> CallWriter(proto::MetaRequest request);
  Task<Result> RunTransaction(const proto::MetaRequest& request);
  Task<Result> SyncGroup(const proto::MetaRequest& envelope);
  Task<Result> RecordHeartbeat(const proto::MetaRequest& envelope);

  ReplicatedStore& store_;
  uint64_t term_ = 0;  // In which this replica last was the writer.
  HeartbeatResponder heartbeats_;
  NodeCredentialCache credentials_;
  NodeHealthTable health_;
  WriterQueryFunction query_writer_;
  GroupGate groups_;
  LivenessPublisher liveness_;
  ViewService views_;
  ReadTracker reads_{std::bind_front(&MetaService::CallWriter, this)};
  const metadata::LookupObserver lookup_observer_ =
      std::bind_front(&ReadTracker::NoteLookup, &reads_);
  metadata::Environment environment_;
  BlockingPool scan_pool_;
  BlockingPool query_pool_;  // Apart, so that a lookup does not queue behind scans.
  BatchingExecutor short_queries_{query_pool_};
  BackgroundWriter background_;
  int query_count_ = 0;  // In progress.
};

}  // namespace stripeline
