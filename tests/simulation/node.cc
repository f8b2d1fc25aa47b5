// A node's life cycle and its calls other than tasks and deletes.

#include "tests/simulation/node.h"

#include <deque>

#include "coding/checksum.h"
#include "coding/range_checksum.h"
#include "leases/lease_timing.h"
#include "proto/archiver.pb.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/lease_invariants.h"
#include "tests/simulation/meta_server.h"

namespace stripeline::simulation {

proto::RegisterNodeRequest Node::MakeRegistration() const {
  const NodeSpec& node = world_.topology.node(id_);
  const RackSpec& rack = world_.topology.rack(node.rack);
  proto::RegisterNodeRequest request;
  proto::NodeDeclaration& declaration = *request.mutable_declaration();
  declaration.set_name(node.name);
  declaration.set_rack_name(rack.name);
  declaration.set_host(world_.config.nodes[id_].address.host);
  declaration.set_port(world_.config.nodes[id_].address.port);
  declaration.set_link_bytes_per_second(node.link_rate);
  declaration.set_uplink_bytes_per_second(rack.uplink_rate);
  declaration.set_link_share(rack.link_share);
  declaration.set_placement_weight(1);
  // A wipe or a rollback keeps the disk's identity, so only the reconcile notices it.
  proto::FoundDisk& disk = *request.add_disks();
  disk.set_path("/disk");
  disk.set_disk_id(disk_id_.ToBytes());
  if (const auto record = world_.root().state().GetNode(id_); record.ok()) {
    disk.set_cluster_id(
        world_.root().state().Get<proto::ClusterRecord>(metadata::kClusterKey).cluster_id());
    disk.set_node_id(id_);
    disk.set_incarnation(record->incarnation());
  }
  return request;
}

void Node::OnStart() {
  certificate_name = world_.config.nodes[id_].name;
  Spawn(World::FailOnReturn(Run()));
}

void Node::OnCrash() {
  if (timeline().DrawChance(0.7)) {
    disk_.LosePower(timeline());
  } else {
    disk_.Sync();  // A starting node syncs what it finds.
  }
  incarnation_ = 0;
  latest_epoch_ = 0;
  leader_address_.reset();
  open_copy_ids_.clear();
  grants_.ApplyRenewal({}, now(), {}, now());
  tasks_.clear();
  running_task_ids_.clear();
  deleted_copy_ids_.clear();
}

Task<absl::Status> Node::Run() {
  MetaGroups meta(executor(), nullptr, world_.config);
  meta_ = &meta;
  meta.root().ResumeFromMark(stored_mark_, [] {});
  heartbeats_.emplace();
  while (incarnation_ == 0) {
    const auto response = co_await meta.Call(MakeRegistration());
    if (!response.ok()) continue;
    incarnation_ = response->node().incarnation();
    disk_generation_ = response->node().disks(0).generation();
  }
  std::deque<RpcServer> servers;
  for (const int offset : {0, kArchivalPortOffset, kRepairPortOffset}) {
    RpcServer& server = servers.emplace_back(executor(), nullptr);
    RegisterHandlers(
        server, offset == kArchivalPortOffset ? TrafficClass::kArchival : TrafficClass::kRepair);
    CO_RETURN_IF_ERROR(
        server.Listen(world_.config.nodes[id_].address.WithPortOffset(offset)).status());
  }
  Spawn(SendHeartbeats());
  Spawn(RenewLeases());
  for (GroupId group = 1; group < world_.group_count; ++group) Spawn(ReconcileForever(group));
  co_await ReconcileForever(kRootGroup);
  co_return absl::OkStatus();
}

void Node::RegisterHandlers(RpcServer& server, TrafficClass traffic_class) {
  server.Register<proto::AppendPieceRequest>(std::bind_front(&Node::AppendPiece, this));
  server.Register<proto::ReadPieceRequest>(std::bind_front(&Node::ReadPiece, this));
  server.Register<proto::DeleteCopiesRequest>(std::bind_front(&Node::DeleteCopies, this));
  server.Register<proto::WritePieceRequest>(std::bind_front(&Node::WritePiece, this));
  server.Register<proto::ListPiecesRequest>(std::bind_front(&Node::ListPieces, this));
  server.Register<proto::GetFileDigestsRequest>(std::bind_front(&Node::GetFileDigests, this));
  server.Register<proto::AdoptFilesRequest>(std::bind_front(&Node::AdoptFiles, this));
  server.Register<proto::VerifyCopiesRequest>(std::bind_front(&Node::VerifyCopies, this));
  server.Register<proto::RunTaskRequest>(std::bind_front(&Node::RunTask, this, traffic_class));
  server.Register<proto::ShortenCopyRequest>(std::bind_front(&Node::ShortenCopy, this));
  server.Register<proto::SetRatesRequest>(std::bind_front(&Node::SetRates, this));
  server.Register<proto::CancelTasksRequest>(std::bind_front(&Node::CancelTasks, this));
}

Task<void> Node::SendHeartbeats() {
  proto::NodeHeartbeatRequest request;
  request.set_node_id(id_);
  request.set_incarnation(incarnation_);
  request.mutable_load()->set_free_bytes(kGiB);
  while (true) {
    const TimePoint sent_at = now();
    const auto response = co_await meta_->Call(request, 1s);
    if (response.ok()) {
      last_heartbeat_time_ = sent_at;
      heartbeats_->RecordAnswer(now(), GetUnixMilliseconds());
      latest_epoch_ = response->archiver().epoch();
      stored_mark_ = meta_->root().known_mark();
    }
    if (response.ok() && response->archiver().epoch() != 0) {
      leader_address_ = {.port = static_cast<uint16_t>(response->archiver().port())};
    }
    co_await Sleep(leader_address_ ? 1s : 200ms);
  }
}

Task<void> Node::RenewLeases() {
  RpcClient client(executor(), nullptr);
  for (;; co_await Sleep(500ms)) {
    if (!leader_address_ || now() >= last_heartbeat_time_ + kMaxHeartbeatAgeForRenewal) continue;
    const TimePoint requested_at = now();
    proto::RenewLeaseRequest request;
    request.set_node_id(id_);
    request.set_incarnation(incarnation_);
    request.set_epoch(grants_.GetLease(requested_at).epoch);
    request.set_session(grants_.GetLease(requested_at).session);
    const auto response = co_await client.Call<proto::RenewLeaseResponse>(*leader_address_, request,
                                                                          {.timeout = 500ms});
    if (!response.ok()) continue;
    const Duration duration = std::chrono::milliseconds(response->duration_ms());
    world_.lease_invariants->CheckNodeLease(id_, response->epoch(),
                                            requested_at + duration - now());
    const bool has_lapsed = now() >= grants_.expiry();
    grants_.ApplyRenewal({.epoch = response->epoch(), .session = response->session()}, requested_at,
                         duration + (world_.bug == PlantedBug::kSendAfterLease ? 1s : 0s), now());
    for (const uint64_t task_id : std::set(running_task_ids_)) {
      TaskState& task = GetTask(task_id);
      if (!CanContinue(task) || !HoldsLease(task)) continue;
      task.lease_expiry = grants_.expiry();
      if (!has_lapsed || task.active_flows.empty()) continue;
      world_.Count("flow_resumed");
      world_.lease_invariants->CheckEarlierEpochs(task.request.epoch());
      world_.lease_invariants->CheckLinkCaps();
    }
  }
}

Task<void> Node::ReconcileForever(GroupId group) {
  for (bool is_first_pass = true;;) {
    const absl::Status status = co_await Reconcile(group, /*checks_lengths=*/is_first_pass);
    is_first_pass &= !status.ok();
    if (absl::IsFailedPrecondition(status)) {
      // A delayed registration of an earlier process has overtaken this one's.
      ScheduleRestart();
    }
    if (status.ok()) co_await SleepBetween(3s, 8s);
  }
}

Task<absl::Status> Node::Reconcile(GroupId group, bool checks_lengths) {
  MetaClient& meta = meta_->group(group);
  std::set<std::string> unknown_ids;
  for (const auto& [copy_id, file] : disk_.files()) {
    if (GetOwnerGroup(copy_id) == group) unknown_ids.insert(copy_id);
  }
  proto::ListNodeCopiesRequest listing;
  listing.set_node_id(id_);
  CO_ASSIGN_OR_RETURN(const auto index, co_await meta.Call(listing));
  proto::ReconcileNodeRequest request;
  request.set_node_id(id_);
  request.set_incarnation(incarnation_);
  request.set_owner_group_id(group);
  request.set_finished(true);
  request.add_compared_disks()->set_generation(disk_generation_);
  for (const proto::CopyRecord& copy : index.copies()) {
    unknown_ids.erase(copy.copy_id());
    if (copy.state() == proto::COPY_PENDING) {
      // A deleted file stays among the synced ones until its directory is synced.
      if (disk_.synced_files().contains(copy.copy_id()) && disk_.files().contains(copy.copy_id())) {
        request.add_present_pending_copy_ids(copy.copy_id());
        request.add_present_pending_lengths(disk_.files().at(copy.copy_id()).payload.size());
      }
    } else if (!disk_.files().contains(copy.copy_id()) ||
               (checks_lengths &&
                disk_.files().at(copy.copy_id()).payload.size() < copy.length())) {
      request.add_missing_copy_ids(copy.copy_id());
    }
  }
  CO_RETURN_IF_ERROR((co_await meta.Call(request)).status());
  if (unknown_ids.empty()) co_return absl::OkStatus();
  proto::AdoptFilesRequest adoption;
  adoption.mutable_copy_ids()->Add(unknown_ids.begin(), unknown_ids.end());
  CO_RETURN_IF_ERROR((co_await AdoptFiles(adoption)).status());
  request.Clear();
  request.set_node_id(id_);
  request.set_incarnation(incarnation_);
  request.set_owner_group_id(group);
  *request.mutable_unknown_copy_ids() = adoption.copy_ids();
  co_return (co_await meta.Call(request)).status();
}

Task<absl::Status> Node::StoreCopy(proto::OutputCopy output, std::string payload) {
  const std::string& copy_id = output.copy_id();
  if (deleted_copy_ids_.contains(copy_id)) co_return absl::FailedPreconditionError("deleted");
  disk_.Write(
      copy_id,
      {.block_id = output.block_id(), .payload = std::move(payload), .trailer = output.trailer()});
  co_await SyncCopy(copy_id);
  co_return absl::OkStatus();
}

Task<void> Node::SyncCopy(std::string copy_id) {
  if (world_.bug == PlantedBug::kAcknowledgeBeforeSync) co_return;
  co_await SleepBetween(1ms, 40ms);
  disk_.SyncFile(copy_id);
}

std::optional<std::string> Node::ReadCopy(const std::string& copy_id, uint64_t length) const {
  const auto file = disk_.files().find(copy_id);
  if (file == disk_.files().end() || file->second.is_corrupt ||
      file->second.payload.size() < length)
    return std::nullopt;
  return file->second.payload.substr(0, length);
}

Task<absl::StatusOr<proto::AppendPieceResponse>> Node::AppendPiece(
    proto::AppendPieceRequest request, ServerCall& call) {
  const std::string& copy_id = request.copy_id();
  if (request.offset() == 0 && !disk_.files().contains(copy_id) &&
      !deleted_copy_ids_.contains(copy_id)) {
    disk_.Write(copy_id, {.block_id = request.block_id()});
    open_copy_ids_.insert(copy_id);
  }
  if (!open_copy_ids_.contains(copy_id) ||
      disk_.files().at(copy_id).payload.size() != request.offset()) {
    co_return absl::FailedPreconditionError("the copy is not open at this offset");
  }
  disk_.Append(copy_id, std::string(call.request_payload));
  world_.invariants->RecordPayload(request.block_id(), disk_.files().at(copy_id).payload);
  if (request.is_last()) open_copy_ids_.erase(copy_id);
  proto::AppendPieceResponse response;
  response.set_incarnation(incarnation_);
  if (!request.defer_sync() || request.offset() == 0 || request.is_last()) {
    co_await SyncCopy(copy_id);
    response.set_synced_length(request.offset() + call.request_payload.size());
  }
  if (request.offset() > 0) world_.Count("append");
  co_return response;
}

Task<absl::StatusOr<proto::ReadPieceResponse>> Node::ReadPiece(proto::ReadPieceRequest request,
                                                               ServerCall& call) {
  if (!disk_.files().contains(request.copy_id())) co_return absl::NotFoundError("absent");
  if (!ReadCopy(request.copy_id(), request.offset() + request.length())) {
    co_return absl::DataLossError("corrupt or truncated");
  }
  CO_ASSIGN_OR_RETURN(const BlockId block_id, BlockId::FromBytes(request.block_id()));
  const uint64_t begin = AlignDownToChunk(request.offset());
  std::string bytes =
      disk_.files()
          .at(request.copy_id())
          .payload.substr(begin, AlignUpToChunk(request.offset() + request.length()) - begin);
  proto::ReadPieceResponse response;
  response.set_chunk_checksums(ComputeChunkChecksums(block_id, begin, bytes));
  call.response_payload = std::string(TrimChunks(block_id, request.offset(), request.length(),
                                                 bytes, *response.mutable_chunk_checksums()));
  co_return response;
}

}  // namespace stripeline::simulation
