#include "maintenance/fsck_margins.h"

#include <algorithm>
#include <utility>

#include "maintenance/verification.h"
#include "metadata/block_copies.h"

namespace stripeline {

Task<int> MarginVerifier::VerifyLossMargin(ProtectionGroup group) {
  while (true) {
    const int margin = co_await VerifyRecordedCopies(group);
    if (margin >= 0) co_return margin;
    // Repair may have replaced and deleted the damaged copies since the records were read.
    if (!co_await RefreshDamagedBlocks(group)) co_return margin;
  }
}

Task<bool> MarginVerifier::RefreshDamagedBlocks(ProtectionGroup& group) {
  proto::LookupBlocksRequest request;
  for (const proto::BlockRecord& block : group.blocks) {
    if (CountBlockCopies(block, proto::COPY_DAMAGED) > 0) request.add_block_ids(block.block_id());
  }
  if (request.block_ids().empty()) co_return false;
  const auto found = co_await context_.meta.Call(std::move(request));
  if (!found.ok()) co_return false;
  bool has_changed = false;
  for (const proto::BlockRecord& current : found->blocks()) {
    for (proto::BlockRecord& block : group.blocks) {
      if (block.block_id() != current.block_id() || block.version() >= current.version() ||
          block.stripe_id() != current.stripe_id()) {
        continue;
      }
      block = current;
      has_changed = true;
    }
  }
  co_return has_changed;
}

Task<int> MarginVerifier::VerifyRecordedCopies(ProtectionGroup group) {
  const Topology& topology = context_.cluster.topology();
  int margin = GetLossMargin(group, topology);
  for (proto::BlockRecord& block : group.blocks) {
    for (proto::BlockCopy& copy : *block.mutable_copies()) {
      if (margin >= 0) co_return margin;
      if (copy.state() != proto::COPY_DAMAGED) continue;
      copy.set_state(proto::COPY_SPARE);
      bool is_intact = IsReadable(copy, topology);
      if (is_intact) is_intact = co_await IsCopyIntact(block, copy);
      if (!is_intact) copy.set_state(proto::COPY_DAMAGED);
      margin = GetLossMargin(group, topology);
    }
  }
  if (margin >= 0 || intact_ranges_.empty()) co_return margin;
  const bool is_salvageable = std::ranges::all_of(group.blocks, [&](const auto& block) {
    return ChooseSalvageSources(group, block, topology, intact_ranges_, {}, /*seed=*/0).ok();
  });
  co_return is_salvageable ? 0 : margin;
}

Task<bool> MarginVerifier::IsCopyIntact(const proto::BlockRecord& block,
                                        const proto::BlockCopy& copy) {
  if (is_intact_.contains(copy.copy_id())) co_return is_intact_.at(copy.copy_id());
  if (timed_out_nodes_.contains(copy.node_id())) co_return false;
  const std::vector<ExpectedCopy> copies(1, MakeExpectedCopy(block, copy.copy_id()));
  const proto::VerifyCopiesRequest request = MakeScanRequest(copies.front());
  const Address address =
      context_.cluster.GetAddress(copy.node_id()).WithPortOffset(kRepairPortOffset);
  const auto response = co_await context_.rpc.Call<proto::VerifyCopiesResponse>(
      address, request, {.timeout = GetVerifyTimeout(request)});
  if (absl::IsDeadlineExceeded(response.status())) timed_out_nodes_.insert(copy.node_id());
  if (!response.ok()) co_return false;
  const auto bad_copies = FindBadCopies(copies, *response);
  if (!bad_copies.ok()) co_return false;
  const bool is_intact = bad_copies->empty();
  is_intact_[copy.copy_id()] = is_intact;
  if (ByteRanges ranges = GetIntactRanges(copies.front(), *response);
      !is_intact && !ranges.empty()) {
    intact_ranges_[copy.copy_id()] = std::move(ranges);
  }
  co_return is_intact;
}

}  // namespace stripeline
