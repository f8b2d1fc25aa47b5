// `stripeline retention` and `stripeline undelete`. No S3 key can change a retention.

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/meta_connection.h"
#include "client/meta_listings.h"
#include "client/retained_objects.h"
#include "metadata/bucket_settings.h"

namespace stripeline {
namespace {

constexpr size_t kMaxNamedKeyCount = 10;

struct RetentionFlags {
  std::string bucket;
  std::string prefix;
  std::string duration;
  bool replaces_current = false;
  bool is_dry_run = false;
};

struct Tally {
  uint64_t object_count = 0;
  uint64_t object_bytes = 0;
  std::vector<std::string> first_keys;
};
using Tallies = std::map<RetainedResult, Tally>;

RetainedObserver MakeObserver(Tallies& tallies) {
  const auto add = [](const RetainedEntry& entry, Tally& tally) {
    ++tally.object_count;
    tally.object_bytes += entry.size();
    if (tally.first_keys.size() < kMaxNamedKeyCount) tally.first_keys.push_back(entry.id().key());
  };
  return [&tallies, add](const RetainedEntry& entry, RetainedResult result) {
    add(entry, tallies[result]);
    if (result == RetainedResult::kDoneWithOlder) add(entry, tallies[RetainedResult::kDone]);
  };
}

nlohmann::json ConvertToJson(const Tally& tally) {
  return {{"objects", tally.object_count},
          {"bytes", tally.object_bytes},
          {"first_keys", tally.first_keys}};
}

void PrintKeys(const Tally& tally) {
  for (const std::string& key : tally.first_keys) {
    absl::PrintF("  %s\n", absl::Utf8SafeCHexEscape(key));
  }
  if (tally.object_count > tally.first_keys.size()) absl::PrintF("  ...\n");
}

void PrintDone(const char* verb, const Tally& tally) {
  absl::PrintF("%s %d objects (%s)\n", verb, tally.object_count,
               FormatByteSize(tally.object_bytes));
}

void PrintException(const char* description, const Tally& tally) {
  if (tally.object_count == 0) return;
  absl::PrintF("%s: %d\n", description, tally.object_count);
  PrintKeys(tally);
}

absl::StatusOr<int64_t> ParseMilliseconds(const char* name, const std::string& text) {
  const absl::StatusOr<Duration> duration = ParseDuration(text);
  RETURN_IF_ERROR(AddContext(duration.status(), name));
  return ToMilliseconds(*duration);
}

int64_t GetRetentionMs(const proto::BucketRecord& bucket) {
  const auto setting = metadata::FindBucketSetting<proto::RetentionSetting>(bucket);
  return setting ? setting->retention_ms() : 0;
}

std::string FormatRetention(int64_t retention_ms) {
  return FormatDuration(std::chrono::milliseconds(retention_ms));
}

Task<absl::Status> Undelete(ClientContext& context, const RetentionFlags& flags) {
  CO_ASSIGN_OR_RETURN(const int64_t since_ms, ParseMilliseconds("--since", flags.duration));
  MetaConnection connection(context);
  // Its response also sets cluster time.
  CO_ASSIGN_OR_RETURN(const auto bucket, co_await FetchBucket(connection.meta, flags.bucket));
  Tallies tallies;
  const absl::Status status =
      co_await UndeleteRetainedObjects(connection.groups,
                                       {.bucket = flags.bucket,
                                        .prefix = flags.prefix,
                                        .since_unix_ms = GetUnixMilliseconds() - since_ms,
                                        .is_dry_run = flags.is_dry_run},
                                       flags.replaces_current, MakeObserver(tallies));
  if (status.ok() && tallies.empty() && GetRetentionMs(bucket) == 0) {
    co_return absl::FailedPreconditionError(absl::StrCat(
        "bucket ", flags.bucket, " retains no removed objects; see `stripeline retention set`"));
  }
  using enum RetainedResult;
  if (context.is_json) {
    PrintJson({{"dry_run", flags.is_dry_run},
               {"undeleted", ConvertToJson(tallies[kDone])},
               {"with_earlier_versions", ConvertToJson(tallies[kDoneWithOlder])},
               {"skipped_newer", ConvertToJson(tallies[kKeyExists])},
               {"skipped_due", ConvertToJson(tallies[kDueByRule])}});
  } else {
    PrintDone(flags.is_dry_run ? "Would undelete" : "Undeleted", tallies[kDone]);
    if (flags.is_dry_run) PrintKeys(tallies[kDone]);
    PrintException(
        "Keys that also lost an earlier object in that time, to which --replace goes back",
        tallies[kDoneWithOlder]);
    PrintException("Keys skipped because they have a newer object, which --replace replaces",
                   tallies[kKeyExists]);
    PrintException("Keys skipped because a lifecycle rule is due for them", tallies[kDueByRule]);
  }
  CO_RETURN_IF_ERROR(status);
  if (tallies[kDueByRule].object_count == 0) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      "a lifecycle rule with a past date would expire objects again; change it and repeat this");
}

Task<absl::Status> SetRetention(ClientContext& context, const RetentionFlags& flags) {
  CO_ASSIGN_OR_RETURN(const int64_t retention_ms, ParseMilliseconds("DURATION", flags.duration));
  proto::RetentionSetting setting;
  setting.set_retention_ms(retention_ms);
  auto request = retention_ms > 0
                     ? metadata::MakeSettingRequest(flags.bucket, setting)
                     : metadata::MakeRemovalRequest<proto::RetentionSetting>(flags.bucket);
  MetaConnection connection(context);
  CO_ASSIGN_OR_RETURN(const auto response, co_await connection.meta.Call(std::move(request)));
  if (response.outcome() != proto::OBJECT_OK) {
    co_return absl::NotFoundError("no such bucket: " + flags.bucket);
  }
  if (context.is_json) {
    PrintJson({{"bucket", flags.bucket}, {"retention_s", static_cast<double>(retention_ms) / 1e3}});
  } else if (retention_ms > 0) {
    absl::PrintF("%s retains deleted, overwritten and expired objects for %s\n", flags.bucket,
                 FormatRetention(retention_ms));
  } else {
    absl::PrintF(
        "%s retains no further objects; `stripeline retention purge` removes earlier ones\n",
        flags.bucket);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ListRetentions(ClientContext& context) {
  MetaConnection connection(context);
  CO_ASSIGN_OR_RETURN(const auto listing, co_await FetchBuckets(connection.meta));
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  nlohmann::json buckets = nlohmann::json::array();
  for (const proto::BucketRecord& bucket : listing.buckets()) {
    const int64_t retention_ms = GetRetentionMs(bucket);
    if (retention_ms == 0) continue;
    buckets.push_back(
        {{"bucket", bucket.name()}, {"retention_s", static_cast<double>(retention_ms) / 1e3}});
    if (!context.is_json) absl::PrintF("%-30s  %s\n", bucket.name(), FormatRetention(retention_ms));
  }
  const proto::SpaceCounters& space = connection.cluster.view().space();
  if (context.is_json) {
    PrintJson({{"buckets", buckets},
               {"retained_objects", space.retained_object_count()},
               {"retained_bytes", space.retained_object_bytes()}});
  } else {
    absl::PrintF("The cluster retains %d objects (%s)\n", space.retained_object_count(),
                 FormatByteSize(space.retained_object_bytes()));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Purge(ClientContext& context, const RetentionFlags& flags) {
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR((co_await FetchBucket(connection.meta, flags.bucket)).status());
  Tallies tallies;
  const absl::Status status = co_await PurgeRetainedObjects(
      connection.groups,
      {.bucket = flags.bucket, .prefix = flags.prefix, .is_dry_run = flags.is_dry_run},
      MakeObserver(tallies));
  const Tally& purged = tallies[RetainedResult::kDone];
  if (context.is_json) {
    PrintJson({{"dry_run", flags.is_dry_run}, {"purged", ConvertToJson(purged)}});
  } else {
    PrintDone(flags.is_dry_run ? "Would purge" : "Purged", purged);
    if (flags.is_dry_run) PrintKeys(purged);
  }
  co_return status;
}

void AddBucketFlag(CLI::App& command, RetentionFlags& flags) {
  command.add_option("--bucket", flags.bucket, "The bucket")->required();
}

void AddSelectionFlags(CLI::App& command, RetentionFlags& flags) {
  AddBucketFlag(command, flags);
  command.add_option("--prefix", flags.prefix, "Only keys with this prefix")
      ->type_name(kTextTypeName);
  command.add_flag("--dry-run", flags.is_dry_run, "Only count the objects");
}

void DefineRetention(CLI::App& root) {
  const auto flags = std::make_shared<RetentionFlags>();
  CLI::App& undelete =
      *root.add_subcommand("undelete", "Bring back deleted, overwritten or expired objects");
  AddSelectionFlags(undelete, *flags);
  undelete.add_option("--since", flags->duration, "Those removed in this time, such as 2h")
      ->required();
  undelete.add_flag("--replace", flags->replaces_current,
                    "Give each key the first object that it lost in that time, and retain the "
                    "newer one that this replaces");
  SetClientAction(undelete, [flags](ClientContext& context) { return Undelete(context, *flags); });

  CLI::App& retention = *root.add_subcommand("retention", "Keep removed objects for `undelete`");
  retention.require_subcommand(1);
  CLI::App& set = *retention.add_subcommand("set", "Set how long a bucket keeps removed objects");
  AddBucketFlag(set, *flags);
  set.add_option("DURATION", flags->duration, "Such as 7d; 0s retains nothing more")->required();
  SetClientAction(set, [flags](ClientContext& context) { return SetRetention(context, *flags); });
  SetClientAction(*retention.add_subcommand("list", "Show the retentions"), ListRetentions);
  CLI::App& purge = *retention.add_subcommand("purge", "Delete retained objects now, for good");
  AddSelectionFlags(purge, *flags);
  SetClientAction(purge, [flags](ClientContext& context) { return Purge(context, *flags); });
}

const CommandRegistration kRetention(DefineRetention);

}  // namespace
}  // namespace stripeline
