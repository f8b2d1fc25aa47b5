#include "metadata/policy.h"

#include <string_view>

#include "metadata/bucket_settings.h"
#include "metadata/handlers.h"
#include "proto/public_access.pb.h"

namespace stripeline::metadata {
namespace {

// Version 0.2.1 stores the same key while it waits for revocations, with other values.
constexpr std::string_view kSuspensionKey{"\0policy_recovery", 16};
constexpr std::string_view kAclSuspensionKey = "Msuspended_object_acls";
constexpr size_t kMaxAccessKeyBytes = 8192;

}  // namespace

void SuspendPolicy(KeyValueTransaction& store) { store.Put(std::string(kSuspensionKey), ""); }

void ResumePolicy(KeyValueTransaction& store) { store.Delete(std::string(kSuspensionKey)); }

bool IsPolicySuspended(const Reader& state) { return state.Contains(kSuspensionKey); }

void SuspendObjectAcls(KeyValueTransaction& store) {
  bool has_public_objects = false;
  store.ScanPrefix(MakeKey(Table::kBucket), [&](std::string_view, std::string_view value) {
    const auto bucket = ParseRecord<proto::BucketRecord>(value);
    has_public_objects = FindBucketSetting<proto::PublicObjectMarker>(bucket).has_value();
    return !has_public_objects;
  });
  if (has_public_objects) SetObjectAclsSuspended(store, true);
}

void SetObjectAclsSuspended(KeyValueTransaction& store, bool is_suspended) {
  if (AreObjectAclsSuspended(Reader(store)) == is_suspended) return;
  if (is_suspended) return store.Put(std::string(kAclSuspensionKey), "");
  store.Delete(std::string(kAclSuspensionKey));
}

bool AreObjectAclsSuspended(const Reader& state) { return state.Contains(kAclSuspensionKey); }

bool IsPolicyConfirmedAfter(const Reader& state, int64_t unix_ms) {
  return state.GetOrDefault<proto::ClusterRecord>(kClusterKey).policy_confirmed_at_unix_ms() >
         unix_ms;
}

proto::ObjectOutcome CheckSigner(const Reader& state, const std::string& signer_access_key) {
  if (signer_access_key.empty()) return proto::OBJECT_OK;
  if (IsPolicySuspended(state)) {
    state.RequireCurrentRoot();
    return proto::OBJECT_POLICY_SUSPENDED;
  }
  const auto key =
      state.GetOrDefault<proto::AccessKeyRecord>(MakeKey(Table::kAccessKey, signer_access_key));
  return key.revoked() ? proto::OBJECT_SIGNER_REVOKED : proto::OBJECT_OK;
}

absl::StatusOr<proto::MetaAck> ConfirmPolicy(Transaction& state,
                                             const proto::ConfirmPolicyRequest& /*request*/) {
  auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  cluster.set_policy_confirmed_at_unix_ms(state.now_unix_ms());
  state.Put(kClusterKey, cluster);
  ResumePolicy(state.mutable_store());
  SetObjectAclsSuspended(state.mutable_store(), false);
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> PutAccessKey(Transaction& state,
                                            const proto::PutAccessKeyRequest& request) {
  const proto::AccessKeyRecord& record = request.key();
  if (record.access_key().empty() || record.revoked() != record.secret_key().empty()) {
    return absl::InvalidArgumentError(
        "an access key needs an ID, and a secret unless it is revoked");
  }
  RETURN_IF_ERROR(CheckCount("key_bytes", record.ByteSizeLong(), kMaxAccessKeyBytes));
  // A gateway of the previous version would ignore them.
  if (record.permissions() != 0) RETURN_IF_ERROR(RequireUpgradedCluster(state, "permissions"));
  const std::string key = MakeKey(Table::kAccessKey, record.access_key());
  if (!record.revoked() && state.Contains(key)) {
    return absl::AlreadyExistsError("the access key exists: access_key=" + record.access_key());
  }
  state.Put(key, record);
  return proto::MetaAck();
}

absl::StatusOr<proto::ListAccessKeysResponse> ListAccessKeys(
    const Reader& state, const proto::ListAccessKeysRequest& request) {
  RETURN_IF_ERROR(CheckCount("access_keys", request.access_keys_size(), kMaxAccessKeyLookups));
  // An error, because a gateway accepts the key of credentials.toml unless a record revokes it.
  if (!request.ignores_suspension() && IsPolicySuspended(state)) {
    return absl::FailedPreconditionError(
        "access keys are suspended after a recovery of the metadata, until the operator runs "
        "`stripeline metadata confirm`");
  }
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

absl::StatusOr<proto::MetaAck> SetShareOverrides(Transaction& state,
                                                 const proto::SetShareOverridesRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  for (const proto::ShareOverride& entry : request.overrides()) {
    if (entry.share() > 0 && entry.share() <= 1) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("share=%g of scope=%s is not in (0, 1]", entry.share(), entry.scope()));
  }
  auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  *cluster.mutable_share_overrides() = request.overrides();
  state.Put(kClusterKey, cluster);
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
