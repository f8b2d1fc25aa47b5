#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

namespace stripeline {

// AES-128-GCM under one key and in one direction, for one message at a time.
class AesGcm {
 public:
  static constexpr size_t kTagBytes = 16;
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  enum class Direction : uint8_t { kEncrypt, kDecrypt };
  // OpenSSL runs on every processor, but Debian 12's has no code for VAES. With that, Intel's
  // multi-buffer library is four times as fast. See journal/tls-records.md.
  enum class Library : uint8_t { kOpenSsl, kIpsecMb };

  static Library GetFastestLibrary();
  // `library` is kOpenSsl or the fastest one.
  static std::unique_ptr<AesGcm> Create(const Key& key, Direction direction,
                                        Library library = GetFastestLibrary());

  virtual ~AesGcm() = default;

  virtual void Start(const Nonce& nonce, std::string_view associated_data) = 0;
  // Writes input.size() bytes to `output`, which is input.data() or does not overlap the input.
  virtual void Update(std::string_view input, char* output) = 0;
  virtual void FinishEncryption(char* tag) = 0;
  // Returns whether `tag` authenticates the message. If not, the output must not be used.
  [[nodiscard]] virtual bool FinishDecryption(const char* tag) = 0;
};

}  // namespace stripeline
