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
  explicit LinkReservations(const LinkLedger& ledger) : ledger_(&ledger) { AddNewLinks(); }

  // Call after the ledger has got new links.
  void AddNewLinks() { rates_.resize(ledger_->link_id_limit()); }

  // Adds the charges of `flow` at `speed`; a `weight` of -1 removes them.
  void AddFlow(const FlowGrant& flow, double speed, double weight) {
    ledger_->VisitCharges(flow, [&](LinkId link, double ratio, double allowance) {
      rates_[link] += weight * ((ratio * speed * flow.paced_bytes) + allowance);
    });
  }

  // Negative if `link` is oversubscribed.
  double GetUnreservedRate(LinkId link) const { return ledger_->GetBudget(link) - rates_[link]; }

 private:
  const LinkLedger* ledger_;
  std::vector<double> rates_;  // By LinkId.
};

}  // namespace stripeline
