#include "benchmarks/flow_benchmark/chain_driver.h"

#include <cstdlib>
#include <iostream>

#include "base/wire_cost.h"
#include "benchmarks/flow_benchmark/servers.h"
#include "client/node_client.h"
#include "coding/checksum.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

[[noreturn]] void Abort(const std::string& cause) {
  std::cerr << cause << '\n';
  std::abort();
}

}  // namespace

ChainDriver::ChainDriver(TlsContext tls, uint64_t block_bytes)
    : client_(loop_.executor(), std::move(tls)), block_bytes_(block_bytes) {}

void ChainDriver::StoreBlock(const Address& node) {
  const CopyId copy_id = CopyId::Generate();
  const BlockId block_id = BlockId::Generate();
  const std::string contents = MakeRandomBytes(block_bytes_, block_id.low());
  const TimePoint deadline = Clock::now() + 10s;
  while (true) {
    const absl::Status status =
        loop_.Run(WriteWholePiece(client_, node, copy_id, block_id, contents, {.timeout = 60s}));
    if (status.ok()) break;
    if (Clock::now() > deadline) Abort(status.ToString());
    loop_.Run(Sleep(100ms));
  }
  proto::SourceCopy& source = blocks_[node];
  source.set_copy_id(copy_id.ToBytes());
  source.set_block_id(block_id.ToBytes());
  source.set_length(block_bytes_);
  source.set_crc32c(ComputeCrc32c(contents));
}

double ChainDriver::RunChain(const BenchmarkChain& chain, int concurrency) {
  std::vector<Task<void>> runs;
  for (int instance = 0; instance < concurrency; ++instance) {
    const uint64_t task_id = RawId::Generate().low;
    for (size_t hop = 0; hop < chain.nodes.size(); ++hop) {
      runs.push_back(RunTask(chain.nodes[hop], BuildRequest(chain, hop, task_id)));
    }
  }
  const TimePoint started_at = Clock::now();
  loop_.Run(WhenAll(std::move(runs)));
  return ToSeconds(Clock::now() - started_at);
}

proto::RunTaskRequest ChainDriver::BuildRequest(const BenchmarkChain& chain, size_t hop,
                                                uint64_t task_id) {
  proto::RunTaskRequest request;
  request.set_task_id(task_id);
  request.set_epoch(kBenchmarkLease.epoch);
  request.set_session(kBenchmarkLease.session);
  proto::TaskStep& step = *request.mutable_task()->add_steps();
  step.set_length(block_bytes_);
  step.set_row_count(chain.row_count);
  proto::TaskFlow flow;
  flow.set_row_count(chain.row_count);
  flow.set_row_length(block_bytes_);
  if (hop > 0) {
    flow.set_index(hop - 1);
    *step.add_inputs()->mutable_flow() = flow;
  }
  if (hop + 1 == chain.nodes.size()) return request;

  *request.mutable_task()->add_sources() = blocks_.at(chain.nodes[hop]);
  proto::StepInput& block = *step.add_inputs();
  block.set_source_index(0);
  block.set_coefficients(std::string("\xdd\x98\xad\x9d", chain.row_count));
  const Address next = chain.relay.value_or(chain.nodes[hop + 1]);
  flow.set_index(hop);
  flow.set_host(next.host);
  flow.set_port(next.port);
  *step.add_outputs()->mutable_flow() = flow;
  proto::FlowGrant& grant = *request.add_grants();
  grant.set_flow_index(hop);
  grant.set_wire_bytes_per_s(chain.wire_bytes_per_s);
  grant.set_frame_segments(ChooseFrameSegments(static_cast<double>(chain.wire_bytes_per_s)));
  return request;
}

Task<void> ChainDriver::RunTask(Address node, proto::RunTaskRequest request) {
  const Address address = node.WithPortOffset(kArchivalPortOffset);
  const CallOptions options{.timeout = 10min};
  auto response = co_await client_.Call<proto::RunTaskResponse>(address, request, options);
  if (response.ok() && response->reports_pending()) {
    proto::AwaitTaskRequest await;
    await.set_task_id(request.task_id());
    response = co_await client_.Call<proto::RunTaskResponse>(address, await, options);
  }
  if (!response.ok()) Abort(response.status().ToString());
  if (response->has_failure()) Abort(response->failure().message());
}

}  // namespace stripeline
