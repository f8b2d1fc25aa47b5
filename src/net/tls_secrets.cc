#include "net/tls_secrets.h"

#include <openssl/crypto.h>
#include <openssl/ssl.h>

#include <cstring>
#include <memory>
#include <string_view>

namespace stripeline {
namespace {

struct Handshake {
  TrafficSecrets secrets;
  bool has_send_secret = false;
  bool has_receive_secret = false;
};

// The slot of an SSL object that owns its Handshake.
int GetSlotIndex() {
  static const int index = SSL_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* handshake, CRYPTO_EX_DATA*, int, auto, void*) {
        delete static_cast<Handshake*>(handshake);
      });
  return index;
}

Handshake* FindHandshake(const SSL* ssl) {
  return static_cast<Handshake*>(SSL_get_ex_data(ssl, GetSlotIndex()));
}

// OpenSSL logs a secret when it starts to use it.
void CountSentRecord(int is_write, int /*version*/, int type, const void* /*bytes*/,
                     size_t /*size*/, SSL* ssl, void* /*argument*/) {
  if (is_write == 0 || type != SSL3_RT_HEADER) return;
  Handshake& handshake = *FindHandshake(ssl);
  if (handshake.has_send_secret) ++handshake.secrets.sent_record_count;
}

}  // namespace

// `line` is a label, the client's random value and the secret in hexadecimal.
void StoreTrafficSecret(const SSL* ssl, const char* line) {
  Handshake* const handshake = FindHandshake(ssl);
  const bool is_servers = std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0 ");
  const bool is_clients = std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  const char* const digits = std::strrchr(line, ' ') + 1;
  if (handshake == nullptr || !(is_servers || is_clients) ||
      std::strlen(digits) != 2 * sizeof(TrafficSecret)) {
    return;
  }
  const bool is_own = is_servers == (SSL_is_server(ssl) == 1);
  TrafficSecret& secret = is_own ? handshake->secrets.send : handshake->secrets.receive;
  STRIPELINE_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, digits, '\0') == 1);
  (is_own ? handshake->has_send_secret : handshake->has_receive_secret) = true;
}

void RetainTrafficSecrets(SSL* ssl) {
  STRIPELINE_CHECK(SSL_set_ex_data(ssl, GetSlotIndex(), new Handshake) == 1);
  SSL_set_msg_callback(ssl, CountSentRecord);
}

std::optional<TrafficSecrets> TakeTrafficSecrets(SSL* ssl) {
  const std::unique_ptr<Handshake> handshake(FindHandshake(ssl));
  SSL_set_ex_data(ssl, GetSlotIndex(), nullptr);
  SSL_set_msg_callback(ssl, nullptr);
  if (!handshake->has_send_secret || !handshake->has_receive_secret ||
      SSL_CIPHER_get_id(SSL_get_current_cipher(ssl)) != TLS1_3_CK_AES_128_GCM_SHA256 ||
      SSL_SESSION_get_max_fragment_length(SSL_get0_session(ssl)) !=
          TLSEXT_max_fragment_length_DISABLED) {
    return std::nullopt;
  }
  return handshake->secrets;
}

}  // namespace stripeline
