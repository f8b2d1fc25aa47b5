#include "metadata/signature.h"

#include <openssl/hmac.h>

#include <array>

#include "base/status.h"

namespace stripeline {

std::string ComputeSignature(std::string_view secret, std::string_view text) {
  constexpr size_t kSignatureBytes = 8;
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  STRIPELINE_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                        reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                        digest.data(), nullptr) != nullptr);
  return {digest.begin(), digest.begin() + kSignatureBytes};
}

}  // namespace stripeline
