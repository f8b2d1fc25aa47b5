// Models recombination, which the plan format cannot express, on a scenario's blocks: payload only,
// with every uplink at its cap. See journal/recombination.md.
//
// A stripe has eight blocks in slow rack A, six of them also in slow rack B, and two in a fast
// rack. A sends two rows of its eight blocks to a fast node. That node completes them into two
// parities, sends A the row that it lacks, and recombines the two rows into the row that B lacks.

#include <isa-l/erasure_code.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "coding/reed_solomon.h"
#include "planning/bounds.h"
#include "sim/scenario.h"
#include "sim/workload.h"

namespace stripeline {
namespace {

// Inputs 0 to 5 are in A and B, 6 and 7 only in A, 8 and 9 in the fast rack.
constexpr size_t kSharedCount = 6;
constexpr size_t kSourceCount = 8;

// Computes B's parity, row 1, from what B holds and the one row that it receives, for one byte of
// each block. Returns whether it equals the plain encoding.
bool CheckRecombination(SeededRandom& random) {
  std::array<uint8_t, kDataPieceCount> data{};
  for (uint8_t& byte : data) byte = static_cast<uint8_t>(random.DrawBits());
  const auto fold = [&](int row, size_t begin, size_t end) {
    uint8_t sum = 0;
    for (size_t input = begin; input < end; ++input) {
      sum ^= gf_mul(GetParityCoefficients(row)[input], data[input]);
    }
    return sum;
  };
  // Cramer's rule for the factors with which rows 2 and 3 give row 1 on inputs 6 and 7.
  const auto get_minor = [](int top, int bottom) -> uint8_t {
    const CoefficientRow& upper = GetParityCoefficients(top);
    const CoefficientRow& lower = GetParityCoefficients(bottom);
    return gf_mul(upper[kSharedCount], lower[kSharedCount + 1]) ^
           gf_mul(upper[kSharedCount + 1], lower[kSharedCount]);
  };
  const auto recombine = [&](size_t end) -> uint8_t {
    return gf_mul(gf_inv(get_minor(2, 3)), gf_mul(get_minor(1, 3), fold(2, 0, end)) ^
                                               gf_mul(get_minor(2, 1), fold(3, 0, end)));
  };
  const uint8_t received = recombine(kSourceCount) ^ fold(1, kSourceCount, kDataPieceCount);
  return (received ^ recombine(kSharedCount) ^ fold(1, 0, kSharedCount)) ==
         fold(1, 0, kDataPieceCount);
}

// The blocks that are only in two slow racks, and the blocks that each slow uplink sends for them.
class SlowRackModel {
 public:
  explicit SlowRackModel(const Workload& workload) {
    const Topology& topology = workload.topology;
    double slow_cap = kUnlimitedRate;
    for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
      slow_cap = std::min(slow_cap, topology.link_cap(GetUplinkOut(rack)));
    }
    for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
      const double cap = topology.link_cap(GetUplinkOut(rack));
      if (cap == slow_cap) sent_counts_[rack] = 0;
      fast_cap_sum_ += cap == slow_cap ? 0 : cap;
    }
    block_time_s_ = workload.cold_blocks.front().length / slow_cap;
    for (const Block& block : workload.cold_blocks) {
      const RackId first = topology.rack_of(block.holders.front());
      const RackId second = topology.rack_of(block.holders.back());
      if (sent_counts_.contains(first) && sent_counts_.contains(second)) {
        ++pair_counts_[std::minmax(first, second)];
        ++slow_only_count_;
      }
    }
  }

  // Lets the least loaded rack form one stripe at a time. What is too little for a recombined
  // stripe leaves in a stripe with one core rack, or as feeds.
  void FormStripes() {
    for (auto open_racks = sent_counts_; !open_racks.empty();) {
      const RackId rack = std::ranges::min_element(open_racks, {}, [&](const auto& entry) {
                            return sent_counts_[entry.first];
                          })->first;
      const std::vector<size_t*> counts = ListPairCounts(rack);
      if (*counts.front() >= kSharedCount) {
        *counts.front() -= kSharedCount;
        TakeBlocks(std::span(counts).subspan(1), kSourceCount - kSharedCount);
        sent_counts_[rack] += 2;
        ++recombined_count_;
      } else if (const size_t count = TakeBlocks(counts, kDataPieceCount); count > 0) {
        sent_counts_[rack] += std::min<size_t>(count, 3);
      } else {
        open_racks.erase(rack);
      }
    }
  }

  void PrintResult(const Workload& workload) const {
    size_t max_count = 0;
    for (const auto& [rack, count] : sent_counts_) max_count = std::max(max_count, count);
    // The fast node sends three blocks for a recombined stripe, as a core rack does for any other.
    const double fast_stripe_count =
        static_cast<double>(workload.cold_blocks.size() - slow_only_count_ -
                            (2 * recombined_count_)) /
        kDataPieceCount;
    const double fast_bytes = 3 * (fast_stripe_count + static_cast<double>(recombined_count_)) *
                              workload.cold_blocks.front().length;
    absl::PrintF(
        "slow_only_blocks=%d recombined_stripes=%d uplink_bound_s=%.1f slow_uplink_s=%.1f "
        "fast_uplink_s=%.1f\n",
        slow_only_count_, recombined_count_,
        ComputeLocalityUplinkBound(workload.topology, workload.cold_blocks),
        static_cast<double>(max_count) * block_time_s_, fast_bytes / fast_cap_sum_);
  }

 private:
  // Returns the number of blocks that `rack` shares with each slow rack, the largest first.
  std::vector<size_t*> ListPairCounts(RackId rack) {
    std::vector<size_t*> counts;
    counts.reserve(sent_counts_.size());
    for (const auto& [other, sent_count] : sent_counts_) {
      counts.push_back(&pair_counts_[std::minmax(rack, other)]);
    }
    std::ranges::sort(counts,
                      [](const size_t* left, const size_t* right) { return *left > *right; });
    return counts;
  }

  static size_t TakeBlocks(std::span<size_t* const> counts, size_t limit) {
    size_t total = 0;
    for (size_t* count : counts) {
      const size_t taken = std::min(*count, limit - total);
      *count -= taken;
      total += taken;
    }
    return total;
  }

  std::map<RackId, size_t> sent_counts_;
  std::map<std::pair<RackId, RackId>, size_t> pair_counts_;
  double block_time_s_ = 0;
  double fast_cap_sum_ = 0;
  size_t slow_only_count_ = 0;
  size_t recombined_count_ = 0;
};

absl::Status RunModel(const std::string& scenario_path) {
  SeededRandom random(1);
  for (int trial = 0; trial < 10'000; ++trial) {
    if (!CheckRecombination(random))
      return absl::InternalError("recombination gave a wrong parity");
  }
  ASSIGN_OR_RETURN(const Scenario scenario, LoadScenario(scenario_path));
  const std::vector<SizeRange>& sizes = scenario.data.block_sizes;
  if (scenario.data.placement != "two-rack" || scenario.racks.size() != 2 || sizes.size() != 1 ||
      sizes[0].min_bytes != sizes[0].max_bytes) {
    return absl::InvalidArgumentError(
        "the scenario needs two-rack placement, two kinds of rack and one block size");
  }
  ASSIGN_OR_RETURN(const Workload workload, GenerateWorkload(scenario));
  SlowRackModel model(workload);
  model.FormStripes();
  model.PrintResult(workload);
  return absl::OkStatus();
}

}  // namespace
}  // namespace stripeline

int main(int argc, char** argv) {
  CLI::App app("Models recombination on a two-rack scenario");
  std::string scenario_path;
  app.add_option("scenario", scenario_path, "Scenario file")->required();
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = stripeline::RunModel(scenario_path);
  if (!status.ok()) std::cerr << status << "\n";
  return status.ok() ? 0 : 1;
}
