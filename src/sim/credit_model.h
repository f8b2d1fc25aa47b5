#pragma once

#include <vector>

#include "scheduling/transfer_scheduler.h"

namespace stripeline {

struct CreditOptions {
  double max_queue_s = 1;  // A plan is admitted while each of its resources has less queued.
  double period_s = 0.02;  // The life of a credit.
  double buffer_bytes = 512 * 1024;  // Of each flow at its receiver.
  // Exchanges between the allocators within one period. Each needs a round trip in a real cluster.
  int exchange_count = 1;
};

// Returns the seconds that `plans` take if the leader only admits them by queued bytes, and each
// link and disk divides its own budget among the flows that have data ready.
double SimulateCredits(const Topology& topology, TransferScheduler& budgets,
                       const std::vector<Plan>& plans, const CreditOptions& options);

}  // namespace stripeline
