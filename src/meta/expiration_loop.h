#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "net/task.h"
#include "proto/lifecycle.pb.h"

namespace stripeline {

struct ExpirationHooks {
  std::function<bool()> is_writer;
  std::function<bool()> may_run;
  // Returns the serialized response.
  std::function<Task<absl::StatusOr<std::string>>(const proto::ExpireRecordsRequest&)> run_step;
};

// Runs ExpireRecords every second, and one step after another while there is work. Each step has a
// dry run and waits for its commit, so customers' transactions go first. Never returns.
Task<void> RunExpirationLoop(ExpirationHooks hooks);

}  // namespace stripeline
