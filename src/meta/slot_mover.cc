#include "meta/slot_mover.h"

#include <spdlog/spdlog.h>

#include <utility>
#include <vector>

#include "metadata/slot_purges.h"

namespace stripeline {
namespace {

using metadata::Reader;
using metadata::Transaction;

constexpr Duration kRetryInterval = 100ms;

}  // namespace

Task<void> SlotMover::MoveSlotsForever() {
  while (true) {
    co_await writer_.WaitUntilDue([](const Reader& state) {
      return state.Contains(metadata::kOutgoingMoveKey) || metadata::FindMoveDestination(state);
    });
    if (!(co_await RunMoveStep()).ok()) co_await Sleep(kRetryInterval);
  }
}

Task<void> SlotMover::PurgeNamesForever() {
  while (true) {
    co_await writer_.WaitUntilDue(metadata::IsPurgeDue);
    if (!(co_await RunPurgeStep()).ok()) co_await Sleep(kRetryInterval);
  }
}

Task<absl::Status> SlotMover::RunPurgeStep() {
  CO_ASSIGN_OR_RETURN(metadata::PurgePage page, co_await writer_.Read(metadata::ReadPurgePage));
  co_return co_await writer_.RunStep(
      [page = std::move(page)](Transaction& state) { return metadata::PurgeNames(state, page); });
}

Task<absl::Status> SlotMover::RunMoveStep() {
  std::optional<proto::OutgoingMove> move;
  const auto read_request = [&](const Reader& state) {
    move = state.Find<proto::OutgoingMove>(metadata::kOutgoingMoveKey);
    return move ? metadata::MakeImportRequest(state, *move) : proto::ImportNamesRequest();
  };
  CO_ASSIGN_OR_RETURN(const proto::ImportNamesRequest request, co_await writer_.Read(read_request));
  if (!move) co_return co_await writer_.RunStep(metadata::StartMove);
  const absl::Status status = co_await SendRequest(*move, request);
  if (const std::string cause(status.message()); cause != move->delay_cause()) {
    if (!status.ok()) spdlog::warn("the move of slots is delayed: {}", cause);
    CO_RETURN_IF_ERROR(co_await writer_.RunStep([cause](Transaction& state) {
      metadata::SetDelayCause(state, cause);
      return absl::OkStatus();
    }));
  }
  co_return status;
}

Task<absl::Status> SlotMover::SendRequest(const proto::OutgoingMove& move,
                                          const proto::ImportNamesRequest& request) {
  const GroupId destination = move.destination_group();
  proto::ImportNamesResponse response;
  std::optional<metadata::NameBatch> next_batch;
  const auto send_batch = [&]() -> Task<absl::Status> {
    CO_ASSIGN_OR_RETURN(response, co_await writer_.Call(destination, request));
    co_return absl::OkStatus();
  };
  const auto read_ahead = [&]() -> Task<absl::Status> {
    CO_ASSIGN_OR_RETURN(next_batch, co_await ReadNextBatch(move));
    co_return absl::OkStatus();
  };
  std::vector<Task<absl::Status>> steps;
  steps.push_back(send_batch());
  // The scan overlaps the import. A delayed move would repeat it at every retry.
  if (!move.cursor().is_finished() && move.delay_cause().empty() && !request.is_cancellation()) {
    steps.push_back(read_ahead());
  }
  for (const absl::Status& status : co_await WhenAll(std::move(steps))) CO_RETURN_IF_ERROR(status);
  if (response.state() != proto::ImportNamesResponse::COPYING) {
    // Before it repeats that answer, the destination has the root witness it.
    CO_ASSIGN_OR_RETURN(const auto repetition, co_await writer_.Call(destination, request));
    if (repetition.state() != response.state()) {
      co_return absl::UnavailableError("the destination has forgotten the end of the move");
    }
  }
  const bool is_applied = response.batch_id() == move.batch_id();
  if (response.state() == proto::ImportNamesResponse::COPYING) {
    if (is_applied) co_return co_await StoreNextBatch(move, std::move(next_batch));
    if (response.batch_id() == request.previous_batch_id()) {
      co_return absl::UnavailableError("the destination is removing earlier names of the slots");
    }
  }
  // The root may know of a rollback, of either group.
  CO_RETURN_IF_ERROR(co_await writer_.CatchUpWithRoot());
  spdlog::info(
      "ending a move of slots: destination_group={} slot_count={} record_count={} state={}",
      move.destination_group(), SlotSet(move.slots()).size(), move.copied_record_count(),
      proto::ImportNamesResponse::State_Name(response.state()));
  co_return co_await writer_.RunStep(
      [move, response](Transaction& state) { return metadata::EndMove(state, move, response); });
}

Task<absl::StatusOr<metadata::NameBatch>> SlotMover::ReadNextBatch(
    const proto::OutgoingMove& move) {
  const auto read_batch = [&](const Reader& state) { return metadata::ReadNextBatch(state, move); };
  CO_ASSIGN_OR_RETURN(auto batch, co_await writer_.Read(read_batch));
  co_return batch;
}

Task<absl::Status> SlotMover::StoreNextBatch(const proto::OutgoingMove& move,
                                             std::optional<metadata::NameBatch> batch) {
  const absl::Status witness_status = co_await AdvanceWitnessRound(move);
  if (witness_.is_complete && move.cursor().is_finished()) co_return co_await HandOverSlots(move);
  if (!batch) {
    CO_ASSIGN_OR_RETURN(batch, co_await ReadNextBatch(move));
  }
  if (batch->is_complete && move.cursor().is_finished()) co_await Sleep(kRetryInterval);
  CO_RETURN_IF_ERROR(
      co_await writer_.RunStep([move, batch = *std::move(batch)](Transaction& state) {
        return metadata::StoreBatch(state, move, batch);
      }));
  co_return move.cursor().is_finished() ? witness_status : absl::OkStatus();
}

Task<absl::Status> SlotMover::AdvanceWitnessRound(const proto::OutgoingMove& move) {
  if (witness_.move_id != move.move_id()) witness_ = {.move_id = move.move_id()};
  if (!witness_.end_time) {
    CO_ASSIGN_OR_RETURN(witness_.end_time, co_await writer_.BeginWitnessRound());
  } else if (!witness_.is_complete && Clock::now() >= *witness_.end_time) {
    CO_RETURN_IF_ERROR(co_await writer_.EndWitnessRound());
    witness_.is_complete = true;
  }
  co_return absl::OkStatus();
}

Task<absl::Status> SlotMover::HandOverSlots(const proto::OutgoingMove& move) {
  const absl::Status status = co_await writer_.RunStep(
      [move](Transaction& state) { return metadata::HandOverSlots(state, move); },
      /*is_bulk=*/false);
  if (!absl::IsFailedPrecondition(status)) co_return status;
  // As any writer that meets a closed bucket. A deletion that is still running starts again.
  CO_ASSIGN_OR_RETURN(const auto buckets, co_await writer_.Read(metadata::ListClosedBuckets));
  for (const proto::BucketRecord& bucket : buckets) {
    proto::ReopenBucketRequest request;
    request.set_bucket(bucket.name());
    request.set_closing_id(bucket.closing_id());
    CO_RETURN_IF_ERROR((co_await writer_.Call(kRootGroup, std::move(request))).status());
  }
  co_return status;
}

}  // namespace stripeline
