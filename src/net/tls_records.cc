#include "net/tls_records.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <string>
#include <utility>

#include "base/wire_cost.h"

namespace stripeline {
namespace {

using std::string_view_literals::operator""sv;

// Every protected record claims to be application data of TLS 1.2. Its length follows.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr size_t kContentTypeBytes = 1;
constexpr size_t kOverheadBytes = kTlsHeaderBytes + kContentTypeBytes + AesGcm::kTagBytes;
static_assert(kOverheadBytes == static_cast<size_t>(kTlsRecordOverheadBytes));

constexpr std::string_view kKeyUpdate = "\x18\x00\x00\x01\x00"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\x00\x00\x01\x01"sv;
constexpr std::string_view kCloseNotify = "\x01\x00"sv;

// More records without data would let a peer keep the event loop in one read.
constexpr int kMaxEmptyRecordCount = 32;

// HKDF-Expand-Label with an empty context. At most one hash of output takes one HMAC.
template <size_t Size>
void ExpandLabel(const TrafficSecret& secret, const std::string& name,
                 std::array<uint8_t, Size>& output) {
  static_assert(Size <= sizeof(TrafficSecret));
  const std::string label = "tls13 " + name;
  std::string input = {0, static_cast<char>(Size), static_cast<char>(label.size())};
  input.append(label).append({/*context length*/ 0, /*block number*/ 1});
  TrafficSecret digest{};
  STRIPELINE_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                        reinterpret_cast<const uint8_t*>(input.data()), input.size(), digest.data(),
                        nullptr) != nullptr);
  std::copy_n(digest.begin(), Size, output.begin());
  OPENSSL_cleanse(digest.data(), digest.size());
}

absl::Status MakeReadError(const std::string& cause) {
  return absl::UnavailableError("TLS read: " + cause);
}

}  // namespace

TrafficSecrets::~TrafficSecrets() {
  OPENSSL_cleanse(send.data(), send.size());
  OPENSSL_cleanse(receive.data(), receive.size());
}

TlsRecords::TrafficKey::TrafficKey(const TrafficSecret& secret, uint64_t record_count,
                                   AesGcm::Direction direction, AesGcm::Library library)
    : secret_(secret), direction_(direction), library_(library), record_count_(record_count) {
  DeriveKey();
}

TlsRecords::TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TlsRecords::TrafficKey::DeriveKey() {
  AesGcm::Key key{};
  ExpandLabel(secret_, "key", key);
  ExpandLabel(secret_, "iv", initial_nonce_);
  cipher_ = AesGcm::Create(key, direction_, library_);
  OPENSSL_cleanse(key.data(), key.size());
}

void TlsRecords::TrafficKey::Update() {
  ExpandLabel(secret_, "traffic upd", secret_);
  DeriveKey();
  record_count_ = 0;
}

AesGcm& TlsRecords::TrafficKey::StartRecord(const char* header) {
  AesGcm::Nonce nonce = initial_nonce_;
  uint8_t* const counter = &nonce[nonce.size() - sizeof(record_count_)];
  boost::endian::store_big_u64(counter, boost::endian::load_big_u64(counter) ^ record_count_++);
  cipher_->Start(nonce, {header, kTlsHeaderBytes});
  return *cipher_;
}

TlsRecords::TlsRecords(const TrafficSecrets& secrets, const Options& options)
    : max_records_per_key_(options.max_records_per_key),
      send_key_(secrets.send, secrets.sent_record_count, AesGcm::Direction::kEncrypt,
                options.library),
      receive_key_(secrets.receive, 0, AesGcm::Direction::kDecrypt, options.library) {}

void TlsRecords::Encrypt(std::initializer_list<std::string_view> parts, ByteQueue& ciphertext) {
  if (std::exchange(is_key_update_requested_, false) ||
      send_key_.record_count() >= max_records_per_key_) {
    AppendRecord(SSL3_RT_HANDSHAKE, {kKeyUpdate}, ciphertext);
    send_key_.Update();
  }
  AppendRecord(SSL3_RT_APPLICATION_DATA, parts, ciphertext);
}

void TlsRecords::EncryptCloseNotify(ByteQueue& ciphertext) {
  AppendRecord(SSL3_RT_ALERT, {kCloseNotify}, ciphertext);
}

void TlsRecords::AppendRecord(char content_type, std::initializer_list<std::string_view> parts,
                              ByteQueue& ciphertext) {
  size_t size = kOverheadBytes;
  for (const std::string_view part : parts) size += part.size();
  STRIPELINE_CHECK(size <= kOverheadBytes + kMaxTlsRecordBytes);
  char* const record = static_cast<char*>(ciphertext.prepare(size).data());
  boost::endian::store_big_u16(
      reinterpret_cast<uint8_t*>(std::ranges::copy(kHeaderPrefix, record).out),
      size - kTlsHeaderBytes);
  AesGcm& cipher = send_key_.StartRecord(record);
  char* output = record + kTlsHeaderBytes;
  for (const std::string_view part : parts) {
    cipher.Update(part, output);
    output += part.size();
  }
  cipher.Update({&content_type, kContentTypeBytes}, output);
  cipher.FinishEncryption(output + kContentTypeBytes);
  ciphertext.commit(size);
}

absl::StatusOr<size_t> TlsRecords::GetRecordSize(const char* header) {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(header);
  const size_t size = kTlsHeaderBytes + boost::endian::load_big_u16(bytes + kHeaderPrefix.size());
  if (std::string_view(header, kHeaderPrefix.size()) == kHeaderPrefix && size >= kOverheadBytes &&
      size <= kOverheadBytes + kMaxTlsRecordBytes) {
    return size;
  }
  return MakeReadError(absl::StrFormat("invalid record: type=%d size=%d", bytes[0], size));
}

absl::StatusOr<std::string_view> TlsRecords::Decrypt(std::span<char> record,
                                                     std::span<char> destination) {
  const size_t size = record.size() - kOverheadBytes;
  char* const body = &record[kTlsHeaderBytes];
  char* const output = size <= destination.size() ? destination.data() : body;
  char content_type = 0;
  AesGcm& cipher = receive_key_.StartRecord(record.data());
  cipher.Update({body, size}, output);
  cipher.Update({body + size, kContentTypeBytes}, &content_type);
  if (!cipher.FinishDecryption(body + size + kContentTypeBytes)) {
    return MakeReadError("a record failed authentication");
  }
  // Zeros after the content type are padding.
  std::string_view content(output, size);
  for (; content_type == 0 && !content.empty(); content.remove_suffix(1)) {
    content_type = content.back();
  }
  if (content_type == SSL3_RT_APPLICATION_DATA && !content.empty()) {
    empty_record_count_ = 0;
    return content;
  }
  if (++empty_record_count_ > kMaxEmptyRecordCount) {
    return MakeReadError(
        absl::StrCat("too many records without data: limit=", kMaxEmptyRecordCount));
  }
  if (content_type == SSL3_RT_APPLICATION_DATA) return content;
  if (content_type == SSL3_RT_ALERT && content.size() == 2) {
    return MakeReadError(std::string("the peer sent the alert ") +
                         SSL_alert_desc_string_long(static_cast<uint8_t>(content[1])));
  }
  if (content_type != SSL3_RT_HANDSHAKE) {
    return MakeReadError(absl::StrFormat("unexpected content_type=%d", content_type));
  }
  RETURN_IF_ERROR(ApplyKeyUpdate(content));
  return content.substr(0, 0);
}

// Only a server sends other messages, and none of the cluster's does on mutual TLS.
absl::Status TlsRecords::ApplyKeyUpdate(std::string_view message) {
  if (message != kKeyUpdate && message != kKeyUpdateWithRequest) {
    return MakeReadError(absl::StrFormat("unexpected handshake message: size=%d", message.size()));
  }
  is_key_update_requested_ |= message == kKeyUpdateWithRequest;
  receive_key_.Update();
  return absl::OkStatus();
}

}  // namespace stripeline
