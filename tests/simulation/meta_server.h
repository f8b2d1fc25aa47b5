#pragma once

#include "meta/node_health.h"
#include "protocol/metadata/state_machine.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// The metadata service. A crash stands for a failover: it keeps the committed transactions, loses
// the failure detector, and leaves the callers of running transactions without an answer.
class MetaServer final : public Process {
 public:
  explicit MetaServer(World& world);

  const MemoryKeyValueStore& store() const { return store_; }
  metadata::Reader state() const { return metadata::Reader(store_); }

  // Runs a request at once, without the network.
  template <typename Request>
  absl::StatusOr<MetaResponseOf<Request>> Execute(const Request& request) {
    return Unwrap<Request>(Run(Wrap(request)));
  }

  // As MetaClient::Call: retries one request until it is answered or `timeout` has passed.
  template <typename Request>
  Coroutine<absl::StatusOr<MetaResponseOf<Request>>> Call(Process& client, Request request,
                                                          Duration timeout = 3s) {
    co_return Unwrap<Request>(co_await CallWithRetries(client, Wrap(request), timeout));
  }

  // Repeats a request that is safe to repeat until the service answers it.
  template <typename Request>
  Coroutine<absl::StatusOr<MetaResponseOf<Request>>> CallUntilAnswered(Process& client,
                                                                       Request request) {
    while (true) {
      auto response = co_await Call(client, request);
      if (!absl::IsDeadlineExceeded(response.status())) co_return response;
    }
  }

 private:
  template <typename Request>
  proto::MetaRequest Wrap(const Request& request) {
    proto::MetaRequest envelope;
    envelope.set_method(Request::descriptor()->name());
    envelope.set_body(request.SerializeAsString());
    envelope.set_request_id(timeline().DrawId().ToBytes());
    envelope.set_issued_at_unix_ms(GetUnixTime());
    return envelope;
  }

  template <typename Request>
  static absl::StatusOr<MetaResponseOf<Request>> Unwrap(const absl::StatusOr<std::string>& body) {
    if (!body.ok()) return body.status();
    return metadata::ParseRecord<MetaResponseOf<Request>>(*body);
  }

  void OnStart() override;
  int64_t GetUnixTime() const;
  Coroutine<absl::StatusOr<std::string>> CallWithRetries(Process& client,
                                                         proto::MetaRequest request,
                                                         Duration timeout);
  Coroutine<absl::StatusOr<std::string>> Handle(proto::MetaRequest request);
  absl::StatusOr<std::string> Run(const proto::MetaRequest& request);
  std::string RunSoftStateMethod(const proto::MetaRequest& request);
  Coroutine<> CollectGarbageForever();

  World& world_;
  MemoryKeyValueStore store_;
  NodeHealthTable health_;
  metadata::Environment environment_;
};

}  // namespace stripeline::simulation
