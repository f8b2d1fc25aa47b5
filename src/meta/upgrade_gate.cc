#include "meta/upgrade_gate.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "metadata/state_machine.h"
#include "metadata/upgrade.h"
#include "net/role.h"

namespace stripeline {
namespace {

using metadata::IsMethod;

constexpr Duration kPollInterval = 500ms;
constexpr Duration kProbeTimeout = 2s;

bool HasInitialFormat(const KeyValueReader& state) {
  return stripeline::HasInitialFormat(
      metadata::Reader(state).GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey));
}

bool IsLocalWriter(const ReplicatedStore& store) {
  return store.GetWriter().value_or(WriterInfo{}).is_local;
}

absl::Status RaiseFormatVersion(KeyValueTransaction& transaction) {
  const metadata::Environment environment;
  metadata::Transaction(transaction, environment, /*request_id=*/"").RaiseFormatVersion();
  return absl::OkStatus();
}

// A repair neither reserves copies nor pins blocks.
bool IsArchivalAttempt(const proto::OpenAttemptsRequest::Attempt& attempt) {
  return !attempt.input_block_ids().empty() || !attempt.reserved_copy_ids().empty();
}

}  // namespace

void ProcessVersionTable::RecordProcess(const std::string& name, bool runs_initial_release,
                                        TimePoint now) {
  entries_[name] = {.runs_initial_release = runs_initial_release, .time = now};
}

bool ProcessVersionTable::MayHaveInitialRelease(const std::vector<std::string>& expected_names,
                                                TimePoint start_time, TimePoint now) const {
  const auto is_recent = [&](const auto& item) {
    return item.second.runs_initial_release && now - item.second.time < kInitialReleaseTimeout;
  };
  const auto is_upgraded = [&](const std::string& name) {
    return entries_.contains(name) && !entries_.at(name).runs_initial_release;
  };
  return std::ranges::any_of(entries_, is_recent) ||
         (now - start_time < kInitialReleaseTimeout &&
          !std::ranges::all_of(expected_names, is_upgraded));
}

absl::Status CheckInitialReleaseArchiver(const KeyValueReader& state,
                                         const proto::MetaRequest& request) {
  if (!HasInitialFormat(state)) {
    return absl::FailedPreconditionError(
        absl::StrCat(request.method(),
                     ": version 0.1.0 cannot read this cluster's blocks; upgrade the archiver"));
  }
  const std::string cause =
      request.method() + ": an upgraded cluster archives only with upgraded archivers";
  if (IsMethod<proto::PutJobRequest>(request)) {
    ASSIGN_OR_RETURN(const auto job, metadata::ParseRequestBody<proto::PutJobRequest>(request));
    if (!state.Get(metadata::MakeKey(metadata::Table::kJob, job.job_id()))) {
      return absl::FailedPreconditionError(cause);
    }
  } else if (IsMethod<proto::OpenAttemptsRequest>(request)) {
    ASSIGN_OR_RETURN(const auto batch,
                     metadata::ParseRequestBody<proto::OpenAttemptsRequest>(request));
    // The job waits, and an upgraded leader resumes it.
    if (std::ranges::any_of(batch.attempts(), IsArchivalAttempt)) {
      return absl::UnavailableError(cause);
    }
  }
  return absl::OkStatus();
}

UpgradeGate::UpgradeGate(RoleContext& context, ReplicatedStore& store)
    : config_(context.config), store_(store), client_(context.executor, context.tls) {}

absl::Status UpgradeGate::AdmitRequest(const std::string& peer_name,
                                       const proto::MetaRequest& request) {
  const bool runs_initial_release = !request.has_known_mark();
  if (has_initial_format_ && peer_name != kAdminIdentity) {
    versions_.RecordProcess(peer_name, runs_initial_release, Clock::now());
  }
  if (!runs_initial_release || !IsLocalWriter(store_) ||
      std::ranges::count(config_.archivers, peer_name, &ProcessConfig::name) == 0) {
    return absl::OkStatus();
  }
  return CheckInitialReleaseArchiver(*store_.GetLocalSnapshot(), request);
}

Task<void> UpgradeGate::ProbeMeta(const ProcessConfig& meta) {
  const auto response = co_await client_.Call<proto::ReadWallClockResponse>(
      meta.address, proto::ReadWallClockRequest(), {.timeout = kProbeTimeout});
  if (response.ok() || absl::IsUnimplemented(response.status())) {
    versions_.RecordProcess(meta.name, /*runs_initial_release=*/!response.ok(), Clock::now());
  }
}

Task<void> UpgradeGate::RaiseFormatWhenUpgraded() {
  std::vector<std::string> names;
  for (const ProcessConfig* process : config_.ListProcesses()) names.push_back(process->name);
  TimePoint start_time = Clock::now();
  while (true) {
    co_await Sleep(kPollInterval);
    has_initial_format_ = HasInitialFormat(*store_.GetLocalSnapshot());
    if (!has_initial_format_ || !IsLocalWriter(store_)) {
      start_time = Clock::now();
      continue;
    }
    std::vector<Task<void>> probes;
    probes.reserve(config_.metas.size());
    for (const ProcessConfig& meta : config_.metas) probes.push_back(ProbeMeta(meta));
    co_await WhenAll(std::move(probes));
    if (versions_.MayHaveInitialRelease(names, start_time, Clock::now())) continue;
    if ((co_await store_.Execute(RaiseFormatVersion)).ok()) {
      spdlog::info("no process runs version 0.1.0: format_version={}", metadata::kFormatVersion);
    }
  }
}

}  // namespace stripeline
