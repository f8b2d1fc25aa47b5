#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "net/async.h"
#include "net/rpc.h"
#include "proto/node.pb.h"

namespace stripeline {

// A chain that starts at the first node and whose last node discards what it receives.
struct BenchmarkChain {
  std::vector<Address> nodes;
  // If set, the first node sends here. It is a bare relay that forwards to the second node.
  std::optional<Address> relay;
  uint32_t row_count = 1;
  uint64_t wire_bytes_per_s = 0;
};

// Stands in for the archiver. Any failure aborts the benchmark.
class ChainDriver {
 public:
  ChainDriver(TlsContext tls, uint64_t block_bytes);

  // Stores the block that `node` folds. Waits up to 10 s for the node to start.
  void StoreBlock(const Address& node);

  // Runs `concurrency` instances of `chain` at once and returns the seconds that they took.
  double RunChain(const BenchmarkChain& chain, int concurrency = 1);

 private:
  proto::RunTaskRequest BuildRequest(const BenchmarkChain& chain, size_t hop, uint64_t task_id);
  Task<void> RunTask(Address node, proto::RunTaskRequest request);

  EventLoop loop_;
  RpcClient client_;
  uint64_t block_bytes_;
  std::map<Address, proto::SourceCopy> blocks_;
};

}  // namespace stripeline
