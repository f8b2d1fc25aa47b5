// The S3 access keys that were created or revoked after `stripeline init`.

#include "metadata/handlers.h"

namespace stripeline::metadata {
namespace {

// Gateways fetch the whole table.
constexpr size_t kMaxAccessKeyCount = 10'000;
constexpr size_t kMaxAccessKeyBytes = 8192;

}  // namespace

absl::StatusOr<proto::MetaAck> PutAccessKey(Transaction& state,
                                            const proto::PutAccessKeyRequest& request) {
  const proto::AccessKeyRecord& record = request.key();
  if (record.access_key().empty() || record.revoked() != record.secret_key().empty()) {
    return absl::InvalidArgumentError(
        "an access key needs an ID, and a secret unless it is revoked");
  }
  RETURN_IF_ERROR(CheckCount("key_bytes", record.ByteSizeLong(), kMaxAccessKeyBytes));
  const std::string key = MakeKey(Table::kAccessKey, record.access_key());
  if (!record.revoked()) {
    const auto keys = state.List<proto::AccessKeyRecord>(MakeKey(Table::kAccessKey));
    RETURN_IF_ERROR(CheckCount("access_keys", keys.size() + 1, kMaxAccessKeyCount));
    if (!state.GetOrDefault<proto::AccessKeyRecord>(key).access_key().empty()) {
      return absl::AlreadyExistsError("the access key exists: access_key=" + record.access_key());
    }
  }
  state.Put(key, record);
  return proto::MetaAck();
}

absl::StatusOr<proto::ListAccessKeysResponse> ListAccessKeys(
    const Reader& state, const proto::ListAccessKeysRequest& /*request*/) {
  proto::ListAccessKeysResponse response;
  for (auto& record : state.List<proto::AccessKeyRecord>(MakeKey(Table::kAccessKey))) {
    *response.add_keys() = std::move(record);
  }
  return response;
}

}  // namespace stripeline::metadata
