#pragma once

#include <google/protobuf/message.h>

#include <functional>
#include <memory>
#include <vector>

#include "net/rpc.h"

namespace stripeline {

// An RpcClient whose serialization, TLS and socket I/O run on threads of its own, for an event loop
// that calls thousands of servers. Each address belongs to one thread, so the operations on an
// address take effect in the order of their calls. It takes callbacks, because coroutines cost the
// calling loop several times as much (journal/archiver-scale.md).
//
// Used from the event loop of `executor`. The methods are those of RpcClient.
class ThreadedRpcClient {
 public:
  using Callback = std::function<void(absl::Status)>;

  ThreadedRpcClient(const Executor& executor, const TlsContext& tls, int thread_count);
  // Joins the threads. No call may be pending.
  ~ThreadedRpcClient();

  // Runs `on_result` in a later turn of the event loop. Until then, another thread reads `request`
  // and writes `response`.
  void StartCall(Address address, const google::protobuf::Message& request,
                 google::protobuf::Message& response, Duration timeout, Callback on_result);
  void Preconnect(const Address& address);
  void Disconnect(const Address& address);

 private:
  struct Worker;

  Worker& GetWorker(const Address& address);

  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace stripeline
