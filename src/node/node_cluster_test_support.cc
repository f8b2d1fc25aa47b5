#include "node/node_cluster_test_support.h"

#include <absl/random/random.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include <boost/asio/post.hpp>

#include "client/node_client.h"
#include "node/task_failure.h"
#include "planning/plan_flows.h"

namespace stripeline {
namespace {

constexpr int kFirstPort = 7000;

}  // namespace

std::string ChooseLoopbackHost() {
  absl::BitGen random;
  const auto draw = [&] { return absl::Uniform(random, 1, 255); };
  return absl::StrFormat("127.%d.%d.%d", draw(), draw(), draw());
}

NodeCluster::NodeCluster(size_t node_count, const NodeOptions& options,
                         std::optional<uint64_t> capacity_bytes, size_t extra_task_loop_count)
    : host_(ChooseLoopbackHost()),
      extra_loops_(extra_task_loop_count),
      stop_events_(extra_task_loop_count),
      client_(loop_.executor(), tls_) {
  NodeExecutors executors{.customer = loop_.executor(), .task = loop_.executor()};
  for (size_t index = 0; index < extra_loops_.size(); ++index) {
    executors.extra_tasks.push_back(extra_loops_[index].executor());
    threads_.emplace_back([this, index] { extra_loops_[index].Run(stop_events_[index].Wait()); });
  }
  for (NodeId node = 0; node < node_count; ++node) {
    auto disk = Disk::Open(GetDirectory(node), {.capacity_bytes = capacity_bytes,
                                                .queue = {.read_threads = 1, .write_threads = 2}});
    nodes_.push_back(std::make_unique<Node>(executors, tls_, options, std::move(disk).value()));
    STRIPELINE_CHECK(nodes_.back()->server.Start(GetAddress(node)).ok());
    tasks(node).ApplyRenewal(kLease, Clock::now(), 1h);
  }
}

NodeCluster::~NodeCluster() {
  for (size_t index = 0; index < extra_loops_.size(); ++index) {
    asio::post(extra_loops_[index].executor(), [this, index] { stop_events_[index].Set(); });
  }
  threads_.clear();
}

PlanBindings NodeCluster::StoreInputs(const Plan& plan, const std::vector<std::string>& contents) {
  PlanBindings bindings{.get_address = [this](NodeId node) { return GetAddress(node); }};
  std::vector<Task<absl::Status>> writes;
  for (size_t input = 0; input < plan.inputs.size(); ++input) {
    InputBinding binding{.block_id = BlockId::Generate(),
                         .crc32c = ComputeCrc32c(contents[input]),
                         .move_copy_id = CopyId::Generate()};
    for (size_t holder = 0; holder < binding.copy_ids.size(); ++holder) {
      const NodeId node = plan.inputs[input].holders[holder];
      if (node == kNoNode) continue;
      binding.copy_ids[holder] = CopyId::Generate();
      writes.push_back(WriteWholePiece(client_, GetAddress(node), binding.copy_ids[holder],
                                       binding.block_id, contents[input], {.timeout = 60s}));
    }
    bindings.inputs.push_back(binding);
  }
  for (const absl::Status& status : Run(WhenAll(std::move(writes)))) STRIPELINE_CHECK(status.ok());
  bindings.outputs.resize(plan.outputs.size());
  for (OutputBinding& output : bindings.outputs) {
    output = {.block_id = BlockId::Generate(), .copy_id = CopyId::Generate()};
  }
  return bindings;
}

TaskRequests NodeCluster::CompileRequests(const Plan& plan, const PlanBindings& bindings,
                                          uint64_t wire_bytes_per_s) {
  const uint64_t task_id = RawId::Generate().low;
  TaskRequests requests;
  for (auto& [node, task] : CompilePlan(plan, bindings)) {
    proto::RunTaskRequest& request = requests[node];
    request.set_task_id(task_id);
    request.set_epoch(kLease.epoch);
    request.set_session(kLease.session);
    *request.mutable_task() = std::move(task);
  }
  const std::vector<Flow> flows = ListFlows(plan);
  for (size_t index = 0; index < flows.size(); ++index) {
    proto::FlowGrant& grant = *requests.at(flows[index].source).add_grants();
    grant.set_flow_index(index);
    grant.set_wire_bytes_per_s(wire_bytes_per_s);
    grant.set_frame_segments(ChooseFrameSegments(static_cast<double>(wire_bytes_per_s)));
  }
  return requests;
}

Task<proto::RunTaskResponse> NodeCluster::RunTask(NodeId node, proto::RunTaskRequest request) {
  auto response = co_await Call<proto::RunTaskResponse>(node, request);
  if (response.ok() && response->reports_pending()) {
    proto::AwaitTaskRequest await;
    await.set_task_id(request.task_id());
    response = co_await Call<proto::RunTaskResponse>(node, await);
  }
  if (response.ok()) co_return *response;
  proto::RunTaskResponse refusal;
  *refusal.mutable_failure() = ToTaskFailure(response.status());
  co_return refusal;
}

Task<TaskResponses> NodeCluster::RunTasks(TaskRequests requests) {
  TaskResponses responses;
  bool has_failed = false;
  const auto run = [&](NodeId node) -> Task<void> {
    const proto::RunTaskResponse response = co_await RunTask(node, requests.at(node));
    responses[node] = response;
    if (!response.has_failure() || std::exchange(has_failed, true)) co_return;
    for (const auto& [other, request] : requests) co_await Cancel(other, request.task_id());
  };
  std::vector<Task<void>> runs;
  for (const auto& [node, request] : requests) runs.push_back(run(node));
  co_await WhenAll(std::move(runs));
  co_return responses;
}

Task<void> NodeCluster::Cancel(NodeId node, uint64_t task_id) {
  proto::CancelTasksRequest request;
  request.add_task_ids(task_id);
  STRIPELINE_CHECK((co_await Call<proto::CancelTasksResponse>(node, request)).ok());
}

absl::StatusOr<std::string> NodeCluster::ReadCopy(NodeId node, CopyId copy_id, BlockId block_id,
                                                  uint64_t length) {
  ASSIGN_OR_RETURN(const PieceBytes read,
                   Run(ReadPieceRange(client_, GetAddress(node),
                                      {.copy_id = copy_id, .block_id = block_id, .length = length},
                                      {.timeout = 60s})));
  return std::string(read.bytes.value());
}

void NodeCluster::BreakFlowConnections() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    int traffic_class = 0;
    socklen_t size = sizeof(traffic_class);
    if (getsockopt(descriptor, IPPROTO_IP, IP_TOS, &traffic_class, &size) != 0) continue;
    sockaddr_in local{};
    size = sizeof(local);
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size) != 0) continue;
    // A server has an address of ChooseLoopbackHost.
    if (traffic_class != IPTOS_CLASS_CS1 || ntohl(local.sin_addr.s_addr) != INADDR_LOOPBACK)
      continue;
    const sockaddr unspecified{.sa_family = AF_UNSPEC};
    STRIPELINE_CHECK(connect(descriptor, &unspecified, sizeof(unspecified)) == 0);
  }
}

double NodeCluster::SumOverNodes(const std::function<double(const NodeMetrics&)>& get_value) const {
  double sum = 0;
  for (const auto& node : nodes_) sum += get_value(node->context.metrics);
  return sum;
}

Task<bool> NodeCluster::WaitUntil(std::function<bool()> is_met) {
  const TimePoint deadline = Clock::now() + 60s;
  while (!is_met() && Clock::now() < deadline) co_await Sleep(1ms);
  co_return is_met();
}

Address NodeCluster::GetAddress(NodeId node) const {
  return {.host = host_, .port = static_cast<uint16_t>(kFirstPort + node * kPortsPerProcess)};
}

std::filesystem::path NodeCluster::GetDirectory(NodeId node) const {
  return directory_.path() / std::to_string(node);
}

}  // namespace stripeline
