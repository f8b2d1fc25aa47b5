#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>

#include "archival/job_state.h"
#include "cli/archive_output.h"
#include "cli/archive_selection.h"
#include "cli/command.h"
#include "client/archiver_client.h"
#include "client/meta_client.h"
#include "client/meta_listings.h"
#include "monitoring/job_report_format.h"
#include "monitoring/job_summary.h"

namespace stripeline {
namespace {

constexpr Duration kProgressInterval = 500ms;
// A job survives a restart of the whole cluster, and so does following it.
constexpr ArchiverCallOptions kFollowOptions = {.total_timeout = 10min};
// An archiver before version 0.3.0 answers only when the forecast is finished.
constexpr ArchiverCallOptions kForecastOptions = {.attempt_timeout = 30s};

struct RunFlags {
  SelectionFlags selection;
  bool is_detached = false;
};

struct PlanFlags {
  SelectionFlags selection;
  std::string window;
};

struct StatusFlags {
  std::string job_id;
  bool is_following = false;
};

struct ReportFlags {
  std::string job_id;
  std::string window;
};

struct ShareFlags {
  std::string share;
  std::string rack;
  std::string link;
  bool is_reset = false;
};

ArchiverClient CreateClient(const ClientContext& context) {
  return {context.executor, context.tls, context.config};
}

void PrintJobStatus(const ClientContext& context, const proto::JobStatus& status) {
  if (context.is_json) {
    PrintJson(ConvertToJson(status));
  } else {
    std::cout << FormatJobStatus(status);
  }
}

Task<absl::StatusOr<proto::JobStatus>> WaitForJob(ArchiverClient& client, proto::JobStatus status) {
  ProgressDisplay display;
  display.Show(status);
  proto::GetJobStatusRequest request;
  request.set_job_id(status.record().job_id());
  request.set_wait_ms(ToMilliseconds(kProgressInterval));
  while (!HasEnded(status.record().state())) {
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await client.Call<proto::GetJobStatusResponse>(request, kFollowOptions));
    status = response.status();
    display.Show(status);
  }
  co_return status;
}

// Prints the job's final status. Returns an error unless it is done, or if every stripe failed.
Task<absl::Status> FollowJob(ClientContext& context, ArchiverClient& client,
                             proto::JobStatus status) {
  CO_ASSIGN_OR_RETURN(status, co_await WaitForJob(client, std::move(status)));
  PrintJobStatus(context, status);
  const proto::JobRecord& record = status.record();
  if (record.state() == proto::JOB_STATE_DONE) {
    const auto failed = std::ranges::find(record.skipped(), std::string_view("failed"),
                                          &proto::SkippedBlocks::reason);
    if (status.archived_blocks() > 0 || failed == record.skipped().end())
      co_return absl::OkStatus();
    co_return absl::AbortedError("every stripe of the job failed: " + failed->detail());
  }
  co_return absl::AbortedError(record.state() == proto::JOB_STATE_CANCELLED
                                   ? "the job was cancelled"
                                   : "the job failed: " + record.error());
}

Task<absl::Status> RunJob(ClientContext& context, const RunFlags& flags) {
  proto::StartJobRequest request;
  request.set_job_id(JobId::Generate().ToBytes());
  CO_ASSIGN_OR_RETURN(*request.mutable_selection(),
                      co_await ResolveSelection(context, flags.selection));
  ArchiverClient client = CreateClient(context);
  CO_ASSIGN_OR_RETURN(const auto started,
                      co_await client.Call<proto::StartJobResponse>(std::move(request)));
  if (!flags.is_detached) co_return co_await FollowJob(context, client, started.status());
  PrintJobStatus(context, started.status());
  co_return absl::OkStatus();
}

// Returns zero for an empty `text`.
absl::StatusOr<Duration> ParseWindow(const std::string& text) {
  if (text.empty()) return Duration::zero();
  absl::StatusOr<Duration> window = ParseDuration(text);
  RETURN_IF_ERROR(AddContext(window.status(), "--window"));
  if (*window < 1ms) return absl::InvalidArgumentError("--window: must be above zero");
  return window;
}

Task<absl::Status> PlanJob(ClientContext& context, const PlanFlags& flags) {
  proto::PlanJobRequest request;
  CO_ASSIGN_OR_RETURN(const Duration window, ParseWindow(flags.window));
  request.set_window_ms(ToMilliseconds(window));
  CO_ASSIGN_OR_RETURN(*request.mutable_selection(),
                      co_await ResolveSelection(context, flags.selection));
  ArchiverClient client = CreateClient(context);
  request.set_forecast_id(RawId::Generate().ToBytes());
  proto::PlanJobResponse forecast;
  do {
    CO_ASSIGN_OR_RETURN(forecast,
                        co_await client.Call<proto::PlanJobResponse>(request, kForecastOptions));
  } while (forecast.is_pending());
  if (context.is_json) {
    PrintJson(ConvertToJson(forecast));
  } else {
    std::cout << FormatForecast(forecast);
  }
  co_return absl::OkStatus();
}

// An empty `job_id` selects the latest job.
absl::StatusOr<proto::GetJobStatusRequest> MakeStatusRequest(const std::string& job_id) {
  proto::GetJobStatusRequest request;
  if (job_id.empty()) return request;
  ASSIGN_OR_RETURN(const JobId id, JobId::FromHex(job_id));
  request.set_job_id(id.ToBytes());
  return request;
}

Task<absl::Status> ShowReport(ClientContext& context, const ReportFlags& flags) {
  CO_ASSIGN_OR_RETURN(const Duration window, ParseWindow(flags.window));
  CO_ASSIGN_OR_RETURN(proto::GetJobStatusRequest request, MakeStatusRequest(flags.job_id));
  request.set_with_profile(true);
  ArchiverClient client = CreateClient(context);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await client.Call<proto::GetJobStatusResponse>(std::move(request)));
  if (response.status().record().state() == proto::JOB_STATE_NONE) {
    co_return absl::NotFoundError("no job has run yet");
  }
  const JobReport report = MakeJobReport(response.status(), ToSeconds(window));
  if (context.is_json) {
    PrintJson(ConvertToJson(report));
  } else {
    std::cout << FormatJobReport(report);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ShowStatus(ClientContext& context, const StatusFlags& flags) {
  CO_ASSIGN_OR_RETURN(proto::GetJobStatusRequest request, MakeStatusRequest(flags.job_id));
  ArchiverClient client = CreateClient(context);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await client.Call<proto::GetJobStatusResponse>(std::move(request)));
  if (flags.is_following && response.status().record().state() != proto::JOB_STATE_NONE) {
    co_return co_await FollowJob(context, client, response.status());
  }
  PrintJobStatus(context, response.status());
  co_return absl::OkStatus();
}

// Reads the metadata, so it needs no archiver.
Task<absl::Status> ListJobs(ClientContext& context) {
  MetaClient meta(context.executor, context.tls, context.config);
  CO_ASSIGN_OR_RETURN(const auto stored, co_await FetchJobs(meta));
  CO_ASSIGN_OR_RETURN(const auto jobs, ParseJobHistory(stored, GetUnixMilliseconds()));
  if (context.is_json) {
    nlohmann::json entries = nlohmann::json::array();
    for (const proto::JobStatus& job : jobs) entries.push_back(ConvertToJson(job));
    PrintJson({{"jobs", entries}});
  } else {
    std::cout << FormatJobList(jobs);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ControlJob(ClientContext& context, proto::ControlJobRequest::Action action) {
  proto::ControlJobRequest request;
  request.set_action(action);
  ArchiverClient client = CreateClient(context);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await client.Call<proto::ControlJobResponse>(std::move(request)));
  PrintJobStatus(context, response.status());
  co_return absl::OkStatus();
}

Task<absl::Status> SetShare(ClientContext& context, const ShareFlags& flags) {
  proto::SetShareRequest request;
  request.set_rack(flags.rack);
  request.set_link(flags.link);
  request.set_reset(flags.is_reset);
  if (!flags.is_reset) {
    CO_ASSIGN_OR_RETURN(const double share, ParseShare(flags.share));
    request.set_share(share);
  }
  ArchiverClient client = CreateClient(context);
  client.AnnounceShare(request);
  CO_RETURN_IF_ERROR((co_await client.Call<proto::SetShareResponse>(request)).status());
  CO_ASSIGN_OR_RETURN(const auto current, co_await client.Call<proto::GetJobStatusResponse>(
                                              proto::GetJobStatusRequest()));
  if (context.is_json) {
    PrintJson(ConvertToJson(current.status()));
  } else {
    std::cout << FormatShareChange(request, current.status());
  }
  co_return absl::OkStatus();
}

// Adds a subcommand whose action receives its `Flags`, and returns both.
template <typename Flags>
std::pair<CLI::App&, Flags&> AddCommand(CLI::App& parent, const char* name, const char* description,
                                        Task<absl::Status> (*action)(ClientContext&,
                                                                     const Flags&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  const auto flags = std::make_shared<Flags>();
  SetClientAction(command,
                  [action, flags](ClientContext& context) { return action(context, *flags); });
  return {command, *flags};
}

void AddControlCommand(CLI::App& parent, const char* name, const char* description,
                       proto::ControlJobRequest::Action action) {
  SetClientAction(*parent.add_subcommand(name, description),
                  [action](ClientContext& context) { return ControlJob(context, action); });
}

void DefineArchive(CLI::App& root) {
  CLI::App& archive = *root.add_subcommand("archive", "Turn cold replicated blocks into stripes");
  archive.require_subcommand(1);

  auto [run, run_flags] =
      AddCommand(archive, "run", "Start a job and follow it until its space is reclaimed", RunJob);
  AddSelectionFlags(run, run_flags.selection);
  run.add_flag("--detach", run_flags.is_detached, "Return once the job has started");

  auto [plan, plan_flags] =
      AddCommand(archive, "plan", "Forecast a job without starting it", PlanJob);
  AddSelectionFlags(plan, plan_flags.selection);
  plan.add_option("--window", plan_flags.window,
                  "The time available, such as 6h; the default is the nightly window");

  auto [status, status_flags] = AddCommand(archive, "status", "Show a job", ShowStatus);
  status.add_option("--job", status_flags.job_id, "A job ID; the default is the latest job");
  status.add_flag("--follow", status_flags.is_following, "Show progress until the job ends");

  auto [report, report_flags] =
      AddCommand(archive, "report", "Show where a job's time went", ShowReport);
  report.add_option("--job", report_flags.job_id, "A job ID; the default is the latest job");
  report.add_option("--window", report_flags.window,
                    "Say what would make the job fit this time; the default is its own window");

  SetClientAction(*archive.add_subcommand("list", "List recent jobs and their results"), ListJobs);

  AddControlCommand(archive, "pause", "Start no more stripes; those in flight finish",
                    proto::ControlJobRequest::ACTION_PAUSE);
  AddControlCommand(archive, "resume", "Continue a paused job",
                    proto::ControlJobRequest::ACTION_RESUME);
  AddControlCommand(archive, "cancel", "End the job; committed stripes stay",
                    proto::ControlJobRequest::ACTION_CANCEL);

  auto [share, share_flags] =
      AddCommand(archive, "set-share", "Override the archival share of links", SetShare);
  CLI::Option* value = share.add_option("SHARE", share_flags.share, "Such as 0.3 or 30%");
  CLI::Option* rack = share.add_option("--rack", share_flags.rack, "Only this rack's links");
  share
      .add_option("--link", share_flags.link, "Only this link, such as r3.uplink or r3n1.link.out")
      ->excludes(rack);
  share.add_flag("--reset", share_flags.is_reset, "Remove the override")->excludes(value);
}

const CommandRegistration kArchive(DefineArchive);

}  // namespace
}  // namespace stripeline
