#include "net/threaded_rpc_client.h"

#include <absl/hash/hash.h>

#include <boost/asio/post.hpp>
#include <thread>
#include <utility>

namespace stripeline {
namespace {

// Runs functions on the event loop of `target`, in order. Those that the loop of `source` posts in
// one turn share a lock and a wakeup.
class CrossThreadQueue {
 public:
  CrossThreadQueue(Executor source, Executor target)
      : source_(std::move(source)), target_(std::move(target)) {}

  void Post(std::function<void()> function) {
    if (unsent_.empty()) asio::post(source_, [this] { Flush(); });
    unsent_.push_back(std::move(function));
  }

 private:
  void Flush() {
    asio::post(target_, [functions = std::exchange(unsent_, {})] {
      for (const std::function<void()>& function : functions) function();
    });
  }

  Executor source_;
  Executor target_;
  std::vector<std::function<void()>> unsent_;
};

}  // namespace

// Only `thread` uses `client`, `results` and `is_stopping` while it runs.
struct ThreadedRpcClient::Worker {
  Worker(const Executor& caller, TlsContext tls)
      : client(loop.executor(), std::move(tls)),
        operations(caller, loop.executor()),
        results(loop.executor(), caller),
        thread([this] { loop.Run(is_stopping.Wait()); }) {}
  ~Worker() {
    asio::post(loop.executor(), [this] { is_stopping.Set(); });
  }

  Task<void> RunCall(Address address, const google::protobuf::Message& request,
                     google::protobuf::Message& response, Duration timeout, Callback on_result) {
    absl::Status status =
        co_await client.Invoke(std::move(address), request, response, {.timeout = timeout});
    results.Post(std::bind_front(std::move(on_result), std::move(status)));
  }

  EventLoop loop;
  RpcClient client;
  CrossThreadQueue operations;
  CrossThreadQueue results;
  Event is_stopping;
  std::jthread thread;
};

ThreadedRpcClient::ThreadedRpcClient(const Executor& executor, const TlsContext& tls,
                                     int thread_count) {
  STRIPELINE_CHECK(thread_count > 0);
  for (int index = 0; index < thread_count; ++index) {
    workers_.push_back(std::make_unique<Worker>(executor, tls));
  }
}

ThreadedRpcClient::~ThreadedRpcClient() = default;

void ThreadedRpcClient::StartCall(Address address, const google::protobuf::Message& request,
                                  google::protobuf::Message& response, Duration timeout,
                                  Callback on_result) {
  Worker& worker = GetWorker(address);
  worker.operations.Post([&worker, address = std::move(address), &request, &response, timeout,
                          on_result = std::move(on_result)]() mutable {
    SpawnNow(worker.loop.executor(),
             worker.RunCall(std::move(address), request, response, timeout, std::move(on_result)));
  });
}

void ThreadedRpcClient::Preconnect(const Address& address) {
  Worker& worker = GetWorker(address);
  worker.operations.Post([&worker, address] { worker.client.Preconnect(address); });
}

void ThreadedRpcClient::Disconnect(const Address& address) {
  Worker& worker = GetWorker(address);
  worker.operations.Post([&worker, address] { worker.client.Disconnect(address); });
}

ThreadedRpcClient::Worker& ThreadedRpcClient::GetWorker(const Address& address) {
  return *workers_[absl::Hash<Address>()(address) % workers_.size()];
}

}  // namespace stripeline
