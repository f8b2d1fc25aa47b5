#pragma once

#include <set>
#include <span>
#include <utility>
#include <vector>

#include "scheduling/link_ledger.h"

namespace stripeline {

// Keeps less urgent plans off the links for which a plan waits. A lower rank is more urgent.
//
// A plan claims only its slowest links, so one that waits for a slow rack leaves no fast link idle.
class LinkClaims {
 public:
  // `topology` and `ledger` must outlive the object.
  LinkClaims(const Topology& topology, const LinkLedger& ledger)
      : topology_(topology), ledger_(ledger) {}

  // Returns the claimed links, for Remove().
  std::vector<LinkId> Add(std::span<const Flow> flows, int rank);
  void Remove(std::span<const LinkId> links, int rank);

  // Returns whether a plan of a rank below `rank` claims a link of `flows`.
  bool IsBlocked(std::span<const Flow> flows, int rank) const;

 private:
  const Topology& topology_;
  const LinkLedger& ledger_;
  std::multiset<std::pair<LinkId, int>> claims_;
};

}  // namespace stripeline
