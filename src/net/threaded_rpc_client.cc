#include "net/threaded_rpc_client.h"

#include <absl/hash/hash.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <thread>
#include <utility>

namespace stripeline {

// Only `thread` uses `client` and `is_stopping` while it runs.
struct ThreadedRpcClient::Worker {
  explicit Worker(TlsContext tls)
      : client(loop.executor(), std::move(tls)), thread([this] { loop.Run(is_stopping.Wait()); }) {}
  ~Worker() {
    asio::post(loop.executor(), [this] { is_stopping.Set(); });
  }

  EventLoop loop;
  RpcClient client;
  Event is_stopping;
  std::jthread thread;
};

ThreadedRpcClient::ThreadedRpcClient(const TlsContext& tls, int thread_count) {
  STRIPELINE_CHECK(thread_count > 0);
  for (int index = 0; index < thread_count; ++index) {
    workers_.push_back(std::make_unique<Worker>(tls));
  }
}

ThreadedRpcClient::~ThreadedRpcClient() = default;

Task<absl::Status> ThreadedRpcClient::Invoke(Address address,
                                             const google::protobuf::Message& request,
                                             google::protobuf::Message& response,
                                             CallOptions options) {
  Worker& worker = GetWorker(address);
  co_return co_await asio::co_spawn(
      worker.loop.executor(),
      worker.client.Invoke(std::move(address), request, response, std::move(options)),
      asio::use_awaitable);
}

void ThreadedRpcClient::Preconnect(const Address& address) {
  Worker& worker = GetWorker(address);
  asio::post(worker.loop.executor(), [&worker, address] { worker.client.Preconnect(address); });
}

void ThreadedRpcClient::Disconnect(const Address& address) {
  Worker& worker = GetWorker(address);
  asio::post(worker.loop.executor(), [&worker, address] { worker.client.Disconnect(address); });
}

ThreadedRpcClient::Worker& ThreadedRpcClient::GetWorker(const Address& address) {
  return *workers_[absl::Hash<Address>()(address) % workers_.size()];
}

}  // namespace stripeline
