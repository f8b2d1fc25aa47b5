#include "metalog/identity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/ids.h"
#include "base/version.h"
#include "config/files.h"
#include "metadata/reader.h"

namespace stripeline::metalog {
namespace {

proto::ClusterRecord ReadClusterRecord(const KeyValueReader& state) {
  return metadata::Reader(state).GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey);
}

}  // namespace

std::string ReadClusterId(const KeyValueReader& state) {
  return EncodeHex(ReadClusterRecord(state).cluster_id());
}

uint32_t ReadClusterVersion(const KeyValueReader& state) {
  return ReadClusterRecord(state).format_version();
}

void EnsureClusterId(KeyValueTransaction& state) {
  proto::ClusterRecord cluster = ReadClusterRecord(state);
  if (!cluster.cluster_id().empty()) return;
  cluster.set_cluster_id(RawId::Generate().ToBytes());
  cluster.set_format_version(kProtocolVersion);
  state.Put(std::string(metadata::kClusterKey), cluster.SerializeAsString());
}

absl::Status CheckClusterId(std::string_view subject, const std::string& actual,
                            const std::string& expected) {
  if (actual.empty() || expected.empty() || actual == expected) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("%s belongs to another cluster: cluster_id=%s expected_cluster_id=%s",
                      subject, actual, expected));
}

absl::Status CheckAgainstMarker(std::string_view subject, const std::string& actual,
                                const std::string& marked_id,
                                const std::filesystem::path& marker_path) {
  absl::Status status = CheckClusterId(subject, actual, marked_id);
  if (status.ok()) return status;
  return absl::FailedPreconditionError(absl::StrCat(
      status.message(), "; this member joined the expected cluster according to ",
      marker_path.string(),
      ". Use data of that cluster or an empty directory. If the voters formed that cluster by "
      "mistake, on empty mount points, stop them all and delete that file for each"));
}

std::string FindMajorityClusterId(const std::vector<pb::MemberStatus>& voters) {
  for (const pb::MemberStatus& voter : voters) {
    const std::string& cluster_id = voter.cluster_id();
    if (std::ranges::count(voters, cluster_id, &pb::MemberStatus::cluster_id) >= kCommitQuorum) {
      return cluster_id;
    }
  }
  return "";
}

absl::StatusOr<std::string> GetCommonClusterId(const std::vector<pb::MemberStatus>& voters) {
  const pb::MemberStatus* first = nullptr;
  for (const pb::MemberStatus& voter : voters) {
    if (voter.cluster_id().empty()) continue;
    if (first == nullptr) first = &voter;
    RETURN_IF_ERROR(
        CheckClusterId(absl::StrCat("compared with ", first->name(), ", ", voter.name()),
                       voter.cluster_id(), first->cluster_id()));
  }
  return first != nullptr ? first->cluster_id() : "";
}

std::string FormatVoterSet(const ClusterConfig& config) {
  std::vector<std::string> voters;
  for (const ProcessConfig& meta : config.metas) {
    if (meta.is_voter) voters.push_back(absl::StrCat(meta.name, "=", meta.address.ToString()));
  }
  std::ranges::sort(voters);
  return absl::StrJoin(voters, ",");
}

std::filesystem::path GetMarkerPath(const ClusterConfig& config, const std::string& name) {
  return config.directory / "joined" / name;
}

absl::StatusOr<std::string> ReadMarker(const std::filesystem::path& path) {
  absl::StatusOr<std::string> contents = ReadWholeFile(path, kKiB);
  if (absl::IsNotFound(contents.status())) return "";
  if (contents.ok()) absl::StripAsciiWhitespace(&*contents);
  return contents;
}

}  // namespace stripeline::metalog
