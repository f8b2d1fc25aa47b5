#include <absl/strings/escaping.h>

#include <set>

#include "client/meta_listings.h"
#include "coding/fingerprint.h"
#include "coding/reed_solomon.h"
#include "maintenance/block_group_pages.h"
#include "maintenance/fsck.h"
#include "maintenance/fsck_margins.h"
#include "maintenance/group_lookup.h"
#include "maintenance/record_ranges.h"
#include "metadata/block_copies.h"
#include "metadata/limits.h"
#include "packing/block_origin.h"

namespace stripeline {
namespace {

// For one part of the records.
struct RecordCheck {
  FsckContext& context;
  MarginVerifier& margins;
  FsckReport& report;
  GroupId group = kRootGroup;  // That lists the objects.
};

// Draining a node that is down is the operator's statement that it is lost.
bool AreAllCopiesLost(const ClusterViewWatcher& cluster, const proto::BlockRecord& block) {
  return std::ranges::all_of(block.copies(), [&](const proto::BlockCopy& copy) {
    const NodeId node = copy.node_id();
    return copy.state() == proto::COPY_DAMAGED ||
           (node < cluster.topology().node_count() && !cluster.status(node).alive() &&
            cluster.node(node).mode() != proto::NODE_ACTIVE);
  });
}

// Adds the data blocks of an unreadable `group` that no returning node could make readable.
void AddLostBlocks(FsckContext& context, const ProtectionGroup& group) {
  const auto is_lost = [&](const auto& block) { return AreAllCopiesLost(context.cluster, block); };
  if (group.stripe && std::ranges::count_if(group.blocks, is_lost) <= kParityPieceCount) return;
  for (const proto::BlockRecord& block : group.blocks) {
    if (!block.deleted() && block.piece_index() < kDataPieceCount && is_lost(block))
      context.lost_block_ids.insert(block.block_id());
  }
}

Task<void> CheckMargin(RecordCheck& check, const ProtectionGroup& group) {
  const int full_margin = group.stripe ? kParityPieceCount : kLiveReplicaCount - 1;
  if (GetLossMargin(group, check.context.cluster.topology()) >= full_margin) co_return;
  const int margin = co_await check.margins.VerifyLossMargin(group);
  const std::string unit = group.stripe ? "stripe" : "block";
  std::string detail = absl::StrCat(unit, "_id=", EncodeHex(group.id()), " loss_margin=", margin);
  if (!group.stripe) {
    absl::StrAppend(&detail, " bucket=", group.blocks.front().bucket(), " key=\"",
                    absl::CHexEscape(group.blocks.front().key()), "\"");
  }
  check.report.AddProblem((margin < 0 ? "unreadable_" : "degraded_") + unit, detail);
  if (margin < 0) AddLostBlocks(check.context, group);
}

absl::Status CheckPlacement(const RecordCheck& check, const ProtectionGroup& group) {
  const Topology& topology = check.context.cluster.topology();
  std::set<NodeId> nodes;
  std::map<RackId, int> piece_counts;
  for (const proto::BlockRecord& piece : group.blocks) {
    for (const proto::BlockCopy& copy : piece.copies()) {
      if (copy.state() != proto::COPY_LIVE || copy.node_id() >= topology.node_count()) continue;
      const RackId rack = topology.rack_of(copy.node_id());
      if (!nodes.insert(copy.node_id()).second) {
        return absl::InternalError("two pieces on node " + topology.node(copy.node_id()).name);
      }
      if (++piece_counts[rack] > check.context.options.max_pieces_per_rack) {
        return absl::InternalError(absl::StrCat("more than ",
                                                check.context.options.max_pieces_per_rack,
                                                " pieces in rack ", topology.rack(rack).name));
      }
    }
  }
  return absl::OkStatus();
}

// Returns whether the block has more live copies in one rack than the placement policy allows.
bool CheckRackSpread(RecordCheck& check, const proto::BlockRecord& block) {
  const Topology& topology = check.context.cluster.topology();
  const size_t count = CountMaxCopiesInRack(block, topology);
  if (count <= GetReplicasPerRack(topology, check.context.options.placement)) return false;
  check.report.AddProblem("misplaced_block", absl::StrCat("block_id=", EncodeHex(block.block_id()),
                                                          " replicas_in_one_rack=", count));
  return true;
}

Task<absl::Status> CheckBlocks(RecordCheck& check, const proto::ListBlocksResponse& page) {
  // The view must be as recent as the records, which may name nodes that have just started.
  CO_RETURN_IF_ERROR(co_await check.context.cluster.Refresh());
  check.report.block_count += page.blocks_size();
  proto::IndexColocatedBlocksRequest misplaced;
  for (const proto::BlockRecord& block : page.blocks()) {
    if (IsStriped(block)) continue;
    const auto group = ProtectionGroup::FromBlock(block);
    co_await CheckMargin(check, group);
    if (CheckRackSpread(check, block) || HasSurplusReplicas(block)) {
      misplaced.add_block_ids(block.block_id());
    }
  }
  if (misplaced.block_ids().empty() || !check.context.options.report_to_meta)
    co_return absl::OkStatus();
  co_return (co_await check.context.meta.Call(std::move(misplaced))).status();
}

void CheckStripe(RecordCheck& check, const ProtectionGroup& group) {
  ++check.report.stripe_count;
  const auto report_error = [&](const char* kind, const absl::Status& status) {
    if (status.ok()) return;
    check.report.AddProblem(
        kind, absl::StrCat("stripe_id=", EncodeHex(group.id()), ": ", status.message()));
  };
  std::vector<std::string_view> fingerprints;
  fingerprints.reserve(group.blocks.size());
  for (const auto& piece : group.blocks) fingerprints.emplace_back(piece.fingerprint());
  report_error("wrong_parity", VerifyStripeFingerprints(fingerprints));
  report_error("unsafe_placement", CheckPlacement(check, group));
}

Task<absl::Status> CheckStripes(RecordCheck& check, const proto::ListStripesResponse& page) {
  CO_RETURN_IF_ERROR(co_await check.context.cluster.Refresh());
  for (const proto::StripeDetail& detail : page.stripes()) {
    const auto group = ProtectionGroup::FromStripe(detail);
    co_await CheckMargin(check, group);
    CheckStripe(check, group);
  }
  co_return absl::OkStatus();
}

// Returns whether `block` can be neither read nor decoded. False if it has been replaced meanwhile.
Task<absl::StatusOr<bool>> IsBlockUnreadable(RecordCheck& check, const proto::BlockRecord& block) {
  if (GetLossMargin(ProtectionGroup::FromBlock(block), check.context.cluster.topology()) >= 0) {
    co_return false;
  }
  const std::vector<std::string> block_ids(1, block.block_id());
  CO_ASSIGN_OR_RETURN(const auto groups, co_await LookupBlockGroups(
                                             check.context.GetOwner(block.block_id()), block_ids));
  if (groups.empty()) co_return false;
  int margin = co_await check.margins.VerifyLossMargin(groups.front());
  for (const proto::BlockRecord& piece : groups.front().blocks) {
    if (margin >= 0 || piece.block_id() != block.block_id()) continue;
    margin = co_await check.margins.VerifyLossMargin(ProtectionGroup::FromBlock(piece));
  }
  co_return margin < 0;
}

// Reports a problem of `extent` if the object, current or retained, still has it. No later version
// gets the same bytes of a block, so the object then also had it when the block was read.
Task<absl::Status> ConfirmObjectProblem(RecordCheck& check, const char* kind,
                                        const std::string& bucket, const std::string& key,
                                        const proto::Extent& extent) {
  proto::LookupObjectRequest request;
  request.set_bucket(bucket);
  request.set_key(key);
  CO_ASSIGN_OR_RETURN(const auto found, co_await check.context.meta.Call(std::move(request)));
  const auto is_same_extent = [&](const proto::Extent& current) {
    return current.block_id() == extent.block_id() && current.offset() == extent.offset();
  };
  const bool is_current = std::ranges::any_of(found.object().extents(), is_same_extent);
  bool is_retained = false;
  if (!is_current && SupportsParallelScans(check.context.cluster)) {
    proto::DumpObjectsRequest retained;
    retained.set_bucket(bucket);
    retained.set_is_retained(true);
    retained.set_page_token(key + '\0');
    retained.set_end_token(key + '\1');
    CO_RETURN_IF_ERROR(co_await check.context.meta.VisitPages(retained, [&](const auto& page) {
      for (const proto::ObjectRecord& object : page.objects()) {
        is_retained |= std::ranges::any_of(object.extents(), is_same_extent);
      }
    }));
  }
  if (is_current || is_retained) {
    check.report.AddProblem(kind, absl::StrCat("bucket=", bucket, " key=\"", absl::CHexEscape(key),
                                               "\" block_id=", EncodeHex(extent.block_id()),
                                               is_retained ? " (retained)" : ""));
  }
  co_return absl::OkStatus();
}

struct ObjectExtent {
  const proto::ObjectRecord* object;
  const proto::Extent* extent;
};

// The kind and the object of each problem, which several of its extents may have.
using ReportedProblems = std::set<std::pair<std::string_view, const proto::ObjectRecord*>>;

Task<absl::Status> CheckExtents(RecordCheck& check, const std::string& bucket,
                                const proto::LiveBlock& block,
                                std::span<const ObjectExtent> extents, ReportedProblems& reported) {
  CO_ASSIGN_OR_RETURN(const ByteRanges stored_ranges, DecodeRanges(block.live_runs()));
  // By the offsets of extents. Empty if the block is unknown.
  const ByteRanges live_ranges = OriginMap::FromBlock(block.block()).MapFromStored(stored_ranges);
  if (AreAllCopiesLost(check.context.cluster, block.block()))
    check.context.used_damaged_block_ids.insert(block.block().block_id());
  bool is_unreadable = false;
  if (!live_ranges.empty()) {
    CO_ASSIGN_OR_RETURN(is_unreadable, co_await IsBlockUnreadable(check, block.block()));
  }
  for (const auto& [object, extent] : extents) {
    const bool is_broken = !ContainsExtent(live_ranges, *extent);
    if (!is_broken && !is_unreadable) continue;
    const char* kind = is_broken ? "broken_object" : kUnreadableObject;
    if (is_broken && check.context.GetOwner(extent->block_id()).group() != check.group)
      kind = kBrokenMovedObject;
    if (!reported.emplace(kind, object).second) continue;
    CO_RETURN_IF_ERROR(co_await ConfirmObjectProblem(check, kind, bucket, object->key(), *extent));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> CheckObjects(RecordCheck& check, const std::string& bucket,
                                const proto::DumpObjectsResponse& page) {
  check.report.object_count += page.objects_size() + page.omitted_count();
  if (page.objects().empty()) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(co_await check.context.cluster.Refresh());
  std::map<std::pair<GroupId, std::string>, std::vector<ObjectExtent>> extents;  // By block.
  for (const proto::ObjectRecord& object : page.objects()) {
    for (const proto::Extent& extent : object.extents()) {
      const GroupId owner = check.context.GetOwner(extent.block_id()).group();
      extents[{owner, extent.block_id()}].push_back({&object, &extent});
    }
  }
  ReportedProblems reported;
  for (auto next = extents.begin(); next != extents.end();) {
    proto::LookupLiveRangesRequest request;
    const GroupId owner = next->first.first;
    for (size_t count = 0;
         count < kMaxLiveRangeLookups && next != extents.end() && next->first.first == owner;
         ++count, ++next) {
      request.add_block_ids(next->first.second);
    }
    CO_ASSIGN_OR_RETURN(const auto found,
                        co_await FetchLiveRanges(check.context.meta.group(owner), request));
    for (int index = 0; index < found.blocks_size(); ++index) {
      CO_RETURN_IF_ERROR(co_await CheckExtents(check, bucket, found.blocks(index),
                                               extents.at({owner, request.block_ids(index)}),
                                               reported));
    }
  }
  co_return absl::OkStatus();
}

// Lets the metadata replicas check the objects, and return only those that may have a problem.
void SetReadableNodes(const Topology& topology, proto::DumpObjectsRequest& request) {
  std::string bitmap((topology.node_count() + 7) / 8, 0);
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    const NodeState& state = topology.node_state(node);
    if (!state.alive) continue;
    bitmap[node / 8] =
        static_cast<char>(static_cast<uint8_t>(bitmap[node / 8]) | (1U << (node % 8)));
    if (state.unavailable_disks.none()) continue;
    for (DiskIndex disk = 0; disk < state.unavailable_disks.size(); ++disk) {
      if (!topology.CanRead(node, disk)) request.add_unreadable_disks((node * 256) + disk);
    }
  }
  request.set_readable_node_bitmap(std::move(bitmap));
}

template <typename Request>
Request MakeListing(const RecordRange& range) {
  Request request;
  request.set_page_token(range.begin.page_token());
  request.set_end_token(range.end_token);
  return request;
}

Task<absl::Status> CheckRange(RecordCheck check, MetaClient& meta, const RecordRange& range) {
  if (range.begin.listing() == proto::SkipPageRequest::BLOCKS) {
    co_return co_await meta.VisitPages(MakeListing<proto::ListBlocksRequest>(range),
                                       [&](const auto& page) { return CheckBlocks(check, page); });
  }
  if (range.begin.listing() == proto::SkipPageRequest::STRIPES) {
    auto stripes = MakeListing<proto::ListStripesRequest>(range);
    stripes.set_with_pieces(true);
    co_return co_await meta.VisitPages(stripes,
                                       [&](const auto& page) { return CheckStripes(check, page); });
  }
  auto objects = MakeListing<proto::DumpObjectsRequest>(range);
  objects.set_bucket(range.begin.bucket());
  objects.set_is_retained(range.begin.listing() == proto::SkipPageRequest::RETAINED_OBJECTS);
  CO_RETURN_IF_ERROR(co_await check.context.cluster.Refresh());
  SetReadableNodes(check.context.cluster.topology(), objects);
  co_return co_await meta.VisitPages(
      objects, [&](const auto& page) { return CheckObjects(check, range.begin.bucket(), page); });
}

// Adds the blocks with a copy on a node or disk that is out of service.
Task<absl::Status> AddUnavailableBlocks(FsckContext& context, std::set<std::string>& block_ids) {
  for (NodeId node = 0; node < context.cluster.topology().node_count(); ++node) {
    const NodeState& state = context.cluster.topology().node_state(node);
    const DiskMask disks = state.alive ? state.unavailable_disks : ~DiskMask();
    if (disks.none()) continue;
    proto::ListNodeCopiesRequest request;
    request.set_node_id(node);
    CO_RETURN_IF_ERROR(co_await context.meta.VisitPages(request, [&](const auto& page) {
      for (std::string& block_id : ListBlockIds(page, disks)) block_ids.insert(std::move(block_id));
    }));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> CheckChangedGroup(RecordCheck& check, const ProtectionGroup& group) {
  check.report.block_count += group.blocks.size();
  co_await CheckMargin(check, group);
  if (group.stripe) CheckStripe(check, group);
  if (GetLossMargin(group, check.context.cluster.topology()) >= 0) co_return absl::OkStatus();
  for (const proto::BlockRecord& block : group.blocks) {
    if (check.context.has_unreadable_block || block.deleted() ||
        block.piece_index() >= kDataPieceCount) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(check.context.has_unreadable_block,
                        co_await IsBlockUnreadable(check, block));
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::Status> CheckRecords(FsckContext& context) {
  MarginVerifier margins(context);
  CO_ASSIGN_OR_RETURN(const auto listing, co_await FetchBuckets(context.meta.root()));
  std::set<std::string> buckets;
  for (const proto::BucketRecord& bucket : listing.buckets()) buckets.insert(bucket.name());
  std::vector<Task<absl::Status>> groups;
  groups.reserve(context.meta.group_count());
  for (GroupId group = 0; group < context.meta.group_count(); ++group) {
    groups.push_back(CheckRecordRanges(
        context, group, buckets, [&, group](const RecordRange& range, FsckReport& report) {
          return CheckRange({context, margins, report, group}, context.meta.group(group), range);
        }));
  }
  for (const absl::Status& status : co_await WhenAll(std::move(groups))) CO_RETURN_IF_ERROR(status);
  co_return absl::OkStatus();
}

Task<absl::Status> CheckChangedRecords(FsckContext& context) {
  MarginVerifier margins(context);
  RecordCheck check{context, margins, context.report};
  // Again, because blocks may have been damaged or replaced since the first listing.
  CO_ASSIGN_OR_RETURN(std::set<std::string> block_ids, co_await ListChangedBlocks(context));
  block_ids.merge(context.changed_block_ids);
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  CO_RETURN_IF_ERROR(co_await AddUnavailableBlocks(context, block_ids));
  std::set<std::string> stripe_ids;
  co_return co_await VisitBlockGroups(
      context.meta, block_ids,
      [&](const std::vector<ProtectionGroup>& groups) -> Task<absl::Status> {
        for (const ProtectionGroup& group : groups) {
          if (group.stripe && !stripe_ids.insert(group.id()).second) continue;
          CO_RETURN_IF_ERROR(co_await CheckChangedGroup(check, group));
        }
        co_return absl::OkStatus();
      });
}

}  // namespace stripeline
