#include "repair/compaction_attempt.h"

#include <utility>

#include "metadata/block_copies.h"
#include "metadata/copy_messages.h"
#include "packing/block_origin.h"
#include "packing/trailer.h"
#include "repair/repair_step.h"

namespace stripeline {
namespace {

template <typename Id>
Id GenerateId(const std::function<RawId()>& generate_id) {
  const RawId id = generate_id();
  return Id(id.high, id.low);
}

}  // namespace

absl::StatusOr<CompactionAttempt> CompactionAttempt::Create(
    const proto::LookupLiveRangesResponse& blocks, const PlanningContext& context,
    const std::function<RawId()>& generate_id) {
  CompactionAttempt attempt;
  attempt.ids_.stripe_id = GenerateId<StripeId>(generate_id);
  attempt.commit_.set_attempt_id(attempt.ids_.stripe_id.ToBytes());
  attempt.commit_.set_max_pieces_per_rack(context.max_pieces_per_rack);
  const bool is_stripe = blocks.blocks_size() == kDataPieceCount;
  for (const proto::LiveBlock& source : blocks.blocks()) {
    const proto::BlockRecord& block = source.block();
    if (source.live_runs().empty() || IsStriped(block) != is_stripe ||
        CountBlockCopies(block, proto::COPY_LIVE) != GetRequiredCopyCount(block)) {
      return absl::FailedPreconditionError("a block changed after it was chosen for compaction");
    }
    RETURN_IF_ERROR(attempt.AddBlock(source, generate_id));
  }
  if (is_stripe) RETURN_IF_ERROR(attempt.PlanNewStripe(context, generate_id));
  return attempt;
}

absl::Status CompactionAttempt::AddBlock(const proto::LiveBlock& source,
                                         const std::function<RawId()>& generate_id) {
  const proto::BlockRecord& block = source.block();
  ASSIGN_OR_RETURN(const ByteRanges live_ranges, DecodeRanges(source.live_runs()));
  proto::ShortenedBlock& shortened = *commit_.add_blocks();
  shortened.set_source_block_id(block.block_id());
  shortened.mutable_origin()->set_block_id(GetOriginalId(block));
  *shortened.mutable_origin()->mutable_kept_runs() =
      EncodeRanges(MapToOriginal(GetKeptRanges(block), live_ranges));

  proto::ShortenCopyRequest request;
  proto::OutputCopy& output = *request.mutable_output();
  output.set_block_id(generate_id().ToBytes());
  *request.mutable_kept_runs() = source.live_runs();
  request.set_trailer(EncodeTrailer(TrailerKind::kOrigin, output.block_id(), shortened.origin()));
  output.set_length(SumLengths(live_ranges) + request.trailer().size());
  rewritten_bytes_ += output.length();
  for (const proto::BlockCopy& copy : block.copies()) {
    if (copy.state() != proto::COPY_LIVE) continue;
    *request.mutable_source() = MakeExpectedCopy(block, copy.copy_id()).source;
    output.set_copy_id(generate_id().ToBytes());
    shortenings_.push_back(
        {.node = copy.node_id(), .block_index = commit_.blocks_size() - 1, .request = request});
  }
  return absl::OkStatus();
}

absl::Status CompactionAttempt::PlanNewStripe(const PlanningContext& context,
                                              const std::function<RawId()>& generate_id) {
  StripeBlocks blocks;
  std::vector<InputBinding> inputs;
  for (const Shortening& shortening : shortenings_) {
    const proto::OutputCopy& output = shortening.request.output();
    blocks.at(shortening.block_index).length = static_cast<uint32_t>(output.length());
    blocks.at(shortening.block_index).holders[0] = shortening.node;
    inputs.push_back({.block_id = *BlockId::FromBytes(output.block_id()),
                      .copy_ids = {*CopyId::FromBytes(output.copy_id())},
                      .move_copy_id = GenerateId<CopyId>(generate_id)});
  }
  for (OutputBinding& parity : ids_.parities) {
    parity = {.block_id = GenerateId<BlockId>(generate_id),
              .copy_id = GenerateId<CopyId>(generate_id)};
  }
  // Minimizes bytes. The fastest plan for one stripe may carry four rows through every holder's
  // rack.
  PlanningContext byte_context = context;
  byte_context.peak_weight = 0;
  ASSIGN_OR_RETURN(Plan plan,
                   PlanStripe(Strategy::kAuto, blocks, byte_context, generate_id().high));
  stripe_.emplace(ids_, JobId(), std::move(plan), std::move(inputs));
  return absl::OkStatus();
}

proto::OpenAttemptsRequest CompactionAttempt::MakeOpenRequest(uint64_t epoch) const {
  proto::OpenAttemptsRequest request;
  request.set_epoch(epoch);
  proto::OpenAttemptsRequest::Attempt& entry = *request.add_attempts();
  if (stripe_) entry = stripe_->MakeOpenEntry();
  entry.set_attempt_id(id());
  entry.clear_input_block_ids();  // They do not exist before the commit.
  for (const Shortening& shortening : shortenings_) {
    *entry.add_copies() = MakeCopyLocation(shortening.node, shortening.request.output().copy_id());
  }
  return request;
}

void CompactionAttempt::AddShortenedCopy(const Shortening& shortening,
                                         const proto::ShortenCopyResponse& response) {
  *commit_.mutable_blocks(shortening.block_index)->add_copies() = MakeVerifiedCopy(
      shortening.request.output(), shortening.node, response.incarnation(), response.report());
  if (!stripe_) return;
  std::vector<InputBinding> inputs = stripe_->bindings().inputs;
  inputs.at(shortening.block_index).crc32c = response.report().crc32c();
  inputs.at(shortening.block_index).disk_indexes[0] = response.report().disk_index();
  stripe_ = StripeAttempt(ids_, JobId(), stripe_->plan(), std::move(inputs));
}

proto::CommitCompactionRequest CompactionAttempt::MakeCommit(uint64_t epoch,
                                                             PlanResult result) const {
  proto::CommitCompactionRequest request = commit_;
  request.set_epoch(epoch);
  if (std::optional<StripeAttempt> stripe = stripe_) {
    proto::AttemptResult opened;
    opened.set_state(proto::OPERATION_OPEN);
    stripe->OnOpenResult(opened);
    stripe->OnRunResult(std::move(result));
    *request.mutable_pieces() = stripe->MakeCommit().pieces();
  }
  return request;
}

}  // namespace stripeline
