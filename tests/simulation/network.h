#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "base/status.h"
#include "tests/simulation/process.h"

namespace stripeline::simulation {

// The probabilities that apply to each message.
struct NetworkFaults {
  double loss = 0;
  double duplication = 0;
  double long_delay = 0;  // Seconds instead of milliseconds, which also reorders.
};

// Carries calls between processes.
class Network {
 public:
  explicit Network(Timeline& timeline) : timeline_(timeline) {}

  void SetFaults(const NetworkFaults& faults) { faults_ = faults; }

  // Runs `deliver` in `receiver` never, once or twice.
  void Send(Process& sender, Process& receiver, const std::function<void()>& deliver) {
    if (timeline_.now() < sender.cannot_send_until ||
        timeline_.now() < receiver.cannot_receive_until || timeline_.DrawChance(faults_.loss)) {
      return;
    }
    for (int count = timeline_.DrawChance(faults_.duplication) ? 2 : 1; count > 0; --count) {
      const Duration max_delay = timeline_.DrawChance(faults_.long_delay) ? 4000ms : 5ms;
      timeline_.Schedule(timeline_.DrawDuration(100us, max_delay), deliver, &receiver);
    }
  }

  // Runs `handler`, which returns a Coroutine<absl::StatusOr<Response>>, in `server`. After
  // DeadlineExceeded it may have run, or may still run.
  template <typename Handler>
  std::invoke_result_t<Handler> Call(Process& client, Process& server, Duration timeout,
                                     Handler handler) {
    if (!server.is_up()) {
      co_await client.Sleep(1ms);
      co_return absl::UnavailableError("connection refused");
    }
    const auto call = std::make_shared<PendingCall<Handler>>(client, std::move(handler));
    Send(client, server, [this, call, &server] { server.Spawn(Serve(call, server)); });
    co_await call->answered.WaitFor(timeout);
    if (!call->result) co_return absl::DeadlineExceededError("no answer");
    co_return *call->result;
  }

 private:
  template <typename Handler>
  struct PendingCall {
    using Result = decltype(std::declval<Handler>()().await_resume());

    PendingCall(Process& caller, Handler function)
        : client(caller),
          client_crash_count(caller.crash_count()),
          handler(std::move(function)),
          answered(caller) {}

    Process& client;
    uint64_t client_crash_count;
    Handler handler;
    std::optional<Result> result;
    Signal answered;
  };

  template <typename Handler>
  Coroutine<> Serve(std::shared_ptr<PendingCall<Handler>> call, Process& server) {
    auto result = co_await call->handler();
    if (call->client.crash_count() != call->client_crash_count) co_return;
    Send(server, call->client, [call, result = std::move(result)] {
      if (!call->result) call->result = result;
      call->answered.NotifyAll();
    });
  }

  Timeline& timeline_;
  NetworkFaults faults_;
};

}  // namespace stripeline::simulation
