#pragma once

#include <functional>
#include <string>

#include "client/pending_reads.h"
#include "meta/read_rate_table.h"
#include "net/async.h"
#include "proto/meta.pb.h"

namespace stripeline {

// A member's soft state about customer reads. The writer keeps their rates. Every member also
// reports the blocks that gateways look up on it, so that a read counts although its gateway has
// crashed before its own report. Used from one event loop.
class ReadTracker {
 public:
  using Result = absl::StatusOr<std::string>;  // A serialized message.
  // Runs a request on the writer, which may be this member, and returns the response's body.
  using WriterFunction = std::function<Task<Result>(proto::MetaRequest)>;

  explicit ReadTracker(WriterFunction call_writer) : call_writer_(std::move(call_writer)) {}

  // Thread-safe.
  void NoteLookup(const proto::BlockRecord& block) {
    lookups_.AddRead(block, /*byte_count=*/0, GetUnixMilliseconds());
  }
  Task<void> ReportLookupsForever();

  // On the writer: adds a ReportReadsRequest to the rates. Returns it without the covered reads,
  // which is empty if it needs no transaction.
  Task<Result> RecordRates(const proto::MetaRequest& envelope);
  Task<Result> GetReadRates(const proto::MetaRequest& envelope);
  Task<Result> TakePopularBlocks(const proto::MetaRequest& envelope);

  // Returns the SelectColdBlocksResponse `page` with the writer's rates, if it answers.
  Task<std::string> AddReadRates(std::string page, BlockingPool& scan_pool);

 private:
  Task<Result> CallWriter(const google::protobuf::Message& request);

  WriterFunction call_writer_;
  PendingReads lookups_;
  ReadRateTable rates_;  // Only for the thread of `rate_pool_`.
  BlockingPool rate_pool_{1};
};

}  // namespace stripeline
