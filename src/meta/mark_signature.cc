#include "meta/mark_signature.h"

#include <openssl/hmac.h>

#include <array>
#include <string_view>

#include "base/constant_time.h"
#include "base/ids.h"
#include "base/status.h"

namespace stripeline {
namespace {

constexpr std::string_view kSecretKeyPrefix{"\0mark_secret/", 13};
constexpr size_t kSignatureBytes = 8;

std::string MakeSecretKey(const std::string& node_name) {
  return std::string(kSecretKeyPrefix) + node_name;
}

std::string ComputeSignature(const std::string& secret, const proto::HistoryMark& mark) {
  const std::string text = absl::StrCat(mark.index(), " ", mark.branch_id());
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  STRIPELINE_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                        reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                        digest.data(), nullptr) != nullptr);
  return {digest.begin(), digest.begin() + kSignatureBytes};
}

}  // namespace

bool HasMarkSecret(const KeyValueReader& store, const std::string& node_name) {
  return store.Get(MakeSecretKey(node_name)).has_value();
}

void CreateMarkSecret(KeyValueTransaction& store, const std::string& node_name) {
  if (HasMarkSecret(store, node_name)) return;
  store.Put(MakeSecretKey(node_name), RawId::Generate().ToBytes());
}

void SignMark(const KeyValueReader& store, const std::string& node_name, proto::HistoryMark& mark) {
  if (const auto secret = store.Get(MakeSecretKey(node_name))) {
    mark.set_signature(ComputeSignature(*secret, mark));
  }
}

bool IsMarkAuthentic(const KeyValueReader& store, const std::string& node_name,
                     const proto::HistoryMark& mark) {
  const auto secret = store.Get(MakeSecretKey(node_name));
  return !secret || EqualsInConstantTime(mark.signature(), ComputeSignature(*secret, mark));
}

}  // namespace stripeline
