#include "meta/mark_signature.h"

#include <string_view>

#include "base/constant_time.h"
#include "base/ids.h"
#include "base/status.h"
#include "metadata/signature.h"

namespace stripeline {
namespace {

constexpr std::string_view kSecretKeyPrefix{"\0mark_secret/", 13};

std::string MakeSecretKey(const std::string& node_name) {
  return std::string(kSecretKeyPrefix) + node_name;
}

}  // namespace

std::string ComputeMarkSignature(const std::string& secret, const proto::HistoryMark& mark) {
  return ComputeSignature(secret, absl::StrCat(mark.index(), " ", mark.branch_id()));
}

std::optional<std::string> FindMarkSecret(const KeyValueReader& store,
                                          const std::string& node_name) {
  return store.Get(MakeSecretKey(node_name));
}

bool HasMarkSecret(const KeyValueReader& store, const std::string& node_name) {
  return store.Get(MakeSecretKey(node_name)).has_value();
}

void CreateMarkSecret(KeyValueTransaction& store, const std::string& node_name) {
  if (HasMarkSecret(store, node_name)) return;
  store.Put(MakeSecretKey(node_name), RawId::Generate().ToBytes());
}

void SignMark(const KeyValueReader& store, const std::string& node_name, proto::HistoryMark& mark) {
  if (const auto secret = store.Get(MakeSecretKey(node_name))) {
    mark.set_signature(ComputeMarkSignature(*secret, mark));
  }
}

bool IsMarkAuthentic(const KeyValueReader& store, const std::string& node_name,
                     const proto::HistoryMark& mark) {
  const auto secret = store.Get(MakeSecretKey(node_name));
  return !secret || EqualsInConstantTime(mark.signature(), ComputeMarkSignature(*secret, mark));
}

}  // namespace stripeline
