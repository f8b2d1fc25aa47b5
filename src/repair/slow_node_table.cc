#include "repair/slow_node_table.h"

namespace stripeline {
namespace {

constexpr Duration kRetentionTime = 10min;

}  // namespace

void SlowNodeTable::AddSlowFlow(NodeId source, NodeId destination, TimePoint now) {
  ++entries_[source].sent_count;
  ++entries_[destination].received_count;
  for (const NodeId node : {source, destination}) entries_[node].last_time = now;
}

void SlowNodeTable::RemoveExpired(TimePoint now) {
  absl::erase_if(entries_,
                 [&](const auto& entry) { return now - entry.second.last_time >= kRetentionTime; });
}

// A slow receiver overtakes its senders once it has had flows from three of them.
int64_t SlowNodeTable::GetPenalty(NodeId node) const {
  const auto entry = entries_.find(node);
  if (entry == entries_.end()) return 0;
  return (2 * entry->second.sent_count) + entry->second.received_count;
}

bool SlowNodeTable::IsSlowSender(NodeId node) const {
  const auto entry = entries_.find(node);
  return entry != entries_.end() && entry->second.sent_count > 0;
}

}  // namespace stripeline
