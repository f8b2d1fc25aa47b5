#include "meta/meta_role.h"

#include <absl/container/flat_hash_set.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>

#include <map>
#include <string>

#include "meta/clock_poller.h"
#include "meta/gateway_gate.h"
#include "meta/meta_service.h"
#include "meta/request_forwarder.h"
#include "meta/request_relay.h"
#include "meta/response_budget.h"
#include "meta/usage_metrics.h"
#include "meta/version_gate.h"
#include "metadata/root_copy.h"
#include "metadata/state_machine.h"
#include "metalog/options.h"
#include "metalog/replicated_store.h"
#include "net/metric_factory.h"
#include "net/rpc.h"
#include "net/time_slice.h"

namespace stripeline {
namespace {

// Counts requests by method. Unknown methods share one series, so the label set is bounded.
class RequestCounters {
 public:
  explicit RequestCounters(prometheus::Registry& registry)
      : family_(MetricFactory(registry, "stripeline_")
                    .AddCounterFamily("meta_requests_total",
                                      "Metadata requests received, by method")) {}

  void Increment(const std::string& method) {
    const auto [entry, is_new] =
        counters_.try_emplace(metadata::FindMethodKind(method) ? method : "unknown");
    if (is_new) entry->second = &family_.Add({{"method", entry->first}});
    entry->second->Increment();
  }

 private:
  prometheus::Family<prometheus::Counter>& family_;
  std::map<std::string, prometheus::Counter*> counters_;
};

// Exports each space counter as stripeline_space{counter="..."}.
void ExportSpaceMetrics(RoleContext& context, ReplicatedStore& store) {
  auto& family =
      MetricFactory(context.metrics, "stripeline_")
          .AddGaugeFamily(
              "space", "Counts and payload bytes of this metadata group, as known to this member");
  context.update_metrics = [&family, &store, update_others = std::move(context.update_metrics)] {
    update_others();
    const auto space = metadata::Reader(*store.GetLocalSnapshot()).GetSpace();
    const google::protobuf::Descriptor& type = *proto::SpaceCounters::descriptor();
    for (int index = 0; index < type.field_count(); ++index) {
      const auto* field = type.field(index);
      family.Add({{"counter", field->name()}})
          .Set(static_cast<double>(proto::SpaceCounters::GetReflection()->GetInt64(space, field)));
    }
  };
}

void ExportRootLinkMetrics(RoleContext& context, const RootLink* link) {
  auto& gauge = MetricFactory(context.metrics, "stripeline_")
                    .AddGauge("metadata_root_unreachable",
                              "1 on the writer of a group that cannot catch up with the root");
  context.update_metrics = [&gauge, link, update_others = std::move(context.update_metrics)] {
    update_others();
    gauge.Set(link != nullptr && link->HasTriedInThisTerm() && !link->status().ok() ? 1 : 0);
  };
}

// Serves proto/meta_forwarding.proto. The writer authorizes a forwarded request as a direct one.
void RegisterForwardingMethods(RpcServer& server, RequestForwarder& forwarder, MetaService& service,
                               RequestCounters& request_counters) {
  server.Register<proto::ForwardToWriterRequest>(
      [&forwarder, &service](proto::ForwardToWriterRequest request,
                             ServerCall& call) -> Task<absl::StatusOr<proto::MetaResponse>> {
        CO_RETURN_IF_ERROR(service.groups().CheckAddressee(request.request()));
        const std::optional<MetaMethodKind> kind =
            metadata::FindMethodKind(request.request().method());
        if (kind && IsReadOnly(*kind)) {
          co_return absl::InvalidArgumentError("cannot forward the query method=" +
                                               request.request().method());
        }
        proto::ForwardedMetaRequest forwarded;
        *forwarded.mutable_request() = std::move(*request.mutable_request());
        if (!call.peer->has_control_privilege) forwarded.set_node_name(call.peer->name);
        co_return co_await forwarder.ForwardRequest(std::move(forwarded), service);
      });
  server.AllowStorageNodes<proto::ForwardToWriterRequest>();
  server.Register<proto::ForwardedMetaRequest>(
      [&service, &request_counters](proto::ForwardedMetaRequest forwarded) {
        request_counters.Increment(forwarded.request().method());
        return HandleForwardedRequest(std::move(forwarded), service);
      });
}

}  // namespace

Task<absl::Status> RunMeta(RoleContext& context) {
  const ClusterConfig cluster_config = context.config;
  const GroupId group = context.process.group;
  // The log and its services know only the members of their own group.
  context.config = cluster_config.SelectMetaGroup(group);
  MetaGroups clients(context.executor, context.tls, cluster_config);
  RpcServer server(context.executor, context.tls);
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<ReplicatedStore> store,
                      co_await OpenReplicatedStore(context, server));
  CO_RETURN_IF_ERROR(metadata::CheckFormatVersion(*store->GetLocalSnapshot()));
  const GroupOptions groups{
      .group = group, .group_count = cluster_config.GetMetaGroupCount(), .clients = &clients};
  CO_RETURN_IF_ERROR(metadata::CheckStoreGroup(metadata::Reader(*store->GetLocalSnapshot()), group,
                                               groups.group_count));
  VersionGate version_gate(context, *store, server);
  CO_ASSIGN_OR_RETURN(const MetalogOptions options, ParseMetalogOptions(context.config));
  RequestForwarder forwarder(context, *store);
  const auto query_writer = [&](proto::MetaRequest request) {
    request.set_group_id(group);
    request.set_group_count(groups.group_count);
    return forwarder.QueryWriter(std::move(request));
  };
  MetaService service(*store, query_writer, options.quarantine_duration,
                      metadata::kDefaultWriteTimeout, groups);
  // A gateway may be newer than this member's configuration.
  absl::flat_hash_set<std::string> control_names = {std::string(kAdminIdentity)};
  for (const ProcessConfig& archiver : context.config.archivers)
    control_names.insert(archiver.name);
  RequestCounters request_counters(context.metrics);
  GatewayGate gateway_gate(context.config);
  const auto handle = [&](proto::MetaRequest request,
                          const ServerCall& call) -> Task<absl::StatusOr<proto::MetaResponse>> {
    CO_RETURN_IF_ERROR(version_gate.CheckRelease(*call.peer, request));
    CO_RETURN_IF_ERROR(service.groups().CheckAddressee(request));
    // Voters without a writer need the gateways' marks.
    if (!gateway_gate.is_open() && store->GetWriter()) {
      CO_RETURN_IF_ERROR(gateway_gate.AdmitPeer(*store->GetLocalSnapshot(), call.peer->name));
    }
    if (!call.peer->has_control_privilege) {
      co_return co_await service.HandleFromNode(call.peer->name, std::move(request));
    }
    absl::StatusOr<proto::MetaResponse> response =
        co_await service.Handle(std::move(request), !control_names.contains(call.peer->name));
    // A query waits for a writer, which may be that of a new cluster.
    if (!gateway_gate.is_open() && response.ok() && !response->redirect()) {
      CO_RETURN_IF_ERROR(gateway_gate.AdmitPeer(*store->GetLocalSnapshot(), call.peer->name));
    }
    co_return response;
  };
  server.Register<proto::MetaRequest>([&](proto::MetaRequest request, ServerCall& call) {
    request_counters.Increment(request.method());
    const std::optional<MetaMethodKind> kind = metadata::FindMethodKind(request.method());
    if (!kind || !IsReadOnly(*kind)) return handle(std::move(request), call);
    return RunWithinResponseBudget(
        call, [&handle, &call, request = std::move(request)] { return handle(request, call); });
  });
  server.AllowStorageNodes<proto::MetaRequest>();
  RegisterForwardingMethods(server, forwarder, service, request_counters);
  RequestRelay relay(context, server, forwarder, service);
  StartClockPoller(context, server, cluster_config.ListMetas(kRootGroup));
  CO_RETURN_IF_ERROR(server.Listen(context.process.address).status());

  ExportSpaceMetrics(context, *store);
  ExportUsageMetrics(context, *store);
  ExportRootLinkMetrics(context, service.groups().root_link());
  context.check_health = [&store, &service] {
    return store->IsReady() && IsClusterTimeSynchronized()
               ? service.groups().CheckReady()
               : absl::UnavailableError("has no quorum or is catching up, or its disk is stalled");
  };
  Spawn(context.executor, service.CollectGarbageForever());
  Spawn(context.executor, service.MigrateRecordsForever());
  Spawn(context.executor, service.ExpireRecordsForever());
  Spawn(context.executor, service.MoveSlotsForever());
  Spawn(context.executor, service.AdvanceTimeForever());
  Spawn(context.executor, service.groups().RunForever());
  Spawn(context.executor, service.ReportLookupsForever());
  Spawn(context.executor, forwarder.WatchWriterForever());
  Spawn(context.executor, version_gate.RaiseVersionWhenUpgraded());
  SetTimeSlice(kReadPathTimeSlice);
  co_return co_await store->Run();
}

}  // namespace stripeline
