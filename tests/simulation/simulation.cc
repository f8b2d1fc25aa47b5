#include "tests/simulation/simulation.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/units.h"
#include "metadata/slots.h"
#include "net/rpc_status.h"
#include "proto/archiver.pb.h"
#include "proto/slot_records.pb.h"
#include "tests/simulation/archiver.h"
#include "tests/simulation/faults.h"
#include "tests/simulation/gateway.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/lease_invariants.h"
#include "tests/simulation/lifecycle_client.h"
#include "tests/simulation/lifecycle_invariants.h"
#include "tests/simulation/loss_invariant.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/move_invariants.h"
#include "tests/simulation/moves.h"
#include "tests/simulation/namespace_invariants.h"
#include "tests/simulation/node.h"
#include "tests/simulation/operator.h"
#include "tests/simulation/rollbacks.h"
#include "tests/support/metadata_checker.h"

namespace stripeline::simulation {
namespace {

constexpr int kArchiverCount = 2;
constexpr int kGatewayCount = 2;
constexpr Duration kMinFaultPhase = 6s;
constexpr Duration kMaxFaultPhase = 20s;
// Added to the fault phase of a schedule with rollbacks.
constexpr Duration kRollbackPhase = 22s;
// Added to that of a schedule with moves, and to its quarantine after a rollback.
constexpr Duration kMovePhase = 20s;
// Short, so that unknown files are deleted within a schedule.
constexpr Duration kShortQuarantine = 2s;
// Outlasts the faults and the operator's fsck after them.
constexpr Duration kRollbackQuarantine = 70s;
// No message is delayed for longer.
constexpr Duration kMaxMessageDelay = 4s;
constexpr Duration kConvergenceTimeout = 180s;

World* instance = nullptr;

// Six or seven racks of three nodes, one of them behind a slow uplink.
Topology DrawTopology(SeededRandom& random) {
  const RackGroup fast{.count = 5 + static_cast<int>(random.DrawIndex(2)),
                       .nodes_per_rack = 3,
                       .node_rate = 1000 * kBytesPerMegabit,
                       .uplink_rate = 20 * kBytesPerMegabit};
  RackGroup slow = fast;
  slow.count = 1;
  slow.uplink_rate /= 4;
  return *BuildTopology({fast, slow});
}

ClusterConfig DrawConfig(const Topology& topology, GroupId group_count, SeededRandom& random) {
  constexpr std::array kPlacements = {"three-rack", "two-rack", "copyset", "any-node"};
  std::string text = absl::StrFormat(R"(
      cluster = {placement = "%s", pack_objects = %s, max_block_size = "32KiB"}
      maintenance = {repair_delay = "4s", scrub_interval = "10s", compaction_interval = "2s"}
      )",
                                     kPlacements[random.DrawIndex(kPlacements.size())],
                                     random.DrawIndex(4) > 0 ? "true" : "false");
  int port = 1000;
  const auto add_process = [&](const char* table, const std::string& name) {
    port += kPortsPerProcess;
    absl::StrAppendFormat(&text, "[[%s]]\nname = '%s'\nhost = 'localhost'\nport = %d\n", table,
                          name, port);
  };
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    absl::StrAppendFormat(&text, "[[racks]]\nname = '%s'\nuplink = '%gMbit/s'\n",
                          topology.rack(rack).name,
                          topology.rack(rack).uplink_rate / kBytesPerMegabit);
  }
  for (NodeId node_id = 0; node_id < topology.node_count(); ++node_id) {
    const NodeSpec& node = topology.node(node_id);
    add_process("nodes", node.name);
    absl::StrAppendFormat(&text, "rack = '%s'\nlink = '%gMbit/s'\n", topology.rack(node.rack).name,
                          node.link_rate / kBytesPerMegabit);
  }
  for (GroupId index = 0; index < group_count * kMetaVoterCount; ++index) {
    add_process("metas", absl::StrCat("meta", index));
    absl::StrAppend(&text, "group = ", index / kMetaVoterCount, "\n");
  }
  for (int index = 0; index < kArchiverCount; ++index)
    add_process("archivers", absl::StrCat("archiver", index));
  for (int index = 0; index < kGatewayCount; ++index)
    add_process("gateways", absl::StrCat("gateway", index));
  return ParseClusterConfig(text, "/nonexistent/stripeline.toml").value();
}

std::vector<Process*> ListProcesses(const World& world) {
  std::vector<Process*> processes;
  processes.reserve(world.metas.size());
  for (const auto& meta : world.metas) processes.push_back(meta.get());
  processes.push_back(world.cluster_operator.get());
  for (const auto& node : world.nodes) processes.push_back(node.get());
  for (const auto& archiver : world.archivers) processes.push_back(archiver.get());
  for (const auto& gateway : world.gateways) processes.push_back(gateway.get());
  return processes;
}

void RecordCall(World& world, const google::protobuf::Message& request,
                const absl::Status& status) {
  const auto* envelope = dynamic_cast<const proto::MetaRequest*>(&request);
  const std::string method =
      envelope != nullptr ? envelope->method() : request.GetDescriptor()->name();
  if (status.ok()) world.Count(method);
  if (IsRetryable(status) && method == proto::CommitStripesRequest::descriptor()->name())
    world.Count("commit_unanswered");
  if (!absl::IsUnavailable(status) || method != proto::GetJobStatusRequest::descriptor()->name())
    return;
  for (size_t index = 0; index < world.archivers.size(); ++index) {
    if (world.archivers[index].get() == world.timeline.current_process())
      world.lease_invariants->RecordFailedProbe(world.config.archivers[index].address.port);
  }
}

void StartCluster(World& world) {
  if (world.group_count > 1) {
    for (const auto& meta : world.metas) meta->InitializeStore();
  }
  // Registering in order gives each node its index as its ID.
  for (const auto& node : world.nodes)
    STRIPELINE_CHECK(world.root().RunRequest(node->MakeRegistration()).ok());
  proto::CreateBucketRequest bucket;
  bucket.set_bucket(kBucket);
  STRIPELINE_CHECK(world.root().RunRequest(bucket).ok());
  if (world.lifecycle_invariants) CreateLifecycleBucket(world);
  GetNetwork().on_call_end = std::bind_front(RecordCall, std::ref(world));
  for (Process* process : ListProcesses(world)) process->Restart();
}

void RunUntilConverged(World& world) {
  const TimePoint deadline = world.fault_end_time + kConvergenceTimeout +
                             (world.has_rollbacks ? 2 * world.quarantine_duration : 0s);
  while (world.outcome.violation.empty()) {
    world.timeline.RunUntil(world.timeline.now() + 1s);
    if (world.timeline.now() < world.fault_end_time + kMaxMessageDelay) continue;
    std::string unfinished_work;
    if (world.cluster_operator->has_recovery_work()) {
      unfinished_work = "fsck does not pass";
    } else if (world.has_moves) {
      unfinished_work = world.move_invariants->FindUnfinishedWork();
    }
    if (unfinished_work.empty()) {
      unfinished_work =
          world.invariants->FindUnfinishedWork(/*is_last_check=*/world.timeline.now() >= deadline);
    }
    if (unfinished_work.empty()) return;
    if (world.timeline.now() < deadline) continue;
    world.Fail("no convergence: " + unfinished_work);
  }
}

void ReadAllObjects(World& world) {
  for (const auto& gateway : world.gateways) gateway->StartFinalReads();
  while (world.outcome.violation.empty() &&
         world.outcome.event_counts["final_read_pass"] < kGatewayCount) {
    world.timeline.RunUntil(world.timeline.now() + 1s);
  }
}

}  // namespace

World::World(uint64_t seed, const ScheduleOptions& options)
    : group_count(options.group_count),
      bug(options.bug),
      has_rollbacks(options.has_rollbacks),
      has_moves(options.has_moves),
      quarantine_duration(has_rollbacks ? kRollbackQuarantine + (has_moves ? kMovePhase : 0s)
                                        : kShortQuarantine),
      timeline(seed),
      topology(DrawTopology(timeline.random())),
      config(DrawConfig(topology, group_count, timeline.random())),
      fault_end_time(timeline.now() + timeline.DrawDuration(kMinFaultPhase, kMaxFaultPhase) +
                     (has_rollbacks ? kRollbackPhase : 0s) + (has_moves ? kMovePhase : 0s)),
      invariants(std::make_unique<Invariants>(*this)),
      lease_invariants(std::make_unique<LeaseInvariants>(*this)),
      loss_invariant(std::make_unique<LossInvariant>(*this)),
      move_invariants(std::make_unique<MoveInvariants>(*this)),
      namespace_invariants(std::make_unique<NamespaceInvariants>(*this)),
      cluster_operator(std::make_unique<Operator>(*this)) {
  instance = this;
  if (options.has_lifecycle) lifecycle_invariants = std::make_unique<LifecycleInvariants>(*this);
  // As if the operator had set repair_share, which then caps every flow of maintenance.
  if (seed % 2 == 1) config.urgent_repair_share = config.repair_share;
  for (GroupId group = 0; group < group_count; ++group) {
    metas.push_back(std::make_unique<MetaServer>(*this, group));
  }
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    nodes.push_back(std::make_unique<Node>(*this, node));
  }
  for (int index = 0; index < kArchiverCount; ++index) {
    archivers.push_back(std::make_unique<Archiver>(*this, index));
  }
  for (int index = 0; index < kGatewayCount; ++index) {
    gateways.push_back(std::make_unique<Gateway>(*this, index));
  }
}

World::~World() = default;

World& World::GetInstance() { return *instance; }

MetaServer& World::GetKeyOwner(std::string_view bucket, std::string_view key) const {
  const SlotIndex slot = GetKeySlot(bucket, key);
  if (!has_moves) return *metas[slot % group_count];
  MetaServer* source = &root();
  for (const auto& meta : metas) {
    const metadata::Reader state = meta->state();
    if (state.Contains(metadata::kOwnedSlotsKey) && state.OwnsKey(bucket, key)) return *meta;
    const auto move = state.GetOrDefault<proto::OutgoingMove>(metadata::kOutgoingMoveKey);
    if (!SlotSet(move.slots()).Contains(slot)) continue;
    // An earlier source may have yet to learn that its move is complete.
    const std::string finished_key =
        metadata::MakeKey(metadata::Table::kFinishedImport, move.move_id());
    const auto result =
        metas[move.destination_group()]->state().GetOrDefault<proto::ImportNamesResponse>(
            finished_key);
    if (result.state() != proto::ImportNamesResponse::COMPLETE) source = meta.get();
  }
  return *source;
}

Task<void> World::FailOnReturn(Task<absl::Status> task) {
  const absl::Status status = co_await std::move(task);
  // The coroutines that it spawned now refer to destroyed objects.
  spdlog::critical("a process has exited: {}", status.ToString());
  std::abort();
}

void World::Fail(const std::string& violation) {
  if (!outcome.violation.empty()) return;
  outcome.violation =
      absl::StrFormat("%s (at %.3f s)", violation, ToSeconds(timeline.now().time_since_epoch()));
}

Outcome RunSchedule(uint64_t seed, const ScheduleOptions& options) {
  // Never destroyed, like the roles in it.
  World& world = *new World(seed, options);
  StartCluster(world);
  ScheduleFaults(world);
  if (world.has_rollbacks) ScheduleRollbacks(world);
  if (world.has_moves) ScheduleMoves(world);
  RunUntilConverged(world);
  ReadAllObjects(world);
  // A rollback loses releases that another group has sent, and so leaves unused bytes.
  metadata::OtherGroups others{.allows_unused_bytes = world.has_moves && world.has_rollbacks};
  for (const auto& meta : world.metas) others.stores.push_back(&meta->store());
  for (const auto& meta : world.metas) {
    const std::string inconsistency =
        metadata::ConsistencyChecker(meta->store(), others).FindInconsistency();
    if (!inconsistency.empty()) world.Fail("inconsistent metadata: " + inconsistency);
  }
  world.namespace_invariants->CheckObjectsHaveBucket();
  world.outcome.trace_hash = world.timeline.trace_hash();
  world.outcome.event_counts["simulated_s"] =
      static_cast<uint64_t>(ToSeconds(world.timeline.now().time_since_epoch()));
  return world.outcome;
}

}  // namespace stripeline::simulation
