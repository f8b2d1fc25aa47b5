#pragma once

// What a cluster certificate permits. A privilege is a reserved DNS name among the certificate's
// subject alternative names, because that is the only restriction that etcd can check as well.
// A storage node's certificate has none.

#include <string>
#include <vector>

#include "base/version.h"
#include "config/cluster_config.h"

namespace stripeline {

// Permits every RPC. Held by metas, gateways, archivers and the admin.
inline constexpr const char* kControlPrivilege = "control.stripeline.invalid";
// Permits connections to etcd. Held by metas.
inline constexpr const char* kEtcdPrivilege = "etcd.stripeline.invalid";

// Returns the privileges of `process`, or those of the admin if it is null.
inline std::vector<std::string> ListPrivileges(const ProcessConfig* process) {
  if (process == nullptr) return {kControlPrivilege};
  if (process->role == Role::kNode) return {};
  if (process->role == Role::kMeta) return {kControlPrivilege, kEtcdPrivilege};
  return {kControlPrivilege};
}

// The other end of a mutual TLS connection, as its verified certificate describes it.
struct PeerIdentity {
  std::string name;
  bool has_control_privilege = false;
  uint32_t protocol_version = kProtocolVersion;  // The highest that both ends have.
};

}  // namespace stripeline
