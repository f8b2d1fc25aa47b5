// STRIPELINE_SIMULATION_FIRST_SEED and STRIPELINE_SIMULATION_SEED_COUNT select other schedules:
//
//   STRIPELINE_SIMULATION_SEED_COUNT=100000 simulation_test --gtest_filter='*Schedules*'

#include "tests/simulation/simulation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <vector>

#include "base/status.h"

namespace stripeline::simulation {
namespace {

constexpr uint64_t kDefaultSeedCount = 200;
constexpr unsigned kMaxThreadCount = 16;

uint64_t ReadEnvironmentInteger(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);  // Thread-safe: nothing sets variables.
  uint64_t value = default_value;
  EXPECT_TRUE(text == nullptr || absl::SimpleAtoi(text, &value)) << name << "=" << text;
  return value;
}

TEST(SimulationTest, FaultSchedulesKeepEveryInvariantAndConverge) {
  const uint64_t first_seed = ReadEnvironmentInteger("STRIPELINE_SIMULATION_FIRST_SEED", 1);
  const uint64_t seed_count =
      ReadEnvironmentInteger("STRIPELINE_SIMULATION_SEED_COUNT", kDefaultSeedCount);
  std::atomic<uint64_t> next_seed = first_seed;
  std::mutex mutex;
  std::map<std::string, uint64_t> event_counts;
  const auto run_schedules = [&] {
    for (uint64_t seed = next_seed++; seed < first_seed + seed_count; seed = next_seed++) {
      const Outcome outcome = RunSchedule(seed);
      const std::lock_guard lock(mutex);
      if (!outcome.violation.empty()) ADD_FAILURE() << "seed=" << seed << ": " << outcome.violation;
      for (const auto& [event, count] : outcome.event_counts) event_counts[event] += count;
    }
  };
  std::vector<std::jthread> threads(
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount));
  for (std::jthread& thread : threads) thread = std::jthread(run_schedules);
  threads.clear();
  absl::PrintF("%d schedules: %s\n", seed_count,
               absl::StrJoin(event_counts, " ", absl::PairFormatter("=")));

  if (seed_count < kDefaultSeedCount) return;
  for (const char* event :
       {"stripe_committed", "deleted_block_committed", "attempt_aborted", "commit_unanswered",
        "session_abandoned", "repair_copy", "repair_decode", "repair_adopt", "repair_retire_stripe",
        "bit_flip", "fault_rollback"}) {
    EXPECT_GT(event_counts[event], 0) << "no schedule reached " << event;
  }
}

TEST(SimulationTest, ASeedReproducesItsSchedule) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const Outcome outcome = RunSchedule(seed);
    EXPECT_EQ(RunSchedule(seed).trace_hash, outcome.trace_hash) << "seed=" << seed;
    EXPECT_NE(RunSchedule(seed + 1).trace_hash, outcome.trace_hash);
  }
}

struct BugCase {
  const char* name;
  PlantedBug bug;
  const char* expected_violation;  // A regular expression.
};

class PlantedBugTest : public testing::TestWithParam<BugCase> {};

TEST_P(PlantedBugTest, IsCaught) {
  constexpr uint64_t kMaxSeed = 3000;
  for (uint64_t seed = 1; seed <= kMaxSeed; ++seed) {
    const Outcome outcome = RunSchedule(seed, GetParam().bug);
    if (outcome.violation.empty()) continue;
    absl::PrintF("%s: seed=%d: %s\n", GetParam().name, seed, outcome.violation);
    EXPECT_THAT(outcome.violation, testing::ContainsRegex(GetParam().expected_violation));
    return;
  }
  FAIL() << "no violation in " << kMaxSeed << " schedules";
}

INSTANTIATE_TEST_SUITE_P(
    SimulationTest, PlantedBugTest,
    testing::Values(
        BugCase{"DeleteParityAfterTimeout", PlantedBug::kDeleteParityAfterTimeout,
                "copy in use|not durable"},
        BugCase{"DeleteSparesBeforeCommit", PlantedBug::kDeleteSparesBeforeCommit, "copy in use"},
        BugCase{"AcknowledgeBeforeSync", PlantedBug::kAcknowledgeBeforeSync, "not durable"},
        BugCase{"SkipFingerprintCheck", PlantedBug::kSkipFingerprintCheck, "wrong bytes"},
        BugCase{"ReuseCapacityAtOnce", PlantedBug::kReuseCapacityAtOnce, "cap exceeded"},
        BugCase{"IgnoreRetransmissions", PlantedBug::kIgnoreRetransmissions, "lease bound"},
        BugCase{"RetryAsNewRequest", PlantedBug::kRetryAsNewRequest, "was undone"},
        BugCase{"NeverAbortAttempts", PlantedBug::kNeverAbortAttempts, "no convergence"},
        BugCase{"TakeOverUnexpiredLease", PlantedBug::kTakeOverUnexpiredLease, "earlier epoch"}),
    [](const testing::TestParamInfo<BugCase>& info) { return info.param.name; });

}  // namespace
}  // namespace stripeline::simulation
