#include "maintenance/fsck_margins.h"

#include "maintenance/verification.h"

namespace stripeline {

Task<int> MarginVerifier::VerifyLossMargin(ProtectionGroup group) {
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
  co_return margin;
}

Task<bool> MarginVerifier::IsCopyIntact(const proto::BlockRecord& block,
                                        const proto::BlockCopy& copy) {
  if (is_intact_.contains(copy.copy_id())) co_return is_intact_.at(copy.copy_id());
  if (timed_out_nodes_.contains(copy.node_id())) co_return false;
  const std::vector<ExpectedCopy> copies(1, MakeExpectedCopy(block, copy.copy_id()));
  const proto::VerifyCopiesRequest request = MakeVerifyRequest(copies);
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
  co_return is_intact;
}

}  // namespace stripeline
