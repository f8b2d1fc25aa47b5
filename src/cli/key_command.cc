// `stripeline key`: creates, lists and revokes S3 access keys.

#include <absl/algorithm/container.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "cli/cluster_files.h"
#include "cli/command.h"
#include "cli/upgrade_check.h"
#include "client/access_keys.h"
#include "client/history_witnesses.h"
#include "gateway/s3/target.h"

namespace stripeline {
namespace {

struct KeyFlags {
  std::string access_key;
  std::string description;
  std::vector<std::string> buckets;
  std::vector<std::string> permission_names;
  bool is_read_only = false;
};

nlohmann::json ConvertToJson(const proto::AccessKeyRecord& key) {
  return {{"access_key", key.access_key()}, {"description", key.description()},
          {"read_only", key.read_only()},   {"allow", ListPermissionNames(GetPermissions(key))},
          {"buckets", key.buckets()},       {"revoked", key.revoked()}};
}

Task<absl::Status> PutKey(MetaClient& meta, proto::AccessKeyRecord key) {
  proto::PutAccessKeyRequest request;
  *request.mutable_key() = std::move(key);
  co_return (co_await meta.Call(std::move(request))).status();
}

Task<absl::StatusOr<AccessKeys>> FetchKeys(ClientContext& context, MetaClient& meta,
                                           std::set<std::string> access_keys = {}) {
  CO_ASSIGN_OR_RETURN(const Credentials initial, LoadCredentials(context.config));
  co_return co_await FetchAccessKeys(meta, initial, std::move(access_keys),
                                     /*ignores_suspension=*/true);
}

Permissions GetRequestedPermissions(const KeyFlags& flags) {
  if (flags.is_read_only) return kReadOnlyPermissions;
  Permissions permissions = flags.permission_names.empty() ? kAllPermissions : 0;
  for (size_t index = 0; index < kPermissionNames.size(); ++index) {
    if (absl::c_linear_search(flags.permission_names, kPermissionNames[index])) {
      permissions |= 1U << index;
    }
  }
  return permissions;
}

std::string FormatPermissions(const proto::AccessKeyRecord& key) {
  if (key.revoked()) return "revoked";
  if (key.permissions() != 0) return absl::StrJoin(ListPermissionNames(key.permissions()), ",");
  return key.read_only() ? "read-only" : "read-write";
}

Task<absl::Status> CreateKey(ClientContext& context, const KeyFlags& flags) {
  const Credentials generated = GenerateCredentials();
  proto::AccessKeyRecord key;
  key.set_access_key(generated.access_key);
  key.set_secret_key(generated.secret_key);
  key.set_description(flags.description);
  SetPermissions(key, GetRequestedPermissions(flags));
  for (const std::string& bucket : flags.buckets) {
    CO_RETURN_IF_ERROR(AddContext(gateway::ValidateBucketName(bucket), "--bucket " + bucket));
    key.add_buckets(bucket);
  }
  MetaClient meta(context.executor, context.tls, context.config);
  if (key.permissions() != 0)
    CO_RETURN_IF_ERROR(co_await CheckClusterIsUpgraded(context, meta, "--allow"));
  CO_RETURN_IF_ERROR(co_await PutKey(meta, key));
  if (context.is_json) {
    nlohmann::json result = ConvertToJson(key);
    result["secret_key"] = key.secret_key();
    PrintJson(result);
  } else {
    absl::PrintF("AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n", key.access_key(),
                 key.secret_key());
  }
  co_return absl::OkStatus();
}

void PrintKeys(const ClientContext& context, const AccessKeys& keys) {
  nlohmann::json entries = nlohmann::json::array();
  for (const auto& [access_key, key] : keys) {
    entries.push_back(ConvertToJson(key));
    if (context.is_json) continue;
    absl::PrintF("%s  %-15s  %s  %s\n", access_key, FormatPermissions(key),
                 key.buckets().empty() ? "all buckets" : absl::StrJoin(key.buckets(), ","),
                 key.description());
  }
  if (context.is_json) PrintJson({{"keys", entries}});
}

Task<absl::Status> ListKeys(ClientContext& context) {
  MetaClient meta(context.executor, context.tls, context.config);
  CO_ASSIGN_OR_RETURN(const AccessKeys keys, co_await FetchKeys(context, meta));
  PrintKeys(context, keys);
  co_return absl::OkStatus();
}

Task<absl::Status> RevokeKey(ClientContext& context, const KeyFlags& flags) {
  MetaClient meta(context.executor, context.tls, context.config);
  CO_ASSIGN_OR_RETURN(AccessKeys keys, co_await FetchKeys(context, meta, {flags.access_key}));
  const auto entry = keys.find(flags.access_key);
  if (entry == keys.end())
    co_return absl::NotFoundError("no such key: access_key=" + flags.access_key);
  entry->second.set_revoked(true);
  entry->second.clear_secret_key();
  CO_RETURN_IF_ERROR(co_await PutKey(meta, entry->second));
  ClusterViewWatcher cluster(context.executor, meta);
  RpcClient client(context.executor, context.tls);
  if (!(co_await cluster.Refresh()).ok() || co_await SyncHistoryMarks(client, cluster) == 0) {
    absl::FPrintF(stderr,
                  "Warning: the key is revoked, but no node has recorded that. A rollback of the "
                  "metadata could go undetected; repeat this command when nodes are up.\n");
  }
  PrintKeys(context, {*entry});
  co_return absl::OkStatus();
}

void DefineKey(CLI::App& root) {
  CLI::App& key = *root.add_subcommand("key", "Manage S3 access keys");
  key.require_subcommand(1);
  const auto flags = std::make_shared<KeyFlags>();

  CLI::App& create = *key.add_subcommand("create", "Create a key and print its secret");
  CLI::Option* allow =
      create
          .add_option("--allow", flags->permission_names, "Permit only these; the default is all")
          ->delimiter(',')
          ->check(CLI::IsMember(ListPermissionNames(kAllPermissions)));
  create.add_flag("--read-only", flags->is_read_only, "As --allow get,list")->excludes(allow);
  create.add_option("--bucket", flags->buckets, "Permit only this bucket; repeatable");
  create.add_option("--description", flags->description, "Shown by `key list`")
      ->type_name(kTextTypeName);
  SetClientAction(create, [flags](ClientContext& context) { return CreateKey(context, *flags); });

  SetClientAction(*key.add_subcommand("list", "List the keys, without their secrets"), ListKeys);

  CLI::App& revoke = *key.add_subcommand("revoke", "Revoke a key and its presigned URLs");
  revoke.add_option("ACCESS_KEY", flags->access_key, "The key's ID")->required();
  SetClientAction(revoke, [flags](ClientContext& context) { return RevokeKey(context, *flags); });
}

const CommandRegistration kKey(DefineKey);

}  // namespace
}  // namespace stripeline
