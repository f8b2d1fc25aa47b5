// `stripeline public`: lists and blocks anonymous access. Unlike S3, it works after a restore.

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/upgrade_check.h"
#include "client/meta_client.h"
#include "metadata/public_access.h"
#include "net/async.h"

namespace stripeline {
namespace {

void AddIfPublic(const proto::BucketRecord& bucket, nlohmann::json& entries) {
  const metadata::PublicAccess access = metadata::GetPublicAccess(bucket);
  if (access.policy.key_patterns().empty() && !access.may_have_public_objects) return;
  entries.push_back({{"bucket", bucket.name()},
                     {"policy_keys", access.policy.key_patterns()},
                     {"object_acls", access.may_have_public_objects}});
}

Task<absl::Status> ListPublicBuckets(ClientContext& context) {
  MetaClient meta(context.executor, context.tls, context.config);
  nlohmann::json entries = nlohmann::json::array();
  proto::ListBucketsRequest request;
  request.set_is_paged(true);
  CO_RETURN_IF_ERROR(co_await meta.VisitPages(request, [&](const auto& page) {
    for (const proto::BucketRecord& bucket : page.buckets()) AddIfPublic(bucket, entries);
  }));
  if (context.is_json) {
    PrintJson({{"buckets", entries}});
    co_return absl::OkStatus();
  }
  for (const nlohmann::json& entry : entries) {
    std::vector<std::string> grants;
    if (!entry["policy_keys"].empty()) grants.push_back("keys " + entry["policy_keys"].dump());
    if (entry["object_acls"]) grants.emplace_back("objects with public-read");
    absl::PrintF("%s  %s\n", entry["bucket"].get<std::string>(), absl::StrJoin(grants, " and "));
  }
  if (entries.empty()) absl::PrintF("No bucket permits anonymous reads.\n");
  co_return absl::OkStatus();
}

Task<absl::Status> BlockPublicAccess(ClientContext& context, std::string bucket) {
  MetaClient meta(context.executor, context.tls, context.config);
  CO_RETURN_IF_ERROR(co_await CheckClusterIsUpgraded(context, meta, "`public block`"));
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await meta.Call(metadata::MakeFullBlockRequest(bucket)));
  if (response.outcome() != proto::OBJECT_OK)
    co_return absl::NotFoundError("no such bucket: " + bucket);
  co_await Sleep(metadata::kMaxCachedGrantAge);
  if (context.is_json) {
    PrintJson({{"bucket", bucket}, {"blocked", true}});
  } else {
    absl::PrintF("Anonymous reads of %s have ended. S3's DeletePublicAccessBlock undoes this.\n",
                 bucket);
  }
  co_return absl::OkStatus();
}

void DefinePublic(CLI::App& root) {
  CLI::App& group = *root.add_subcommand("public", "List or block anonymous reads");
  group.require_subcommand(1);
  SetClientAction(*group.add_subcommand("list", "List the buckets that permit them"),
                  ListPublicBuckets);
  CLI::App& block = *group.add_subcommand("block", "Override a bucket's policy and public ACLs");
  const auto bucket = std::make_shared<std::string>();
  block.add_option("BUCKET", *bucket, "The bucket's name")->required();
  SetClientAction(block,
                  [bucket](ClientContext& context) { return BlockPublicAccess(context, *bucket); });
}

const CommandRegistration kPublic(DefinePublic);

}  // namespace
}  // namespace stripeline
