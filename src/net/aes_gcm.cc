#include "net/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/status.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace stripeline {
namespace {

const uint8_t* AsBytes(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}
uint8_t* AsBytes(char* data) { return reinterpret_cast<uint8_t*>(data); }

class OpenSslAesGcm : public AesGcm {
 public:
  OpenSslAesGcm(const Key& key, Direction direction) {
    STRIPELINE_CHECK(EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(),
                                       nullptr, direction == Direction::kEncrypt) == 1);
  }

  void Start(const Nonce& nonce, std::string_view associated_data) override {
    constexpr int kSameDirection = -1;
    STRIPELINE_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                                       kSameDirection) == 1);
    Update(associated_data, nullptr);
  }

  void Update(std::string_view input, char* output) override {
    int count = 0;
    STRIPELINE_CHECK(input.empty() ||
                     EVP_CipherUpdate(context_.get(), AsBytes(output), &count, AsBytes(input),
                                      static_cast<int>(input.size())) == 1);
  }

  void FinishEncryption(char* tag) override {
    STRIPELINE_CHECK(Finish() && ExchangeTag(EVP_CTRL_AEAD_GET_TAG, tag));
  }

  bool FinishDecryption(const char* tag) override {
    return ExchangeTag(EVP_CTRL_AEAD_SET_TAG, const_cast<char*>(tag)) && Finish();
  }

 private:
  bool ExchangeTag(int command, char* tag) {
    return EVP_CIPHER_CTX_ctrl(context_.get(), command, kTagBytes, tag) == 1;
  }

  bool Finish() {
    uint8_t no_output = 0;
    int count = 0;
    return EVP_CipherFinal_ex(context_.get(), &no_output, &count) == 1;
  }

  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                            EVP_CIPHER_CTX_free};
};

#ifdef __x86_64__

// Returns the library's table of functions, or null if the processor lacks VAES on AVX-512. Its GCM
// functions keep no state in the table, so all threads share it.
const IMB_MGR* GetIpsecManager() {
  static const IMB_MGR* const manager = []() -> IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2 ||
        !__builtin_cpu_supports("avx512f")) {  // Unlike the library, this also asks the kernel.
      return nullptr;
    }
    IMB_MGR* created = alloc_mb_mgr(0);
    STRIPELINE_CHECK(created != nullptr);
    init_mb_mgr_avx512(created);
    STRIPELINE_CHECK(imb_get_errno(created) == 0);
    return created;
  }();
  return manager;
}

class IpsecAesGcm : public AesGcm {
 public:
  IpsecAesGcm(const Key& key, Direction direction)
      : update_(direction == Direction::kEncrypt ? manager_.gcm128_enc_update
                                                 : manager_.gcm128_dec_update) {
    manager_.gcm128_pre(key.data(), &key_);
  }
  ~IpsecAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void Start(const Nonce& nonce, std::string_view associated_data) override {
    manager_.gcm128_init(&key_, &context_, nonce.data(), AsBytes(associated_data),
                         associated_data.size());
  }

  void Update(std::string_view input, char* output) override {
    if (input.empty()) return;
    update_(&key_, &context_, AsBytes(output), AsBytes(input), input.size());
  }

  void FinishEncryption(char* tag) override {
    manager_.gcm128_enc_finalize(&key_, &context_, AsBytes(tag), kTagBytes);
  }

  bool FinishDecryption(const char* tag) override {
    std::array<uint8_t, kTagBytes> expected_tag{};
    manager_.gcm128_dec_finalize(&key_, &context_, expected_tag.data(), kTagBytes);
    return CRYPTO_memcmp(expected_tag.data(), tag, kTagBytes) == 0;
  }

 private:
  const IMB_MGR& manager_ = *GetIpsecManager();
  const aes_gcm_enc_dec_update_t update_;
  // The header declares this alignment only if LINUX is defined.
  alignas(64) gcm_key_data key_{};
  gcm_context_data context_{};
};

#endif

}  // namespace

AesGcm::Library AesGcm::GetFastestLibrary() {
#ifdef __x86_64__
  if (GetIpsecManager() != nullptr) return Library::kIpsecMb;
#endif
  return Library::kOpenSsl;
}

std::unique_ptr<AesGcm> AesGcm::Create(const Key& key, Direction direction, Library library) {
  STRIPELINE_CHECK(library == Library::kOpenSsl || library == GetFastestLibrary());
#ifdef __x86_64__
  if (library == Library::kIpsecMb) return std::make_unique<IpsecAesGcm>(key, direction);
#endif
  return std::make_unique<OpenSslAesGcm>(key, direction);
}

}  // namespace stripeline
