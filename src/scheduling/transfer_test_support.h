#pragma once

#include <vector>

#include "scheduling/transfer.h"

namespace stripeline {

// Returns a transfer of `flows` that uses no disk.
inline Transfer MakeTransfer(const Topology& topology, const std::vector<Flow>& flows) {
  LinkLedger ledger(topology, {});
  Transfer transfer{.flows = flows, .grant = ledger.CreateGrant(flows)};
  transfer.demand = ledger.ComputeDemand(transfer.grant);
  return transfer;
}

}  // namespace stripeline
