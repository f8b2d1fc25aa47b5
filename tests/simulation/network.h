#pragma once

#include <map>
#include <memory>
#include <string>

#include "net/rpc.h"
#include "tests/simulation/process.h"

namespace stripeline::simulation {

// The probabilities that apply to each message.
struct NetworkFaults {
  double loss = 0;         // The connection breaks. Earlier messages may still arrive.
  double duplication = 0;  // A request arrives again, on another connection.
  double long_delay = 0;   // Seconds instead of milliseconds. Other connections overtake it.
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
  // Runs in the caller.
  std::function<void(const google::protobuf::Message& request, const absl::Status&)> on_call_end;
};

Network& GetNetwork();

}  // namespace stripeline::simulation
