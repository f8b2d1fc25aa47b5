#include "meta/read_tracker.h"

#include <utility>

#include "client/read_report_timing.h"
#include "metadata/state_machine.h"

namespace stripeline {

using metadata::ParseRecord;
using metadata::ParseRequestBody;

Task<ReadTracker::Result> ReadTracker::CallWriter(const google::protobuf::Message& request) {
  proto::MetaRequest envelope;
  envelope.set_method(request.GetDescriptor()->name());
  envelope.set_body(request.SerializeAsString());
  envelope.set_request_id(RawId::Generate().ToBytes());
  envelope.set_issued_at_unix_ms(GetUnixMilliseconds());
  return call_writer_(std::move(envelope));
}

Task<void> ReadTracker::ReportLookupsForever() {
  while (true) {
    co_await Sleep(kReadReportInterval);
    co_await lookups_.Flush([this](proto::ReportReadsRequest report) -> Task<absl::Status> {
      co_return (co_await CallWriter(report)).status();
    });
  }
}

Task<ReadTracker::Result> ReadTracker::RecordRates(const proto::MetaRequest& envelope) {
  return rate_pool_.Run([this, &envelope]() -> Result {
    ASSIGN_OR_RETURN(auto request, ParseRequestBody<proto::ReportReadsRequest>(envelope));
    const int64_t now_unix_ms = GetUnixMilliseconds();
    proto::ReportReadsRequest uncovered;
    uncovered.set_has_lost_reads(request.has_lost_reads());
    for (proto::ReportReadsRequest::Read& read : *request.mutable_reads()) {
      ASSIGN_OR_RETURN(const BlockId block_id, BlockId::FromBytes(read.block_id()));
      if (read.read_bytes() > 0) rates_.AddRead(block_id, read.read_bytes(), now_unix_ms);
      if (read.archived_length() > 0) rates_.NoteIfPopular(block_id, read.archived_length());
      if (!read.is_covered()) *uncovered.add_reads() = std::move(read);
    }
    return uncovered.SerializeAsString();
  });
}

Task<ReadTracker::Result> ReadTracker::GetReadRates(const proto::MetaRequest& envelope) {
  return rate_pool_.Run([this, &envelope]() -> Result {
    ASSIGN_OR_RETURN(const auto request, ParseRequestBody<proto::GetReadRatesRequest>(envelope));
    proto::GetReadRatesResponse response;
    for (const std::string& bytes : request.block_ids()) {
      ASSIGN_OR_RETURN(const BlockId block_id, BlockId::FromBytes(bytes));
      response.add_bytes_per_second(rates_.GetRate(block_id));
    }
    return response.SerializeAsString();
  });
}

Task<ReadTracker::Result> ReadTracker::TakePopularBlocks(const proto::MetaRequest& envelope) {
  return rate_pool_.Run([this, &envelope]() -> Result {
    ASSIGN_OR_RETURN(const auto request,
                     ParseRequestBody<proto::TakePopularBlocksRequest>(envelope));
    proto::TakePopularBlocksResponse response;
    for (const BlockId block_id : rates_.TakePopularBlocks(
             request.min_bytes_per_second(), metadata::ClampPageLimit(request.limit()))) {
      response.add_block_ids(block_id.ToBytes());
      response.add_bytes_per_second(rates_.GetRate(block_id));
    }
    return response.SerializeAsString();
  });
}

Task<std::string> ReadTracker::AddReadRates(std::string page, BlockingPool& scan_pool) {
  proto::SelectColdBlocksResponse selection;
  proto::GetReadRatesRequest request;
  co_await scan_pool.Run([&] {
    selection = ParseRecord<proto::SelectColdBlocksResponse>(page);
    for (const auto& cold : selection.blocks()) request.add_block_ids(cold.block().block_id());
  });
  if (request.block_ids().empty()) co_return page;
  const Result answer = co_await CallWriter(request);
  proto::GetReadRatesResponse rates;
  const bool has_rates = answer.ok() && rates.ParseFromString(*answer) &&
                         rates.bytes_per_second_size() == selection.blocks_size();
  co_await scan_pool.Run([&] {
    proto::SelectColdBlocksResponse owned = std::move(selection);  // Freed on the pool.
    if (!has_rates) return;
    for (int index = 0; index < owned.blocks_size(); ++index) {
      owned.mutable_blocks(index)->set_read_bytes_per_second(rates.bytes_per_second(index));
    }
    page = owned.SerializeAsString();
  });
  co_return page;
}

}  // namespace stripeline
