#include "scheduling/regrouping.h"

#include <algorithm>
#include <utility>

namespace stripeline {
namespace {

// A smaller difference of two solved times is within the solver's error.
constexpr double kMaxRegroupedTimeRatio = 0.9;

}  // namespace

Regrouping::Regrouping(Topology topology, std::vector<double> link_rates,
                       const BatchOptions& options, std::span<const Block> blocks,
                       std::vector<BlockIndex> indexes,
                       std::span<const StripeGroup> current_stripes)
    : topology_(std::move(topology)),
      link_rates_(std::move(link_rates)),
      options_(options),
      indexes_(std::move(indexes)),
      current_stripes_(current_stripes.begin(), current_stripes.end()) {
  std::ranges::sort(indexes_);
  blocks_.reserve(indexes_.size());
  for (const BlockIndex index : indexes_) blocks_.push_back(blocks[index]);
  for (StripeGroup& stripe : current_stripes_) {
    for (BlockIndex& index : stripe.blocks) {
      current_blocks_.push_back(blocks[index]);
      index = static_cast<BlockIndex>(current_blocks_.size() - 1);
    }
  }
}

void Regrouping::Run() {
  result_ = PrepareBatch(topology_, link_rates_, blocks_, options_);
  if (result_.ok() && !current_stripes_.empty() && !IsFaster(*result_)) {
    result_ = absl::AbortedError("the new stripes would not end sooner");
  }
  if (result_.ok()) {
    for (StripeGroup& stripe : result_->stripes) {
      for (BlockIndex& index : stripe.blocks) index = indexes_[index];
    }
    for (SkippedBlock& skipped : result_->skipped) skipped.block = indexes_[skipped.block];
  }
  is_done_ = true;
}

bool Regrouping::IsFaster(const Batch& batch) const {
  if (batch.stripes.size() < current_stripes_.size()) return false;
  const double current_s =
      SolveBatch(topology_, link_rates_, current_blocks_, current_stripes_, options_).makespan_s *
      static_cast<double>(batch.stripes.size()) / static_cast<double>(current_stripes_.size());
  return batch.solution.makespan_s < kMaxRegroupedTimeRatio * current_s;
}

}  // namespace stripeline
