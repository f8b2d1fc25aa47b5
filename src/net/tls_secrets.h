#pragma once

// Takes the application traffic secrets out of an OpenSSL handshake, whose only interface for that
// is the key log. They stay in the process's memory.

#include <optional>

#include "net/tls_records.h"

struct ssl_st;

namespace stripeline {

// The context's key log callback. It ignores connections without RetainTrafficSecrets.
void StoreTrafficSecret(const ssl_st* ssl, const char* line);

// Call it before the handshake.
void RetainTrafficSecrets(ssl_st* ssl);
// Call it once, after the handshake. Returns nullopt unless TlsRecords can continue the connection.
std::optional<TrafficSecrets> TakeTrafficSecrets(ssl_st* ssl);

}  // namespace stripeline
