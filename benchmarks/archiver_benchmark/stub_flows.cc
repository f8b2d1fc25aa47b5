#include "benchmarks/archiver_benchmark/stub_flows.h"

#include <algorithm>
#include <vector>

namespace stripeline::benchmarks {

void StubFlows::Flow::SetRate(double new_rate) {
  const TimePoint now = Clock::now();
  remaining_bytes -= std::exchange(rate, new_rate) * ToSeconds(now - updated_at);
  updated_at = now;
  rate_changed->NotifyAll();
}

TimePoint StubFlows::Flow::GetEndTime() const {
  if (remaining_bytes <= 0) return updated_at;
  return rate > 0 ? updated_at + FromSeconds(remaining_bytes / rate) : TimePoint::max();
}

Task<void> StubFlows::Send(const proto::RunTaskRequest& request) {
  Condition rate_changed;
  std::vector<Flow> flows;
  for (const proto::TaskStep& step : request.task().steps()) {
    for (const proto::StepOutput& output : step.outputs()) {
      if (!output.has_flow()) continue;
      const uint64_t bytes = output.flow().row_count() * output.flow().row_length();
      flows.push_back({.index = output.flow().index(),
                       .remaining_bytes = static_cast<double>(bytes),
                       .rate_changed = &rate_changed});
    }
  }
  for (Flow& flow : flows) flows_[{request.task_id(), flow.index}] = &flow;
  ApplyGrants(request.task_id(), request.grants());
  TimePoint end_time;
  do {
    end_time = {};
    for (const Flow& flow : flows) end_time = std::max(end_time, flow.GetEndTime());
  } while (co_await rate_changed.WaitUntil(end_time));
  for (const Flow& flow : flows) flows_.erase({request.task_id(), flow.index});
}

void StubFlows::SetRates(const proto::SetRatesRequest& request) {
  for (const auto& task : request.tasks()) ApplyGrants(task.task_id(), task.grants());
}

void StubFlows::ApplyGrants(uint64_t task_id,
                            const google::protobuf::RepeatedPtrField<proto::FlowGrant>& grants) {
  for (const proto::FlowGrant& grant : grants) {
    const auto flow = flows_.find({task_id, grant.flow_index()});
    if (flow != flows_.end()) flow->second->SetRate(static_cast<double>(grant.wire_bytes_per_s()));
  }
}

}  // namespace stripeline::benchmarks
