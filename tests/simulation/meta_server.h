#pragma once

#include "meta/meta_service.h"
#include "metadata/reader.h"
#include "metadata/state_machine.h"
#include "metalog/replicated_store.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

enum class RollbackKind : uint8_t {
  kRestore,         // From a backup, with a forced recovery.
  kDiskSnapshot,    // The voters restart, and so start a branch.
  kMemorySnapshot,  // They continue the snapshot's branch.
};

// The product's metadata service on one linearizable store, at the address of every voter of one
// group. A crash stands for a failover: it keeps the committed transactions, loses the failure
// detector, and leaves the callers of running transactions without an answer. Half of the crashes
// start a branch, as the restart of a voter does.
class MetaServer final : public Process, private ReplicatedStore {
 public:
  MetaServer(World& world, GroupId group)
      : Process(world.timeline),
        world_(world),
        group_(group),
        voters_(world.config.ListMetas(group)) {}

  GroupId group() const { return group_; }
  bool has_rolled_back() const { return has_rolled_back_; }
  // Stores the identity and, in the root, the slot map. A single group needs neither.
  void InitializeStore();

  struct Snapshot {
    std::shared_ptr<const MemoryKeyValueStore> store;
    uint64_t index = 0;
  };

  Snapshot GetSnapshot() const { return {.store = store_, .index = index_}; }
  // Crashes, and continues from `snapshot` after `downtime`.
  void RollBack(const Snapshot& snapshot, RollbackKind kind, Duration downtime);

  const MemoryKeyValueStore& store() const { return *store_; }
  metadata::Reader state() const { return metadata::Reader(*store_); }

  // Runs a transaction at once, without the network.
  template <typename Request>
  absl::StatusOr<MetaResponseOf<Request>> RunRequest(const Request& request) {
    ASSIGN_OR_RETURN(const std::string response, RunMessage(request));
    return metadata::ParseRecord<MetaResponseOf<Request>>(response);
  }

 private:
  void OnStart() override { Spawn(World::FailOnReturn(RunAfterDowntime())); }
  Task<absl::Status> RunAfterDowntime();
  Duration GetQuarantineDuration() const;
  absl::StatusOr<std::string> RunMessage(const google::protobuf::Message& request);
  Task<absl::StatusOr<proto::MetaResponse>> HandleRequest(MetaService& service,
                                                          proto::MetaRequest request);
  // Runs a commit whose caller has had an error, before or after its retry.
  Task<void> RunLateCommit(MetaService& service, proto::MetaRequest request);
  absl::Status ApplyTransaction(const TransactionFunction& function);

  Task<absl::Status> Run() override;
  Task<absl::Status> Execute(TransactionFunction function, TransactionOptions options) override;
  Task<absl::StatusOr<ReadSnapshot>> GetLinearizableSnapshot() override { co_return store_; }
  ReadSnapshot GetLocalSnapshot() override { return store_; }
  proto::HistoryMark GetHistoryMark() override;
  Task<absl::StatusOr<bool>> FreezeIfLost(const proto::HistoryMark& mark) override;
  void NoteWitnessedMark(const proto::HistoryMark& /*mark*/) override {}
  std::optional<WriterInfo> GetWriter() const override {
    return WriterInfo{.name = voters_.front().name, .term = crash_count(), .is_local = true};
  }
  bool IsReady() const override { return true; }

  World& world_;
  const GroupId group_;
  const std::vector<ProcessConfig> voters_;
  bool has_rolled_back_ = false;
  // Each transaction that writes makes a new one.
  std::shared_ptr<MemoryKeyValueStore> store_ = std::make_shared<MemoryKeyValueStore>();
  uint64_t index_ = 0;  // Of the last transaction that wrote.
  TimePoint downtime_end_;
};

}  // namespace stripeline::simulation
