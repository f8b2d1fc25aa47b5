#include "sim/rebuild_model.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <list>
#include <utility>

#include "placement/random.h"
#include "planning/plan_flows.h"
#include "scheduling/backlog_prices.h"
#include "scheduling/transfer_scheduler.h"

namespace stripeline {
namespace {

// The crossings for each rebuilt byte of the best layout, which define the bound.
constexpr double kBoundRackCrossings = 3.4;
constexpr double kBoundNodeCrossings = 3.1;
constexpr double kMaxSampleSize = 20'000;
constexpr size_t kMaxPlannedRepairsPerRack = 16;
// From the last byte to the commit, and the dispatch before the first.
constexpr Duration kRepairLatency = 130ms;
constexpr Duration kEventResolution = 2ms;
constexpr Duration kStallTimeout = 1h;

bool IsLost(const Topology& topology, NodeId node) {
  return node != kNoNode && !topology.node_state(node).alive;
}

class RebuildModel {
 public:
  explicit RebuildModel(RebuildRequest request)
      : request_(std::move(request)),
        random_(request_.seed),
        placer_(topology(), request_.placement),
        scheduler_(topology(), {.share_override = kRebuildShare}, /*concurrency_factor=*/1,
                   TransferScheduler::kRepairsPerLink) {
    prices_.SetTopology(topology());
    for (const LinkId link : topology().links()) {
      if (link < request_.customer_rates.size()) {
        scheduler_.SetCustomerLoad(link, request_.customer_rates[link]);
      }
    }
  }

  absl::StatusOr<RebuildResult> Run() {
    const double factor = DrawSample();
    TimePoint now;
    TimePoint last_end_time;
    while (!tasks_.empty() || !waiting_.empty() || !running_.empty()) {
      if (now >= scheduler_.next_round_time()) RunRound(now);
      for (const RateChange& change : scheduler_.Poll(now)) {
        if (!change.is_decrease) continue;
        for (const FlowRate& flow : change.rates) {
          scheduler_.ConfirmDecrease(change.transfer, flow.flow_index);
        }
      }
      now = std::max(now + kEventResolution, GetNextEventTime(now));
      if (EndRepairs(now)) last_end_time = now + kRepairLatency;
      if (now > last_end_time + kStallTimeout) {
        return absl::FailedPreconditionError("the rebuild cannot finish: no repair gets a rate");
      }
    }
    result_.elapsed = FromSeconds(factor * ToSeconds(last_end_time.time_since_epoch()));
    for (double* bytes : {&result_.piece_bytes, &result_.replica_bytes, &result_.cross_rack_bytes,
                          &result_.unrepaired_bytes}) {
      *bytes *= factor;
    }
    result_.bound_s = ComputeBound();
    return result_;
  }

 private:
  struct Repair {
    Transfer transfer;
    uint64_t block_bytes = 0;
  };

  const Topology& topology() const { return request_.topology; }

  // Fills `tasks_`, and returns how many repairs each of them stands for.
  double DrawSample() {
    const size_t stripe_count = request_.stripes.size();
    const size_t block_count = request_.replicated_blocks.size();
    const double total_count =
        static_cast<double>(stripe_count) +
        (request_.replicated_block_weight * static_cast<double>(block_count));
    const double factor = std::max(1.0, total_count / kMaxSampleSize);
    double due_count = 0.5;
    for (size_t index = 0; index < stripe_count + block_count; ++index) {
      due_count += (index < stripe_count ? 1 : request_.replicated_block_weight) / factor;
      for (; due_count >= 1; due_count -= 1) tasks_.push_back(index);
    }
    random_.Shuffle(tasks_);
    return factor;
  }

  PlanningContext GetContext() const {
    return {.topology = &topology(),
            .prices = prices_.prices(),
            .max_pieces_per_rack = request_.max_pieces_per_rack};
  }

  absl::StatusOr<Plan> PlanDecode(const StripePieces& pieces, double& bytes) {
    std::vector<uint8_t> targets;
    for (size_t index = 0; index < pieces.size(); ++index) {
      if (!IsLost(topology(), pieces[index].node)) continue;
      targets.push_back(static_cast<uint8_t>(index));
      bytes += static_cast<double>(pieces[index].length);
    }
    return PlanPieceRepair(pieces, targets, {}, GetContext(), random_.DrawBits());
  }

  absl::StatusOr<Plan> PlanReplication(const Block& block, double& bytes) {
    std::vector<NodeId> holders(block.holders.begin(), block.holders.end());
    const size_t lost_count =
        std::erase_if(holders, [&](NodeId node) { return !IsLiveHolder(topology(), node); });
    bytes += static_cast<double>(lost_count * block.length);
    while (holders.size() < kReplicaCount) {
      ASSIGN_OR_RETURN(const NodeId node,
                       placer_.ChooseReplacement(random_.DrawBits(), block.length, holders));
      holders.push_back(node);
    }
    return PlanCopy(block, std::span(holders).last(lost_count), GetContext());
  }

  void PlanTask(size_t index) {
    const bool is_stripe = index < request_.stripes.size();
    double bytes = 0;
    const absl::StatusOr<Plan> plan =
        is_stripe
            ? PlanDecode(request_.stripes[index], bytes)
            : PlanReplication(request_.replicated_blocks[index - request_.stripes.size()], bytes);
    if (!plan.ok()) {
      result_.unrepaired_bytes += bytes;
      return;
    }
    (is_stripe ? result_.piece_bytes : result_.replica_bytes) += bytes;
    result_.cross_rack_bytes += static_cast<double>(ComputeCrossRackBytes(*plan, topology()));
    const Repair& repair =
        waiting_.emplace_back(scheduler_.CreateTransfer(*plan),
                              std::ranges::max(plan->outputs, {}, &PlanOutput::length).length);
    prices_.CountFlows(repair.transfer.flows, repair.block_bytes, 1);
  }

  void RunRound(TimePoint now) {
    const size_t max_count = kMaxPlannedRepairsPerRack * topology().rack_count();
    for (; !tasks_.empty() && waiting_.size() + running_.size() < max_count; tasks_.pop_back()) {
      PlanTask(tasks_.back());
    }
    scheduler_.BeginRound(now);
    std::erase_if(waiting_, [&](Repair& repair) {
      if (!scheduler_.CanAdmit(repair.transfer)) return false;
      running_.emplace(scheduler_.Add(std::move(repair.transfer)), repair.block_bytes);
      return true;
    });
    scheduler_.EndRound();
  }

  TimePoint GetNextEventTime(TimePoint now) const {
    double seconds = ToSeconds(scheduler_.next_round_time() - now);
    for (const auto& [id, block_bytes] : running_) {
      const TransferProgress progress = scheduler_.GetProgress(id);
      if (progress.plans_per_s <= 0) continue;
      seconds = std::min(seconds, progress.GetRemainingFraction(now) / progress.plans_per_s);
    }
    return now + FromSeconds(seconds);
  }

  // Returns whether a repair has ended.
  bool EndRepairs(TimePoint now) {
    return absl::erase_if(running_, [&](const auto& entry) {
             const auto [id, block_bytes] = entry;
             if (scheduler_.GetProgress(id).GetRemainingFraction(now) > 0) return false;
             prices_.CountFlows(scheduler_.Find(id)->flows, block_bytes, -1);
             scheduler_.Remove(id);
             return true;
           }) > 0;
  }

  double ComputeBound() const {
    double total_cap = 0;
    double crossings = kBoundNodeCrossings;
    for (RackId rack = 0; rack < topology().rack_count(); ++rack) {
      if (std::ranges::all_of(topology().nodes_in_rack(rack),
                              [&](NodeId node) { return IsLost(topology(), node); })) {
        crossings = kBoundRackCrossings;
      } else {
        total_cap += kRebuildShare * topology().link_rate(GetUplinkOut(rack));
      }
    }
    return total_cap > 0 ? ((crossings * result_.piece_bytes) + result_.replica_bytes) / total_cap
                         : 0;
  }

  RebuildRequest request_;
  SeededRandom random_;
  ReplicaPlacer placer_;
  TransferScheduler scheduler_;
  BacklogPrices prices_;
  std::vector<size_t> tasks_;  // Indexes of stripes, and above those of replicated blocks.
  std::list<Repair> waiting_;
  absl::btree_map<TransferId, uint64_t> running_;  // Repair::block_bytes.
  RebuildResult result_;
};

}  // namespace

absl::StatusOr<RebuildResult> ModelRebuild(RebuildRequest request) {
  return RebuildModel(std::move(request)).Run();
}

}  // namespace stripeline
