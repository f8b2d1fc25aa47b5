// Drives the batch engine and the commit protocol, as BatchRun does.

#include "protocol/metadata/block_copies.h"
#include "tests/simulation/leader.h"
#include "tests/support/reference_encoder.h"

namespace stripeline::simulation {
namespace {

// A batch is given up after this long, like a job at the end of its window.
constexpr Duration kBatchDuration = 8s;

// Returns the block's live copies, at most three, in the order of Block::holders.
std::vector<proto::BlockCopy> ListLiveCopies(const proto::BlockRecord& record) {
  std::vector<proto::BlockCopy> copies;
  for (const proto::BlockCopy& copy : record.copies()) {
    if (copy.state() == proto::COPY_LIVE && copies.size() < kReplicaCount) copies.push_back(copy);
  }
  return copies;
}

Block MakeBlock(const proto::BlockRecord& record) {
  Block block{.length = static_cast<uint32_t>(record.length())};
  std::ranges::transform(ListLiveCopies(record), block.holders.begin(), &proto::BlockCopy::node_id);
  return block;
}

InputBinding BindInput(const proto::BlockRecord& record, const PlanInput& input,
                       Timeline& timeline) {
  InputBinding binding{.block_id = *BlockId::FromBytes(record.block_id()),
                       .crc32c = record.crc32c(),
                       .move_copy_id = timeline.DrawId<CopyId>()};
  for (const proto::BlockCopy& copy : ListLiveCopies(record)) {
    const auto* holder = std::ranges::find(input.holders, copy.node_id());
    if (holder == input.holders.end()) continue;
    binding.copy_ids[holder - input.holders.begin()] = *CopyId::FromBytes(copy.copy_id());
  }
  return binding;
}

EngineOptions DrawEngineOptions(SeededRandom& random) {
  EngineOptions options;
  options.batch.striping.seed = random.DrawBits();
  const std::array strategies = {Strategy::kAuto, Strategy::kAuto, Strategy::kCentral,
                                 Strategy::kArchPipe};
  options.batch.strategy = strategies[random.DrawIndex(strategies.size())];
  const std::array policies = {StripePolicy::kLocality, StripePolicy::kSequential,
                               StripePolicy::kRandom};
  options.batch.striping.policy = policies[random.DrawIndex(policies.size())];
  return options;
}

void ForgeFingerprints(proto::StripeCommit& commit) {
  std::vector<std::string> fingerprints;
  fingerprints.reserve(kStripeBlockCount);
  for (size_t index = 0; index < kStripeBlockCount; ++index) {
    fingerprints.push_back(commit.pieces(static_cast<int>(index)).fingerprint());
  }
  fingerprints = EncodeWithIsal(fingerprints);
  for (int index = 0; index < commit.pieces_size(); ++index) {
    commit.mutable_pieces(index)->set_fingerprint(fingerprints[index]);
  }
}

}  // namespace

Coroutine<> Leader::ArchiveForever() {
  for (;; co_await process_.Sleep(700ms)) {
    if (!CanStartWork()) continue;
    const auto selection = co_await CallMeta(proto::SelectColdBlocksRequest());
    if (!selection.ok() || std::cmp_less(selection->blocks_size(), kStripeBlockCount)) continue;
    batch_blocks_.clear();
    std::vector<Block> blocks;
    for (const proto::ColdBlock& cold : selection->blocks()) {
      batch_blocks_.push_back(cold.block());
      blocks.push_back(MakeBlock(cold.block()));
    }
    auto engine = BatchEngine::Create(directory_.topology(), std::move(blocks),
                                      DrawEngineOptions(world_.timeline.random()));
    if (!engine.ok()) continue;
    engine_ = *std::move(engine);
    co_await RunBatch();
  }
}

Coroutine<> Leader::RunBatch() {
  const TimePoint end_time = process_.now() + kBatchDuration;
  while (true) {
    const TimePoint now = process_.now();
    for (NodeId node = 0; node < directory_.topology().node_count(); ++node) {
      engine_->SetNodeState(node, directory_.topology().node_state(node));
    }
    // Customer bursts make the engine lower rates.
    if (world_.timeline.DrawChance(0.05)) {
      const auto& links = world_.topology.links();
      const LinkId link = links[world_.timeline.random().DrawIndex(links.size())];
      const double load_fraction = 0.7 * world_.timeline.random().DrawFraction();
      if (GetLinkKind(link) != LinkKind::kDisk) {
        engine_->SetCustomerLoad(link, load_fraction * world_.topology.link_rate(link));
      }
    }
    engine_->SetPaused(!CanStartWork() || now >= end_time);
    Decisions decisions = engine_->Poll(now);
    for (Admission& admission : decisions.admissions) StartAttempt(std::move(admission));
    for (RateChange& change : decisions.rate_changes) {
      const auto run = runs_.find(change.transfer);
      if (run == runs_.end()) continue;
      ++rate_change_count_;
      process_.Spawn(ChangeRates(std::move(change), run->second));
    }
    if (runs_.empty() && rate_change_count_ == 0 && (engine_->is_finished() || now >= end_time)) {
      co_return;
    }
    co_await engine_changed_.WaitFor(
        std::clamp<Duration>(engine_->GetNextPollTime() - now, 50ms, 200ms));
  }
}

Coroutine<> Leader::ChangeRates(RateChange change, std::shared_ptr<PlanRun> run) {
  world_.Count(change.is_decrease ? "rate_decrease" : "rate_increase");
  if (co_await run->SetRates(change.rates) && change.is_decrease) {
    engine_->ConfirmRateDecrease(change.transfer);
  }
  --rate_change_count_;
}

void Leader::StartAttempt(Admission admission) {
  Timeline& timeline = world_.timeline;
  AttemptIds ids{.stripe_id = timeline.DrawId<StripeId>()};
  for (OutputBinding& parity : ids.parities) {
    parity = {.block_id = timeline.DrawId<BlockId>(), .copy_id = timeline.DrawId<CopyId>()};
  }
  std::vector<InputBinding> inputs;
  inputs.reserve(kStripeBlockCount);
  for (size_t index = 0; index < kStripeBlockCount; ++index) {
    inputs.push_back(BindInput(batch_blocks_[admission.stripe.blocks[index]],
                               admission.plan.inputs[index], timeline));
  }
  StripeAttempt attempt(ids, JobId(), admission.plan, std::move(inputs));
  const auto release_flow = [this, id = admission.attempt](size_t flow_index) {
    engine_->ReleaseFlow(id, flow_index);
    engine_changed_.NotifyAll();
  };
  std::vector<Flow> flows;
  std::vector<double> rates;
  for (const GrantedFlow& granted : admission.flows) {
    flows.push_back(granted.flow);
    rates.push_back(granted.rate);
  }
  runs_[admission.attempt] = std::make_shared<PlanRun>(
      PlanRun::Arguments{world_, process_, directory_, TrafficClass::kArchival, flows, rates,
                         release_flow},
      attempt.plan(), attempt.bindings());
  process_.Spawn(RunAttempt(std::move(attempt), ids, admission.attempt, admission.stripe));
}

Coroutine<> Leader::RunAttempt(StripeAttempt attempt, AttemptIds ids, AttemptId id,
                               StripeGroup stripe) {
  proto::LookupBlocksRequest lookup;
  for (const BlockIndex index : stripe.blocks)
    lookup.add_block_ids(batch_blocks_[index].block_id());
  co_await OpenAndRun(attempt, ids, id);
  if (attempt.step() == StripeAttempt::Step::kCommit) co_await CommitStripe(attempt, lookup);
  while (attempt.step() == StripeAttempt::Step::kAbort) {
    attempt.OnResolution(co_await AbortAttempt(attempt.stripe_id().ToBytes()));
  }
  if (attempt.step() == StripeAttempt::Step::kCommitted) {
    engine_->CommitAttempt(id);
  } else {
    world_.Count("attempt_aborted");
    co_await ReportBadCopies(attempt.bad_copies());
    const auto found = co_await CallMetaUntilAnswered(lookup);
    for (const BlockIndex index : stripe.blocks) RefreshBlock(index, *found);
    const PlanFailure failure = attempt.GetFailure();
    engine_->FailAttempt(
        id, {.failed_node = failure.GetFailedNode(), .counts_toward_limit = failure.CanRecur()},
        process_.now());
  }
  runs_.erase(id);
  engine_changed_.NotifyAll();
}

void Leader::RefreshBlock(BlockIndex index, const proto::LookupBlocksResponse& found) {
  const auto record = std::ranges::find(found.blocks(), batch_blocks_[index].block_id(),
                                        &proto::BlockRecord::block_id);
  if (record == found.blocks().end() || !IsArchivable(*record)) return engine_->RemoveBlock(index);
  batch_blocks_[index] = *record;
  engine_->UpdateBlock(index, MakeBlock(*record));
}

// With a reservation, the files are written before the request that binds them to their nodes.
Coroutine<> Leader::OpenAndRun(StripeAttempt& attempt, AttemptIds ids, AttemptId id) {
  const auto open = [&](const proto::OpenAttemptsRequest::Attempt& entry) {
    proto::OpenAttemptsRequest request;
    request.set_epoch(directory_.epoch());
    *request.add_attempts() = entry;
    return CallMeta(request);
  };
  std::optional<PlanResult> result;
  if (attempt.IsCoveredByReservation() && world_.timeline.DrawChance(0.5) &&
      (co_await open(ids.MakeReservation())).ok()) {
    result = co_await runs_[id]->Run();
  }
  const auto opened = co_await open(attempt.MakeOpenEntry());
  attempt.OnOpenResult(opened.ok() ? absl::StatusOr<proto::AttemptResult>(opened->results(0))
                                   : opened.status());
  if (!result && attempt.step() == StripeAttempt::Step::kRun) result = co_await runs_[id]->Run();
  if (result) attempt.OnRunResult(*std::move(result));
}

Coroutine<> Leader::CommitStripe(StripeAttempt& attempt, proto::LookupBlocksRequest lookup) {
  const auto found = co_await CallMetaUntilAnswered(lookup);
  proto::CommitStripesRequest request;
  request.set_epoch(directory_.epoch());
  request.set_max_pieces_per_rack(kMaxPiecesPerRack);
  request.set_reclaim_spares(MayReclaimSpares() && world_.timeline.DrawChance(0.5));
  proto::StripeCommit& commit = *request.add_stripes() = attempt.MakeCommit();
  if (world_.bug == PlantedBug::kSkipFingerprintCheck) ForgeFingerprints(commit);
  if (world_.bug == PlantedBug::kDeleteSparesBeforeCommit) {
    const proto::BlockCopy& replica = found->blocks(0).copies(0);
    co_await DeleteAndPurge({.node = replica.node_id(), .copy_ids = {replica.copy_id()}});
  }
  // Sometimes too short, so that the commit races with the abort that follows.
  const Duration timeout =
      world_.timeline.DrawChance(0.1) ? world_.timeline.DrawDuration(1us, 3ms) : 1s;
  const auto response = co_await world_.meta->Call(process_, request, timeout);
  if (!response.ok()) {
    world_.Count("commit_unanswered");
    if (world_.bug == PlantedBug::kDeleteParityAfterTimeout) {
      const proto::VerifiedCopy& parity = *commit.pieces().rbegin();
      co_await DeleteAndPurge({.node = parity.node_id(), .copy_ids = {parity.copy_id()}});
    }
    attempt.OnResolution(response.status());
    co_return;
  }
  AddTombstones(response->results(0).tombstones());
  attempt.OnResolution(response->results(0));
}

}  // namespace stripeline::simulation
