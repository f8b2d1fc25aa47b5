#include "meta/peer_versions.h"

#include <algorithm>
#include <optional>

#include "base/version.h"
#include "config/cluster_config.h"
#include "metadata/state_machine.h"

namespace stripeline {
namespace {

using metadata::IsMethod;
using metadata::ParseRequestBody;

bool IsSupported(const proto::NodeDeclaration& declaration) {
  return !declaration.version().empty() && declaration.version() != "0.2.0";
}

// Returns nullopt if `request` does not show its sender's release.
std::optional<bool> IsFromSupportedRelease(const KeyValueReader& state,
                                           const proto::MetaRequest& request) {
  if (IsMethod<proto::GetClusterViewRequest>(request)) {
    const auto query = ParseRequestBody<proto::GetClusterViewRequest>(request);
    if (query.ok()) return query->is_paged();
  } else if (IsMethod<proto::RegisterNodeRequest>(request)) {
    const auto registration = ParseRequestBody<proto::RegisterNodeRequest>(request);
    if (registration.ok()) {
      return registration->is_placeholder() || IsSupported(registration->declaration());
    }
  } else if (IsMethod<proto::NodeHeartbeatRequest>(request)) {
    const auto heartbeat = ParseRequestBody<proto::NodeHeartbeatRequest>(request);
    if (!heartbeat.ok()) return std::nullopt;
    // A record that a restore has outdated only makes the node register again.
    const auto node = metadata::Reader(state).GetNode(heartbeat->node_id());
    if (node.ok() && node->incarnation() == heartbeat->incarnation()) {
      return IsSupported(node->declaration());
    }
  }
  return std::nullopt;
}

}  // namespace

void PeerVersionTable::RecordPeer(const std::string& name, uint32_t protocol_version,
                                  TimePoint time) {
  Entry& entry = entries_[name];
  if (time >= entry.time) entry = {.protocol_version = protocol_version, .time = time};
}

proto::ListPeerVersionsResponse PeerVersionTable::ListPeers(TimePoint now) const {
  proto::ListPeerVersionsResponse response;
  for (const auto& [name, entry] : entries_) {
    proto::ListPeerVersionsResponse::Peer& peer = *response.add_peers();
    peer.set_name(name);
    peer.set_protocol_version(entry.protocol_version);
    peer.set_age_ms(ToMilliseconds(now - entry.time));
  }
  return response;
}

void PeerVersionTable::MergePeers(const proto::ListPeerVersionsResponse& peers, TimePoint now) {
  for (const proto::ListPeerVersionsResponse::Peer& peer : peers.peers()) {
    RecordPeer(peer.name(), peer.protocol_version(), now - peer.age_ms() * 1ms);
  }
}

uint32_t PeerVersionTable::GetLowestVersion(const std::vector<std::string>& expected_names,
                                            TimePoint start_time, TimePoint now) const {
  const auto is_recorded = [&](const std::string& name) { return entries_.contains(name); };
  const bool awaits_process =
      now - start_time < kSilenceTimeout && !std::ranges::all_of(expected_names, is_recorded);
  uint32_t version = awaits_process ? kPreviousProtocolVersion : kProtocolVersion;
  for (const auto& [name, entry] : entries_) {
    if (now - entry.time < kSilenceTimeout) version = std::min(version, entry.protocol_version);
  }
  return version;
}

absl::Status ReleaseFilter::CheckRequest(const KeyValueReader& state, const std::string& peer_name,
                                         const proto::MetaRequest& request) {
  const bool is_supported =
      IsFromSupportedRelease(state, request).value_or(!refused_names_.contains(peer_name));
  if (is_supported) {
    refused_names_.erase(peer_name);
    return absl::OkStatus();
  }
  // Commands of several releases share the admin's name.
  if (peer_name != kAdminIdentity) refused_names_.insert(peer_name);
  return absl::UnavailableError(peer_name + kUnsupportedReleaseMessage);
}

}  // namespace stripeline
