#include "planning/plan.h"

#include <absl/strings/str_format.h>

namespace stripeline {
namespace {

std::string FormatMask(uint32_t mask) {
  std::string text;
  for (size_t index = 0; index < kStripeBlockCount; ++index) {
    if (HasBit(mask, index)) absl::StrAppend(&text, text.empty() ? "" : ",", index);
  }
  return text;
}

std::string FormatChain(const Chain& chain, const Topology& topology) {
  std::string text = absl::StrFormat("chain rows=%s bytes=[%d,%d):", FormatMask(chain.rows),
                                     chain.begin, chain.end);
  for (const Hop& hop : chain.hops) {
    absl::StrAppendFormat(&text, "%s%s[%s", &hop == &chain.hops.front() ? " " : " -> ",
                          topology.node(hop.node).name, FormatMask(hop.local_inputs));
    for (const Feed& feed : hop.feeds) {
      absl::StrAppendFormat(&text, " +%d@%s", feed.input, topology.node(feed.source).name);
    }
    text += "]";
  }
  return text + "\n";
}

}  // namespace

bool IsReadInFull(const Plan& plan, size_t input, NodeId node) {
  const auto reads_input = [&](const Hop& hop) {
    return (hop.node == node && HasBit(hop.local_inputs, input)) ||
           std::ranges::any_of(hop.feeds, [&](const Feed& feed) {
             return feed.input == input && feed.source == node;
           });
  };
  const uint64_t length = plan.inputs[input].length;
  return std::ranges::any_of(plan.chains, [&](const Chain& chain) {
    return chain.ClipLength(length) == length && std::ranges::any_of(chain.hops, reads_input);
  });
}

PlanShape GetPlanShape(const Plan& plan) {
  PlanShape shape;
  for (const Chain& chain : plan.chains) {
    ++shape.chain_count;
    for (const Hop& hop : chain.hops) {
      ++shape.hop_count;
      shape.feed_count += static_cast<int>(hop.feeds.size());
    }
  }
  return shape;
}

std::string FormatPlan(const Plan& plan, const Topology& topology) {
  std::string text;
  for (const Chain& chain : plan.chains) text += FormatChain(chain, topology);
  text += "outputs:";
  for (const PlanOutput& output : plan.outputs) text += " " + topology.node(output.node).name;
  if (!plan.kept.empty()) text += "\nkept:";
  for (const KeptReplica& kept : plan.kept) {
    text += " " + topology.node(kept.node).name;
    if (kept.is_move()) text += "<-" + topology.node(kept.move_source).name;
  }
  return text + "\n";
}

}  // namespace stripeline
