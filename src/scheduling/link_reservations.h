#pragma once

#include <vector>

#include "scheduling/link_ledger.h"

namespace stripeline {

// What the admitted attempts would be charged on each link at their target speeds.
//
// Admission fills the reservations and not the ledger: the solver gives free capacity to whichever
// attempts are running, so the granted rates do not show where one more flow belongs. A link may be
// oversubscribed; only the ledger enforces budgets.
class LinkReservations {
 public:
  // `ledger` must outlive the object.
  explicit LinkReservations(const LinkLedger& ledger) : ledger_(&ledger) { RefreshBudgets(); }

  // Call as soon as the ledger has new links, since AddFlow() may visit them.
  void ResizeLinks() {
    rates_.resize(ledger_->link_id_limit());
    unreserved_rates_.resize(rates_.size());
  }

  // Call after the ledger's links or budgets have changed, before GetUnreservedRate().
  void RefreshBudgets() {
    ResizeLinks();
    for (LinkId link = 0; link < rates_.size(); ++link) UpdateUnreservedRate(link);
  }

  // Adds the charges of `flow` at `speed`; a `weight` of -1 removes them.
  void AddFlow(const FlowGrant& flow, double speed, double weight) {
    ledger_->VisitCharges(flow, [&](LinkId link, double ratio, double allowance) {
      rates_[link] += weight * ((ratio * speed * flow.paced_bytes) + allowance);
      UpdateUnreservedRate(link);
    });
  }

  // Negative if `link` is oversubscribed.
  double GetUnreservedRate(LinkId link) const { return unreserved_rates_[link]; }
  void PrefetchUnreservedRate(LinkId link) const { __builtin_prefetch(&unreserved_rates_[link]); }

 private:
  void UpdateUnreservedRate(LinkId link) {
    unreserved_rates_[link] = ledger_->GetBudget(link) - rates_[link];
  }

  const LinkLedger* ledger_;
  // By LinkId. Admission reads the unreserved rates far more often than they change.
  std::vector<double> rates_;
  std::vector<double> unreserved_rates_;
};

}  // namespace stripeline
