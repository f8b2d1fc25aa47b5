// Compares TlsRecords with OpenSSL's record layer, after a real handshake. OpenSSL must read all
// that TlsRecords writes. Of records that have any content, with a valid tag or damaged, TlsRecords
// must accept only what OpenSSL does, and return the same data.

#include <fuzzer/FuzzedDataProvider.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <boost/asio/ssl/context.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/wire_cost.h"
#include "net/tls.h"
#include "net/tls_records.h"
#include "net/tls_secrets.h"

namespace stripeline {
namespace {

using Ssl = std::unique_ptr<SSL, void (*)(SSL*)>;

// An OpenSSL server, and the secrets of a client that has finished a handshake with it.
class Server {
 public:
  Server() {
    static const TlsContext tls = CreateEphemeralTls();
    const Ssl client(SSL_new(tls->native_handle()), SSL_free);
    ssl_.reset(SSL_new(tls->native_handle()));
    BIO* output = BIO_new(BIO_s_mem());
    BIO_up_ref(input_);
    BIO_up_ref(output);
    SSL_set_bio(ssl_.get(), input_, output);
    SSL_set_bio(client.get(), output, input_);
    RetainTrafficSecrets(client.get());
    while (SSL_connect(client.get()) != 1) SSL_accept(ssl_.get());
    STRIPELINE_CHECK(SSL_accept(ssl_.get()) == 1);
    const std::optional<TrafficSecrets> secrets = TakeTrafficSecrets(client.get());
    STRIPELINE_CHECK(secrets.has_value());
    client_secrets_ = *secrets;
  }

  const TrafficSecrets& client_secrets() const { return client_secrets_; }

  // Returns the data in `ciphertext`, or nothing after an error.
  std::optional<std::string> Read(std::string_view ciphertext) {
    BIO_write(input_, ciphertext.data(), static_cast<int>(ciphertext.size()));
    std::string data(kMaxTlsRecordBytes, '\0');
    ERR_clear_error();
    const int count = SSL_read(ssl_.get(), data.data(), static_cast<int>(data.size()));
    if (count > 0) return data.substr(0, count);
    if (SSL_get_error(ssl_.get(), count) == SSL_ERROR_WANT_READ) return "";
    return std::nullopt;
  }

 private:
  Ssl ssl_{nullptr, SSL_free};
  BIO* input_ = BIO_new(BIO_s_mem());  // Owned by `ssl_`.
  TrafficSecrets client_secrets_;
};

// Protects any inner plaintext, with OpenSSL's key derivation and cipher.
class RecordForger {
 public:
  explicit RecordForger(const TrafficSecret& secret) : secret_(secret) {}

  std::string Protect(const std::string& inner) {
    const size_t length = inner.size() + AesGcm::kTagBytes;
    std::string record = {0x17, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
    auto nonce = Expand<AesGcm::Nonce>("iv");
    nonce[nonce.size() - 2] ^= record_count_ >> 8;
    nonce.back() ^= record_count_++;
    const auto cipher = AesGcm::Create(Expand<AesGcm::Key>("key"), AesGcm::Direction::kEncrypt,
                                       AesGcm::Library::kOpenSsl);
    cipher->Start(nonce, record);
    record.resize(kTlsHeaderBytes + length);
    cipher->Update(inner, &record[kTlsHeaderBytes]);
    cipher->FinishEncryption(&record[kTlsHeaderBytes + inner.size()]);
    return record;
  }

  void UpdateKey() {
    secret_ = Expand<TrafficSecret>("traffic upd");
    record_count_ = 0;
  }

 private:
  template <typename Output>
  Output Expand(std::string label) {
    const std::unique_ptr<EVP_KDF, void (*)(EVP_KDF*)> kdf(
        EVP_KDF_fetch(nullptr, "TLS13-KDF", nullptr), EVP_KDF_free);
    const std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> context(EVP_KDF_CTX_new(kdf.get()),
                                                                       EVP_KDF_CTX_free);
    int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
    std::string digest = "SHA256";
    std::string prefix = "tls13 ";
    const std::array parameters = {
        OSSL_PARAM_construct_int("mode", &mode),
        OSSL_PARAM_construct_utf8_string("digest", digest.data(), 0),
        OSSL_PARAM_construct_octet_string("key", secret_.data(), secret_.size()),
        OSSL_PARAM_construct_octet_string("prefix", prefix.data(), prefix.size()),
        OSSL_PARAM_construct_octet_string("label", label.data(), label.size()),
        OSSL_PARAM_construct_end()};
    Output output{};
    STRIPELINE_CHECK(
        EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1);
    return output;
  }

  TrafficSecret secret_;
  uint16_t record_count_ = 0;
};

// Returns bytes of the input, which it may extend to a little more than a record holds.
std::string ConsumeContent(FuzzedDataProvider& input) {
  std::string content = input.ConsumeRandomLengthString();
  if (input.ConsumeBool()) {
    content.resize(input.ConsumeIntegralInRange<size_t>(0, kMaxTlsRecordBytes + 300),
                   input.ConsumeIntegral<char>());
  }
  return content;
}

void CheckWrites(FuzzedDataProvider& input, const TlsRecords::Options& options) {
  Server server;
  TlsRecords records(server.client_secrets(), options);
  while (input.remaining_bytes() > 0) {
    const std::string data = ConsumeContent(input).substr(0, kMaxTlsRecordBytes);
    const size_t split = input.ConsumeIntegralInRange<size_t>(0, data.size());
    ByteQueue ciphertext;
    records.Encrypt({data.substr(0, split), data.substr(split)}, ciphertext);
    STRIPELINE_CHECK(server.Read(ViewBytes(ciphertext)) == data);
  }
}

void CheckReads(FuzzedDataProvider& input, const TlsRecords::Options& options) {
  Server server;
  TrafficSecrets secrets;
  secrets.receive = server.client_secrets().send;
  TlsRecords records(secrets, options);
  RecordForger forger(secrets.receive);
  while (input.remaining_bytes() > 0) {
    const bool updates_key = input.ConsumeBool();
    std::string inner = updates_key ? std::string{SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                  input.ConsumeIntegralInRange<char>(0, 2)}
                                    : ConsumeContent(input);
    const char type = input.PickValueInArray<char>({SSL3_RT_APPLICATION_DATA, SSL3_RT_HANDSHAKE,
                                                    SSL3_RT_ALERT, SSL3_RT_CHANGE_CIPHER_SPEC, 0});
    inner.append(1, updates_key ? SSL3_RT_HANDSHAKE : type);
    inner.append(input.ConsumeIntegral<uint8_t>(), '\0');
    const std::string original = forger.Protect(inner);
    if (updates_key) forger.UpdateKey();
    std::string record = original;
    if (input.ConsumeBool()) {
      char& byte = record[input.ConsumeIntegralInRange<size_t>(0, record.size() - 1)];
      byte = static_cast<char>(byte ^ input.ConsumeIntegral<char>());
    }
    const bool is_damaged = record != original;

    const std::optional<std::string> expected = server.Read(record);
    const absl::StatusOr<size_t> size = TlsRecords::GetRecordSize(record.data());
    if (size.ok() && *size > record.size()) return;
    std::vector<char> destination(input.ConsumeIntegralInRange<size_t>(0, inner.size()));
    const absl::StatusOr<std::string_view> data =
        size.ok() ? records.Decrypt({record.data(), *size}, destination) : size.status();
    if (!data.ok()) {
      // OpenSSL waits for the rest of a handshake message, ignores one alert, and takes more
      // padding than RFC 8446, section 5.4, allows.
      STRIPELINE_CHECK(is_damaged || inner.size() > kMaxTlsRecordBytes + 1 ||
                       expected.value_or("").empty());
      return;
    }
    STRIPELINE_CHECK(!is_damaged && expected == *data);
  }
}

}  // namespace
}  // namespace stripeline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using stripeline::AesGcm;
  FuzzedDataProvider input(data, size);
  const stripeline::TlsRecords::Options options = {
      .max_records_per_key = input.ConsumeIntegralInRange<uint64_t>(1, 300),
      .library = input.ConsumeBool() ? AesGcm::GetFastestLibrary() : AesGcm::Library::kOpenSsl};
  (input.ConsumeBool() ? stripeline::CheckReads : stripeline::CheckWrites)(input, options);
  return 0;
}
