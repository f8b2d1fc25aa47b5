#include "gateway/storage/copy_reader.h"

#include <utility>

#include "metadata/copy_messages.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kMinReadTimeout = 5s;

}  // namespace

ReadEstimate CopyReader::EstimateRead(const proto::BlockCopy& copy, uint64_t byte_count,
                                      TimePoint now) {
  const ClusterState& cluster = shared_.cluster.GetState(worker_index_);
  return shared_.read_costs.EstimateRead(cluster.topology(), cluster.GetReadTarget(copy),
                                         byte_count, now);
}

Task<absl::StatusOr<PieceBytes>> CopyReader::StartRead(const std::string& block_id,
                                                       const proto::BlockCopy& copy,
                                                       uint64_t offset, uint64_t length,
                                                       Duration expected_time, Duration max_wait,
                                                       bool should_spread) {
  // `meta` validates the IDs that it stores.
  const PieceRange range{.copy_id = CopyId::FromBytes(copy.copy_id()).value(),
                         .block_id = BlockId::FromBytes(block_id).value(),
                         .offset = offset,
                         .length = length,
                         .disk_index = copy.disk_index(),
                         .max_wait = max_wait};
  const ClusterState& cluster = shared_.cluster.GetState(worker_index_);
  return FinishRead(shared_.read_costs.StartRead(cluster.topology(), cluster.GetReadTarget(copy),
                                                 length, Clock::now()),
                    range.copy_id,
                    shared_.nodes.Read(worker_index_, copy.node_id(), range,
                                       kMinReadTimeout + expected_time, should_spread));
}

Task<absl::StatusOr<PieceBytes>> CopyReader::FinishRead(ReadCostModel::Ticket ticket,
                                                        CopyId copy_id,
                                                        Task<absl::StatusOr<PieceBytes>> read) {
  absl::StatusOr<PieceBytes> bytes = co_await std::move(read);
  const bool is_bad_copy = absl::IsNotFound(bytes.status()) || absl::IsDataLoss(bytes.status());
  ReadOutcome outcome;
  if (bytes.ok() || is_bad_copy) outcome.kind = ReadOutcome::Kind::kServed;
  if (bytes.ok()) outcome.disk_time = bytes->disk_time;
  if (bytes.ok() && !bytes->bytes) outcome.kind = ReadOutcome::Kind::kDeclined;
  const TimePoint now = Clock::now();
  shared_.read_costs.FinishRead(ticket, outcome, now);
  if (bytes.ok() && bytes->bytes) {
    shared_.read_ahead_limiter.RecordArrival(ticket.byte_count, now);
    shared_.hedge_limiter.RecordArrival(ticket.byte_count, now);
  }
  if (absl::IsDataLoss(bytes.status())) {
    shared_.reporter.RecordBadCopy(MakeCopyLocation(ticket.target.node, copy_id.ToBytes()),
                                   bytes.status());
    shared_.metrics.bad_copies.Increment();
  }
  co_return bytes;
}

}  // namespace stripeline::gateway
