#include "gateway/storage/fake_cluster_test_support.h"

#include <utility>

#include "base/version.h"

namespace stripeline::gateway {

FakeCluster::FakeCluster(GatewayOptions options, MetaHandler handle_meta) {
  config_.metas.push_back({.name = "meta0", .address = StartServer("meta0")});
  view_.mutable_cluster()->set_topology_version(1);
  servers_.back().Register<proto::MetaRequest>(
      [this, handle_meta = std::move(handle_meta)](
          proto::MetaRequest request) -> Task<absl::StatusOr<proto::MetaResponse>> {
        proto::MetaResponse response;
        response.set_protocol_version(kProtocolVersion);
        response.set_cluster_unix_ms(GetUnixMilliseconds());
        // MetaClient probes a member after any late answer, which a stall of the test causes.
        if (request.method() == proto::GetLeaseRequest::descriptor()->name()) co_return response;
        response.set_body(request.method() == proto::GetClusterViewRequest::descriptor()->name()
                              ? view_.SerializeAsString()
                              : handle_meta(request));
        co_return response;
      });
  // NOLINTNEXTLINE(modernize-make-unique): it cannot forward designated initializers.
  shared_.reset(new SharedResources{.config = config_,
                                    .options = std::move(options),
                                    .cluster_tls = CreateTls("gateway0"),
                                    .main_executor = loop_.executor(),
                                    .worker_executors = {loop_.executor()},
                                    .metrics = GatewayMetrics(registry_)});
}

void FakeCluster::AddRack(double uplink_rate) {
  proto::RackRecord& rack = *view_.add_racks();
  rack.set_name(absl::StrCat("r", view_.racks_size() - 1));
  rack.set_uplink_bytes_per_second(uplink_rate);
  rack.set_link_share(kDefaultLinkShare);
}

RpcServer& FakeCluster::AddNode(double link_rate) {
  const NodeId node_id = view_.nodes_size();
  const Address address = StartServer(absl::StrCat("n", node_id));
  proto::NodeRecord& node = *view_.add_nodes();
  node.set_node_id(node_id);
  node.set_rack_id(view_.racks_size() - 1);
  node.set_reconciled(true);
  proto::NodeDeclaration& declaration = *node.mutable_declaration();
  declaration.set_name(address.name);
  declaration.set_host(address.host);
  declaration.set_port(address.port);
  declaration.set_link_bytes_per_second(link_rate);
  declaration.set_placement_weight(1);
  view_.add_statuses()->set_alive(true);
  return servers_.back();
}

Backend& FakeCluster::StartBackend() {
  if (backend_ == nullptr) {
    loop_.Run(shared_->cluster.Start(/*expected_node_count=*/0));
    backend_ = std::make_unique<Backend>(*shared_, /*worker_index=*/0);
  }
  return *backend_;
}

TlsContext FakeCluster::CreateTls(const std::string& name) const {
  const KeyPair identity =
      IssueCertificate(authority_, name, "127.0.0.1", {kControlPrivilege}).value();
  return CreateMutualTls(identity, authority_.certificate).value();
}

Address FakeCluster::StartServer(const std::string& name) {
  RpcServer& server = servers_.emplace_back(loop_.executor(), CreateTls(name));
  Address address{.host = "127.0.0.1", .name = name};
  address.port = server.Listen(address).value();
  return address;
}

}  // namespace stripeline::gateway
