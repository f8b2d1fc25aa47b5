// Runs one fault schedule and prints its outcome as JSON.

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "tests/simulation/simulation.h"

// NOLINTNEXTLINE(bugprone-exception-escape): an exception fails the schedule.
int main(int argc, char** argv) {
  using stripeline::simulation::PlantedBug;
  const std::map<std::string, PlantedBug> bugs = {
      {"delete-parity-after-timeout", PlantedBug::kDeleteParityAfterTimeout},
      {"delete-spares-before-commit", PlantedBug::kDeleteSparesBeforeCommit},
      {"acknowledge-before-sync", PlantedBug::kAcknowledgeBeforeSync},
      {"skip-fingerprint-check", PlantedBug::kSkipFingerprintCheck},
      {"send-after-lease", PlantedBug::kSendAfterLease},
      {"ignore-retransmissions", PlantedBug::kIgnoreRetransmissions},
      {"retry-as-new-request", PlantedBug::kRetryAsNewRequest},
      {"never-abort-attempts", PlantedBug::kNeverAbortAttempts},
      {"exceed-granted-rate", PlantedBug::kExceedGrantedRate},
      {"lead-after-deposition", PlantedBug::kLeadAfterDeposition},
      {"never-purge-copies", PlantedBug::kNeverPurgeCopies},
      {"take-over-unexpired-lease", PlantedBug::kTakeOverUnexpiredLease},
      {"skip-quarantine", PlantedBug::kSkipQuarantine},
      {"ignore-delete-conditions", PlantedBug::kIgnoreDeleteConditions},
      {"ignore-heartbeat-gaps", PlantedBug::kIgnoreHeartbeatGaps},
      {"expire-as-client-abort", PlantedBug::kExpireAsClientAbort},
      {"remove-intent-without-abort", PlantedBug::kRemoveIntentWithoutAbort},
      {"skip-emptiness-check", PlantedBug::kSkipEmptinessCheck},
      {"list-root-only", PlantedBug::kListRootOnly},
      {"drop-last-batch", PlantedBug::kDropLastBatch},
      {"apply-batch-out-of-order", PlantedBug::kApplyBatchOutOfOrder},
      {"take-back-complete-move", PlantedBug::kTakeBackCompleteMove},
      {"ignore-slot-coverage", PlantedBug::kIgnoreSlotCoverage},
      {"drop-foreign-releases", PlantedBug::kDropForeignReleases},
      {"release-moved-extents", PlantedBug::kReleaseMovedExtents},
  };
  uint64_t seed = 0;
  stripeline::simulation::ScheduleOptions options;
  bool is_verbose = false;
  CLI::App app("Simulates a cluster under faults");
  app.add_option("seed", seed)->required();
  app.add_option("--bug", options.bug, "Plant a bug")->transform(CLI::CheckedTransformer(bugs));
  app.add_flag("--rollbacks", options.has_rollbacks, "Also restore or roll back the metadata");
  auto* groups =
      app.add_option("--groups", options.group_count, "Metadata groups")->check(CLI::Range(1, 8));
  app.add_flag("--moves", options.has_moves, "Also move slots between the groups")->needs(groups);
  app.add_flag("--lifecycle", options.has_lifecycle, "Also expire and undelete objects")
      ->excludes("--rollbacks");
  app.add_flag("--verbose", is_verbose, "Print the logs of the roles");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_default_logger(spdlog::stderr_logger_st("simulation"));
  spdlog::set_level(is_verbose ? spdlog::level::debug : spdlog::level::critical);

  const auto outcome = RunSchedule(seed, options);
  std::cout << nlohmann::json{{"violation", outcome.violation},
                              {"trace_hash", outcome.trace_hash},
                              {"event_counts", outcome.event_counts}}
            << '\n'
            << std::flush;
  std::_Exit(EXIT_SUCCESS);
}
