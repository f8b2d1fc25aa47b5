#include "benchmarks/metalog_benchmark/lookup_client.h"

#include <iostream>
#include <random>

#include "benchmarks/metalog_benchmark/block_records.h"
#include "benchmarks/metalog_benchmark/closed_loop.h"
#include "net/async.h"
#include "net/rpc.h"
#include "proto/meta.pb.h"
#include "protocol/metadata/keys.h"

namespace stripeline {

absl::Status MeasureLookups(const ClusterConfig& config, const Address& address,
                            const LookupOptions& options) {
  ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  EventLoop loop;
  RpcClient client(loop.executor(), tls);
  std::mt19937_64 random(std::random_device{}());
  const auto look_up = [&]() -> Task<absl::Status> {
    proto::LookupBlocksRequest request;
    proto::LookupBlocksResponse expected;
    for (uint64_t index = 0; index < options.blocks_per_request; ++index) {
      const BlockRecordEntry record =
          MakeBlockRecord(random() % options.record_count, options.record_count);
      request.add_block_ids(metadata::GetTrailingId(record.key));
      expected.add_blocks()->ParseFromString(record.value);
    }
    proto::MetaRequest envelope;
    envelope.set_method(proto::LookupBlocksRequest::descriptor()->name());
    envelope.set_body(request.SerializeAsString());
    CO_ASSIGN_OR_RETURN(const proto::MetaResponse response,
                        co_await client.Call<proto::MetaResponse>(address, std::move(envelope)));
    if (response.body() == expected.SerializeAsString()) co_return absl::OkStatus();
    co_return absl::DataLossError("wrong answer: block_id=" + EncodeHex(request.block_ids(0)));
  };
  ASSIGN_OR_RETURN(const std::string result,
                   loop.Run(MeasureClosedLoop(look_up, options.client_count, options.seconds)));
  std::cout << result << '\n';
  return absl::OkStatus();
}

}  // namespace stripeline
