#include "repair/compaction_attempt.h"

#include <utility>

#include "metadata/block_copies.h"
#include "metadata/copy_messages.h"
#include "packing/block_origin.h"
#include "packing/parity_manifest.h"
#include "packing/trailer.h"
#include "planning/update_planner.h"
#include "repair/repair_step.h"

namespace stripeline {
namespace {

template <typename Id>
Id GenerateId(const std::function<RawId()>& generate_id) {
  const RawId id = generate_id();
  return Id(id.high, id.low);
}

InputBinding BindPiece(const proto::BlockRecord& piece) {
  const proto::BlockCopy& copy = *FindLiveCopy(piece);
  return {.block_id = *BlockId::FromBytes(piece.block_id()),
          .crc32c = piece.crc32c(),
          .copy_ids = {*CopyId::FromBytes(copy.copy_id())},
          .disk_indexes = {static_cast<uint8_t>(copy.disk_index())}};
}

// Without the checksum and the disk, which the node reports.
InputBinding BindOutput(const proto::OutputCopy& output) {
  return {.block_id = *BlockId::FromBytes(output.block_id()),
          .copy_ids = {*CopyId::FromBytes(output.copy_id())}};
}

StoredBlock LocatePiece(const proto::BlockRecord& piece) {
  return {.length = piece.length(), .node = FindLiveCopy(piece)->node_id()};
}

// Returns the trailer of the block that holds the live bytes of `sources`.
absl::StatusOr<proto::BlockOrigin> MakeOrigin(std::span<const proto::LiveBlock* const> sources) {
  proto::BlockOrigin trailer;
  uint64_t offset = 0;
  for (const proto::LiveBlock* source : sources) {
    ASSIGN_OR_RETURN(const ByteRanges live_ranges, DecodeRanges(source->live_runs()));
    for (proto::BlockOrigin& origin : ListOrigins(source->block())) {
      const ByteRanges kept = OriginMap::FromOrigin(origin).MapFromStored(live_ranges);
      if (kept.empty()) continue;
      *origin.mutable_kept_runs() = EncodeRanges(kept);
      origin.set_stored_offset(offset);
      offset += SumLengths(kept);
      *trailer.add_merged() = std::move(origin);
    }
  }
  return trailer.merged_size() == 1 ? trailer.merged(0) : trailer;
}

}  // namespace

proto::LookupLiveRangesRequest CompactionInputs::MakeLookup() const {
  proto::LookupLiveRangesRequest request;
  for (const SourceIds& ids : blocks) request.mutable_block_ids()->Add(ids.begin(), ids.end());
  return request;
}

absl::StatusOr<CompactionAttempt> CompactionAttempt::Create(
    const CompactionInputs& inputs, const proto::LookupLiveRangesResponse& blocks,
    const PlanningContext& context, const std::function<RawId()>& generate_id) {
  CompactionAttempt attempt;
  attempt.ids_.stripe_id = GenerateId<StripeId>(generate_id);
  attempt.commit_.set_attempt_id(attempt.ids_.stripe_id.ToBytes());
  attempt.commit_.set_max_pieces_per_rack(context.max_pieces_per_rack);
  const bool is_stripe = inputs.base_stripe || inputs.blocks.size() == kDataPieceCount;
  for (const proto::LiveBlock& source : blocks.blocks()) {
    const proto::BlockRecord& block = source.block();
    if (source.live_runs().empty() || IsStriped(block) != is_stripe ||
        CountBlockCopies(block, proto::COPY_LIVE) != GetRequiredCopyCount(block)) {
      return absl::FailedPreconditionError("a block changed after it was chosen for compaction");
    }
  }
  std::span<const proto::LiveBlock* const> sources(blocks.blocks().data(), blocks.blocks_size());
  for (const SourceIds& ids : inputs.blocks) {
    RETURN_IF_ERROR(attempt.AddBlock(sources.first(ids.size()), generate_id));
    sources = sources.subspan(ids.size());
  }
  if (!is_stripe) return attempt;
  for (OutputBinding& parity : attempt.ids_.parities) {
    parity = {.block_id = GenerateId<BlockId>(generate_id),
              .copy_id = GenerateId<CopyId>(generate_id)};
  }
  if (inputs.base_stripe) {
    attempt.PlanUpdate(inputs, *context.topology);
  } else {
    RETURN_IF_ERROR(attempt.PlanNewStripe(context, generate_id));
  }
  return attempt;
}

absl::Status CompactionAttempt::AddBlock(std::span<const proto::LiveBlock* const> sources,
                                         const std::function<RawId()>& generate_id) {
  const proto::BlockRecord& block = sources.front()->block();
  proto::ShortenedBlock& shortened = *commit_.add_blocks();
  shortened.set_source_block_id(block.block_id());
  ASSIGN_OR_RETURN(*shortened.mutable_origin(), MakeOrigin(sources));

  proto::ShortenCopyRequest request;
  *request.mutable_kept_runs() = sources.front()->live_runs();
  for (const proto::LiveBlock* source : sources.subspan(1)) {
    const proto::BlockCopy& copy = *FindLiveCopy(source->block());
    if (copy.node_id() != FindLiveCopy(block)->node_id()) {
      return absl::FailedPreconditionError("a block moved after it was chosen for a merge");
    }
    shortened.add_merged_source_block_ids(source->block().block_id());
    proto::ShortenCopyRequest::MergedSource& merged = *request.add_merged_sources();
    *merged.mutable_source() = MakeExpectedCopy(source->block(), copy.copy_id()).source;
    *merged.mutable_kept_runs() = source->live_runs();
  }
  proto::OutputCopy& output = *request.mutable_output();
  output.set_block_id(generate_id().ToBytes());
  request.set_trailer(EncodeTrailer(TrailerKind::kOrigin, output.block_id(), shortened.origin()));
  const proto::BlockOrigin last = ListOrigins(shortened.origin()).back();
  output.set_length(last.stored_offset() + SumLengths(OriginMap::FromOrigin(last).kept) +
                    request.trailer().size());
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
  for (const Shortening& shortening : shortenings_) {
    const proto::OutputCopy& output = shortening.request.output();
    blocks.at(shortening.block_index).length = static_cast<uint32_t>(output.length());
    blocks.at(shortening.block_index).holders[0] = shortening.node;
    inputs_.emplace_back(BindOutput(output)).move_copy_id = GenerateId<CopyId>(generate_id);
  }
  // Minimizes bytes. The fastest plan for one stripe may carry four rows through every holder's
  // rack.
  PlanningContext byte_context = context;
  byte_context.peak_weight = 0;
  byte_context.keeps_rack_margin = true;
  ASSIGN_OR_RETURN(plan_, PlanStripe(Strategy::kAuto, blocks, byte_context, generate_id().high));
  return absl::OkStatus();
}

void CompactionAttempt::PlanUpdate(const CompactionInputs& inputs, const Topology& topology) {
  const std::vector<proto::BlockRecord>& pieces = inputs.base_stripe->blocks;
  commit_.set_base_stripe_id(inputs.base_stripe->id());
  data_blocks_.assign(pieces.begin(), pieces.begin() + kDataPieceCount);
  std::array<StoredBlock, kStripeParityCount> parities;
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    parities[row] = LocatePiece(pieces[kDataPieceCount + row]);
    inputs_.push_back(BindPiece(pieces[kDataPieceCount + row]));
  }
  std::vector<SlotChange> changes;
  for (const Shortening& shortening : shortenings_) {
    const proto::OutputCopy& output = shortening.request.output();
    const uint8_t piece_index = inputs.piece_indexes[shortening.block_index];
    commit_.mutable_blocks(shortening.block_index)->set_piece_index(piece_index);
    changes.push_back({.piece_index = piece_index,
                       .old_block = LocatePiece(pieces[piece_index]),
                       .new_block = {.length = output.length(), .node = shortening.node}});
    inputs_.insert(inputs_.end(), {BindPiece(pieces[piece_index]), BindOutput(output)});
    data_blocks_[piece_index].set_block_id(output.block_id());
    data_blocks_[piece_index].set_length(output.length());
  }
  plan_ = PlanStripeUpdate(parities, changes,
                           std::ranges::max(data_blocks_, {}, &proto::BlockRecord::length).length(),
                           topology);
}

PlanBindings CompactionAttempt::GetBindings() const {
  PlanBindings bindings{.inputs = inputs_, .outputs = {ids_.parities.begin(), ids_.parities.end()}};
  if (data_blocks_.empty()) return bindings;
  uint32_t piece_index = kDataPieceCount;
  for (OutputBinding& parity : bindings.outputs) {
    parity.trailer = EncodeTrailer(TrailerKind::kParity, parity.block_id.ToBytes(),
                                   MakeParityManifest(data_blocks_, piece_index++));
  }
  return bindings;
}

proto::OpenAttemptsRequest CompactionAttempt::MakeOpenRequest(uint64_t epoch) const {
  proto::OpenAttemptsRequest request;
  request.set_epoch(epoch);
  proto::OpenAttemptsRequest::Attempt& entry = *request.add_attempts();
  if (plan_) entry = MakeStripeAttempt().MakeOpenEntry();
  entry.set_attempt_id(id());
  entry.clear_input_block_ids();  // They do not exist before the commit.
  for (const Shortening& shortening : shortenings_) {
    *entry.add_copies() = MakeCopyLocation(shortening.node, shortening.request.output().copy_id());
  }
  return request;
}

void CompactionAttempt::AddShortenedCopy(const Shortening& shortening,
                                         const proto::ShortenCopyResponse& response) {
  const proto::OutputCopy& output = shortening.request.output();
  proto::ShortenedBlock& block = *commit_.mutable_blocks(shortening.block_index);
  *block.add_copies() =
      MakeVerifiedCopy(output, shortening.node, response.incarnation(), response.report());
  if (!plan_) return;
  InputBinding& input =
      *std::ranges::find(inputs_, BindOutput(output).block_id, &InputBinding::block_id);
  input.crc32c = response.report().crc32c();
  input.disk_indexes[0] = response.report().disk_index();
  if (!data_blocks_.empty()) data_blocks_[block.piece_index()].set_crc32c(input.crc32c);
}

proto::CommitCompactionRequest CompactionAttempt::MakeCommit(uint64_t epoch,
                                                             PlanResult result) const {
  proto::CommitCompactionRequest request = commit_;
  request.set_epoch(epoch);
  if (!plan_) return request;
  StripeAttempt stripe = MakeStripeAttempt();
  proto::AttemptResult opened;
  opened.set_state(proto::OPERATION_OPEN);
  stripe.OnOpenResult(opened);
  stripe.OnRunResult(std::move(result));
  *request.mutable_pieces() = stripe.MakeCommit().pieces();
  return request;
}

}  // namespace stripeline
