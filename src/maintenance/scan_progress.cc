#include "maintenance/scan_progress.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/version.h"

namespace stripeline {

bool SupportsParallelScans(const ClusterViewWatcher& cluster) {
  return cluster.view().cluster().format_version() > kPreviousProtocolVersion;
}

Task<absl::Status> LoadScanProgress(MetaClient& root, std::string name,
                                    google::protobuf::MessageLite& progress) {
  proto::GetScanProgressRequest request;
  request.set_name(name);
  CO_ASSIGN_OR_RETURN(const auto response, co_await root.Call(std::move(request)));
  if (progress.ParseFromString(response.progress())) co_return absl::OkStatus();
  co_return absl::DataLossError("the stored progress is malformed: name=" + name);
}

Task<void> StoreScanProgress(MetaClient& root, std::string name, std::string progress) {
  proto::PutScanProgressRequest request;
  request.set_name(name);
  request.set_progress(std::move(progress));
  const absl::Status status = (co_await root.Call(std::move(request))).status();
  if (!status.ok()) spdlog::warn("cannot store the progress of {}: {}", name, status.ToString());
}

FsckProgress FsckProgress::FromProto(const proto::FsckProgress& stored) {
  FsckProgress progress;
  for (NodeId node = 0; const auto& position : stored.copy_positions()) {
    progress.copy_positions[node++] = position;
  }
  for (GroupId group = 0; const auto& position : stored.record_positions()) {
    progress.record_positions[group++] = position;
  }
  FsckReport& findings = progress.findings;
  findings.verified_bytes = stored.verified_bytes();
  findings.object_count = stored.object_count();
  findings.block_count = stored.block_count();
  findings.stripe_count = stored.stripe_count();
  findings.problem_counts.insert(stored.problem_counts().begin(), stored.problem_counts().end());
  for (const auto& problem : stored.problems()) {
    findings.problems.push_back({.kind = problem.kind(), .detail = problem.detail()});
  }
  return progress;
}

proto::FsckProgress FsckProgress::ToProto() const {
  const auto copy_by_index = [](const auto& positions, auto& output) {
    for (const auto& [index, position] : positions) {
      while (std::cmp_less(output.size(), index)) output.Add();
      *output.Add() = position;
    }
  };
  proto::FsckProgress stored;
  copy_by_index(copy_positions, *stored.mutable_copy_positions());
  copy_by_index(record_positions, *stored.mutable_record_positions());
  stored.set_verified_bytes(findings.verified_bytes);
  stored.set_object_count(findings.object_count);
  stored.set_block_count(findings.block_count);
  stored.set_stripe_count(findings.stripe_count);
  stored.mutable_problem_counts()->insert(findings.problem_counts.begin(),
                                          findings.problem_counts.end());
  for (const auto& [kind, detail] : findings.problems) {
    proto::FsckProgress::Problem& problem = *stored.add_problems();
    problem.set_kind(kind);
    // Keeps the record within its limit, whatever the keys of the objects.
    problem.set_detail(detail.substr(0, 2 * kKiB));
  }
  return stored;
}

}  // namespace stripeline
