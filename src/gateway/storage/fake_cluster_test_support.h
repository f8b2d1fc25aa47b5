#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "gateway/storage/backend.h"
#include "net/certificates.h"

namespace stripeline::gateway {

// Servers for `meta` and the nodes on loopback, and a gateway with one worker, all on one event
// loop. The test registers the nodes' handlers, and answers every method of `meta` but the view.
class FakeCluster {
 public:
  using MetaHandler = std::function<std::string(const proto::MetaRequest&)>;

  FakeCluster(GatewayOptions options, MetaHandler handle_meta);

  void AddRack(double uplink_rate);
  // Adds a live node to the last rack.
  RpcServer& AddNode(double link_rate);

  // Loads the view at the first call.
  Backend& StartBackend();

  EventLoop& loop() { return loop_; }
  ClusterConfig& config() { return config_; }
  proto::ClusterView& view() { return view_; }
  SharedResources& shared() { return *shared_; }

 private:
  TlsContext CreateTls(const std::string& name) const;
  Address StartServer(const std::string& name);

  const KeyPair authority_ = CreateCertificateAuthority().value();
  ClusterConfig config_;
  proto::ClusterView view_;
  prometheus::Registry registry_;
  EventLoop loop_;
  std::deque<RpcServer> servers_;
  std::unique_ptr<SharedResources> shared_;
  std::unique_ptr<Backend> backend_;
};

}  // namespace stripeline::gateway
