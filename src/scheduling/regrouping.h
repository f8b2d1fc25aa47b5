#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "planning/batch.h"

namespace stripeline {

// Groups some blocks of a running batch again. It copies what it needs, so it can run on any
// thread.
class Regrouping {
 public:
  // `indexes` refer to `blocks`. If `current_stripes` are given,
  // there is a result only if it would end sooner than they would.
  Regrouping(Topology topology, std::vector<double> link_rates, const BatchOptions& options,
             std::span<const Block> blocks, std::vector<BlockIndex> indexes,
             std::span<const StripeGroup> current_stripes = {});

  void Run();
  bool is_done() const { return is_done_; }

  std::span<const BlockIndex> indexes() const { return indexes_; }
  // Requires is_done(). The indexes refer to the constructor's `blocks`.
  const absl::StatusOr<Batch>& result() const { return result_; }

 private:
  bool IsFaster(const Batch& batch) const;

  Topology topology_;
  std::vector<double> link_rates_;
  BatchOptions options_;
  std::vector<BlockIndex> indexes_;
  std::vector<Block> blocks_;  // Parallel to `indexes_`.
  std::vector<Block> current_blocks_;
  std::vector<StripeGroup> current_stripes_;  // Of `current_blocks_`.
  absl::StatusOr<Batch> result_;
  std::atomic<bool> is_done_ = false;
};

}  // namespace stripeline
