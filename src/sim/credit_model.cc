#include "sim/credit_model.h"

#include <algorithm>
#include <list>

namespace stripeline {
namespace {

constexpr size_t kScanCount = 1000;
constexpr double kDispatchSeconds = 0.03;
constexpr double kMaxSeconds = 3600;
// A flow asks each link for this multiple of what its other links last granted.
constexpr double kRequestFactor = 1.1;

struct Credit {
  LinkId link = kNoLink;
  double bytes = 0;  // For the whole plan's progress.
  double allowance_bytes = 0;
  double requested_progress = 0;
  double offered_progress = 1;
};

// A flow, or the accesses to one node's disks. Progress is a fraction of the plan.
struct CreditFlow {
  std::vector<Credit> credits;
  std::vector<size_t> inputs;
  double end_progress = 1;
  double buffer_progress = 1;
  double record_progress = 0;
  double progress = 0;
  double ready_progress = 0;

  bool is_finished() const { return progress >= end_progress - 1e-9; }
  double GetOffer(const Credit* excluded) const {
    double offer = kUnlimitedRate;
    for (const Credit& credit : credits) {
      if (&credit != excluded) offer = std::min(offer, credit.offered_progress);
    }
    return offer;
  }
};

struct CreditPlan {
  std::vector<CreditFlow> flows;
  double start_s = 0;
};

CreditPlan MakeCreditPlan(const Transfer& transfer, const LinkLedger& ledger, double buffer_bytes) {
  CreditPlan plan;
  const size_t flow_count = transfer.flows.size();
  for (size_t index = 0; index < flow_count; ++index) {
    const Flow& flow = transfer.flows[index];
    const FlowGrant& grant = transfer.grant.flows[index];
    CreditFlow& entry = plan.flows.emplace_back();
    entry.end_progress = grant.cost.wire_bytes / grant.paced_bytes;
    entry.buffer_progress = buffer_bytes / grant.paced_bytes;
    entry.record_progress = static_cast<double>(ChooseRecordBytes(flow.bytes)) / grant.paced_bytes;
    ledger.VisitCharges(grant, [&](LinkId link, double ratio, double allowance) {
      entry.credits.push_back(
          {.link = link, .bytes = ratio * grant.paced_bytes, .allowance_bytes = allowance});
    });
    const bool is_computed = flow.kind == FlowKind::kPartial || flow.kind == FlowKind::kDelivery;
    for (size_t other = 0; is_computed && other < index; ++other) {
      const Flow& input = transfer.flows[other];
      if (input.destination == flow.source &&
          (input.kind == FlowKind::kFeed || input.kind == FlowKind::kPartial)) {
        entry.inputs.push_back(other);
      }
    }
    for (size_t disk = 0; disk < transfer.disk_count; ++disk) {
      if (transfer.disks()[disk].link == GetDiskLink(flow.source))
        entry.inputs.push_back(flow_count + disk);
    }
  }
  for (const LinkDemand& disk : transfer.disks()) {
    plan.flows.push_back({.credits = {{.link = disk.link, .bytes = disk.wire_bytes}}});
  }
  return plan;
}

void UpdateReadyProgress(CreditPlan& plan) {
  for (CreditFlow& flow : plan.flows) flow.ready_progress = flow.end_progress;
  for (CreditFlow& flow : plan.flows) {
    for (const size_t index : flow.inputs) {
      CreditFlow& input = plan.flows[index];
      if (input.is_finished() || flow.is_finished()) continue;
      flow.ready_progress = std::min(flow.ready_progress, input.progress - input.record_progress);
      input.ready_progress = std::min(input.ready_progress, flow.progress + input.buffer_progress);
    }
  }
}

// Max-min fairness. Every flow is offered the fair level, so one that asked for less can grow.
void DivideBudget(std::vector<Credit*>& credits, double budget, double period_s) {
  for (const Credit* credit : credits)
    budget = std::max(budget - credit->allowance_bytes, budget / 2);
  double free_bytes = budget * period_s;
  std::ranges::sort(
      credits, {}, [](const Credit* credit) { return credit->requested_progress * credit->bytes; });
  const auto total_count = static_cast<double>(credits.size());
  double count = total_count;
  for (Credit* credit : credits) {
    credit->offered_progress =
        std::min(credit->requested_progress, free_bytes / count-- / credit->bytes);
    free_bytes -= credit->offered_progress * credit->bytes;
  }
  for (Credit* credit : credits)
    credit->offered_progress += std::max(free_bytes, 0.0) / total_count / credit->bytes;
}

}  // namespace

double SimulateCredits(const Topology& topology, TransferScheduler& budgets,
                       const std::vector<Plan>& plans, const CreditOptions& options) {
  const LinkLedger& ledger = budgets.ledger();
  std::list<Transfer> waiting;
  for (const Plan& plan : plans) waiting.push_back(budgets.CreateTransfer(plan));
  std::list<CreditPlan> running;
  std::vector<double> queued_bytes(topology.link_id_limit());
  std::vector<std::vector<Credit*>> link_credits(topology.link_id_limit());
  double now_s = 0;
  while ((!waiting.empty() || !running.empty()) && now_s < kMaxSeconds) {
    size_t scan_count = 0;
    waiting.remove_if([&](const Transfer& transfer) {
      const auto is_full = [&](const LinkDemand& entry) {
        const double limit = options.max_queue_s * ledger.GetBudget(entry.link);
        // Acknowledgements are too small to wait for.
        return queued_bytes[entry.link] > limit &&
               entry.wire_bytes > 0.1 * static_cast<double>(transfer.flows.back().bytes);
      };
      if (++scan_count > kScanCount || std::ranges::any_of(transfer.demand, is_full)) return false;
      for (const LinkDemand& entry : transfer.demand) queued_bytes[entry.link] += entry.wire_bytes;
      running.push_back(MakeCreditPlan(transfer, ledger, options.buffer_bytes));
      running.back().start_s = now_s + kDispatchSeconds;
      return true;
    });
    std::vector<CreditFlow*> ready_flows;
    for (auto& credits : link_credits) credits.clear();
    for (CreditPlan& plan : running) {
      if (now_s < plan.start_s) continue;
      UpdateReadyProgress(plan);
      for (CreditFlow& flow : plan.flows) {
        if (flow.is_finished() || flow.ready_progress <= flow.progress) continue;
        ready_flows.push_back(&flow);
        for (Credit& credit : flow.credits) link_credits[credit.link].push_back(&credit);
      }
    }
    for (int exchange = 0; exchange < options.exchange_count; ++exchange) {
      for (CreditFlow* flow : ready_flows) {
        for (Credit& credit : flow->credits) {
          credit.requested_progress = std::min(flow->ready_progress - flow->progress,
                                               kRequestFactor * flow->GetOffer(&credit));
        }
      }
      for (const LinkId link : topology.links())
        DivideBudget(link_credits[link], ledger.GetBudget(link), options.period_s);
    }
    for (CreditFlow* flow : ready_flows) {
      const double progress =
          std::min(flow->ready_progress - flow->progress, flow->GetOffer(nullptr));
      flow->progress += progress;
      for (const Credit& credit : flow->credits)
        queued_bytes[credit.link] -= progress * credit.bytes;
    }
    running.remove_if([](const CreditPlan& plan) {
      return std::ranges::all_of(plan.flows, &CreditFlow::is_finished);
    });
    now_s += options.period_s;
  }
  return now_s;
}

}  // namespace stripeline
