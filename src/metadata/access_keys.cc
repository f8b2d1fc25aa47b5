// The S3 access keys that were created or revoked after `stripeline init`.

#include "metadata/handlers.h"
#include "metadata/policy.h"

namespace stripeline::metadata {
namespace {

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
  if (!record.revoked() && state.Contains(key)) {
    return absl::AlreadyExistsError("the access key exists: access_key=" + record.access_key());
  }
  state.Put(key, record);
  if (record.revoked()) {
    proto::PolicyRecord revocation;
    revocation.set_revoked_access_key(record.access_key());
    AddPolicyRecord(state, std::move(revocation));
  }
  return proto::MetaAck();
}

absl::StatusOr<proto::ListAccessKeysResponse> ListAccessKeys(
    const Reader& state, const proto::ListAccessKeysRequest& request) {
  RETURN_IF_ERROR(CheckCount("access_keys", request.access_keys_size(), kMaxAccessKeyLookups));
  RETURN_IF_ERROR(CheckPolicyIsCurrent(state));
  proto::ListAccessKeysResponse response;
  if (request.access_keys().empty()) {
    response.set_next_page_token(
        state.ListPage(MakeKey(Table::kAccessKey), request, *response.mutable_keys()));
  }
  for (const std::string& access_key : request.access_keys()) {
    if (auto key = state.Find<proto::AccessKeyRecord>(MakeKey(Table::kAccessKey, access_key))) {
      *response.add_keys() = *std::move(key);
    }
  }
  return response;
}

}  // namespace stripeline::metadata
