#include "benchmarks/metalog_benchmark/lookup_client.h"

#include <iostream>
#include <random>

#include "base/ids.h"
#include "benchmarks/metalog_benchmark/closed_loop.h"
#include "net/async.h"
#include "net/rpc.h"
#include "proto/meta.pb.h"

namespace stripeline {
namespace {

struct Query {
  Query(const google::protobuf::Message& message, const google::protobuf::Message& expected)
      : method(message.GetDescriptor()->name()),
        request(message.SerializeAsString()),
        expected_response(expected.SerializeAsString()) {}

  std::string method;
  std::string request;
  std::string expected_response;
};

Query MakeBlocksQuery(const LookupOptions& options, std::mt19937_64& random) {
  const uint64_t block_count = options.counts.block_count;
  proto::LookupBlocksRequest request;
  proto::LookupBlocksResponse expected;
  for (uint64_t index = 0; index < options.records_per_request; ++index) {
    const auto& block = *expected.add_blocks() =
        MakeBlockRecord(random() % block_count, block_count);
    request.add_block_ids(block.block_id());
  }
  return {request, expected};
}

// The lookup of a GET: an object and its block.
Query MakeObjectQuery(const LookupOptions& options, std::mt19937_64& random) {
  const RecordCounts counts = options.counts;
  proto::LookupObjectResponse expected;
  const auto& object = *expected.mutable_object() =
      MakeObjectRecord(random() % counts.object_count, counts);
  const uint64_t block_index =
      BlockId::FromBytes(object.extents(0).block_id())->high() / (UINT64_MAX / counts.block_count);
  *expected.add_blocks() = MakeBlockRecord(block_index, counts.block_count);
  proto::LookupObjectRequest request;
  request.set_bucket(kBenchmarkBucket);
  request.set_key(object.key());
  request.set_max_block_count(1);
  return {request, expected};
}

Query MakeListingQuery(const LookupOptions& options, std::mt19937_64& random) {
  const uint64_t start = random() % (options.counts.object_count - options.records_per_request - 1);
  proto::ListObjectsRequest request;
  request.set_bucket(kBenchmarkBucket);
  request.set_start_after(MakeObjectRecord(start, options.counts).key());
  request.set_max_keys(options.records_per_request);
  proto::ListObjectsResponse expected;
  expected.set_truncated(true);
  for (uint64_t index = 1; index <= options.records_per_request; ++index) {
    const proto::ObjectRecord object = MakeObjectRecord(start + index, options.counts);
    proto::ListedObject& listed = *expected.add_objects();
    listed.set_key(object.key());
    listed.set_size(object.size());
    listed.set_etag(object.etag());
    listed.set_modified_at_unix_ms(object.modified_at_unix_ms());
    expected.set_next_start_after(object.key());
  }
  return {request, expected};
}

}  // namespace

absl::Status MeasureLookups(const ClusterConfig& config, const Address& address,
                            const LookupOptions& options) {
  if (options.query != "blocks" && options.counts.object_count < options.records_per_request + 2) {
    return absl::InvalidArgumentError("--objects is too small for --records-per-request");
  }
  ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  EventLoop loop;
  RpcClient client(loop.executor(), tls);
  std::mt19937_64 random(std::random_device{}());
  auto* make_query = &MakeBlocksQuery;
  if (options.query == "object") make_query = &MakeObjectQuery;
  if (options.query == "listing") make_query = &MakeListingQuery;
  const auto look_up = [&]() -> Task<absl::Status> {
    const Query query = make_query(options, random);
    proto::MetaRequest envelope;
    envelope.set_method(query.method);
    envelope.set_body(query.request);
    CO_ASSIGN_OR_RETURN(const proto::MetaResponse response,
                        co_await client.Call<proto::MetaResponse>(address, std::move(envelope)));
    if (response.body() == query.expected_response) co_return absl::OkStatus();
    co_return absl::DataLossError("wrong answer: request=" + EncodeHex(query.request));
  };
  ASSIGN_OR_RETURN(const std::string result,
                   loop.Run(MeasureClosedLoop(look_up, options.client_count, options.seconds)));
  std::cout << result << '\n';
  return absl::OkStatus();
}

}  // namespace stripeline
