#pragma once

// The record layer of TLS 1.3 with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 4.6.3, 5 and 7), for
// a connection whose handshake OpenSSL has finished. Unlike OpenSSL's it encrypts from and decrypts
// into the caller's memory. See journal/tls-records.md.

#include <array>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <span>
#include <string_view>

#include "base/status.h"
#include "net/aes_gcm.h"
#include "net/byte_queue.h"

namespace stripeline {

using TrafficSecret = std::array<uint8_t, 32>;

struct TrafficSecrets {
  ~TrafficSecrets();

  TrafficSecret send{};
  TrafficSecret receive{};
  uint64_t sent_record_count = 0;  // Under `send`: the session tickets.
};

inline constexpr size_t kTlsHeaderBytes = 5;
// RFC 8446, section 5.5, allows a key 2^24.5 records.
inline constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 23;

// Both directions of one connection. After an error it must not decrypt again.
class TlsRecords {
 public:
  struct Options {
    uint64_t max_records_per_key = kMaxRecordsPerKey;
    AesGcm::Library library = AesGcm::GetFastestLibrary();
  };

  TlsRecords(const TrafficSecrets& secrets, const Options& options);

  // Appends one record with the concatenation of `parts`, at most 16 KiB, to `ciphertext`. A key
  // update precedes it if one is due.
  void Encrypt(std::initializer_list<std::string_view> parts, ByteQueue& ciphertext);
  void EncryptCloseNotify(ByteQueue& ciphertext);

  // Returns the length of the record that starts with the kTlsHeaderBytes of `header`.
  static absl::StatusOr<size_t> GetRecordSize(const char* header);

  // Returns the application data of `record`, which is empty for a key update. It is at the start
  // of `destination` if the record fits there, and otherwise within `record`. An alert is an error.
  absl::StatusOr<std::string_view> Decrypt(std::span<char> record, std::span<char> destination);

 private:
  // The key of one direction, and the count of its records.
  class TrafficKey {
   public:
    TrafficKey(const TrafficSecret& secret, uint64_t record_count, AesGcm::Direction direction,
               AesGcm::Library library);
    ~TrafficKey();

    // Returns the cipher, started for the next record.
    AesGcm& StartRecord(const char* header);
    void Update();
    uint64_t record_count() const { return record_count_; }

   private:
    void DeriveKey();

    TrafficSecret secret_;
    const AesGcm::Direction direction_;
    const AesGcm::Library library_;
    std::unique_ptr<AesGcm> cipher_;
    AesGcm::Nonce initial_nonce_{};
    uint64_t record_count_ = 0;
  };

  void AppendRecord(char content_type, std::initializer_list<std::string_view> parts,
                    ByteQueue& ciphertext);
  absl::Status ApplyKeyUpdate(std::string_view message);

  const uint64_t max_records_per_key_;
  TrafficKey send_key_;
  TrafficKey receive_key_;
  bool is_key_update_requested_ = false;
  int empty_record_count_ = 0;  // Received in a row.
};

}  // namespace stripeline
