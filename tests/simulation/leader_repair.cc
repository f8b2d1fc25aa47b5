// Drives repair, drain, compaction and the scrub, as src/maintenance does.

#include "pricing/link_prices.h"
#include "protocol/compaction/compaction_policy.h"
#include "protocol/copy_messages.h"
#include "protocol/metadata/block_copies.h"
#include "tests/simulation/leader.h"

namespace stripeline::simulation {
namespace {

// Short, so that repairs race with nodes that come back.
constexpr Duration kRepairDelay = 4s;
constexpr size_t kMaxConcurrentRepairs = 6;

}  // namespace

Coroutine<> Leader::RepairForever() {
  for (;; co_await process_.Sleep(1s)) {
    if (!CanStartWork()) continue;
    co_await FindRepairs();
    StartRepairs();
  }
}

void Leader::StartRepairs() {
  while (repair_queue_.running_count() < kMaxConcurrentRepairs) {
    std::optional<RepairQueue::Entry> entry = repair_queue_.TakeNext();
    if (!entry) return;
    process_.Spawn(RepairGroup(*std::move(entry)));
  }
}

Coroutine<> Leader::FindRepairs() {
  proto::LookupBlocksRequest lookup;
  lost_nodes_.clear();
  for (NodeId node = 0; node < directory_.topology().node_count(); ++node) {
    const uint64_t silent_ms = view_.statuses(static_cast<int>(node)).silent_ms();
    if (std::chrono::milliseconds(silent_ms) > kRepairDelay) lost_nodes_.insert(node);
    if (!lost_nodes_.contains(node) && !directory_.topology().node_state(node).draining) continue;
    proto::ListNodeCopiesRequest listing;
    listing.set_node_id(node);
    const auto page = co_await CallMeta(listing);
    if (!page.ok()) co_return;
    for (const proto::CopyRecord& copy : page->copies()) {
      if (copy.state() == proto::COPY_LIVE) lookup.add_block_ids(copy.block_id());
    }
  }
  auto blocks = co_await CallMeta(proto::ListDamagedBlocksRequest());
  const auto sparse = co_await CallMeta(proto::ListSparseStripesRequest());
  const auto evacuated = co_await CallMeta(lookup);
  if (!blocks.ok() || !sparse.ok() || !evacuated.ok()) co_return;
  blocks->mutable_blocks()->MergeFrom(evacuated->blocks());
  for (const proto::BlockRecord& block : blocks->blocks()) {
    repair_queue_.Add({.is_stripe = IsStriped(block),
                       .id = IsStriped(block) ? block.stripe_id() : block.block_id()},
                      process_.now());
  }
  for (const proto::StripeDetail& detail : sparse->stripes()) {
    if (!IsMostlyDeleted(detail.stripe()) && !detail.stripe().compacting()) continue;
    if (!detail.stripe().compacting()) {
      (co_await CallMeta(
           MakeCompactingRequest(directory_.epoch(), detail.stripe().stripe_id(), true)))
          .IgnoreError();
    }
    repair_queue_.Add({.is_stripe = true, .id = detail.stripe().stripe_id()}, process_.now());
  }
}

Coroutine<absl::StatusOr<std::optional<ProtectionGroup>>> Leader::LookUpGroup(
    RepairQueue::Entry entry) {
  if (entry.is_stripe) {
    proto::LookupStripesRequest request;
    request.add_stripe_ids(entry.id);
    CO_ASSIGN_OR_RETURN(const auto found, co_await CallMeta(request));
    if (found.stripes().empty()) co_return std::nullopt;
    co_return ProtectionGroup::FromStripe(found.stripes(0));
  }
  proto::LookupBlocksRequest request;
  request.add_block_ids(entry.id);
  CO_ASSIGN_OR_RETURN(const auto found, co_await CallMeta(request));
  if (found.blocks().empty() || IsStriped(found.blocks(0))) co_return std::nullopt;
  co_return ProtectionGroup::FromBlock(found.blocks(0));
}

Coroutine<> Leader::RepairGroup(RepairQueue::Entry entry) {
  absl::Status status;
  for (bool is_done = false; status.ok() && !is_done;)
    status = co_await RunNextStep(entry, is_done);
  if (!status.ok()) world_.last_repair_error = status;
  // The backoff only costs time, so it applies only while the faults last.
  repair_queue_.Finish(entry.id, status.ok() || world_.timeline.now() >= world_.fault_end_time,
                       process_.now());
  StartRepairs();
}

Coroutine<absl::Status> Leader::RunNextStep(RepairQueue::Entry entry, bool& is_done) {
  CO_ASSIGN_OR_RETURN(const auto group, co_await LookUpGroup(entry));
  is_done = true;
  if (!group) co_return absl::OkStatus();
  const Topology& topology = directory_.topology();
  const ReplicaPlacer placer(topology, world_.placement);
  const LinkPrices prices = ComputeIdlePrices(topology, topology.GetLinkCaps());
  CO_ASSIGN_OR_RETURN(
      const auto step,
      ChooseRepairStep(*group, {.planning = {.topology = &topology, .prices = prices},
                                .placer = &placer,
                                .lost_nodes = lost_nodes_,
                                .generate_id = [this] { return world_.timeline.DrawId(); }}));
  if (!step) co_return absl::OkStatus();
  is_done = false;
  CO_RETURN_IF_ERROR(co_await RunStep(entry.id, *step));
  world_.Count(absl::StrCat("repair_", GetStepName(step->kind)));
  co_return absl::OkStatus();
}

Coroutine<absl::Status> Leader::RunStep(std::string id, const RepairStep& step) {
  const uint64_t epoch = directory_.epoch();
  if (step.kind == RepairStep::Kind::kStartCompaction) {
    co_return (co_await CallMeta(MakeCompactingRequest(epoch, id, true))).status();
  }
  if (step.kind == RepairStep::Kind::kRetireStripe) {
    co_return (co_await CallMeta(MakeRetireRequest(epoch, id))).status();
  }
  absl::StatusOr<std::vector<proto::VerifiedCopy>> reports = std::vector<proto::VerifiedCopy>();
  if (step.kind == RepairStep::Kind::kAdopt) {
    proto::VerifyCopiesRequest request;
    *request.add_copies() = step.adopted_copy.source;
    reports = co_await VerifyCopies(step.adopted_node, request);
  } else if (step.kind != RepairStep::Kind::kDrop) {
    reports = co_await RunRepairPlan(step);
  }
  absl::Status status = reports.status();
  if (status.ok()) {
    const auto result = co_await CallMeta(step.MakeCommit(epoch, *reports));
    if (result.ok() && result->state() == proto::OPERATION_COMMITTED) co_return absl::OkStatus();
    status = result.ok() ? absl::AbortedError(result->cause()) : result.status();
  }
  (co_await AbortAttempt(step.commit.attempt_id())).IgnoreError();
  co_return status;
}

Coroutine<absl::StatusOr<std::vector<proto::VerifiedCopy>>> Leader::RunRepairPlan(
    const RepairStep& step) {
  CO_RETURN_IF_ERROR((co_await CallMeta(step.MakeOpenRequest(directory_.epoch()))).status());
  const std::vector<Flow> flows = ListFlows(step.plan);
  std::optional<Grant> grant;
  for (;; co_await process_.Sleep(200ms)) {
    repair_ledger_.AdvanceTime(process_.now());
    LinkLedger idle_ledger(world_.topology, repair_ledger_.options());
    Grant request = repair_ledger_.CreateGrant(flows);
    const double idle_speed = idle_ledger.GetReachableSpeed(request, 1000).speed;
    if (const double speed = repair_ledger_.GetReachableSpeed(request, idle_speed).speed;
        speed > 0.1 * idle_speed) {
      repair_ledger_.RaiseSpeed(grant.emplace(std::move(request)), speed);
    }
    if (grant) break;
  }
  std::vector<double> rates(flows.size());
  for (size_t index = 0; index < flows.size(); ++index) rates[index] = grant->flows[index].rate;
  const auto run = std::make_shared<PlanRun>(
      PlanRun::Arguments{world_, process_, directory_, TrafficClass::kRepair, flows, rates,
                         [&](size_t index) { repair_ledger_.ReleaseFlow(*grant, index); }},
      step.plan, step.bindings);
  const PlanResult result = co_await run->Run();
  repair_ledger_.Release(*grant);
  co_await ReportBadCopies(result.bad_copies);
  if (result.failure) co_return result.failure->status;
  co_return result.copies;
}

// Reports the bad copies, and fails if there are any.
Coroutine<absl::StatusOr<std::vector<proto::VerifiedCopy>>> Leader::VerifyCopies(
    NodeId node, proto::VerifyCopiesRequest request) {
  Node& server = *world_.nodes[node];
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await world_.network.Call(process_, server, 1s, [&server, request] {
                        return server.VerifyCopies(request);
                      }));
  std::vector<proto::VerifiedCopy> reports;
  std::vector<proto::CopyLocation> bad_copies;
  for (int index = 0; index < request.copies_size(); ++index) {
    if (response.results(index).has_failure()) {
      bad_copies.emplace_back().set_node_id(node);
      bad_copies.back().set_copy_id(request.copies(index).copy_id());
    }
    reports.push_back(MakeVerifiedCopy(request.copies(index), node, response.incarnation(),
                                       response.results(index).report()));
  }
  if (bad_copies.empty()) co_return reports;
  co_await ReportBadCopies(std::move(bad_copies));
  co_return absl::DataLossError("bad copy");
}

Coroutine<> Leader::ScrubForever() {
  for (size_t turn = world_.timeline.random().DrawBits();; ++turn) {
    co_await process_.Sleep(300ms);
    proto::ListNodeCopiesRequest listing;
    listing.set_node_id(turn % world_.nodes.size());
    const auto page = co_await CallMeta(listing);
    if (!page.ok()) continue;
    proto::VerifyCopiesRequest request;
    for (const proto::CopyRecord& copy : page->copies()) {
      if (copy.state() == proto::COPY_LIVE) request.add_copies()->set_copy_id(copy.copy_id());
    }
    (co_await VerifyCopies(listing.node_id(), request)).IgnoreError();
  }
}

}  // namespace stripeline::simulation
