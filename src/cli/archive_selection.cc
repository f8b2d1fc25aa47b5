#include "cli/archive_selection.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "archiver/nightly_window.h"
#include "cli/command.h"
#include "cli/meta_connection.h"
#include "client/meta_listings.h"
#include "config/files.h"
#include "packing/block_origin.h"
#include "striping/stripe_list.h"

namespace stripeline {
namespace {

constexpr uint64_t kMaxStripeListBytes = 128 * kMiB;

using BlockIds = std::vector<std::string>;

absl::StatusOr<int64_t> ParseAge(const char* flag, const std::string& text) {
  const absl::StatusOr<Duration> age = ParseDuration(text);
  RETURN_IF_ERROR(AddContext(age.status(), flag));
  return ToMilliseconds(*age);
}

// Returns nothing if there is no such object.
Task<absl::StatusOr<std::optional<proto::ObjectRecord>>> FindObject(MetaGroups& meta,
                                                                    const std::string& bucket,
                                                                    const std::string& name) {
  proto::LookupObjectRequest request;
  request.set_bucket(bucket);
  request.set_key(name);
  if (bucket.empty()) {
    const size_t slash = name.find('/');
    if (slash == std::string::npos) co_return std::nullopt;
    request.set_bucket(name.substr(0, slash));
    request.set_key(name.substr(slash + 1));
  }
  CO_ASSIGN_OR_RETURN(auto found, co_await meta.Call(std::move(request)));
  if (found.outcome() != proto::OBJECT_OK) co_return std::nullopt;
  co_return std::move(*found.mutable_object());
}

// Returns the bytes of the IDs of the blocks that `name` stands for.
Task<absl::StatusOr<BlockIds>> ResolveBlockName(MetaGroups& meta, const std::string& bucket,
                                                const std::string& name) {
  CO_ASSIGN_OR_RETURN(auto object, co_await FindObject(meta, bucket, name));
  if (object) {
    BlockIds block_ids;
    for (const proto::Extent& extent : object->extents()) block_ids.push_back(extent.block_id());
    if (block_ids.empty()) co_return absl::InvalidArgumentError("the object has 0 blocks");
    co_return block_ids;
  }
  const size_t at = name.rfind('@');
  if (int index = 0; at != std::string::npos && absl::SimpleAtoi(name.substr(at + 1), &index)) {
    CO_ASSIGN_OR_RETURN(object, co_await FindObject(meta, bucket, name.substr(0, at)));
    if (object && index >= 0 && index < object->extents_size()) {
      co_return BlockIds{object->extents(index).block_id()};
    }
  }
  if (const auto block_id = BlockId::FromHex(name); block_id.ok()) {
    proto::LookupBlocksRequest request;
    request.add_block_ids(block_id->ToBytes());
    request.set_follow_forwarding(true);
    CO_ASSIGN_OR_RETURN(const auto found, co_await meta.Call(std::move(request)));
    if (!found.blocks().empty()) co_return BlockIds{GetOriginalId(found.blocks(0))};
  }
  co_return absl::NotFoundError("no such object or block");
}

Task<absl::Status> ResolveStripeList(ClientContext& context, const SelectionFlags& flags,
                                     proto::ArchiveSelection& selection) {
  CO_ASSIGN_OR_RETURN(const std::string text,
                      ReadTextFile(flags.stripes_from, kMaxStripeListBytes));
  CO_ASSIGN_OR_RETURN(const auto stripes, ParseStripeList(text, flags.stripes_from));
  MetaConnection connection(context);
  MetaGroups& meta = connection.groups;
  absl::flat_hash_map<std::string, int> first_lines;
  for (const ListedStripe& listed : stripes) {
    // Ten objects of N blocks each make N stripes.
    std::vector<proto::ListedStripe> line_stripes;
    for (const std::string& name : listed.block_names) {
      const std::string location =
          absl::StrFormat("%s:%d: \"%s\"", flags.stripes_from, listed.line_number, name);
      const auto block_ids = co_await ResolveBlockName(meta, flags.bucket, name);
      CO_RETURN_IF_ERROR(AddContext(block_ids.status(), location));
      if (line_stripes.empty()) line_stripes.resize(block_ids->size());
      if (block_ids->size() != line_stripes.size()) {
        co_return absl::InvalidArgumentError(absl::StrCat(
            location, ": the object has ", block_ids->size(), " blocks, but the first ",
            "name has ", line_stripes.size(), "; name single blocks with KEY@N"));
      }
      for (size_t index = 0; const std::string& block_id : *block_ids) {
        if (const auto [first, is_new] = first_lines.emplace(block_id, listed.line_number);
            !is_new) {
          co_return absl::InvalidArgumentError(
              absl::StrCat(location, ": the block is listed twice, first on line ", first->second,
                           "; small objects share blocks"));
        }
        line_stripes[index++].add_block_ids(block_id);
      }
    }
    selection.mutable_stripes()->Add(line_stripes.begin(), line_stripes.end());
  }
  co_return absl::OkStatus();
}

Task<absl::Status> CheckBucketExists(ClientContext& context, const std::string& bucket) {
  MetaClient meta(context.executor, context.tls, context.config);
  co_return AddContext((co_await FetchBucket(meta, bucket)).status(), "--bucket");
}

}  // namespace

void AddSelectionFlags(CLI::App& command, SelectionFlags& flags) {
  CLI::Option* older_than =
      command.add_option("--older-than", flags.older_than,
                         "Minimum age of a block, such as 30d; 0s selects every block");
  CLI::Option* lifecycle = command.add_flag(
      "--lifecycle", flags.applies_lifecycle,
      "The blocks for which a bucket's transition rule is due, and any others that "
      "--older-than selects");
  CLI::Option* unread_for =
      command
          .add_option("--unread-for", flags.unread_for, "Minimum time since a block was last read")
          ->needs(older_than);
  CLI::Option* bucket =
      command.add_option("--bucket", flags.bucket, "Only this bucket")->needs(older_than);
  CLI::Option* prefix = command.add_option("--prefix", flags.prefix, "Only keys with this prefix")
                            ->type_name(kTextTypeName)
                            ->needs(bucket);
  CLI::Option* policy =
      command.add_option("--stripe-policy", flags.stripe_policy,
                         "locality, sequential or random; the default is the configuration's");
  command.add_option("--strategy", flags.strategy,
                     "auto (default), central, chain-naive, archpipe, ear or central-priced");
  command.add_option("--stripes-from", flags.stripes_from, "A file with ten block names per line")
      ->excludes(policy, prefix, unread_for, lifecycle);
}

Task<absl::StatusOr<proto::ArchiveSelection>> ResolveSelection(ClientContext& context,
                                                               const SelectionFlags& flags) {
  proto::ArchiveSelection selection;
  if (flags.older_than.empty()) {
    if (!flags.applies_lifecycle) {
      co_return absl::InvalidArgumentError("--older-than is required, unless --lifecycle is given");
    }
    selection = MakeLifecycleSelection();
  } else {
    CO_ASSIGN_OR_RETURN(const int64_t older_than_ms, ParseAge("--older-than", flags.older_than));
    selection.set_older_than_ms(older_than_ms);
    if (flags.applies_lifecycle)
      selection.set_lifecycle_use(proto::ArchiveSelection::LIFECYCLE_ADDED);
  }
  CO_ASSIGN_OR_RETURN(const int64_t unread_for_ms, ParseAge("--unread-for", flags.unread_for));
  selection.set_unread_for_ms(unread_for_ms);
  selection.set_bucket(flags.bucket);
  selection.set_prefix(flags.prefix);
  selection.set_stripe_policy(flags.stripe_policy);
  selection.set_strategy(flags.strategy);
  if (!flags.bucket.empty()) CO_RETURN_IF_ERROR(co_await CheckBucketExists(context, flags.bucket));
  if (!flags.stripes_from.empty()) {
    CO_RETURN_IF_ERROR(co_await ResolveStripeList(context, flags, selection));
  }
  co_return selection;
}

}  // namespace stripeline
