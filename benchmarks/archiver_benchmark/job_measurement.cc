#include "benchmarks/archiver_benchmark/job_measurement.h"

#include <algorithm>
#include <iostream>
#include <optional>
#include <string>
#include <vector>

#include "archival/job_state.h"
#include "benchmarks/archiver_benchmark/metadata_loader.h"
#include "benchmarks/process_usage.h"
#include "net/process_lock.h"

namespace stripeline::benchmarks {
namespace {

constexpr Duration kStatusInterval = 250ms;
constexpr uint64_t kSparesPerStripe = 20;

struct Progress {
  TimePoint time;
  uint64_t committed_count = 0;
  uint64_t pending_delete_count = 0;
};

// Covers the time between 10% and 90% of the committed stripes.
nlohmann::json SummarizeSustainedRates(const std::vector<Progress>& history,
                                       const CustomerLoad& customers) {
  const auto find_progress = [&](uint64_t percent) {
    return *std::ranges::lower_bound(history, history.back().committed_count * percent / 100, {},
                                     &Progress::committed_count);
  };
  const Progress first = find_progress(10);
  const Progress last = find_progress(90);
  if (first.time == last.time) return nullptr;
  const double seconds = ToSeconds(last.time - first.time);
  const auto stripe_count = static_cast<double>(last.committed_count - first.committed_count);
  const double pending_growth = static_cast<double>(last.pending_delete_count) -
                                static_cast<double>(first.pending_delete_count);
  nlohmann::json summary = customers.Summarize(first.time, last.time);
  summary.update({{"seconds", seconds},
                  {"committed_per_s", std::lround(stripe_count / seconds)},
                  {"reclaimed_per_s",
                   std::lround((stripe_count - (pending_growth / kSparesPerStripe)) / seconds)}});
  return summary;
}

}  // namespace

Task<absl::StatusOr<nlohmann::json>> MeasureJob(const ClusterConfig& config,
                                                ArchiverClient& archiver,
                                                const CustomerLoad& customers,
                                                Duration max_duration) {
  proto::StartJobRequest start;
  start.set_job_id(JobId::Generate().ToBytes());
  start.mutable_selection()->set_bucket(kColdBucket);
  const TimePoint started_at = Clock::now();
  CO_ASSIGN_OR_RETURN(const auto started, co_await archiver.Call<proto::StartJobResponse>(start));
  proto::JobStatus status = started.status();
  CO_ASSIGN_OR_RETURN(const std::optional<pid_t> leader,
                      FindRunningProcess(*config.FindProcess(status.leader())));
  if (!leader) co_return absl::NotFoundError("the leader does not run on this machine");
  const double start_cpu_s = GetCpuSeconds(*leader);

  nlohmann::json report = nlohmann::json::object();
  std::vector<Progress> history = {{.time = started_at}};
  proto::GetJobStatusRequest poll;
  poll.set_wait_ms(ToMilliseconds(kStatusInterval));
  while (!HasEnded(status.record().state()) && Clock::now() < started_at + max_duration) {
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await archiver.Call<proto::GetJobStatusResponse>(poll));
    status = response.status();
    const double elapsed_s = ToSeconds(Clock::now() - started_at);
    if (status.record().max_stripes_in_flight() > 0) report.emplace("first_stripe_s", elapsed_s);
    if (history.back().committed_count == status.stripes_committed()) continue;
    history.push_back({.time = Clock::now(),
                       .committed_count = status.stripes_committed(),
                       .pending_delete_count = status.pending_deletes()});
    std::cerr << absl::StrFormat(
        "%.1f s: committed=%d in_flight=%d pending_deletes=%d eta_s=%.0f\n", elapsed_s,
        status.stripes_committed(), status.stripes_in_flight(), status.pending_deletes(),
        status.eta_s());
  }
  const double elapsed_s = ToSeconds(Clock::now() - started_at);
  if (status.stripes_committed() == 0 || status.record().state() == proto::JOB_STATE_FAILED) {
    co_return absl::InternalError(absl::StrFormat(
        "the job failed or committed no stripe: state=%s elapsed_s=%.1f error=%s",
        GetJobStateName(status.record().state()), elapsed_s, status.record().error()));
  }
  report.update({{"state", GetJobStateName(status.record().state())},
                 {"selected_blocks", status.record().selected_blocks()},
                 {"stripes", status.stripes_committed()},
                 {"failed_attempts", status.record().failed_attempts()},
                 {"pending_deletes", status.pending_deletes()},
                 {"max_stripes_in_flight", status.record().max_stripes_in_flight()},
                 {"elapsed_s", elapsed_s},
                 {"stripes_per_s", static_cast<double>(status.stripes_committed()) / elapsed_s},
                 {"sustained", SummarizeSustainedRates(history, customers)},
                 {"archiver_cpu_s", GetCpuSeconds(*leader) - start_cpu_s},
                 {"archiver_peak_memory_kib", GetPeakMemoryKib(*leader)}});
  co_return report;
}

}  // namespace stripeline::benchmarks
