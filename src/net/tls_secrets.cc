#include "net/tls_secrets.h"

#include <openssl/crypto.h>
#include <openssl/ssl.h>

#include <cstring>
#include <memory>
#include <string_view>

namespace stripeline {
namespace {

// The slot of an SSL object that owns its TrafficSecrets.
int GetSlotIndex() {
  static const int index = SSL_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* secrets, CRYPTO_EX_DATA*, int, auto, void*) {
        delete static_cast<TrafficSecrets*>(secrets);
      });
  return index;
}

TrafficSecrets* FindSecrets(const SSL* ssl) {
  return static_cast<TrafficSecrets*>(SSL_get_ex_data(ssl, GetSlotIndex()));
}

}  // namespace

TrafficSecrets::~TrafficSecrets() {
  OPENSSL_cleanse(send.data(), send.size());
  OPENSSL_cleanse(receive.data(), receive.size());
}

// `line` is a label, the client's random value and the secret in hexadecimal.
void StoreTrafficSecret(const SSL* ssl, const char* line) {
  TrafficSecrets* const secrets = FindSecrets(ssl);
  const bool is_servers = std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0 ");
  const bool is_clients = std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (secrets == nullptr || !(is_servers || is_clients)) return;
  TrafficSecret& secret =
      is_servers == (SSL_is_server(ssl) == 1) ? secrets->send : secrets->receive;
  size_t size = 0;
  STRIPELINE_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size,
                                         std::strrchr(line, ' ') + 1, '\0') == 1 &&
                   size == secret.size());
  ++secrets->stored_count;
}

void RetainTrafficSecrets(SSL* ssl) {
  STRIPELINE_CHECK(SSL_set_ex_data(ssl, GetSlotIndex(), new TrafficSecrets) == 1);
}

TrafficSecrets TakeTrafficSecrets(SSL* ssl) {
  const std::unique_ptr<TrafficSecrets> secrets(FindSecrets(ssl));
  SSL_set_ex_data(ssl, GetSlotIndex(), nullptr);
  STRIPELINE_CHECK(secrets != nullptr && secrets->stored_count == 2);
  STRIPELINE_CHECK(SSL_CIPHER_get_id(SSL_get_current_cipher(ssl)) == TLS1_3_CK_AES_128_GCM_SHA256);
  return *secrets;
}

}  // namespace stripeline
