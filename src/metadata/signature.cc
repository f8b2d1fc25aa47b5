#include "metadata/signature.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <array>
#include <memory>

#include "base/status.h"

namespace stripeline {

namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext CreateHmacContext() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> mac(
      EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr), EVP_MAC_free);
  MacContext context(EVP_MAC_CTX_new(mac.get()), EVP_MAC_CTX_free);
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  STRIPELINE_CHECK(EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::string ComputeSignature(std::string_view secret, std::string_view text) {
  constexpr size_t kSignatureBytes = 8;
  // HMAC() looks its algorithms up in every call, which costs more than the hashing.
  thread_local const MacContext kContext = CreateHmacContext();
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  size_t size = 0;
  STRIPELINE_CHECK(EVP_MAC_init(kContext.get(), GetBytes(secret), secret.size(), nullptr) == 1 &&
                   EVP_MAC_update(kContext.get(), GetBytes(text), text.size()) == 1 &&
                   EVP_MAC_final(kContext.get(), digest.data(), &size, digest.size()) == 1);
  return {digest.begin(), digest.begin() + kSignatureBytes};
}

}  // namespace stripeline
