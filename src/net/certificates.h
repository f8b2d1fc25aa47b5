#pragma once

#include <string>

#include "base/status.h"

namespace stripeline {

// A certificate and its ECDSA P-256 key, in PEM.
struct KeyPair {
  std::string certificate;
  std::string private_key;
};

absl::StatusOr<KeyPair> CreateCertificateAuthority();

// Returns a client and server certificate with the common name `name`, valid for `host`.
absl::StatusOr<KeyPair> IssueCertificate(const KeyPair& authority, const std::string& name,
                                         const std::string& host);

}  // namespace stripeline
