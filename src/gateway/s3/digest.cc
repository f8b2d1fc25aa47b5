#include "gateway/s3/digest.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <isa-l/crc.h>
#include <openssl/evp.h>

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <climits>
#include <cstdint>

#include "base/status.h"
#include "coding/checksum.h"

namespace stripeline::gateway {
namespace {

const unsigned char* ToBytes(absl::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

template <typename Integer>
std::string EncodeBigEndian(Integer value) {
  boost::endian::native_to_big_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

uint64_t DecodeBigEndian(absl::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes) value = (value << CHAR_BIT) | static_cast<uint8_t>(byte);
  return value;
}

template <const DigestAlgorithm& kAlgorithm>
class OpenSslDigest final : public Digest {
 public:
  OpenSslDigest() {
    // Fetched once: an implicit fetch takes a global lock on every use.
    static const EVP_MD* const kMethod =
        EVP_MD_fetch(nullptr, std::string(kAlgorithm.name).c_str(), nullptr);
    STRIPELINE_CHECK(EVP_DigestInit_ex(context_.get(), kMethod, nullptr) == 1);
  }

  void Update(absl::string_view bytes) override {
    STRIPELINE_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  }

  std::string Finish() override {
    std::string value(kAlgorithm.size_bytes, '\0');
    auto* output = reinterpret_cast<unsigned char*>(value.data());
    STRIPELINE_CHECK(EVP_DigestFinal_ex(context_.get(), output, nullptr) == 1);
    return value;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

class Crc32Digest final : public Digest {
 public:
  void Update(absl::string_view bytes) override {
    crc_ = crc32_gzip_refl(crc_, ToBytes(bytes), bytes.size());
  }
  std::string Finish() override { return EncodeBigEndian(crc_); }

 private:
  uint32_t crc_ = 0;
};

class Crc32cDigest final : public Digest {
 public:
  void Update(absl::string_view bytes) override { crc_ = ExtendCrc32c(crc_, ToStd(bytes)); }
  std::string Finish() override { return EncodeBigEndian(crc_); }

 private:
  uint32_t crc_ = 0;
};

class Crc64NvmeDigest final : public Digest {
 public:
  void Update(absl::string_view bytes) override { crc_.process_bytes(bytes.data(), bytes.size()); }
  std::string Finish() override { return EncodeBigEndian<uint64_t>(crc_.checksum()); }

 private:
  boost::crc_optimal<64, 0xad93d23594c93659, ~uint64_t{0}, ~uint64_t{0}, true, true> crc_;
};

template <typename Implementation>
std::unique_ptr<Digest> CreateDigest() {
  return std::make_unique<Implementation>();
}

template <const DigestAlgorithm& kAlgorithm>
std::string ComputeHmac(absl::string_view key, absl::string_view message) {
  // Reused, because looking the algorithms up costs more than a signature.
  thread_local const auto kContext = [] {
    const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> method(
        EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
    std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context(EVP_MAC_CTX_new(method.get()),
                                                                 EVP_MAC_CTX_free);
    std::string name(kAlgorithm.name);
    const std::array parameters = {OSSL_PARAM_construct_utf8_string("digest", name.data(), 0),
                                   OSSL_PARAM_construct_end()};
    STRIPELINE_CHECK(EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
    return context;
  }();
  std::string value(kAlgorithm.size_bytes, '\0');
  size_t size = 0;
  STRIPELINE_CHECK(EVP_MAC_init(kContext.get(), ToBytes(key), key.size(), nullptr) == 1 &&
                   EVP_MAC_update(kContext.get(), ToBytes(message), message.size()) == 1 &&
                   EVP_MAC_final(kContext.get(), reinterpret_cast<unsigned char*>(value.data()),
                                 &size, value.size()) == 1);
  return value;
}

}  // namespace

const DigestAlgorithm kMd5{"MD5", 16, CreateDigest<OpenSslDigest<kMd5>>};
const DigestAlgorithm kSha1{"SHA1", 20, CreateDigest<OpenSslDigest<kSha1>>};
const DigestAlgorithm kSha256{"SHA256", 32, CreateDigest<OpenSslDigest<kSha256>>};
const DigestAlgorithm kCrc32{"CRC32", 4, CreateDigest<Crc32Digest>, 0xedb88320};
const DigestAlgorithm kCrc32c{"CRC32C", 4, CreateDigest<Crc32cDigest>, 0x82f63b78};
const DigestAlgorithm kCrc64Nvme{"CRC64NVME", 8, CreateDigest<Crc64NvmeDigest>, 0x9a6c9329ac4bc9b5};

std::string DigestAlgorithm::Compute(absl::string_view bytes) const {
  const std::unique_ptr<Digest> digest = create();
  digest->Update(bytes);
  return digest->Finish();
}

std::string DigestAlgorithm::GetHeaderName() const {
  return absl::StrCat("x-amz-checksum-", absl::AsciiStrToLower(name));
}

std::string DigestAlgorithm::GetElementName() const { return absl::StrCat("Checksum", name); }

// CRC(A + B) = CRC(A) * x^(8 * length of B) + CRC(B), modulo the polynomial.
std::string DigestAlgorithm::CombineCrcs(absl::string_view first, absl::string_view second,
                                         uint64_t second_length) const {
  // In the reflected representation, the highest bit is the coefficient of x^0.
  const uint64_t one = uint64_t{1} << ((size_bytes * CHAR_BIT) - 1);
  const auto multiply = [&](uint64_t left, uint64_t right) {
    uint64_t product = 0;
    for (uint64_t bit = one; bit != 0; bit >>= 1) {
      if ((left & bit) != 0) product ^= right;
      right = (right >> 1) ^ ((right & 1) != 0 ? reflected_crc_polynomial : 0);
    }
    return product;
  };
  uint64_t crc = DecodeBigEndian(first);
  for (uint64_t power = one >> CHAR_BIT; second_length != 0; second_length >>= 1) {
    if ((second_length & 1) != 0) crc = multiply(crc, power);
    power = multiply(power, power);
  }
  return EncodeBigEndian(crc ^ DecodeBigEndian(second)).substr(sizeof(crc) - size_bytes);
}

const DigestAlgorithm* FindChecksumAlgorithm(absl::string_view name) {
  for (const DigestAlgorithm* algorithm : kChecksumAlgorithms) {
    if (absl::EqualsIgnoreCase(algorithm->name, name)) return algorithm;
  }
  return nullptr;
}

std::string ComputeHmacSha1(absl::string_view key, absl::string_view message) {
  return ComputeHmac<kSha1>(key, message);
}

std::string ComputeHmacSha256(absl::string_view key, absl::string_view message) {
  return ComputeHmac<kSha256>(key, message);
}

}  // namespace stripeline::gateway
