#include "tests/simulation/faults.h"

#include <algorithm>

#include "tests/simulation/archiver.h"
#include "tests/simulation/gateway.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {
namespace {

constexpr Duration kFirstFaultTime = 1s;
constexpr Duration kMaxFaultDuration = 8s;
constexpr size_t kMaxFaultCount = 12;

template <typename Range>
auto& DrawElement(World& world, Range& range) {
  return range[world.timeline.random().DrawIndex(range.size())];
}

Process& DrawProcess(World& world) {
  const double draw = world.timeline.random().DrawFraction();
  if (draw < 0.15) return world.root();
  if (draw < 0.35) return *DrawElement(world, world.archivers);
  if (draw < 0.45) return *DrawElement(world, world.gateways);
  if (draw < 0.65 && world.group_count > 1) {
    world.Count("fault_outside_root");
    return *world.metas[1 + world.timeline.random().DrawIndex(world.group_count - 1)];
  }
  return *DrawElement(world, world.nodes);
}

Duration DrawFaultDuration(World& world) {
  const Duration maximum = world.timeline.DrawChance(0.5) ? 500ms : kMaxFaultDuration;
  return std::min(world.timeline.DrawDuration({}, maximum),
                  world.fault_end_time - world.timeline.now());
}

void CrashFor(World& world, Process& process, Duration duration) {
  process.Crash();
  world.timeline.Schedule(duration, [&process] { process.Restart(); });
}

void InjectPowerLoss(World& world) {
  const bool is_whole_cluster = world.timeline.DrawChance(0.3);
  world.Count(is_whole_cluster ? "fault_cluster_power_loss" : "fault_rack_power_loss");
  const size_t rack = world.timeline.random().DrawIndex(world.topology.rack_count());
  for (NodeId node = 0; node < world.nodes.size(); ++node) {
    if (!is_whole_cluster && world.topology.rack_of(node) != rack) continue;
    CrashFor(world, *world.nodes[node], DrawFaultDuration(world));
  }
  if (!is_whole_cluster) return;
  for (const auto& meta : world.metas) CrashFor(world, *meta, DrawFaultDuration(world));
  for (const auto& archiver : world.archivers) CrashFor(world, *archiver, DrawFaultDuration(world));
}

// Restarts the node with `files` on its disk.
void ReplaceDisk(World& world, NodeId node_id, const Disk::Files& files) {
  Node& node = *world.nodes[node_id];
  CrashFor(world, node, DrawFaultDuration(world));
  for (const auto& [copy_id, file] : node.disk().files()) {
    if (files.contains(copy_id) && files.at(copy_id).payload == file.payload) continue;
    world.invariants->RecordDestroyedCopy(node_id, copy_id, true);
  }
  node.disk().Replace(files);
}

// Restores `snapshot`. A block of the product is many appends long, so a snapshot can also hold the
// start of a copy that is written here in one.
void RollBackDisk(World& world, NodeId node_id, Disk::Files snapshot) {
  for (const auto& [copy_id, file] : world.nodes[node_id]->disk().files()) {
    const auto copy = world.GetIdOwner(copy_id).state().FindCopy(node_id, copy_id);
    if (!copy || copy->state() != proto::COPY_PENDING || world.timeline.DrawChance(0.5)) continue;
    snapshot.try_emplace(copy_id,
                         Disk::File{.block_id = file.block_id,
                                    .payload = file.payload.substr(0, file.payload.size() / 2),
                                    .is_corrupt = file.is_corrupt});
  }
  ReplaceDisk(world, node_id, snapshot);
}

void InjectDiskFault(World& world, NodeId node_id) {
  Disk& disk = world.nodes[node_id]->disk();
  switch (world.timeline.random().DrawIndex(3)) {
    case 0:
      world.Count("fault_wipe");
      return ReplaceDisk(world, node_id, {});
    case 1:
      world.Count("fault_rollback");
      return world.timeline.Schedule(
          DrawFaultDuration(world),
          [&world, node_id, files = disk.synced_files()] { RollBackDisk(world, node_id, files); });
    default:
      world.Count("fault_corruption");
      for (const auto& [copy_id, file] : disk.files()) {
        if (world.timeline.DrawChance(0.5)) continue;
        disk.Corrupt(copy_id);
        world.invariants->RecordDestroyedCopy(node_id, copy_id, false);
      }
  }
}

void StartDrain(World& world, NodeId node) {
  world.Count("drain");
  proto::SetNodeModeRequest request;
  request.set_node_id(node);
  request.set_mode(proto::NODE_DRAINING);
  world.root().RunRequest(request).IgnoreError();
}

// Each kind of message fault is off in half of the schedules, so that the others get far.
void ScheduleMessageFaults(World& world) {
  const auto draw_probability = [&](double maximum) {
    const double fraction = world.timeline.random().DrawFraction();
    return world.timeline.DrawChance(0.5) ? maximum * fraction * fraction : 0;
  };
  const NetworkFaults faults{.loss = draw_probability(0.03),
                             .duplication = draw_probability(0.1),
                             .long_delay = draw_probability(0.03)};
  world.bit_flip_probability = draw_probability(0.03);
  world.timeline.Schedule(kFirstFaultTime, [faults] { GetNetwork().faults = faults; });
  world.timeline.Schedule(world.fault_end_time - world.timeline.now(), [&world] {
    GetNetwork().faults = {};
    world.bit_flip_probability = 0;
  });
}

}  // namespace

void InjectProcessFault(World& world, Process& process) {
  const Duration duration = DrawFaultDuration(world);
  const TimePoint end_time = world.timeline.now() + duration;
  switch (world.timeline.random().DrawIndex(5)) {
    case 0:
    case 1:
      world.Count("fault_crash");
      return CrashFor(world, process, duration);
    case 2:
      world.Count("fault_pause");
      return process.Pause(duration);
    case 3:
      process.cannot_receive_until = end_time;
      [[fallthrough]];
    default:
      world.Count("fault_partition");
      process.cannot_send_until = end_time;
  }
}

void ScheduleFaults(World& world) {
  ScheduleMessageFaults(world);
  SeededRandom& random = world.timeline.random();
  const auto draw_node = [&] { return static_cast<NodeId>(random.DrawIndex(world.nodes.size())); };
  const std::array failing_disks = {draw_node(), draw_node()};
  const NodeId drained_node = draw_node();
  for (size_t count = 1 + random.DrawIndex(kMaxFaultCount); count > 0; --count) {
    const double draw = random.DrawFraction();
    const NodeId failing_disk = DrawElement(world, failing_disks);
    const auto inject = [&world, draw, failing_disk, drained_node] {
      if (draw < 0.6) return InjectProcessFault(world, DrawProcess(world));
      if (draw < 0.88) return InjectDiskFault(world, failing_disk);
      if (draw < 0.96) return InjectPowerLoss(world);
      StartDrain(world, drained_node);
    };
    world.timeline.Schedule(
        world.timeline.DrawDuration(kFirstFaultTime, world.fault_end_time - world.timeline.now()),
        inject);
  }
}

}  // namespace stripeline::simulation
