#pragma once

// Takes the application traffic secrets out of an OpenSSL handshake, whose only interface for that
// is the key log. They stay in the process's memory.

#include "net/tls_records.h"

struct ssl_st;

namespace stripeline {

struct TrafficSecrets {
  ~TrafficSecrets();

  TrafficSecret send{};
  TrafficSecret receive{};
  int stored_count = 0;
};

// The context's key log callback. It ignores connections without RetainTrafficSecrets.
void StoreTrafficSecret(const ssl_st* ssl, const char* line);

// Call the first before the handshake, and the second once after it has succeeded.
void RetainTrafficSecrets(ssl_st* ssl);
TrafficSecrets TakeTrafficSecrets(ssl_st* ssl);

}  // namespace stripeline
