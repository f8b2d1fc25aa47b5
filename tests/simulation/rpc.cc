// Replaces the product's RPC transport.

#include "net/rpc.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "net/threaded_rpc_client.h"
#include "proto/node.pb.h"
#include "tests/simulation/network.h"
#include "tests/simulation/world.h"

namespace stripeline {
namespace {

using simulation::GetNetwork;
using simulation::Listener;
using simulation::Process;
using simulation::Timeline;
using simulation::World;

constexpr Duration kMaxDelay = 5ms;
constexpr Duration kMaxLongDelay = 4s;
// A partition that lasts longer breaks the connections that send during it.
constexpr Duration kUserTimeout = 3s;

struct PendingCall {
  absl::StatusOr<std::string> response;
  ByteBuffer payload;
  Event finished;
};

// One end of a connection.
struct Endpoint {
  explicit Endpoint(Process& owner) : process(&owner), crash_count(owner.crash_count()) {}
  bool IsOpen() const { return process->is_up() && process->crash_count() == crash_count; }

  Process* process;
  uint64_t crash_count;
  TimePoint last_arrival_time;
};

// Delivers a prefix of the messages of each direction, in order.
struct Connection : std::enable_shared_from_this<Connection> {
  Connection(Process& caller, Listener& target)
      : listener(target), client(caller), server(*target.process) {}

  void Send(const Endpoint& sender, Endpoint& receiver, std::function<void()> deliver) {
    Timeline& timeline = Timeline::GetInstance();
    const TimePoint departure_time = std::max({timeline.now(), sender.process->cannot_send_until,
                                               receiver.process->cannot_receive_until});
    if (is_broken) return;
    if (departure_time > timeline.now() + kUserTimeout) return Break(kUserTimeout);
    if (!receiver.IsOpen() || timeline.DrawChance(GetNetwork().faults.loss))
      return Break(kMaxDelay);
    const Duration delay = timeline.DrawDuration(
        100us, timeline.DrawChance(GetNetwork().faults.long_delay) ? kMaxLongDelay : kMaxDelay);
    receiver.last_arrival_time = std::max(receiver.last_arrival_time, departure_time + delay);
    timeline.ScheduleAt(receiver.last_arrival_time, std::move(deliver), receiver.process);
  }

  // The client notices after `delay`.
  void Break(Duration delay) {
    is_broken = true;
    if (!client.IsOpen()) return;
    Timeline::GetInstance().Schedule(
        delay, [self = shared_from_this()] { self->FailCalls(); }, client.process);
  }

  void FailCalls() {
    is_broken = has_failed = true;
    for (const auto& [call_id, call] : std::exchange(calls, {})) {
      call->response = absl::UnavailableError("the connection was reset");
      call->finished.Set();
    }
  }

  Listener& listener;
  Endpoint client;
  Endpoint server;
  std::map<uint64_t, PendingCall*> calls;
  uint64_t next_call_id = 0;
  bool is_broken = false;
  bool has_failed = false;
};

Task<void> AnswerCall(std::shared_ptr<Connection> connection, uint64_t call_id, std::string method,
                      std::string request, ByteBuffer payload) {
  const PeerIdentity peer{.name = connection->client.process->certificate_name};
  ServerCall call{.peer = std::make_shared<PeerIdentity>(peer),
                  .request_payload = std::move(payload)};
  const auto handler = connection->listener.methods.find(method);
  absl::StatusOr<std::string> response = absl::UnimplementedError(method);
  if (handler != connection->listener.methods.end())
    response = co_await handler->second(std::move(request), call);
  connection->Send(connection->server, connection->client,
                   [connection, call_id, response, bytes = std::move(call.response_payload)] {
                     const auto pending = connection->calls.extract(call_id);
                     if (!pending) return;
                     pending.mapped()->response = response;
                     pending.mapped()->payload = bytes;
                     pending.mapped()->finished.Set();
                   });
}

void SendRequest(const std::shared_ptr<Connection>& connection,
                 const google::protobuf::Message& request, const std::function<void()>& deliver) {
  Timeline& timeline = Timeline::GetInstance();
  connection->Send(connection->client, connection->server, deliver);
  if (connection->is_broken || !timeline.DrawChance(GetNetwork().faults.duplication)) return;
  World::GetInstance().Count("request_duplicated");
  // The rates of one repetition of a task rely on the order of one connection.
  const bool is_ordered = request.GetDescriptor() == proto::SetRatesRequest::descriptor();
  const Duration max_delay = timeline.DrawChance(0.5) ? kMaxLongDelay : kMaxDelay;
  timeline.ScheduleAt(connection->server.last_arrival_time +
                          (is_ordered ? Duration() : timeline.DrawDuration({}, max_delay)),
                      deliver, connection->server.process);
}

std::shared_ptr<Connection> OpenConnection(uint16_t port) {
  const auto listener = GetNetwork().listeners.find(port);
  if (listener == GetNetwork().listeners.end()) return nullptr;
  Timeline& timeline = Timeline::GetInstance();
  auto connection = std::make_shared<Connection>(*timeline.current_process(), *listener->second);
  // A machine that has lost power sends no reset.
  listener->second->process->AddCrashCallback([connection, &timeline] {
    connection->Break(timeline.DrawChance(0.5) ? kMaxDelay : kUserTimeout);
  });
  return connection;
}

}  // namespace

simulation::Network& simulation::GetNetwork() {
  static Network network;
  return network;
}

struct RpcClient::State {
  std::map<uint16_t, std::map<int, std::shared_ptr<Connection>>> connections;  // By port and lane.
};

// NOLINTBEGIN(performance-unnecessary-value-param,readability-convert-member-functions-to-static)
RpcClient::RpcClient(Executor /*executor*/, TlsContext /*tls*/, bool /*is_low_priority*/)
    : state_(std::make_unique<State>()) {}

RpcClient::~RpcClient() = default;

void RpcClient::Preconnect(const Address& /*address*/, int /*lane*/) {}

// Responses arrive whole, so none is ever in transit.
TimePoint RpcClient::GetReceiveTime(const Address& /*address*/, int /*lane*/) const { return {}; }

void RpcClient::Disconnect(const Address& address) {
  for (const auto& [lane, connection] : state_->connections[address.port]) {
    if (connection) connection->FailCalls();
  }
}

Task<absl::Status> RpcClient::Invoke(Address address, const google::protobuf::Message& request,
                                     google::protobuf::Message& response, CallOptions options) {
  std::shared_ptr<Connection>& slot = state_->connections[address.port][options.lane];
  if (!slot || slot->has_failed) slot = OpenConnection(address.port);
  const std::shared_ptr<Connection> connection = slot;
  if (!connection) {
    co_await Sleep(1ms);
    const absl::Status refusal = absl::UnavailableError("connection refused");
    GetNetwork().on_call_end(request, refusal);
    co_return refusal;
  }
  PendingCall call;
  const uint64_t call_id = connection->next_call_id++;
  connection->calls[call_id] = &call;
  const absl::Cleanup unregister = [&] { connection->calls.erase(call_id); };
  SendRequest(
      connection, request,
      [connection, call_id, method = request.GetDescriptor()->name(),
       bytes = request.SerializeAsString(), payload = options.payload] {
        connection->server.process->Spawn(AnswerCall(connection, call_id, method, bytes, payload));
      });
  if (!co_await call.finished.WaitFor(options.timeout))
    call.response = absl::DeadlineExceededError("no response");
  GetNetwork().on_call_end(request, call.response.status());
  CO_RETURN_IF_ERROR(call.response.status());
  STRIPELINE_CHECK(response.ParseFromString(*call.response));
  if (options.response_buffer != nullptr) *options.response_buffer = std::move(call.payload);
  co_return absl::OkStatus();
}

struct RpcServer::State : Listener {};

RpcServer::RpcServer(Executor /*executor*/, TlsContext /*tls*/, bool /*is_low_priority*/)
    : state_(std::make_shared<State>()) {
  state_->process = Timeline::GetInstance().current_process();
}

RpcServer::~RpcServer() = default;

absl::Status RpcServer::MakeParseError(const google::protobuf::Descriptor& type) {
  return absl::InvalidArgumentError(type.name());
}

void RpcServer::RegisterMethod(const google::protobuf::Descriptor& request_type, Method method) {
  state_->methods[request_type.name()] = std::move(method);
}

void RpcServer::AllowStorageNodes(const google::protobuf::Descriptor& /*request_type*/) {}

void RpcServer::AddEventLoops(const std::vector<Executor>& /*executors*/) {}

void RpcServer::AllowAnyThread(const google::protobuf::Descriptor& /*request_type*/) {}

absl::StatusOr<uint16_t> RpcServer::Listen(const Address& address, int /*receive_window_bytes*/) {
  GetNetwork().listeners[address.port] = state_.get();
  state_->process->AddCrashCallback([port = address.port] { GetNetwork().listeners.erase(port); });
  return address.port;
}

struct ThreadedRpcClient::Worker {
  Worker(const Executor& caller, const TlsContext& tls) : executor(caller), client(caller, tls) {}

  Executor executor;
  RpcClient client;
};

ThreadedRpcClient::ThreadedRpcClient(const Executor& executor, const TlsContext& tls,
                                     int /*thread_count*/) {
  workers_.push_back(std::make_unique<Worker>(executor, tls));
}

ThreadedRpcClient::~ThreadedRpcClient() = default;

void ThreadedRpcClient::StartCall(Address address, const google::protobuf::Message& request,
                                  google::protobuf::Message& response, Duration timeout,
                                  Callback on_result) {
  Worker& worker = *workers_.front();
  Spawn(worker.executor, [=, &worker, &request, &response]() -> Task<void> {
    on_result(co_await worker.client.Invoke(address, request, response, {.timeout = timeout}));
  });
}

void ThreadedRpcClient::Preconnect(const Address& /*address*/) {}

void ThreadedRpcClient::Disconnect(const Address& address) {
  Worker& worker = *workers_.front();
  Spawn(worker.executor,
        [&worker, address]() -> Task<void> { co_return worker.client.Disconnect(address); });
}
// NOLINTEND(performance-unnecessary-value-param,readability-convert-member-functions-to-static)

}  // namespace stripeline
