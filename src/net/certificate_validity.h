#pragma once

// Compares the validity period of a PEM certificate with this machine's clock. Each error names
// `path`, the period and the current time. Text that is not a certificate passes.

#include <filesystem>
#include <string>

#include "base/status.h"

namespace stripeline {

absl::Status CheckNotAfter(const std::filesystem::path& path, const std::string& certificate);
absl::Status CheckNotBefore(const std::filesystem::path& path, const std::string& certificate);

// Runs both checks on every certificate of `chain`, and returns the first error.
absl::Status CheckChainValidity(const std::filesystem::path& path, const std::string& chain);

// As CheckNotAfter, with the remedy for the cluster CA.
absl::Status CheckCaNotAfter(const std::filesystem::path& path, const std::string& certificate);

}  // namespace stripeline
