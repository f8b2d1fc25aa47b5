#pragma once

// The processes that the flow benchmark measures. Neither function returns.

#include <filesystem>

#include "base/address.h"
#include "net/tls.h"
#include "pacing/grant_holder.h"

namespace stripeline {

inline constexpr GrantLease kBenchmarkLease{.epoch = 1, .session = 1};

// Runs the product's node server with a lease that never expires, and without `meta`.
[[noreturn]] void ServeNode(const TlsContext& tls, const Address& address,
                            const std::filesystem::path& directory);

// The baseline for a hop: decrypts flows, one at a time, and encrypts them again for `next`, with
// blocking OpenSSL calls and nothing else.
[[noreturn]] void ServeBareRelay(const TlsContext& tls, const Address& address,
                                 const Address& next);

}  // namespace stripeline
