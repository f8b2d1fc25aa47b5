#include "tests/simulation/rollbacks.h"

#include "node/heartbeat_history.h"
#include "tests/simulation/archiver.h"
#include "tests/simulation/gateway.h"
#include "tests/simulation/loss_invariant.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {
namespace {

// The product assumes that no rollback is faster than a gap of heartbeats.
constexpr Duration kDowntime = HeartbeatHistory::kMaxGap + 500ms;
constexpr Duration kMaxRestartDelay = 3s;
constexpr size_t kMaxMoveStepCount = 20;
constexpr Duration kMaxMoveStepDelay = 25s;

void CrashFor(World& world, Process& process) {
  process.Crash();
  const Duration delay = world.timeline.DrawDuration(kDowntime - 1s, kDowntime + kMaxRestartDelay);
  world.timeline.Schedule(delay, [&process] { process.Restart(); });
}

// Restarts every process that could reveal the rollback. With `keeps_one_mark`, one node still has
// its mark, and returns late.
void EraseMarks(World& world, bool keeps_one_mark) {
  const size_t witness = world.timeline.random().DrawIndex(world.nodes.size());
  for (size_t index = 0; index < world.nodes.size(); ++index) {
    Node& node = *world.nodes[index];
    CrashFor(world, node);
    if (keeps_one_mark && index == witness) {
      node.cannot_send_until = world.fault_end_time;
    } else {
      node.EraseHistoryMark();
    }
  }
  for (const auto& archiver : world.archivers) CrashFor(world, *archiver);
  for (const auto& gateway : world.gateways) CrashFor(world, *gateway);
}

// Of the groups that go back in time together.
using Snapshots = std::map<GroupId, MetaServer::Snapshot>;

// Returns the current state of the same groups.
Snapshots RenewSnapshots(const World& world, Snapshots snapshots) {
  for (auto& [group, snapshot] : snapshots) snapshot = world.metas[group]->GetSnapshot();
  return snapshots;
}

// Takes one group or, as a snapshot of a whole site does, all of them.
Snapshots DrawSnapshots(World& world) {
  Snapshots snapshots;
  if (world.group_count > 1 && world.timeline.DrawChance(0.75)) {
    snapshots[world.timeline.random().DrawIndex(world.group_count)];
    world.Count(snapshots.contains(kRootGroup) ? "rollback_of_root" : "rollback_outside_root");
  } else {
    for (const auto& meta : world.metas) snapshots[meta->group()];
    world.Count("rollback_of_all_groups");
  }
  return RenewSnapshots(world, std::move(snapshots));
}

void RollBack(World& world, const Snapshots& snapshots, RollbackKind kind) {
  if (!world.first_rollback_time) world.first_rollback_time = world.timeline.now();
  for (const auto& [group, snapshot] : snapshots)
    world.metas[group]->RollBack(snapshot, kind, kDowntime);
  const bool is_restore = kind == RollbackKind::kRestore;
  const bool keeps_marks = is_restore || world.timeline.DrawChance(0.4);
  for (const auto& [group, snapshot] : snapshots) {
    // The nodes' heartbeats carry only the root's mark.
    const bool is_detected = is_restore || (keeps_marks && group == kRootGroup);
    world.loss_invariant->RecordRollback(*world.metas[group], is_detected);
  }
  if (keeps_marks) {
    world.Count(is_restore ? "restore" : "rollback_with_marks");
  } else {
    world.Count("rollback_without_marks");
    EraseMarks(world, /*keeps_one_mark=*/world.timeline.DrawChance(0.25));
  }
}

void StartRollbacks(World& world, const Snapshots& snapshot) {
  const Snapshots latest = RenewSnapshots(world, snapshot);
  RollBack(world, snapshot, static_cast<RollbackKind>(world.timeline.random().DrawIndex(3)));
  if (!world.timeline.DrawChance(0.4)) return;
  const bool is_later = world.timeline.DrawChance(0.7);
  world.timeline.Schedule(
      world.timeline.DrawDuration(kDowntime, world.fault_end_time - world.timeline.now()),
      [&world, is_later, backup = is_later ? latest : snapshot] {
        world.Count(is_later ? "restore_of_later_backup" : "restore_of_same_backup");
        RollBack(world, backup, RollbackKind::kRestore);
      });
}

// Takes snapshots now, and goes back to them later.
void TakeSnapshots(World& world) {
  const Duration delay = world.timeline.DrawDuration({}, world.timeline.DrawChance(0.3) ? 1s : 10s);
  world.timeline.Schedule(
      delay, [&world, snapshot = DrawSnapshots(world)] { StartRollbacks(world, snapshot); });
}

void ScheduleRollbackToMoveStep(World& world) {
  const auto skip_count =
      std::make_shared<int>(world.timeline.random().DrawIndex(kMaxMoveStepCount));
  world.on_move_step = [&world, skip_count] {
    if ((*skip_count)-- == 0) TakeSnapshots(world);
  };
  world.timeline.Schedule(kMaxMoveStepDelay, [&world, skip_count] {
    if (std::exchange(*skip_count, -1) >= 0) TakeSnapshots(world);
  });
}

}  // namespace

void ScheduleRollbacks(World& world) {
  Timeline& timeline = world.timeline;
  if (world.has_moves && timeline.DrawChance(0.75)) return ScheduleRollbackToMoveStep(world);
  // Most writes are open in the first seconds.
  const Duration snapshot_delay = timeline.DrawDuration(100ms, timeline.DrawChance(0.5) ? 3s : 12s);
  timeline.Schedule(snapshot_delay, [&world] { TakeSnapshots(world); });
}

}  // namespace stripeline::simulation
