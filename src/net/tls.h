#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "config/cluster_config.h"
#include "net/certificates.h"
#include "net/privileges.h"

struct ssl_st;

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming): Asio chose the name.
}

namespace stripeline {

// A TLS context, usable as client and as server from any thread:
// `asio::ssl::stream<Socket> stream(std::move(socket), *tls)`.
using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

// Returns a TLS 1.3 context that presents `identity`'s certificate and accepts only peers with a
// certificate from the cluster CA. It sends no session tickets and no CA certificate, because
// handshakes count against the link caps.
absl::StatusOr<TlsContext> CreateMutualTls(const KeyPair& identity,
                                           const std::string& ca_certificate);

// As above, from the cluster's files. Refuses a certificate of another process or cluster.
absl::StatusOr<TlsContext> LoadMutualTls(const ClusterConfig& config, const std::string& identity);

// Returns the protocol version that a finished mutual TLS handshake has negotiated.
uint32_t GetProtocolVersion(const ssl_st& connection);

// Returns a context for an HTTPS server whose clients have no certificate.
absl::StatusOr<TlsContext> LoadServerTls(const std::filesystem::path& certificate_path,
                                         const std::filesystem::path& private_key_path);

inline constexpr const char* kEphemeralIdentity = "ephemeral";

// Returns a mutual TLS context with a fresh CA of its own, for tests and benchmarks.
TlsContext CreateEphemeralTls(const std::vector<std::string>& privileges = {kControlPrivilege});

}  // namespace stripeline
