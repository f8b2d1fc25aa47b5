#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "net/async.h"
#include "proto/node.pb.h"

namespace stripeline::benchmarks {

// The outgoing flows of the stubs in one process. A flow transfers nothing, but lasts as long as
// its bytes take at its granted rates.
class StubFlows {
 public:
  // Returns when every flow of the task has ended.
  Task<void> Send(const proto::RunTaskRequest& request);
  void SetRates(const proto::SetRatesRequest& request);

 private:
  struct Flow {
    void SetRate(double new_rate);
    TimePoint GetEndTime() const;

    uint32_t index = 0;
    double remaining_bytes = 0;
    double rate = 0;
    TimePoint updated_at = Clock::now();
    Condition* rate_changed = nullptr;
  };

  void ApplyGrants(uint64_t task_id,
                   const google::protobuf::RepeatedPtrField<proto::FlowGrant>& grants);

  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, Flow*> flows_;  // By task ID and flow index.
};

}  // namespace stripeline::benchmarks
