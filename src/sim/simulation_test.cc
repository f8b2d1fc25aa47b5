#include "sim/simulation.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <set>

#include "sim/forecast.h"
#include "sim/workload.h"

namespace stripeline {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kScenario = R"(name = "test"
seed = 7
[[racks]]
count = 9
nodes_per_rack = 5
node_mbit_s = 1000
uplink_mbit_s = 80
[[racks]]
count = 4
nodes_per_rack = 5
node_mbit_s = 50
uplink_mbit_s = 8
[data]
cold_size = "3000MiB"
block_sizes = [["1MiB", 1.0]]
placement = "three-rack"
[reads]
mbit_s = 50
bursts = [{ at_s = 5, duration_s = 2, factor = 2.0 }]
[archive]
link_share = 0.3
)";

Scenario MakeScenario(const std::string& suffix = "") {
  return ParseScenario(kScenario + suffix, "test.toml").value();
}

json Simulate(const Scenario& scenario, Strategy strategy = Strategy::kAuto) {
  return SimulateScenario(scenario, strategy).value();
}

TEST(SimulationTest, RefusesTooManyBlocksBeforePlacingThem) {
  Scenario scenario = MakeScenario();
  scenario.data.cold_bytes *= 1'000'000;
  EXPECT_THAT(std::string(SimulateScenario(scenario, Strategy::kAuto).status().message()),
              HasSubstr("too many blocks"));
}

TEST(SimulationTest, TheStripeRateLimitsSmallBlocksOnFastLinks) {
  const std::string text =
      absl::StrReplaceAll(kScenario, {{"\"1MiB", "\"64KiB"}, {"_mbit_s = ", "_mbit_s = 1000"}});
  const json report = Simulate(ParseScenario(text + "window = \"5s\"", "test.toml").value());
  EXPECT_GT(report["elapsed_s"], 4800 / kMaxStripesPerSecond);
  EXPECT_EQ(report["bottleneck_links"][0], "archiver.stripe-rate");
  EXPECT_TRUE(report["required_shares"].empty());
}

TEST(SimulationTest, ShardsAddUpToTheWholeBatch) {
  Scenario scenario = MakeScenario(
      "window = '60s'\n[[faults]]\nat_s=90\nkind='partition'\ntarget='rack:r2'\nduration_s=12");
  scenario.data.cold_bytes *= 4;
  const json whole = Simulate(scenario);
  const json sharded = SimulateScenario(scenario, Strategy::kAuto, 3).value();
  EXPECT_EQ(whole["shards"], 1);
  EXPECT_EQ(sharded["shards"], 3);
  for (const char* key : {"cold_bytes", "archived_bytes", "freed_bytes", "bound_s", "faults_fired",
                          "promise_violations", "window_met"}) {
    EXPECT_EQ(sharded[key], whole[key]) << key;
  }
  for (const char* key : {"crossings_per_stripe", "archived_bytes_at_window_end"}) {
    EXPECT_NEAR(sharded[key].get<double>() / whole[key].get<double>(), 1, 0.15) << key;
  }
  // Each shard has a start and a tail of its own, which are a large part of a batch this small.
  EXPECT_GT(sharded["elapsed_s"], whole["elapsed_s"]);
  EXPECT_LT(sharded["elapsed_s"], 1.3 * whole["elapsed_s"].get<double>());
  double explained_s = 0;
  for (const json& cause : sharded["time_breakdown"]["limited_by"]) {
    explained_s += cause["seconds"].get<double>();
  }
  EXPECT_NEAR(explained_s, sharded["elapsed_s"], 0.1);
  EXPECT_EQ(SimulateScenario(scenario, Strategy::kAuto, 3).value(), sharded);
}

TEST(ScenarioTest, NamesTheLineAndCauseOfBadInput) {
  const auto get_error = [](const char* from, const char* to) {
    const std::string text = absl::StrReplaceAll(kScenario, {{from, to}});
    return std::string(ParseScenario(text, "test.toml").status().message());
  };
  EXPECT_THAT(get_error("seed", "sead"), HasSubstr("test.toml:2"));
  EXPECT_THAT(get_error("uplink_mbit_s = 80", "uplink_mbit_s = 0"), HasSubstr("uplink_mbit_s"));
  EXPECT_THAT(get_error("0.3", "1.5"), HasSubstr("link_share"));
  EXPECT_THAT(get_error("\"1MiB\"", "\"2MiB..1MiB\""), HasSubstr("ascending"));
  EXPECT_THAT(get_error("three-rack", "ring"), HasSubstr("placement"));
  EXPECT_THAT(get_error("factor", "factr"), HasSubstr("factr"));
}

Scenario MakeDiskScenario(const std::string& suffix = "") {
  const std::string text = absl::StrReplaceAll(
      kScenario,
      {{"nodes_per_rack = 5",
        "nodes_per_rack = 5\ndisks_per_node = 2\ndisk_access_ms = 8\ndisk_mbyte_s = 0.1"},
       {"3000MiB", "1000MiB"}});
  return ParseScenario(text + suffix, "test.toml").value();
}

TEST(SimulationTest, SlowDisksSetTheTime) {
  const json report = Simulate(MakeDiskScenario());
  EXPECT_NEAR(report["disk_bound_s"], 1.4 * 1000 * kMiB / (65 * 2 * 0.5 * 1e5), 0.01);
  EXPECT_GT(report["elapsed_s"], report["disk_bound_s"]);
  EXPECT_LT(report["elapsed_s"], 2.3 * report["disk_bound_s"].get<double>());
  EXPECT_THAT(report["bottleneck_links"][0], HasSubstr(".disk"));
}

TEST(SimulationTest, ArchivesEverythingDespiteDiskFaults) {
  for (const char* kind :
       {"'disk-fail'", "'disk-hang'\nduration_s=50", "'disk-slow'\nfactor=0.1"}) {
    const json report = Simulate(
        MakeDiskScenario(absl::StrCat("[[faults]]\nat_s=9\ntarget='disk:busiest'\nkind=", kind)));
    EXPECT_EQ(report["faults_fired"].size(), 1) << kind;
    EXPECT_EQ(report["archived_bytes"], report["cold_bytes"]) << kind;
    EXPECT_TRUE(report["promise_violations"].empty()) << kind;
  }
}

TEST(SimulationTest, RebuildsWhatAPermanentLossAfterTheJobTakes) {
  const std::string fault = "[[faults]]\nat_s=9000\nkind='kill'\ntarget='rack:r2'\n";
  Scenario scenario = MakeScenario(fault);
  const json report = Simulate(scenario);
  EXPECT_EQ(report["faults_fired"].size(), 1);
  EXPECT_GT(report["rebuilt_bytes"], 1.4 * report["cold_bytes"].get<double>() / 13);
  EXPECT_EQ(report["unrepaired_bytes"], 0);
  EXPECT_GT(report["rebuild_s"], 0.8 * report["rebuild_bound_s"].get<double>());
  EXPECT_NEAR(report["repair_crossings_per_byte"], 3.1, 0.5);

  // A replica costs one crossing.
  scenario.data.hot_bytes = 10 * scenario.data.cold_bytes;
  EXPECT_NEAR(Simulate(scenario)["repair_crossings_per_byte"], 1.1, 0.1);
  EXPECT_FALSE(Simulate(MakeScenario(fault + "duration_s=5")).contains("rebuild_s"));
}

TEST(SimulationTest, PacksSmallObjectsAsTheGatewayDoes) {
  const std::string text = absl::StrReplaceAll(
      kScenario, {{"block_sizes = [[\"1MiB\"", "object_sizes = [[\"4KiB..64KiB\""}});
  const Workload workload = GenerateWorkload(ParseScenario(text, "test.toml").value()).value();
  // Only the first 128 MiB are in smaller blocks.
  EXPECT_GT(std::ranges::count(workload.cold_blocks, kMiB, &Block::length), 2800);
  EXPECT_GT(workload.cold_blocks.size(), 3000);
}

TEST(SimulationTest, RejectsAFaultOnAnUnknownNode) {
  const Scenario scenario = MakeScenario("[[faults]]\nat_s=1\nkind='kill'\ntarget='node:r99n0'");
  EXPECT_THAT(SimulateScenario(scenario, Strategy::kAuto).status().ToString(), HasSubstr("r99n0"));
}

TEST(SimulationTest, FinishesNearTheBoundAndIsDeterministic) {
  const json report = Simulate(MakeScenario());
  EXPECT_EQ(report["archived_bytes"], report["cold_bytes"]);
  EXPECT_GT(report["elapsed_s"], report["bound_s"]);
  EXPECT_LT(report["elapsed_s"], 1.4 * report["bound_s"].get<double>());
  EXPECT_DOUBLE_EQ(report["footprint_ratio"], 1.4);
  EXPECT_TRUE(report["promise_violations"].empty());
  EXPECT_EQ(report, Simulate(MakeScenario()));
}

TEST(SimulationTest, AutoIsFasterThanEveryOtherStrategy) {
  const double auto_elapsed_s = Simulate(MakeScenario())["elapsed_s"];
  for (const Strategy strategy : std::span(kAllStrategies).subspan(1)) {
    const json report = Simulate(MakeScenario(), strategy);
    EXPECT_GT(report["elapsed_s"], auto_elapsed_s) << GetStrategyName(strategy);
    EXPECT_TRUE(report["promise_violations"].empty()) << GetStrategyName(strategy);
  }
}

TEST(SimulationTest, FaultsCostTimeButNoBlock) {
  const double undisturbed_s = Simulate(MakeScenario())["elapsed_s"];
  for (const char* fault : {"kind='kill'\ntarget='node:busiest'\ncount=2",
                            "kind='partition'\ntarget='rack:r0'\nduration_s=10",
                            "kind='slow-link'\ntarget='rack:r1'\nfactor=0.1\nduration_s=10",
                            "kind='kill'\ntarget='archiver:leader'\nduration_s=5"}) {
    const json report = Simulate(MakeScenario(absl::StrCat("[[faults]]\nat_s=4\n", fault)));
    EXPECT_EQ(report["faults_fired"].size(), 1) << fault;
    EXPECT_EQ(report["archived_bytes"], report["cold_bytes"]) << fault;
    EXPECT_GT(report["elapsed_s"], undisturbed_s) << fault;
    EXPECT_TRUE(report["promise_violations"].empty()) << fault;
  }
}

TEST(SimulationTest, AccountsForEveryBlockUnderDeletes) {
  const json report = Simulate(MakeScenario("[writes]\ndeletes_per_s=3"));
  uint64_t bytes = report["archived_bytes"];
  ASSERT_FALSE(report["skipped"].empty());
  for (const json& summary : report["skipped"]) bytes += summary["bytes"].get<uint64_t>();
  EXPECT_EQ(bytes, report["cold_bytes"]);
}

// On the slowest uplinks, the allowances of two plans exceed the budget.
TEST(SimulationTest, HeldAttemptsDoNotDeadlock) {
  const Scenario scenario = ParseScenario(R"(name = "deadlock"
seed = 3
racks = [
  { count = 24, nodes_per_rack = 8, node_mbit_s = 2000, uplink_mbit_s = 100, link_share = 0.2 },
  { count = 1, nodes_per_rack = 4, node_mbit_s = 1000, uplink_mbit_s = 50, link_share = 0.3 },
  { count = 4, nodes_per_rack = 16, node_mbit_s = 200, uplink_mbit_s = 10, link_share = 0.2 }]
[data]
cold_size = "18237305KiB"
hot_size = "2279663KiB"
block_sizes = [["1MiB", 1.0]]
placement = "two-rack"
node_skew = 0.6
rack_skew = 0.8
rack_skew_order = "slow-first"
[reads]
mbit_s = 124
sizes = [["16KiB", 0.8], ["64KiB", 0.2]]
zipf = 0.8
cold_fraction = 0.2
)",
                                          "deadlock.toml")
                                .value();
  const absl::StatusOr<json> report = SimulateScenario(scenario, Strategy::kChainNaive);
  ASSERT_TRUE(report.ok()) << report.status();
  EXPECT_EQ(report->at("failed_attempts"), 0);
  EXPECT_TRUE(report->at("promise_violations").empty());
}

TEST(SimulationTest, AutoGroupsByOneCoreRackWhereSecondCoresSaveNoCrossings) {
  const Scenario scenario = ParseScenario(R"(name = "few-fast-racks"
racks = [
  { count = 3, nodes_per_rack = 16, node_mbit_s = 125, uplink_mbit_s = 50, link_share = 0.5 },
  { count = 2, nodes_per_rack = 4, node_mbit_s = 62, uplink_mbit_s = 25, link_share = 0.3 },
  { count = 1, nodes_per_rack = 5, node_mbit_s = 25, uplink_mbit_s = 10, link_share = 0.2 },
  { count = 6, nodes_per_rack = 4, node_mbit_s = 12, uplink_mbit_s = 5, link_share = 0.2 }]
[data]
cold_size = "1700MiB"
block_sizes = [["1MiB", 1.0]]
placement = "any-node"
)",
                                          "few-fast-racks.toml")
                                .value();
  const double central_priced_s = Simulate(scenario, Strategy::kCentralPriced)["elapsed_s"];
  EXPECT_LT(Simulate(scenario)["elapsed_s"], 1.05 * central_priced_s);
}

TEST(ForecastTest, DoesNotDependOnSmallChangesOfFreeSpace) {
  Scenario scenario = MakeScenario();
  scenario.data.cold_bytes = 40 * kMiB;
  const Workload workload = GenerateWorkload(scenario).value();
  ForecastRequest request = {.topology = workload.topology, .blocks = workload.cold_blocks};
  std::set<Duration> durations;
  for (uint64_t round = 1; round <= 10; ++round) {
    for (NodeId node = 0; node < request.topology.node_count(); ++node) {
      const uint64_t free_bytes = (500 * kGiB) + (node * round % 11 * kMiB);
      request.topology.SetNodeState(node,
                                    {.capacity_bytes = 1000 * kGiB, .free_bytes = free_bytes});
    }
    durations.insert(ComputeForecast(request).value().elapsed);
  }
  EXPECT_EQ(durations.size(), 1);
}

TEST(ForecastTest, SampleGivesTheFiguresOfTheWholeBatch) {
  Scenario scenario = MakeScenario();
  scenario.data.cold_bytes *= 8;
  const Workload workload = GenerateWorkload(scenario).value();
  ForecastRequest request = {
      .topology = workload.topology, .blocks = workload.cold_blocks, .refines_shares = false};
  const Forecast whole = ComputeForecast(request).value();
  request.blocks.resize(request.blocks.size() / 4);
  request.batch_bytes = whole.selected_bytes;
  request.window = whole.elapsed / 2;

  const Forecast sampled = ComputeForecast(request).value();
  EXPECT_NEAR(ToSeconds(sampled.elapsed) / ToSeconds(whole.elapsed), 1, 0.1);
  EXPECT_NEAR(static_cast<double>(sampled.freed_bytes) / static_cast<double>(whole.freed_bytes), 1,
              0.01);
  EXPECT_FALSE(sampled.is_window_met);
  EXPECT_GT(sampled.bytes_left_at_window_end, whole.archived_bytes / 5);
  EXPECT_LT(sampled.bytes_left_at_window_end, whole.archived_bytes * 3 / 5);
  EXPECT_FALSE(sampled.required_shares.empty());
}

TEST(ForecastTest, SampleHasTheExpectedSizeAndCoversTheWriteOrder) {
  ForecastRequest request;
  const size_t sample_count = GetSampleBlockCount(request.topology);
  std::vector<Block> blocks(10 * sample_count, {.length = 1});
  std::fill(blocks.end() - static_cast<ptrdiff_t>(sample_count), blocks.end(), Block{.length = 2});
  SampleBlocks(blocks, request);
  EXPECT_EQ(request.batch_bytes, 11 * sample_count);
  EXPECT_NEAR(request.blocks.size(), sample_count, 0.01 * sample_count);
  EXPECT_NEAR(std::ranges::count(request.blocks, 2, &Block::length), 0.1 * sample_count,
              0.002 * sample_count);
  SampleBlocks(std::span(blocks).first(sample_count), request);
  EXPECT_EQ(request.blocks.size(), sample_count);
}

TEST(ForecastTest, ModelEndsWhenAStopIsRequested) {
  const Workload workload = GenerateWorkload(MakeScenario()).value();
  const auto model = FlowModel::Create(workload.topology, workload.cold_blocks, {}, {}).value();
  std::stop_source stop_source;
  model->Schedule(1s, [&] { stop_source.request_stop(); });
  EXPECT_TRUE(absl::IsCancelled(model->Run({}, stop_source.get_token()).status()));
}

TEST(SimulationTest, TimeBreakdownNamesThePlantedCause) {
  const auto find_cause = [](const nlohmann::json& report, const std::string& name) {
    double total_s = 0;
    nlohmann::json found = {{"seconds", 0.0}};
    for (const nlohmann::json& cause : report["time_breakdown"]["limited_by"]) {
      total_s += cause["seconds"].get<double>();
      if (cause["cause"] == name) found = cause;
    }
    EXPECT_NEAR(total_s, report["elapsed_s"].get<double>(), 1e-3);
    return found;
  };
  Scenario scenario = MakeScenario();
  scenario.data.placement = "two-rack";
  const nlohmann::json report = Simulate(scenario);
  const nlohmann::json link = find_cause(report, "link-share");
  EXPECT_GT(link["seconds"], 0.75 * report["elapsed_s"].get<double>());
  EXPECT_THAT(link["subjects"][0], testing::MatchesRegex("r(9|1[012]).uplink.*"));
  EXPECT_EQ(find_cause(report, "aborted")["seconds"], 0.0);
  EXPECT_EQ(report["time_breakdown"]["wasted_bytes"], 0);
  EXPECT_NEAR(10 * report["time_breakdown"]["uplink_bytes"].get<double>() /
                  report["archived_bytes"].get<double>(),
              report["crossings_per_stripe"].get<double>(), 1e-6);
}

TEST(ForecastTest, NamesTheSharesThatMeetAMissedWindow) {
  Scenario scenario = MakeScenario();
  scenario.data.placement = "two-rack";
  const Workload workload = GenerateWorkload(scenario).value();
  ForecastRequest request = {.topology = workload.topology, .blocks = workload.cold_blocks};
  request.window = ComputeForecast(request).value().elapsed * 3 / 4;

  const Forecast missed = ComputeForecast(request).value();
  EXPECT_FALSE(missed.is_window_met);
  EXPECT_GT(missed.bytes_left_at_window_end, 0);
  EXPECT_EQ(missed.freed_bytes, missed.archived_bytes * 16 / 10);
  EXPECT_THAT(missed.bottleneck_links.at(0), testing::MatchesRegex("r(9|1[012]).uplink.out"));
  for (const RequiredShare& share : missed.required_shares) {
    const LinkId link = request.topology.FindLink(share.link_name).value_or(kNoLink);
    ASSERT_TRUE(request.topology.SetLinkShare(link, share.required_share).ok());
  }
  EXPECT_TRUE(ComputeForecast(request).value().is_window_met);
}

}  // namespace
}  // namespace stripeline
