// `stripeline usage`: objects, bytes and requests by bucket.

#include <absl/strings/str_format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "cli/command.h"
#include "cli/meta_connection.h"
#include "cli/upgrade_check.h"
#include "metadata/bucket_usage.h"

namespace stripeline {
namespace {

struct Usage {
  std::map<std::string, proto::BucketUsage> buckets;
  proto::BucketUsage total;
  bool is_complete = true;
};

Task<absl::StatusOr<Usage>> FetchUsage(MetaGroups& meta, const std::string& only_bucket) {
  Usage usage;
  CO_RETURN_IF_ERROR(co_await meta.LoadNewGroups());
  proto::ListBucketsRequest request;
  request.set_bucket(only_bucket);
  request.set_is_paged(true);
  CO_RETURN_IF_ERROR(co_await meta.root().VisitPages(request, [&](const auto& page) {
    for (const proto::BucketRecord& bucket : page.buckets())
      usage.buckets.try_emplace(bucket.name());
  }));
  if (!only_bucket.empty() && usage.buckets.empty()) {
    co_return absl::NotFoundError("no such bucket: " + only_bucket);
  }
  CO_RETURN_IF_ERROR(
      co_await meta.VisitPages(proto::ListBucketUsageRequest(), [&](const auto& page) {
        usage.is_complete &= page.is_complete();
        for (const proto::BucketUsage& part : page.buckets()) {
          const auto bucket = usage.buckets.find(part.bucket());
          if (bucket == usage.buckets.end()) continue;
          metadata::AddUsage(bucket->second, part);
          metadata::AddUsage(usage.total, part);
        }
      }));
  co_return usage;
}

nlohmann::json ConvertToJson(const proto::BucketUsage& usage) {
  return {{"objects", usage.object_count()},
          {"bytes", usage.object_bytes()},
          {"requests", usage.read_request_count() + usage.write_request_count()},
          {"read_requests", usage.read_request_count()},
          {"write_requests", usage.write_request_count()},
          {"egress_bytes", usage.egress_bytes()},
          {"ingress_bytes", usage.ingress_bytes()}};
}

void PrintAsJson(const Usage& usage) {
  nlohmann::json buckets = nlohmann::json::array();
  for (const auto& [name, bucket] : usage.buckets) {
    buckets.push_back(ConvertToJson(bucket));
    buckets.back()["bucket"] = name;
  }
  PrintJson({{"buckets", buckets},
             {"total", ConvertToJson(usage.total)},
             {"complete", usage.is_complete}});
}

void PrintAsTable(const Usage& usage) {
  int width = std::ssize("Bucket");
  for (const auto& [name, bucket] : usage.buckets)
    width = std::max(width, static_cast<int>(name.size()));
  const auto print_row = [&](absl::string_view name, const auto&... cells) {
    absl::PrintF("%-*s%s\n", width, name,
                 absl::StrCat(absl::StrFormat(" %13s", absl::StrCat(cells))...));
  };
  const auto print_usage = [&](absl::string_view name, const proto::BucketUsage& row) {
    print_row(name, row.object_count(), FormatByteSize(row.object_bytes()),
              row.read_request_count(), row.write_request_count(),
              FormatByteSize(row.egress_bytes()), FormatByteSize(row.ingress_bytes()));
  };
  print_row("Bucket", "Objects", "Size", "Reads", "Writes", "Egress", "Ingress");
  for (const auto& [name, bucket] : usage.buckets) print_usage(name, bucket);
  if (usage.buckets.size() > 1) print_usage("Total", usage.total);
  if (!usage.is_complete) {
    absl::PrintF(
        "Objects and sizes are inexact until the count after an upgrade, or `metadata rebalance`, "
        "has finished.\n");
  }
}

Task<absl::Status> ShowUsage(ClientContext& context, std::string bucket) {
  MetaConnection connection(context);
  MetaGroups& meta = connection.groups;
  CO_RETURN_IF_ERROR(co_await CheckClusterIsUpgraded(context, meta.root(), "`usage`"));
  CO_ASSIGN_OR_RETURN(const Usage usage, co_await FetchUsage(meta, bucket));
  (context.is_json ? PrintAsJson : PrintAsTable)(usage);
  co_return absl::OkStatus();
}

void DefineUsage(CLI::App& root) {
  CLI::App& usage = *root.add_subcommand("usage", "Show objects, bytes and requests by bucket");
  const auto bucket = std::make_shared<std::string>();
  usage.add_option("--bucket", *bucket, "Show only this bucket");
  SetClientAction(usage, [bucket](ClientContext& context) { return ShowUsage(context, *bucket); });
}

const CommandRegistration kUsage(DefineUsage);

}  // namespace
}  // namespace stripeline
