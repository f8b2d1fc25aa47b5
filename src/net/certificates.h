#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"

struct x509_st;

namespace stripeline {

inline constexpr uint64_t kMaxPemFileBytes = kMiB;

// A certificate and its ECDSA P-256 key, in PEM.
struct KeyPair {
  std::string certificate;
  std::string private_key;
};

absl::StatusOr<KeyPair> LoadKeyPair(const std::filesystem::path& certificate_path,
                                    const std::filesystem::path& private_key_path);

absl::StatusOr<KeyPair> CreateCertificateAuthority();

// Returns a client and server certificate with the common name `name`, valid for `host`,
// that grants `privileges` (see privileges.h).
absl::StatusOr<KeyPair> IssueCertificate(const KeyPair& authority, const std::string& name,
                                         const std::string& host,
                                         const std::vector<std::string>& privileges);

// Returns whether the PEM `certificate` names `host`, both with and without its final dot, if any.
bool IsCertificateValidFor(const std::string& certificate, const std::string& host);

// Returns whether `key_pair.private_key` is the key of `key_pair.certificate`.
bool HasMatchingKey(const KeyPair& key_pair);

// Returns whether the PEM `certificate` has a valid signature by the PEM `ca_certificate`.
bool IsCertificateSignedBy(const std::string& certificate, const std::string& ca_certificate);

// Returns whether the validity period of the PEM `certificate` has ended.
bool IsCertificateExpired(const std::string& certificate);

// Returns whether the validity period of the PEM `certificate` has not started.
bool IsCertificateNotYetValid(const std::string& certificate);

// Return the common name of `certificate`, or an empty string.
std::string ReadCommonName(const std::string& certificate);
std::string ReadCommonName(const x509_st& certificate);

// Returns the privileges that the PEM `certificate` grants, in the order of ListPrivileges.
std::vector<std::string> ReadPrivileges(const std::string& certificate);

}  // namespace stripeline
