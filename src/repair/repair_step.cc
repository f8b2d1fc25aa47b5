#include "repair/repair_step.h"

#include "metadata/copy_messages.h"
#include "packing/parity_manifest.h"
#include "repair/step_chooser.h"

namespace stripeline {

proto::OpenAttemptsRequest RepairStep::MakeOpenRequest(uint64_t epoch) const {
  proto::OpenAttemptsRequest request;
  request.set_epoch(epoch);
  proto::OpenAttemptsRequest::Attempt& attempt = *request.add_attempts();
  attempt.set_attempt_id(commit.attempt_id());
  for (size_t index = 0; index < plan.outputs.size(); ++index) {
    *attempt.add_copies() =
        MakeCopyLocation(plan.outputs[index].node, bindings.outputs[index].copy_id.ToBytes());
  }
  return request;
}

proto::CommitRepairRequest RepairStep::MakeCommit(
    uint64_t epoch, std::span<const proto::VerifiedCopy> reports) const {
  proto::CommitRepairRequest request = commit;
  request.set_epoch(epoch);
  for (proto::BlockRepair& repair : *request.mutable_repairs()) {
    for (const proto::VerifiedCopy& report : reports) {
      if (report.block_id() == repair.block_id()) *repair.add_added() = report;
    }
  }
  return request;
}

const char* GetStepName(RepairStep::Kind kind) {
  switch (kind) {
    case RepairStep::Kind::kCopy:
      return "copy";
    case RepairStep::Kind::kDecode:
      return "decode";
    case RepairStep::Kind::kSalvage:
      return "salvage";
    case RepairStep::Kind::kScan:
      return "scan";
    case RepairStep::Kind::kAdopt:
      return "adopt";
    case RepairStep::Kind::kDrop:
      return "drop";
    case RepairStep::Kind::kStartCompaction:
      return "start_compaction";
    case RepairStep::Kind::kRetireStripe:
      return "retire_stripe";
  }
  return "unknown";
}

absl::StatusOr<std::optional<RepairStep>> ChooseRepairStep(const ProtectionGroup& group,
                                                           const RepairContext& context) {
  for (const proto::BlockRecord& block : group.blocks) {
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.node_id() < context.planning.topology->node_count()) continue;
      return absl::UnavailableError(
          absl::StrCat("node_id=", copy.node_id(), " is not in the cluster view yet"));
    }
  }
  return StepChooser(group, context).Choose();
}

proto::SetCompactingRequest MakeCompactingRequest(uint64_t epoch, const std::string& stripe_id,
                                                  bool is_compacting) {
  proto::SetCompactingRequest request;
  request.set_epoch(epoch);
  request.set_stripe_id(stripe_id);
  request.set_compacting(is_compacting);
  return request;
}

proto::RetireStripeRequest MakeRetireRequest(uint64_t epoch, const std::string& stripe_id) {
  proto::RetireStripeRequest request;
  request.set_epoch(epoch);
  request.set_stripe_id(stripe_id);
  return request;
}

ExpectedCopy MakeExpectedCopy(const proto::BlockRecord& block, const std::string& copy_id) {
  proto::SourceCopy source;
  source.set_copy_id(copy_id);
  source.set_block_id(block.block_id());
  source.set_length(block.length());
  source.set_crc32c(block.crc32c());
  source.set_is_parity(block.piece_index() >= kDataPieceCount);
  for (const proto::BlockCopy& copy : block.copies()) {
    if (copy.copy_id() == copy_id) source.set_disk_index(copy.disk_index());
  }
  return {.source = source, .fingerprint = block.fingerprint()};
}

proto::ParityManifest MakeParityManifest(const ProtectionGroup& group,
                                         const proto::BlockRecord& parity) {
  return MakeParityManifest(group.blocks, parity.piece_index());
}

}  // namespace stripeline
