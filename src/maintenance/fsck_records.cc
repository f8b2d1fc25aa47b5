#include <absl/strings/escaping.h>

#include <set>

#include "client/meta_listings.h"
#include "coding/fingerprint.h"
#include "coding/reed_solomon.h"
#include "maintenance/fsck.h"
#include "maintenance/fsck_margins.h"
#include "maintenance/group_lookup.h"
#include "metadata/block_copies.h"
#include "metadata/limits.h"
#include "packing/block_origin.h"

namespace stripeline {
namespace {

Task<void> CheckMargin(FsckContext& context, MarginVerifier& margins,
                       const ProtectionGroup& group) {
  const int full_margin = group.stripe ? kParityPieceCount : kLiveReplicaCount - 1;
  if (GetLossMargin(group, context.cluster.topology()) >= full_margin) co_return;
  const int margin = co_await margins.VerifyLossMargin(group);
  const std::string unit = group.stripe ? "stripe" : "block";
  std::string detail = absl::StrCat(unit, "_id=", EncodeHex(group.id()), " loss_margin=", margin);
  if (!group.stripe) {
    absl::StrAppend(&detail, " bucket=", group.blocks.front().bucket(), " key=\"",
                    absl::CHexEscape(group.blocks.front().key()), "\"");
  }
  context.report.AddProblem((margin < 0 ? "unreadable_" : "degraded_") + unit, detail);
}

absl::Status CheckPlacement(const FsckContext& context, const ProtectionGroup& group) {
  const Topology& topology = context.cluster.topology();
  std::set<NodeId> nodes;
  std::map<RackId, int> piece_counts;
  for (const proto::BlockRecord& piece : group.blocks) {
    for (const proto::BlockCopy& copy : piece.copies()) {
      if (copy.state() != proto::COPY_LIVE || copy.node_id() >= topology.node_count()) continue;
      const RackId rack = topology.rack_of(copy.node_id());
      if (!nodes.insert(copy.node_id()).second) {
        return absl::InternalError("two pieces on node " + topology.node(copy.node_id()).name);
      }
      if (++piece_counts[rack] > context.options.max_pieces_per_rack) {
        return absl::InternalError(absl::StrCat("more than ", context.options.max_pieces_per_rack,
                                                " pieces in rack ", topology.rack(rack).name));
      }
    }
  }
  return absl::OkStatus();
}

// Returns whether the block has more live copies in one rack than the placement policy allows.
bool CheckRackSpread(FsckContext& context, const proto::BlockRecord& block) {
  const Topology& topology = context.cluster.topology();
  const size_t count = CountMaxCopiesInRack(block, topology);
  if (count <= GetReplicasPerRack(topology, context.options.placement)) return false;
  context.report.AddProblem(
      "misplaced_block",
      absl::StrCat("block_id=", EncodeHex(block.block_id()), " replicas_in_one_rack=", count));
  return true;
}

Task<absl::Status> CheckBlocks(FsckContext& context, MarginVerifier& margins,
                               const proto::ListBlocksResponse& page) {
  // The view must be as recent as the records, which may name nodes that have just started.
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  context.report.block_count += page.blocks_size();
  proto::IndexColocatedBlocksRequest misplaced;
  for (const proto::BlockRecord& block : page.blocks()) {
    if (IsStriped(block)) continue;
    const auto group = ProtectionGroup::FromBlock(block);
    co_await CheckMargin(context, margins, group);
    if (CheckRackSpread(context, block) || HasSurplusReplicas(block)) {
      misplaced.add_block_ids(block.block_id());
    }
  }
  if (misplaced.block_ids().empty() || !context.options.report_to_meta) co_return absl::OkStatus();
  co_return (co_await context.meta.Call(std::move(misplaced))).status();
}

void CheckStripe(FsckContext& context, const ProtectionGroup& group) {
  ++context.report.stripe_count;
  const auto report_error = [&](const char* kind, const absl::Status& status) {
    if (status.ok()) return;
    context.report.AddProblem(
        kind, absl::StrCat("stripe_id=", EncodeHex(group.id()), ": ", status.message()));
  };
  std::vector<std::string_view> fingerprints;
  fingerprints.reserve(group.blocks.size());
  for (const auto& piece : group.blocks) fingerprints.emplace_back(piece.fingerprint());
  report_error("wrong_parity", VerifyStripeFingerprints(fingerprints));
  report_error("unsafe_placement", CheckPlacement(context, group));
}

Task<absl::Status> CheckStripes(FsckContext& context, MarginVerifier& margins,
                                const proto::ListStripesResponse& page) {
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  for (const proto::StripeDetail& detail : page.stripes()) {
    const auto group = ProtectionGroup::FromStripe(detail);
    co_await CheckMargin(context, margins, group);
    CheckStripe(context, group);
  }
  co_return absl::OkStatus();
}

// Returns whether `block` can be neither read nor decoded. False if it has been replaced meanwhile.
Task<absl::StatusOr<bool>> IsBlockUnreadable(FsckContext& context, MarginVerifier& margins,
                                             const proto::BlockRecord& block) {
  if (GetLossMargin(ProtectionGroup::FromBlock(block), context.cluster.topology()) >= 0) {
    co_return false;
  }
  const std::vector<std::string> block_ids(1, block.block_id());
  CO_ASSIGN_OR_RETURN(const auto groups, co_await LookupBlockGroups(context.meta, block_ids));
  if (groups.empty()) co_return false;
  int margin = co_await margins.VerifyLossMargin(groups.front());
  for (const proto::BlockRecord& piece : groups.front().blocks) {
    if (margin >= 0 || piece.block_id() != block.block_id()) continue;
    margin = co_await margins.VerifyLossMargin(ProtectionGroup::FromBlock(piece));
  }
  co_return margin < 0;
}

// Reports a problem of `extent` if the object still has it. No later version gets the same bytes of
// a block, so the object then also had it when the block was read.
Task<absl::Status> ConfirmObjectProblem(FsckContext& context, const char* kind,
                                        const std::string& bucket, const std::string& key,
                                        const proto::Extent& extent) {
  proto::LookupObjectRequest request;
  request.set_bucket(bucket);
  request.set_key(key);
  CO_ASSIGN_OR_RETURN(const auto found, co_await context.meta.Call(std::move(request)));
  const auto is_same_extent = [&](const proto::Extent& current) {
    return current.block_id() == extent.block_id() && current.offset() == extent.offset();
  };
  if (std::ranges::any_of(found.object().extents(), is_same_extent)) {
    context.report.AddProblem(kind,
                              absl::StrCat("bucket=", bucket, " key=\"", absl::CHexEscape(key),
                                           "\" block_id=", EncodeHex(extent.block_id())));
  }
  co_return absl::OkStatus();
}

struct ObjectExtent {
  const proto::ObjectRecord* object;
  const proto::Extent* extent;
};

// The kind and the object of each problem, which several of its extents may have.
using ReportedProblems = std::set<std::pair<std::string_view, const proto::ObjectRecord*>>;

Task<absl::Status> CheckExtents(FsckContext& context, MarginVerifier& margins,
                                const std::string& bucket, const proto::LiveBlock& block,
                                std::span<const ObjectExtent> extents, ReportedProblems& reported) {
  CO_ASSIGN_OR_RETURN(const ByteRanges stored_ranges, DecodeRanges(block.live_runs()));
  // By the offsets of extents. Empty if the block is unknown.
  const ByteRanges live_ranges = MapToOriginal(GetKeptRanges(block.block()), stored_ranges);
  bool is_unreadable = false;
  if (!live_ranges.empty()) {
    CO_ASSIGN_OR_RETURN(is_unreadable, co_await IsBlockUnreadable(context, margins, block.block()));
  }
  for (const auto& [object, extent] : extents) {
    // Compaction would remove a frame that overlaps a hole.
    const bool is_broken =
        !FindStoredOffset(live_ranges, extent->offset() - extent->header_length(),
                          extent->header_length() + extent->length());
    if (!is_broken && !is_unreadable) continue;
    const char* kind = is_broken ? "broken_object" : kUnreadableObject;
    if (!reported.emplace(kind, object).second) continue;
    CO_RETURN_IF_ERROR(
        co_await ConfirmObjectProblem(context, kind, bucket, object->key(), *extent));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> CheckObjects(FsckContext& context, MarginVerifier& margins,
                                const std::string& bucket, const proto::DumpObjectsResponse& page) {
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  context.report.object_count += page.objects_size();
  std::map<std::string, std::vector<ObjectExtent>> extents;  // By block ID.
  for (const proto::ObjectRecord& object : page.objects()) {
    for (const proto::Extent& extent : object.extents())
      extents[extent.block_id()].push_back({&object, &extent});
  }
  ReportedProblems reported;
  for (auto next = extents.begin(); next != extents.end();) {
    proto::LookupLiveRangesRequest request;
    for (size_t count = 0; count < kMaxLiveRangeLookups && next != extents.end(); ++count, ++next) {
      request.add_block_ids(next->first);
    }
    CO_ASSIGN_OR_RETURN(const auto found, co_await FetchLiveRanges(context.meta, request));
    for (int index = 0; index < found.blocks_size(); ++index) {
      CO_RETURN_IF_ERROR(co_await CheckExtents(context, margins, bucket, found.blocks(index),
                                               extents.at(request.block_ids(index)), reported));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::Status> CheckRecords(FsckContext& context) {
  MarginVerifier margins(context);
  CO_RETURN_IF_ERROR(co_await context.meta.VisitPages(
      proto::ListBlocksRequest(),
      [&](const auto& page) { return CheckBlocks(context, margins, page); }));
  proto::ListStripesRequest stripes;
  stripes.set_with_pieces(true);
  CO_RETURN_IF_ERROR(co_await context.meta.VisitPages(
      stripes, [&](const auto& page) { return CheckStripes(context, margins, page); }));
  CO_ASSIGN_OR_RETURN(const auto buckets, co_await FetchBuckets(context.meta));
  for (const proto::BucketRecord& bucket : buckets.buckets()) {
    proto::DumpObjectsRequest objects;
    objects.set_bucket(bucket.name());
    CO_RETURN_IF_ERROR(co_await context.meta.VisitPages(objects, [&](const auto& page) {
      return CheckObjects(context, margins, bucket.name(), page);
    }));
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
