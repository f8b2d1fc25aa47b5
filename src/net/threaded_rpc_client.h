#pragma once

#include <google/protobuf/message.h>

#include <memory>
#include <vector>

#include "net/rpc.h"

namespace stripeline {

// An RpcClient whose serialization, TLS and socket I/O run on threads of its own, for an event loop
// that calls thousands of servers (journal/archiver-scale.md). Each address belongs to one thread,
// so the operations on an address take effect in the order of their calls.
//
// Used from one event loop. The methods are those of RpcClient.
class ThreadedRpcClient {
 public:
  ThreadedRpcClient(const TlsContext& tls, int thread_count);
  // Joins the threads. No call may be pending.
  ~ThreadedRpcClient();

  // Until it returns, another thread reads `request` and writes `response`.
  Task<absl::Status> Invoke(Address address, const google::protobuf::Message& request,
                            google::protobuf::Message& response, CallOptions options);
  void Preconnect(const Address& address);
  void Disconnect(const Address& address);

 private:
  struct Worker;

  Worker& GetWorker(const Address& address);

  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace stripeline
