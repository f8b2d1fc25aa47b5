#include <absl/strings/escaping.h>

#include <set>

#include "client/meta_listings.h"
#include "coding/fingerprint.h"
#include "coding/reed_solomon.h"
#include "maintenance/fsck.h"
#include "maintenance/group_lookup.h"
#include "metadata/block_copies.h"
#include "metadata/limits.h"
#include "packing/block_origin.h"

namespace stripeline {
namespace {

void CheckMargin(FsckContext& context, const ProtectionGroup& group) {
  const int margin = GetLossMargin(group, context.cluster.topology());
  if (margin >= (group.stripe ? kParityPieceCount : kLiveReplicaCount - 1)) return;
  const std::string unit = group.stripe ? "stripe" : "block";
  std::string detail = absl::StrCat(unit, "_id=", EncodeHex(group.id()), " loss_margin=", margin);
  if (!group.stripe) {
    absl::StrAppend(&detail, " bucket=", group.blocks.front().bucket(), " key=\"",
                    absl::CHexEscape(group.blocks.front().key()), "\"");
  }
  if (group.stripe && margin < 0) context.report.undecodable_stripe_ids.insert(group.id());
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

Task<absl::Status> CheckBlocks(FsckContext& context, const proto::ListBlocksResponse& page) {
  context.report.block_count += page.blocks_size();
  proto::IndexColocatedBlocksRequest misplaced;
  for (const proto::BlockRecord& block : page.blocks()) {
    if (IsStriped(block)) continue;
    CheckMargin(context, ProtectionGroup::FromBlock(block));
    if (CheckRackSpread(context, block)) misplaced.add_block_ids(block.block_id());
  }
  if (misplaced.block_ids().empty() || !context.options.report_to_meta) co_return absl::OkStatus();
  co_return (co_await context.meta.Call(std::move(misplaced))).status();
}

void CheckStripe(FsckContext& context, const ProtectionGroup& group) {
  ++context.report.stripe_count;
  CheckMargin(context, group);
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

struct CheckedBlock {
  proto::BlockRecord record;
  ByteRanges live_ranges;  // By the offsets of extents. Empty if the block is unknown.
};

// Returns the kind of problem that `extent` has, or null. Compaction would remove a frame that
// overlaps a hole.
const char* FindExtentProblem(const FsckContext& context, const proto::Extent& extent,
                              const CheckedBlock& checked) {
  if (!FindStoredOffset(checked.live_ranges, extent.offset() - extent.header_length(),
                        extent.header_length() + extent.length())) {
    return "broken_object";
  }
  const proto::BlockRecord& block = checked.record;
  const bool is_readable =
      (IsStriped(block) && !context.report.undecodable_stripe_ids.contains(block.stripe_id())) ||
      GetLossMargin(ProtectionGroup::FromBlock(block), context.cluster.topology()) >= 0;
  return is_readable ? nullptr : "unreadable_object";
}

// Reports a problem of an object's block, unless the object has changed meanwhile.
Task<absl::Status> ConfirmObjectProblem(FsckContext& context, const char* kind,
                                        const std::string& bucket, const std::string& key,
                                        const std::string& block_id) {
  proto::LookupObjectRequest request;
  request.set_bucket(bucket);
  request.set_key(key);
  CO_ASSIGN_OR_RETURN(const auto found, co_await context.meta.Call(std::move(request)));
  const auto& extents = found.object().extents();
  if (std::ranges::find(extents, block_id, &proto::Extent::block_id) != extents.end()) {
    context.report.AddProblem(kind,
                              absl::StrCat("bucket=", bucket, " key=\"", absl::CHexEscape(key),
                                           "\" block_id=", EncodeHex(block_id)));
  }
  co_return absl::OkStatus();
}

struct ObjectExtent {
  const proto::ObjectRecord* object;
  const proto::Extent* extent;
};

// The kind and the object of each problem, which several of its extents may have.
using ReportedProblems = std::set<std::pair<std::string_view, const proto::ObjectRecord*>>;

Task<absl::Status> CheckExtents(FsckContext& context, const std::string& bucket,
                                const proto::LiveBlock& block,
                                std::span<const ObjectExtent> extents, ReportedProblems& reported) {
  CO_ASSIGN_OR_RETURN(const ByteRanges live_ranges, DecodeRanges(block.live_runs()));
  const CheckedBlock checked{
      .record = block.block(),
      .live_ranges = MapToOriginal(GetKeptRanges(block.block()), live_ranges)};
  for (const auto& [object, extent] : extents) {
    const char* kind = FindExtentProblem(context, *extent, checked);
    if (kind == nullptr || !reported.emplace(kind, object).second) continue;
    CO_RETURN_IF_ERROR(
        co_await ConfirmObjectProblem(context, kind, bucket, object->key(), extent->block_id()));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> CheckObjects(FsckContext& context, const std::string& bucket,
                                const proto::DumpObjectsResponse& page) {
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
      CO_RETURN_IF_ERROR(co_await CheckExtents(context, bucket, found.blocks(index),
                                               extents.at(request.block_ids(index)), reported));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::Status> CheckRecords(FsckContext& context) {
  CO_RETURN_IF_ERROR(co_await context.meta.VisitPages(
      proto::ListBlocksRequest(), [&](const auto& page) { return CheckBlocks(context, page); }));
  proto::ListStripesRequest stripes;
  stripes.set_with_pieces(true);
  CO_RETURN_IF_ERROR(co_await context.meta.VisitPages(stripes, [&](const auto& page) {
    for (const auto& detail : page.stripes()) {
      CheckStripe(context, ProtectionGroup::FromStripe(detail));
    }
  }));
  CO_ASSIGN_OR_RETURN(const auto buckets, co_await FetchBuckets(context.meta));
  for (const proto::BucketRecord& bucket : buckets.buckets()) {
    proto::DumpObjectsRequest objects;
    objects.set_bucket(bucket.name());
    CO_RETURN_IF_ERROR(co_await context.meta.VisitPages(
        objects, [&](const auto& page) { return CheckObjects(context, bucket.name(), page); }));
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
