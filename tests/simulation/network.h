#pragma once

#include <map>
#include <memory>
#include <string>

#include "net/rpc.h"
#include "tests/simulation/process.h"

namespace stripeline::simulation {

// The probabilities that apply to each message.
struct NetworkFaults {
  double loss = 0;        // The connection breaks. Earlier messages may still arrive.
  double long_delay = 0;  // Seconds instead of milliseconds. Other connections overtake it.
};

// A listening RpcServer.
struct Listener {
  Process* process = nullptr;
  std::map<std::string, std::function<Task<absl::StatusOr<std::string>>(std::string, ServerCall&)>>
      methods;
};

struct Network {
  NetworkFaults faults;
  std::map<uint16_t, Listener*> listeners;  // By port. All processes have the same host.
  // Runs for each successful call.
  std::function<void(const std::string& method)> on_response;
};

Network& GetNetwork();

}  // namespace stripeline::simulation
