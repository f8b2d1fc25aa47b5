#pragma once

#include <absl/strings/string_view.h>
#include <openssl/crypto.h>

namespace stripeline {

// Compares secrets. The time depends on their sizes and not on their contents.
inline bool EqualsInConstantTime(absl::string_view left, absl::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace stripeline
