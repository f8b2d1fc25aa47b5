#include "metadata/compaction_index.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/version.h"
#include "metadata/block_copies.h"
#include "metadata/blocks.h"
#include "metadata/compaction_gain.h"
#include "metadata/handlers.h"

namespace stripeline::metadata {
namespace {

// Holds the next key of kUnorderedTables that the migration reads, or nothing once it has ended.
constexpr std::string_view kMigrationKey = "Mcompaction_index";
// In key order.
constexpr std::array kUnorderedTables = {Table::kTailBlock, Table::kSparseStripe,
                                         Table::kSparseBlock};
constexpr size_t kMigratedEntriesPerStep = 200;

// The second byte of a key.
struct Orders {
  std::string_view by_gain;
  std::string_view by_age;
};
constexpr Orders kBlockOrders = {.by_gain = "b", .by_age = "B"};
constexpr Orders kStripeOrders = {.by_gain = "s", .by_age = "S"};

// 0 for a gain of 1, and 100 for one below 1%. So an entry moves at most 100 times.
uint8_t GetGainRank(double gain) {
  constexpr double kRoundingMargin = 1e-9;
  return 100 - static_cast<uint8_t>(std::floor((100 * gain) + kRoundingMargin));
}

std::vector<std::string> MakeKeys(const Orders& orders, const std::string& id, double gain,
                                  int64_t first_delete_unix_ms) {
  return {MakeKey(Table::kCompactionIndex, orders.by_gain, GetGainRank(gain), id),
          MakeKey(Table::kCompactionIndex, orders.by_age, first_delete_unix_ms, id)};
}

// Visits the IDs of one page of the range that `request.filter()` selects.
template <typename Request>
absl::StatusOr<std::string> ScanIndexPage(const Reader& state, const Orders& orders,
                                          const Request& request,
                                          absl::FunctionRef<void(const std::string&)> visit) {
  const proto::CompactionFilter& filter = request.filter();
  std::string last_token;
  if (!filter.has_min_gain()) {
    AppendKeyPart(last_token, filter.max_first_delete_unix_ms());
  } else if (filter.min_gain() >= 0 && filter.min_gain() <= 1) {
    AppendKeyPart(last_token, GetGainRank(filter.min_gain()));
  } else {
    return absl::InvalidArgumentError(
        absl::StrCat("min_gain=", filter.min_gain(), " is not in [0, 1]"));
  }
  return state.ScanPage(
      MakeKey(Table::kCompactionIndex, filter.has_min_gain() ? orders.by_gain : orders.by_age),
      request.page_token(), request.limit(),
      [&](std::string_view key, std::string_view) { visit(GetTrailingId(key)); },
      GetPrefixEnd(last_token));
}

bool UsesIndex(const Reader& state, const proto::CompactionFilter& filter) {
  return filter.range_case() != proto::CompactionFilter::RANGE_NOT_SET && HasCompactionIndex(state);
}

void MigrateEntry(Transaction& state, std::string_view key) {
  const std::string id = GetTrailingId(key);
  if (!key.starts_with(MakeKey(Table::kSparseStripe))) {
    // kTailBlock can have stale entries.
    UpdateCompactionIndex(state, {},
                          ListCompactionKeys(state.FindBlock(id).value_or(proto::BlockRecord())));
  } else if (auto stripe = state.FindStripe(id)) {
    stripe->clear_deleted_block_count();
    stripe->clear_deleted_block_bytes();
    for (const std::string& block_id : stripe->block_ids()) {
      if (const auto piece = state.GetBlock(block_id); piece.deleted()) {
        CountDeletedBlock(*stripe, piece);
      }
    }
    PutStripe(state, *stripe);
    UpdateCompactionIndex(state, {}, ListCompactionKeys(*stripe));
  }
}

}  // namespace

std::vector<std::string> ListCompactionKeys(const proto::BlockRecord& block) {
  if (!IsSparse(block) && !HasOnlyUncommittedTail(block)) return {};
  return MakeKeys(kBlockOrders, block.block_id(), GetDeletedFraction(block),
                  block.first_deleted_at_unix_ms());
}

std::vector<std::string> ListCompactionKeys(const proto::StripeRecord& stripe) {
  if (!IsSparse(stripe)) return {};
  return MakeKeys(kStripeOrders, stripe.stripe_id(), GetCompactionGain(stripe),
                  GetFirstDeleteTime(stripe));
}

void UpdateCompactionIndex(Transaction& state, const std::vector<std::string>& before,
                           const std::vector<std::string>& after) {
  if (before == after || !state.Contains(kMigrationKey)) return;
  for (const std::string& key : before) {
    if (std::ranges::count(after, key) == 0) state.Delete(key);
  }
  for (const std::string& key : after) {
    if (std::ranges::count(before, key) == 0) state.PutBytes(key);
  }
}

bool HasCompactionIndex(const Reader& state) { return state.store().Get(kMigrationKey) == ""; }

bool IsCompactionIndexMigrationDue(const Reader& state) {
  return !HasCompactionIndex(state) &&
         state.GetOrDefault<proto::ClusterRecord>(kClusterKey).format_version() >
             kPreviousProtocolVersion;
}

absl::StatusOr<proto::MetaAck> MigrateCompactionIndex(
    Transaction& state, const proto::MigrateCompactionIndexRequest& /*request*/) {
  if (!IsCompactionIndexMigrationDue(state)) return proto::MetaAck();
  const std::string begin = state.store().Get(kMigrationKey).value_or("");
  std::vector<std::string> keys;
  for (const Table table : kUnorderedTables) {
    if (keys.size() == kMigratedEntriesPerStep) break;
    const std::string prefix = MakeKey(table);
    std::ranges::move(state.ListKeys(std::max(begin, prefix), GetPrefixEnd(prefix),
                                     kMigratedEntriesPerStep - keys.size()),
                      std::back_inserter(keys));
  }
  state.PutBytes(std::string(kMigrationKey),
                 keys.size() == kMigratedEntriesPerStep ? keys.back() + '\0' : "");
  for (const std::string& key : keys) MigrateEntry(state, key);
  return proto::MetaAck();
}

absl::StatusOr<proto::ListStripesResponse> ListSparseStripes(
    const Reader& state, const proto::ListSparseStripesRequest& request) {
  proto::ListStripesResponse response;
  const auto add_stripe = [&](const std::string& stripe_id) {
    *response.add_stripes()->mutable_stripe() =
        state.Get<proto::StripeRecord>(MakeKey(Table::kStripe, stripe_id));
  };
  if (UsesIndex(state, request.filter())) {
    ASSIGN_OR_RETURN(*response.mutable_next_page_token(),
                     ScanIndexPage(state, kStripeOrders, request, add_stripe));
  } else {
    response.set_next_page_token(state.ScanPage(
        MakeKey(Table::kSparseStripe), request.page_token(), request.limit(),
        [&](std::string_view key, std::string_view) { add_stripe(GetTrailingId(key)); }));
  }
  return response;
}

absl::StatusOr<proto::ListBlocksResponse> ListSparseBlocks(
    const Reader& state, const proto::ListSparseBlocksRequest& request) {
  proto::ListBlocksResponse response;
  if (UsesIndex(state, request.filter())) {
    const auto add_block = [&](const std::string& id) {
      *response.add_blocks() = state.GetBlock(id);
    };
    ASSIGN_OR_RETURN(*response.mutable_next_page_token(),
                     ScanIndexPage(state, kBlockOrders, request, add_block));
    return response;
  }
  // The tokens of the second table have a prefix, which makes them longer than an ID.
  const std::string tail_prefix(kIdSizeBytes + 1, '\xff');
  std::string tail_token;
  if (request.page_token().starts_with(tail_prefix)) {
    tail_token = request.page_token().substr(tail_prefix.size());
  } else {
    response.set_next_page_token(
        state.ScanPage(MakeKey(Table::kSparseBlock), request.page_token(), request.limit(),
                       [&](std::string_view key, std::string_view) {
                         *response.add_blocks() = state.GetBlock(GetTrailingId(key));
                       }));
    if (!response.next_page_token().empty()) return response;
  }
  tail_token = state.ScanPage(MakeKey(Table::kTailBlock), tail_token, request.limit(),
                              [&](std::string_view key, std::string_view) {
                                // A writer of an earlier release leaves stale entries.
                                const auto block = state.FindBlock(GetTrailingId(key));
                                if (block && HasOnlyUncommittedTail(*block)) {
                                  *response.add_blocks() = *block;
                                }
                              });
  if (!tail_token.empty()) response.set_next_page_token(tail_prefix + tail_token);
  return response;
}

}  // namespace stripeline::metadata
