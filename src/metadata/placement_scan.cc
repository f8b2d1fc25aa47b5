// The query that finds what a failure has affected. It reads one block record for each copy.

#include <algorithm>

#include "metadata/block_copies.h"
#include "metadata/handlers.h"
#include "metadata/placement_page.h"

namespace stripeline::metadata {
namespace {

// Bounds a page on which few copies are on the selected disks.
constexpr uint32_t kMaxScannedEntryCount = 20'000;

// Unlike ParseRecord, keeps the memory of `record`.
void ParseInto(std::string_view value, google::protobuf::Message& record) {
  STRIPELINE_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())));
}

bool IsSelected(const proto::CopyRecord& copy, const proto::ScanPlacementsRequest& request) {
  return BelongsToBlock(copy) &&
         (request.disk_indexes().empty() ||
          std::ranges::count(request.disk_indexes(), copy.disk_index()) > 0);
}

}  // namespace

absl::StatusOr<proto::PlacementPage> ScanPlacements(const Reader& state,
                                                    const proto::ScanPlacementsRequest& request) {
  RETURN_IF_ERROR(CheckCount("disk_indexes", request.disk_indexes_size(), kAnyDisk + 1));
  const std::string prefix =
      request.has_node_id() ? MakeKey(Table::kCopy, request.node_id()) : MakeKey(Table::kDamaged);
  const std::string begin = prefix + request.page_token();
  const std::string end =
      request.end_token().empty() ? GetPrefixEnd(prefix) : prefix + request.end_token();
  proto::PlacementPage page;
  if (begin >= end) return page;

  std::vector<std::string> block_keys;
  proto::CopyRecord copy;
  state.store().Scan(begin, end, [&](std::string_view key, std::string_view value) {
    if (block_keys.size() == ClampPageLimit(request.limit()) ||
        page.scanned_entry_count() == kMaxScannedEntryCount) {
      page.set_next_page_token(std::string(key.substr(prefix.size())));
      return false;
    }
    page.set_scanned_entry_count(page.scanned_entry_count() + 1);
    if (!request.has_node_id()) {
      block_keys.push_back(MakeKey(Table::kBlock, GetTrailingId(key)));
    } else if (ParseInto(value, copy); IsSelected(copy, request)) {
      block_keys.push_back(MakeKey(Table::kBlock, copy.block_id()));
    }
    return true;
  });

  // Neighboring keys share the store's index pages.
  std::ranges::sort(block_keys);
  const std::string spare_prefix = MakeKey(Table::kSpareStripe);
  const bool has_spare_stripes =
      !state.ListKeys(spare_prefix, GetPrefixEnd(spare_prefix), /*max_count=*/1).empty();
  proto::BlockRecord block;
  for (const std::string& key : block_keys) {
    const std::optional<std::string> value = state.store().Get(key);
    if (!value) continue;
    ParseInto(*value, block);
    const bool stripe_has_spares = has_spare_stripes && IsStriped(block) &&
                                   state.Contains(MakeKey(Table::kSpareStripe, block.stripe_id()));
    AppendPlacement(block, stripe_has_spares, page);
  }
  return page;
}

}  // namespace stripeline::metadata
