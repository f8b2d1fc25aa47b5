// A node's life cycle and its calls other than tasks.

#include "tests/simulation/node.h"

#include "tests/simulation/archiver.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/meta_server.h"

namespace stripeline::simulation {

proto::RegisterNodeRequest Node::MakeRegistration() const {
  const NodeSpec& node = world_.topology.node(id_);
  const RackSpec& rack = world_.topology.rack(node.rack);
  proto::RegisterNodeRequest request;
  proto::NodeDeclaration& declaration = *request.mutable_declaration();
  declaration.set_name(node.name);
  declaration.set_rack_name(rack.name);
  declaration.set_host("simulated");
  declaration.set_link_bytes_per_second(node.link_rate);
  declaration.set_uplink_bytes_per_second(rack.uplink_rate);
  declaration.set_link_share(rack.link_share);
  declaration.set_placement_weight(1);
  return request;
}

void Node::OnStart() { Spawn(Register()); }

void Node::OnCrash() {
  if (timeline().DrawChance(0.7)) {
    disk_.LosePower(timeline());
  } else {
    disk_.Sync();  // A starting node syncs what it finds.
  }
  incarnation_ = 0;
  leader_index_.reset();
  grants_.ApplyRenewal({}, now(), {});
  tasks_.clear();
  running_task_ids_.clear();
  deleted_copy_ids_.clear();
}

Coroutine<> Node::Register() {
  const auto response = co_await world_.meta->CallUntilAnswered(*this, MakeRegistration());
  if (!response.ok()) {
    world_.Fail(response.status().ToString());
    co_return;
  }
  incarnation_ = response->node().incarnation();
  Spawn(SendHeartbeats());
  Spawn(RenewLeases());
  Spawn(ReconcileForever());
}

Coroutine<> Node::SendHeartbeats() {
  proto::NodeHeartbeatRequest request;
  request.set_node_id(id_);
  request.mutable_load()->set_free_bytes(uint64_t{1} << 30U);
  while (true) {
    const auto response = co_await world_.meta->Call(*this, request, 1s);
    if (response.ok() && response->archiver().epoch() != 0) {
      leader_index_ = response->archiver().port();
    }
    co_await Sleep(leader_index_ ? 1s : 200ms);
  }
}

Coroutine<> Node::RenewLeases() {
  for (;; co_await Sleep(500ms)) {
    if (!leader_index_) continue;
    const TimePoint requested_at = now();
    proto::RenewLeaseRequest request;
    request.set_node_id(id_);
    request.set_incarnation(incarnation_);
    request.set_epoch(grants_.GetLease(requested_at).epoch);
    request.set_session(grants_.GetLease(requested_at).session);
    Archiver& leader = *world_.archivers[*leader_index_];
    const auto response = co_await world_.network.Call(
        *this, leader, 500ms, [&leader, request] { return leader.RenewLease(request); });
    if (!response.ok()) continue;
    // Tasks end with their lease, even if a late reply renews the same session.
    for (const uint64_t task_id : std::set(running_task_ids_)) CanContinue(GetTask(task_id));
    grants_.ApplyRenewal({.epoch = response->epoch(), .session = response->session()}, requested_at,
                         std::chrono::milliseconds(response->duration_ms()));
    for (const uint64_t task_id : running_task_ids_) {
      if (Task& task = GetTask(task_id); HoldsLease(task)) task.lease_expiry = grants_.expiry();
    }
  }
}

Coroutine<> Node::ReconcileForever() {
  while (true) {
    const absl::Status status = co_await Reconcile();
    if (absl::IsFailedPrecondition(status)) {
      // A delayed registration of an earlier process has overtaken this one's.
      timeline().Schedule({}, [this] {
        Crash();
        Restart();
      });
      co_return;
    }
    if (status.ok()) co_await SleepBetween(3s, 8s);
  }
}

Coroutine<absl::Status> Node::Reconcile() {
  std::set<std::string> unknown_ids;
  for (const auto& [copy_id, file] : disk_.files()) unknown_ids.insert(copy_id);
  proto::ListNodeCopiesRequest listing;
  listing.set_node_id(id_);
  CO_ASSIGN_OR_RETURN(const auto index, co_await world_.meta->Call(*this, listing));
  proto::ReconcileNodeRequest request;
  request.set_node_id(id_);
  request.set_incarnation(incarnation_);
  request.set_finished(true);
  for (const proto::CopyRecord& copy : index.copies()) {
    unknown_ids.erase(copy.copy_id());
    if (copy.state() == proto::COPY_PENDING) {
      if (disk_.synced_files().contains(copy.copy_id())) {
        request.add_present_pending_copy_ids(copy.copy_id());
      }
    } else if (!disk_.files().contains(copy.copy_id())) {
      request.add_missing_copy_ids(copy.copy_id());
    }
  }
  request.mutable_unknown_copy_ids()->Add(unknown_ids.begin(), unknown_ids.end());
  co_return (co_await world_.meta->Call(*this, request)).status();
}

Coroutine<absl::Status> Node::StoreCopy(std::string copy_id, std::string payload) {
  if (deleted_copy_ids_.contains(copy_id)) co_return absl::FailedPreconditionError("deleted");
  disk_.Write(copy_id, std::move(payload));
  if (world_.bug == PlantedBug::kAcknowledgeBeforeSync) co_return absl::OkStatus();
  co_await SleepBetween(1ms, 40ms);
  disk_.Sync();
  co_return absl::OkStatus();
}

const std::string* Node::ReadCopy(const std::string& copy_id) const {
  const auto file = disk_.files().find(copy_id);
  return file == disk_.files().end() || file->second.is_corrupt ? nullptr : &file->second.payload;
}

Coroutine<absl::StatusOr<uint64_t>> Node::WritePiece(std::string copy_id, std::string payload) {
  if (incarnation_ == 0) co_return absl::UnavailableError("not registered");
  CO_RETURN_IF_ERROR(co_await StoreCopy(std::move(copy_id), std::move(payload)));
  co_return incarnation_;
}

Coroutine<absl::StatusOr<uint64_t>> Node::DeleteCopies(std::vector<std::string> copy_ids) {
  for (const std::string& copy_id : copy_ids) {
    world_.invariants->CheckDeletion(id_, copy_id);
    deleted_copy_ids_.insert(copy_id);
    disk_.Remove(copy_id);
  }
  co_await SleepBetween(1ms, 40ms);
  disk_.Sync();
  co_return incarnation_;
}

}  // namespace stripeline::simulation
