#include "meta/version_gate.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/version.h"
#include "metadata/reader.h"
#include "metalog/identity.h"
#include "net/role.h"

namespace stripeline {
namespace {

using metalog::ReadClusterVersion;

constexpr Duration kPollInterval = 1s;
constexpr Duration kProbeTimeout = 2s;

absl::Status RaiseClusterVersion(KeyValueTransaction& state, uint32_t version) {
  auto cluster = metadata::Reader(state).GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey);
  cluster.set_format_version(std::max(cluster.format_version(), version));
  state.Put(std::string(metadata::kClusterKey), cluster.SerializeAsString());
  return absl::OkStatus();
}

}  // namespace

VersionGate::VersionGate(RoleContext& context, ReplicatedStore& store, RpcServer& server)
    : config_(context.config), store_(store), client_(context.executor, context.tls) {
  server.SetPeerFilter(std::bind_front(&VersionGate::AdmitPeer, this));
  server.Register<proto::ListPeerVersionsRequest>(
      [this](
          proto::ListPeerVersionsRequest) -> Task<absl::StatusOr<proto::ListPeerVersionsResponse>> {
        co_return versions_.ListPeers(Clock::now());
      });
}

absl::Status VersionGate::AdmitPeer(const PeerIdentity& peer) {
  if (peer.protocol_version < kProtocolVersion) {
    const uint32_t cluster_version = ReadClusterVersion(*store_.GetLocalSnapshot());
    if (peer.protocol_version < cluster_version) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "%s runs an earlier version than this cluster: protocol_version=%d cluster_version=%d; "
          "install %s on its machine and restart it",
          peer.name, peer.protocol_version, cluster_version, kVersion));
    }
  }
  if (is_upgrading_ && peer.name != kAdminIdentity) {
    versions_.RecordPeer(peer.name, peer.protocol_version, Clock::now());
  }
  return absl::OkStatus();
}

absl::Status VersionGate::CheckRelease(const PeerIdentity& peer,
                                       const proto::MetaRequest& request) {
  if (peer.protocol_version > kPreviousProtocolVersion) return absl::OkStatus();
  return release_filter_.CheckRequest(*store_.GetLocalSnapshot(), peer.name, request);
}

Task<void> VersionGate::CollectPeerVersions(const ProcessConfig& meta) {
  // The ages then err toward the past, which never hides a later request.
  const TimePoint start_time = Clock::now();
  const auto response = co_await client_.Call<proto::ListPeerVersionsResponse>(
      meta.address, proto::ListPeerVersionsRequest(), {.timeout = kProbeTimeout});
  if (response.ok()) {
    versions_.MergePeers(*response, start_time);
    versions_.RecordPeer(meta.name, kProtocolVersion, start_time);
  } else if (absl::IsUnimplemented(response.status())) {
    versions_.RecordPeer(meta.name, kPreviousProtocolVersion, start_time);
  }
}

Task<void> VersionGate::RaiseVersionWhenUpgraded() {
  std::vector<std::string> names;
  for (const ProcessConfig* process : config_.ListProcesses()) names.push_back(process->name);
  TimePoint start_time = Clock::now();
  while (true) {
    co_await Sleep(kPollInterval);
    const uint32_t cluster_version = ReadClusterVersion(*store_.GetLocalSnapshot());
    is_upgrading_ = cluster_version < kProtocolVersion;
    if (!is_upgrading_ || !store_.GetWriter().value_or(WriterInfo{}).is_local) {
      start_time = Clock::now();
      continue;
    }
    std::vector<Task<void>> calls;
    calls.reserve(config_.metas.size());
    for (const ProcessConfig& meta : config_.metas) calls.push_back(CollectPeerVersions(meta));
    co_await WhenAll(std::move(calls));
    const uint32_t version = versions_.GetLowestVersion(names, start_time, Clock::now());
    if (version <= cluster_version) continue;
    const auto raise_version = [version](KeyValueTransaction& state) {
      return RaiseClusterVersion(state, version);
    };
    if ((co_await store_.Execute(raise_version)).ok()) {
      spdlog::info("every process is upgraded: cluster_version={}", version);
    }
  }
}

}  // namespace stripeline
