// Lookups and listings of blocks, stripes and copies.

#include <algorithm>

#include "metadata/block_copies.h"
#include "metadata/digest_index.h"
#include "metadata/handlers.h"
#include "metadata/quarantine.h"

namespace stripeline::metadata {
namespace {

// Keeps a response under the RPC size limit even if every key has the maximum length.
constexpr uint32_t kMaxStripeDetailsPerPage = 1000;

}  // namespace

absl::StatusOr<proto::LookupBlocksResponse> LookupBlocks(
    const Reader& state, const proto::LookupBlocksRequest& request) {
  RETURN_IF_ERROR(CheckCount("block_ids", request.block_ids_size(), kMaxPageEntries));
  proto::LookupBlocksResponse response;
  for (const std::string& block_id : request.block_ids()) {
    auto block =
        request.follow_forwarding() ? state.FindCurrentBlock(block_id) : state.FindBlock(block_id);
    if (!block) continue;
    if (request.follow_forwarding()) state.NoteLookup(*block);
    *response.add_blocks() = *std::move(block);
  }
  return response;
}

absl::StatusOr<proto::LookupStripesResponse> LookupStripes(
    const Reader& state, const proto::LookupStripesRequest& request) {
  RETURN_IF_ERROR(CheckCount("stripe_ids", request.stripe_ids_size(), kMaxStripeDetailsPerPage));
  proto::LookupStripesResponse response;
  for (const std::string& stripe_id : request.stripe_ids()) {
    if (auto stripe = state.FindStripe(stripe_id)) {
      *response.add_stripes() = state.GetStripeDetail(*std::move(stripe));
    }
  }
  return response;
}

absl::StatusOr<proto::ListBlocksResponse> ListBlocks(const Reader& state,
                                                     const proto::ListBlocksRequest& request) {
  proto::ListBlocksResponse response;
  response.set_next_page_token(state.ScanPage(
      MakeKey(Table::kBlock), request.page_token(), request.limit(),
      [&](std::string_view, std::string_view value) {
        *response.add_blocks() = ParseRecord<proto::BlockRecord>(value);
      },
      request.end_token()));
  return response;
}

absl::StatusOr<proto::ListBlocksResponse> ListDamagedBlocks(
    const Reader& state, const proto::ListDamagedBlocksRequest& request) {
  proto::ListBlocksResponse response;
  response.set_next_page_token(
      state.ScanPage(MakeKey(Table::kDamaged), request.page_token(), request.limit(),
                     [&](std::string_view key, std::string_view) {
                       *response.add_blocks() = state.GetBlock(GetTrailingId(key));
                     }));
  return response;
}

absl::StatusOr<proto::ListStripesResponse> ListStripes(const Reader& state,
                                                       const proto::ListStripesRequest& request) {
  uint32_t limit = ClampPageLimit(request.limit());
  if (request.with_pieces()) limit = std::min(limit, kMaxStripeDetailsPerPage);
  proto::ListStripesResponse response;
  response.set_next_page_token(state.ScanPage(
      MakeKey(Table::kStripe), request.page_token(), limit,
      [&](std::string_view, std::string_view value) {
        auto stripe = ParseRecord<proto::StripeRecord>(value);
        if (request.with_pieces()) {
          *response.add_stripes() = state.GetStripeDetail(std::move(stripe));
        } else {
          *response.add_stripes()->mutable_stripe() = std::move(stripe);
        }
      },
      request.end_token()));
  return response;
}

absl::StatusOr<proto::IsCopyKnownResponse> IsCopyKnown(const Reader& state,
                                                       const proto::IsCopyKnownRequest& request) {
  RETURN_IF_ERROR(CheckCount("further_copy_ids", request.further_copy_ids_size(), kMaxPageEntries));
  const auto look_up = [&](const std::string& copy_id) {
    proto::IsCopyKnownResponse result;
    const auto copy = state.FindCopy(request.node_id(), copy_id);
    result.set_was_committed(copy && !copy->block_id().empty());
    result.set_known(copy || state.Contains(MakeKey(Table::kReservation, copy_id)) ||
                     FindQuarantineEntry(state, request.node_id(), copy_id));
    return result;
  };
  proto::IsCopyKnownResponse response = look_up(request.copy_id());
  for (const std::string& copy_id : request.further_copy_ids()) {
    *response.add_further_results() = look_up(copy_id);
  }
  return response;
}

absl::StatusOr<proto::ListCopiesResponse> ListNodeCopies(
    const Reader& state, const proto::ListNodeCopiesRequest& request) {
  const bool is_migrated = HasCopyDigests(state, request.node_id());
  proto::ListCopiesResponse response;
  const auto add_copy = [&](std::string_view, std::string_view value) {
    proto::CopyRecord& copy = *response.add_copies();
    copy = ParseRecord<proto::CopyRecord>(value);
    // An append advances only the block's record.
    if (!BelongsToBlock(copy) || (is_migrated && !copy.is_open())) return;
    if (const auto block = state.FindBlock(copy.block_id())) copy.set_length(block->length());
  };
  response.set_next_page_token(state.ScanPage(MakeKey(Table::kCopy, request.node_id()),
                                              request.page_token(), request.limit(), add_copy,
                                              request.end_token()));
  return response;
}

}  // namespace stripeline::metadata
