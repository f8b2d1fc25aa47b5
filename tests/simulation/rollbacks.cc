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

void RollBack(World& world, const MetaServer::Snapshot& snapshot, RollbackKind kind) {
  if (!world.first_rollback_time) world.first_rollback_time = world.timeline.now();
  world.meta->RollBack(snapshot, kind, kDowntime);
  const bool is_detected = kind == RollbackKind::kRestore || world.timeline.DrawChance(0.4);
  world.loss_invariant->RecordRollback(world.meta->state(), is_detected);
  if (is_detected) {
    world.Count(kind == RollbackKind::kRestore ? "restore" : "rollback_with_marks");
  } else {
    world.Count("rollback_without_marks");
    EraseMarks(world, /*keeps_one_mark=*/world.timeline.DrawChance(0.25));
  }
}

void StartRollbacks(World& world, const MetaServer::Snapshot& snapshot) {
  const MetaServer::Snapshot latest = world.meta->GetSnapshot();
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

}  // namespace

void ScheduleRollbacks(World& world) {
  Timeline& timeline = world.timeline;
  // Most writes are open in the first seconds.
  const Duration snapshot_delay = timeline.DrawDuration(100ms, timeline.DrawChance(0.5) ? 3s : 12s);
  timeline.Schedule(snapshot_delay, [&world] {
    const Duration delay =
        world.timeline.DrawDuration({}, world.timeline.DrawChance(0.3) ? 1s : 10s);
    world.timeline.Schedule(
        delay, [&world, snapshot = world.meta->GetSnapshot()] { StartRollbacks(world, snapshot); });
  });
}

}  // namespace stripeline::simulation
