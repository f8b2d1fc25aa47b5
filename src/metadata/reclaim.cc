// The one delete path: spare, then tombstoned, then purged.

#include <algorithm>
#include <set>

#include "metadata/attempts.h"
#include "metadata/block_copies.h"
#include "metadata/blocks.h"
#include "metadata/deletion_rule.h"
#include "metadata/disks.h"
#include "metadata/handlers.h"
#include "metadata/hot_replicas.h"
#include "metadata/protection.h"
#include "metadata/recovery.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxStripesPerReclaim = 1000;
// Bounds the size of a transaction. Further stripes are deferred.
constexpr int kMaxTombstonesPerReclaim = 4000;

bool ReclaimStripe(Transaction& state, const std::string& stripe_id) {
  std::optional<proto::StripeRecord> stripe = state.FindStripe(stripe_id);
  if (!stripe || !state.Contains(MakeKey(Table::kSpareStripe, stripe_id))) return true;
  if (stripe->compacting()) return false;
  const proto::StripeDetail detail = state.GetStripeDetail(*std::move(stripe));
  return TombstoneSpares(state, std::vector(detail.pieces().begin(), detail.pieces().end()));
}

void PurgeCopy(Transaction& state, const proto::CopyLocation& location, DeleteOutcome outcome) {
  const auto copy = FinishDelete(state, location.node_id(), location.copy_id(), outcome);
  if (!copy || copy->job_id().empty()) return;
  proto::JobCounters& job = state.GetJobCounters(copy->job_id());
  SubtractUnreclaimedCopy(job);
  if (outcome != DeleteOutcome::kKept)
    job.set_reclaimed_bytes(job.reclaimed_bytes() + copy->length());
}

}  // namespace

bool TombstoneSpares(Transaction& state, std::span<const proto::BlockRecord> pieces) {
  const auto has_spares = [](const proto::BlockRecord& piece) {
    return std::ranges::any_of(piece.copies(), IsReclaimableSpare);
  };
  const auto is_protected = [&](const proto::BlockRecord& piece) {
    return IsFullyProtected(state, piece);
  };
  if (std::ranges::any_of(pieces, has_spares) &&
      (!CheckCopyListsAreCurrent(state).ok() || !std::ranges::all_of(pieces, is_protected)))
    return false;
  for (const proto::BlockRecord& piece : pieces) {
    if (!has_spares(piece)) continue;
    proto::BlockRecord trimmed = piece;
    RemoveBlockCopies(trimmed, IsReclaimableSpare);
    UpdateBlock(state, piece, trimmed, proto::TOMBSTONE_SPARE_REPLICA);
  }
  state.Delete(MakeKey(Table::kSpareStripe, pieces.front().stripe_id()));
  return true;
}

absl::StatusOr<proto::ListStripeIdsResponse> ListSpareStripes(
    const Reader& state, const proto::ListSpareStripesRequest& request) {
  proto::ListStripeIdsResponse response;
  response.set_next_page_token(state.ScanPage(MakeKey(Table::kSpareStripe), request.page_token(),
                                              request.limit(),
                                              [&](std::string_view key, std::string_view) {
                                                response.add_stripe_ids(GetTrailingId(key));
                                              }));
  return response;
}

absl::StatusOr<proto::ReclaimSparesResponse> ReclaimSpares(
    Transaction& state, const proto::ReclaimSparesRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  RETURN_IF_ERROR(CheckCount("stripe_ids", request.stripe_ids_size(), kMaxStripesPerReclaim));
  proto::ReclaimSparesResponse response;
  for (const std::string& stripe_id : request.stripe_ids()) {
    if (response.tombstones_size() >= kMaxTombstonesPerReclaim ||
        !ReclaimStripe(state, stripe_id)) {
      response.add_deferred_stripe_ids(stripe_id);
    }
    TakeTombstones(state, *response.mutable_tombstones());
  }
  return response;
}

absl::StatusOr<proto::ListCopiesResponse> ListTombstones(
    const Reader& state, const proto::ListTombstonesRequest& request) {
  proto::ListCopiesResponse response;
  if (!MayHandOutTombstones(state)) return response;
  const std::set<NodeId> skipped_node_ids(request.skipped_node_ids().begin(),
                                          request.skipped_node_ids().end());
  const uint32_t limit = ClampPageLimit(request.limit());
  const std::string end = GetPrefixEnd(MakeKey(Table::kTombstone));
  std::string next_begin = MakeKey(Table::kTombstone, request.page_token());
  NodeId current_node_id = 0;
  uint32_t current_node_count = 0;

  const auto visit = [&](std::string_view key, std::string_view value) {
    const auto node_id = DecodeKeyInteger<NodeId>(key.substr(1));
    if (std::exchange(current_node_id, node_id) != node_id) current_node_count = 0;
    if (skipped_node_ids.contains(node_id) ||
        (request.per_node_limit() != 0 && current_node_count == request.per_node_limit())) {
      next_begin = GetPrefixEnd(MakeKey(Table::kTombstone, node_id));
      return false;
    }
    if (std::cmp_equal(response.copies_size(), limit)) {
      response.set_next_page_token(std::string(key.substr(1)));
      return false;
    }
    ++current_node_count;
    *response.add_copies() = ParseRecord<proto::CopyRecord>(value);
    return true;
  };
  while (next_begin < end) state.store().Scan(std::exchange(next_begin, end), end, visit);
  // If this group was rolled back, they may be for names that it has since given to another.
  if (!response.copies().empty()) state.RequireCurrentRoot();
  return response;
}

absl::StatusOr<proto::MetaAck> PurgeCopies(Transaction& state,
                                           const proto::PurgeCopiesRequest& request) {
  RETURN_IF_ERROR(CheckCount("copies", request.copies_size(), kMaxPageEntries));
  RETURN_IF_ERROR(
      CheckCount("unconfirmed_copy_ids", request.unconfirmed_copy_ids_size(), kMaxPageEntries));
  const std::set<std::string_view> unconfirmed_ids(request.unconfirmed_copy_ids().begin(),
                                                   request.unconfirmed_copy_ids().end());
  RETURN_IF_ERROR(CheckCount("kept_copy_ids", request.kept_copy_ids_size(), kMaxPageEntries));
  const std::set<std::string_view> kept_ids(request.kept_copy_ids().begin(),
                                            request.kept_copy_ids().end());
  std::set<NodeId> down_node_ids;
  for (const proto::CopyLocation& copy : request.copies()) {
    DeleteOutcome outcome = DeleteOutcome::kDeleted;
    if (kept_ids.contains(copy.copy_id())) {
      outcome = DeleteOutcome::kKept;
    } else if (request.is_node_down() || unconfirmed_ids.contains(copy.copy_id())) {
      outcome = DeleteOutcome::kUnconfirmed;
    }
    PurgeCopy(state, copy, outcome);
    if (request.is_node_down()) down_node_ids.insert(copy.node_id());
  }
  // A node that is only cut off returns without a restart.
  for (const NodeId node_id : down_node_ids) {
    ASSIGN_OR_RETURN(proto::NodeRecord node, state.GetNode(node_id));
    node.set_reconcile_request_count(node.reconcile_request_count() + 1);
    StoreNode(state, state.Get<proto::ClusterRecord>(kClusterKey), node);
  }
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> UnfreezeDeletes(Transaction& state,
                                               const proto::UnfreezeDeletesRequest& request) {
  if (state.store().Get(kDeletesFrozenKey) == request.freeze_id()) {
    EndFreeze(state.mutable_store(), state.now_unix_ms());
  }
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
