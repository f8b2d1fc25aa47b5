#pragma once

// The part of the archival cap that read notices may use; see node/read_backlog.h.

#include <vector>

#include "topology/topology.h"

namespace stripeline {

// A node whose link is slower than the uplink cannot form a queue there.
inline bool ExchangesReadNotices(double node_bytes_per_s, double uplink_bytes_per_s) {
  return node_bytes_per_s >= uplink_bytes_per_s;
}

// Returns the most wire bytes of notices on `link` in any second.
double GetReadNoticeReserve(const Topology& topology, LinkId link);

// Returns, by node, the wire bytes that it may send to each other node of its rack in any second.
// They fit every link's reserve.
std::vector<double> ComputeReadNoticeRates(const Topology& topology);

}  // namespace stripeline
