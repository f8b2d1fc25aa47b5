// `stripeline lifecycle`: the operator's view of the rules that S3 clients set.

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/expiration_state.h"
#include "cli/meta_connection.h"
#include "client/meta_listings.h"

namespace stripeline {
namespace {

using Trigger = proto::LifecycleRule::Trigger;

Task<absl::StatusOr<std::vector<BucketLifecycle>>> FetchLifecycles(MetaConnection& connection) {
  CO_ASSIGN_OR_RETURN(const auto listing, co_await FetchBuckets(connection.meta));
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  co_return ListLifecycles(listing, connection.cluster.view().cluster());
}

std::string DescribeAction(const char* action, const Trigger& trigger) {
  if (trigger.has_days()) return absl::StrFormat(", %s after %d days", action, trigger.days());
  if (!trigger.has_date_unix_ms()) return "";
  return absl::StrFormat(", %s from %s", action,
                         absl::FormatTime("%Y-%m-%d", absl::FromUnixMillis(trigger.date_unix_ms()),
                                          absl::UTCTimeZone()));
}

std::string DescribeRule(const proto::LifecycleRule& rule) {
  std::string text = absl::StrCat("prefix \"", absl::Utf8SafeCHexEscape(rule.prefix()), "\"");
  if (rule.has_size_greater_than()) absl::StrAppend(&text, ", size > ", rule.size_greater_than());
  if (rule.has_size_less_than()) absl::StrAppend(&text, ", size < ", rule.size_less_than());
  return absl::StrCat(text, DescribeAction("archive", rule.transition()),
                      DescribeAction("expire", rule.expiration()),
                      DescribeAction("abort uploads", rule.upload_abort()),
                      rule.is_enabled() ? "" : " (disabled)");
}

Task<absl::Status> ShowStatus(ClientContext& context) {
  MetaConnection connection(context);
  CO_ASSIGN_OR_RETURN(const auto lifecycles, co_await FetchLifecycles(connection));
  CO_ASSIGN_OR_RETURN(const auto summary,
                      co_await FetchExpirationSummary(connection.groups, kDefaultMetaTimeout));
  nlohmann::json buckets = nlohmann::json::array();
  std::string text = lifecycles.empty() ? "No bucket has lifecycle rules\n" : "";
  for (const auto& [bucket, lifecycle, is_suspended] : lifecycles) {
    const char* state = summary.backfilling_buckets.contains(bucket) ? "backfilling" : "active";
    if (is_suspended) state = "suspended";
    absl::StrAppend(&text, bucket, ": ", state,
                    is_suspended ? " by a recovery, until `stripeline lifecycle resume`\n" : "\n");
    std::vector<std::string> rules;
    for (const proto::LifecycleRule& rule : lifecycle.rules()) {
      absl::StrAppend(&text, "  ", rules.emplace_back(DescribeRule(rule)), "\n");
    }
    buckets.push_back({{"bucket", bucket}, {"state", state}, {"rules", rules}});
  }
  if (const std::string lag = DescribeClockLag(summary.clock_lag); !lag.empty()) {
    absl::StrAppend(&text, "Expiration is ", lag, "\n");
  }
  if (context.is_json) {
    PrintJson({{"buckets", buckets}, {"clock_lag_s", ToSeconds(summary.clock_lag)}});
  } else {
    absl::PrintF("%s", text);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Resume(ClientContext& context, const std::string& only_bucket) {
  MetaConnection connection(context);
  if (!only_bucket.empty()) {
    CO_RETURN_IF_ERROR((co_await FetchBucket(connection.meta, only_bucket)).status());
  }
  CO_ASSIGN_OR_RETURN(const auto lifecycles, co_await FetchLifecycles(connection));
  std::vector<std::string> resumed;
  for (const BucketLifecycle& entry : lifecycles) {
    if (!entry.is_suspended || (!only_bucket.empty() && entry.bucket != only_bucket)) continue;
    proto::ResumeLifecycleRequest request;
    request.set_bucket(entry.bucket);
    CO_RETURN_IF_ERROR((co_await connection.meta.Call(std::move(request))).status());
    resumed.push_back(entry.bucket);
  }
  if (context.is_json) {
    PrintJson({{"resumed", resumed}});
  } else {
    absl::PrintF("Resumed the rules of %d buckets\n", resumed.size());
  }
  co_return absl::OkStatus();
}

Task<absl::Status> SynchronizeClock(ClientContext& context) {
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  const proto::ResetExpirationClockRequest request;
  for (const auto& response : co_await connection.groups.CallAll(request)) {
    CO_RETURN_IF_ERROR(response.status());
  }
  const std::string time = absl::FormatTime(
      absl::RFC3339_sec, absl::FromUnixMillis(GetUnixMilliseconds()), absl::UTCTimeZone());
  if (context.is_json) {
    PrintJson({{"time", time}});
  } else {
    absl::PrintF("Objects now expire as of %s\n", time);
  }
  co_return absl::OkStatus();
}

void DefineLifecycle(CLI::App& root) {
  CLI::App& lifecycle = *root.add_subcommand("lifecycle", "Inspect the buckets' lifecycle rules");
  lifecycle.require_subcommand(1);
  SetClientAction(*lifecycle.add_subcommand("status", "Show the rules and their state"),
                  ShowStatus);
  CLI::App& resume =
      *lifecycle.add_subcommand("resume", "Confirm the rules after a recovery of the metadata");
  const auto bucket = std::make_shared<std::string>();
  resume.add_option("--bucket", *bucket, "Only this bucket");
  SetClientAction(resume, [bucket](ClientContext& context) { return Resume(context, *bucket); });
  SetClientAction(
      *lifecycle.add_subcommand("sync-clock", "Confirm the time after an outage or a clock step"),
      SynchronizeClock);
}

const CommandRegistration kLifecycle(DefineLifecycle);

}  // namespace
}  // namespace stripeline
