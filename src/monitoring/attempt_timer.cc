#include "monitoring/attempt_timer.h"

#include <algorithm>
#include <array>
#include <iterator>

namespace stripeline {
namespace {

using std::chrono::milliseconds;

// Returns how long the task's request and response took.
Duration GetTransitTime(const TaskTiming& task) {
  if (task.waits.elapsed_ms() == 0) return {};
  return std::max(task.ended_at - task.sent_at - milliseconds(task.waits.elapsed_ms()), {});
}

// Returns the smaller of `max_duration` and `remaining`, and subtracts it from `remaining`.
Duration TakeTime(Duration max_duration, Duration& remaining) {
  const Duration duration = std::clamp(max_duration, {}, remaining);
  remaining -= duration;
  return duration;
}

void KeepLongest(Duration duration, NodeId node, WaitSpan& span) {
  if (duration <= span.duration) return;
  span.duration = duration;
  span.node = node;
}

// Inserts `inserted` at `offset` from the start of the consecutive `spans`, or else at their end.
void InsertSpan(const WaitSpan& inserted, Duration offset, std::vector<WaitSpan>& spans) {
  auto span = spans.begin();
  for (; span != spans.end() && offset >= span->duration; ++span) offset -= span->duration;
  if (span != spans.end() && offset > Duration::zero()) {
    span->duration -= offset;
    span = std::next(spans.insert(span, {span->wait, offset, span->node}));
  }
  spans.insert(span, inserted);
}

}  // namespace

AttemptTimer::AttemptTimer(std::span<const GrantedFlow> flows, TimePoint now)
    : admitted_at_(now), advanced_at_(now), run_started_at_(now) {
  flows_.reserve(flows.size());
  for (const GrantedFlow& granted : flows) {
    flows_.push_back({.flow = granted.flow,
                      .cost = GetFlowCost(granted.flow.bytes, granted.frame_segments),
                      .rate = granted.rate,
                      .first_granted_at = granted.rate > 0 ? now : TimePoint::max()});
  }
}

void AttemptTimer::AdvanceTime(TimePoint now) {
  if (now <= advanced_at_) return;
  const Duration step = now - advanced_at_;
  advanced_at_ = now;
  if (stalled_node_ != kNoNode) stalls_.back().duration += step;
  bool is_held = false;
  double longest_s = 0;
  for (TimedFlow& flow : flows_) {
    const double unsent_bytes = flow.cost.wire_bytes - flow.sent_bytes;
    if (flow.has_ended() || unsent_bytes <= 0) continue;
    is_held |= flow.rate <= 0;
    if (flow.rate <= 0) continue;
    longest_s = std::max(longest_s, std::min(unsent_bytes / flow.rate, ToSeconds(step)));
    flow.sent_bytes =
        std::min(flow.cost.wire_bytes, flow.sent_bytes + (flow.rate * ToSeconds(step)));
  }
  if (!is_held) {
    sending_time_ += FromSeconds(longest_s);
  } else if (stalled_node_ == kNoNode) {
    held_time_ += step;
  }
}

void AttemptTimer::ChangeRates(std::span<const FlowRate> rates, TimePoint now) {
  AdvanceTime(now);
  for (const FlowRate& change : rates) {
    TimedFlow& flow = flows_[change.flow_index];
    flow.rate = change.rate;
    if (change.rate > 0) flow.first_granted_at = std::min(flow.first_granted_at, now);
  }
}

void AttemptTimer::SetStalledNode(NodeId node, TimePoint now) {
  if (node == stalled_node_) return;
  AdvanceTime(now);
  stalled_node_ = node;
  if (node != kNoNode) stalls_.push_back({.started_at = now, .node = node});
}

void AttemptTimer::EndFlow(size_t flow_index, TimePoint now) {
  AdvanceTime(now);
  flows_[flow_index].ended_at = std::min(flows_[flow_index].ended_at, now);
}

void AttemptTimer::EndRun(const PlanResult& result, TimePoint now) {
  for (size_t index = 0; index < flows_.size(); ++index) EndFlow(index, now);
  SetStalledNode(kNoNode, now);
  tasks_ = result.task_timings;
  run_started_at_ = std::clamp(result.started_at, admitted_at_, now);
  run_ended_at_ = now;
}

std::vector<WaitSpan> AttemptTimer::ListSpans(TimePoint now) const {
  const TimePoint run_end = std::min(run_ended_at_, now);
  TimePoint transfer_end = run_started_at_;
  for (const TimedFlow& flow : flows_) {
    transfer_end = std::max(transfer_end, std::min(flow.ended_at, run_end));
  }
  WaitSpan dispatch{.wait = proto::WAIT_CONTROL};
  for (const TaskTiming& task : tasks_) {
    if (!IsFlowEndpoint(task.node)) continue;
    KeepLongest(std::min(task.sent_at, transfer_end) - run_started_at_, task.node, dispatch);
  }
  std::vector<WaitSpan> spans = {{proto::WAIT_COMMIT, run_started_at_ - admitted_at_}, dispatch};
  std::ranges::copy(ListTransferSpans(run_started_at_ + dispatch.duration, transfer_end),
                    std::back_inserter(spans));
  AddVerificationSpans(transfer_end, run_end, spans);
  spans.push_back({proto::WAIT_COMMIT, now - run_end});
  std::erase_if(spans, [](const WaitSpan& span) { return span.duration <= Duration::zero(); });
  return spans;
}

std::vector<AttemptTimer::Stall> AttemptTimer::ListStalls(TimePoint start, TimePoint end) const {
  std::vector<Stall> stalls;
  for (const Stall& stall : stalls_) {
    const TimePoint started_at = std::max(start, stall.started_at);
    const TimePoint ended_at = std::min(end, stall.started_at + stall.duration);
    if (started_at < ended_at) stalls.push_back({started_at, ended_at - started_at, stall.node});
  }
  return stalls;
}

std::vector<WaitSpan> AttemptTimer::ListTransferSpans(TimePoint start, TimePoint end) const {
  WaitSpan lease{.wait = proto::WAIT_LEASE};
  std::array<WaitSpan, 5> delays = {{{proto::WAIT_DISK},
                                     {proto::WAIT_CPU},
                                     {proto::WAIT_NETWORK},
                                     {proto::WAIT_READS},
                                     {proto::WAIT_CONTROL}}};
  for (const TaskTiming& task : tasks_) {
    if (!IsFlowEndpoint(task.node)) continue;
    KeepLongest(milliseconds(task.waits.lease_ms()), task.node, lease);
    KeepLongest(milliseconds(task.waits.disk_ms()), task.node, delays[0]);
    KeepLongest(milliseconds(task.waits.cpu_ms()), task.node, delays[1]);
    KeepLongest(milliseconds(task.waits.network_ms()), task.node, delays[2]);
    KeepLongest(milliseconds(task.waits.reads_ms()), task.node, delays[3]);
    KeepLongest(GetTransitTime(task), task.node, delays[4]);
  }
  Duration duration = end - start;
  const Duration sending_time = TakeTime(sending_time_, duration);
  // A stall counts only as far as it delayed the transfer. The reported lapse includes it.
  std::vector<Stall> stalls = ListStalls(start, end);
  for (Stall& stall : stalls) {
    lease.duration -= stall.duration;
    stall.duration = TakeTime(stall.duration, duration);
  }
  // Flows are held while a lease is missing, so the lease is the cause.
  lease.duration = TakeTime(lease.duration, duration);
  std::vector<WaitSpan> spans = {{proto::WAIT_GRANT, TakeTime(held_time_, duration)},
                                 {proto::WAIT_SENDING, sending_time},
                                 lease};
  // The waits of different nodes overlap, so they can add up to more than the delay.
  Duration reported_time{};
  for (const WaitSpan& delay : delays) reported_time += delay.duration;
  const double scale =
      reported_time > duration ? ToSeconds(duration) / ToSeconds(reported_time) : 1;
  for (WaitSpan& delay : delays) {
    delay.duration = TakeTime(FromSeconds(scale * ToSeconds(delay.duration)), duration);
    spans.push_back(delay);
  }
  spans.push_back({proto::WAIT_UNREPORTED, duration});
  for (const Stall& stall : stalls) {
    InsertSpan({proto::WAIT_LEASE, stall.duration, stall.node}, stall.started_at - start, spans);
  }
  return spans;
}

void AttemptTimer::AddVerificationSpans(TimePoint start, TimePoint end,
                                        std::vector<WaitSpan>& spans) const {
  Duration duration = end - start;
  const auto last_task = std::ranges::max_element(tasks_, {}, &TaskTiming::ended_at);
  const NodeId node = tasks_.empty() ? kNoNode : last_task->node;
  std::vector<Stall> stalls = ListStalls(start, end);
  // Another node may have ended its task before it stalled.
  if (node != kNoNode)
    std::erase_if(stalls, [node](const Stall& stall) { return stall.node != node; });
  Duration stall_time{};
  for (const Stall& stall : stalls) stall_time += TakeTime(stall.duration, duration);
  if (!tasks_.empty()) {
    const TaskTiming& last = *last_task;
    const auto add_rest = [&](proto::AttemptWait wait, Duration reported_time) {
      reported_time -= stall_time;
      for (const WaitSpan& span : spans) {
        if (span.wait == wait && span.node == node) reported_time -= span.duration;
      }
      spans.push_back({wait, TakeTime(reported_time, duration), node});
    };
    add_rest(proto::WAIT_CONTROL, std::max(last.sent_at - start, {}) + GetTransitTime(last));
    add_rest(proto::WAIT_LEASE, milliseconds(last.waits.lease_ms()));
    // An endpoint's flows can catch up after a delay, so its delays need not have cost anything.
    if (!IsFlowEndpoint(node)) add_rest(proto::WAIT_CPU, milliseconds(last.waits.cpu_ms()));
  }
  spans.push_back({proto::WAIT_VERIFY, duration, node});
  for (const Stall& stall : stalls) {
    InsertSpan({proto::WAIT_LEASE, stall.duration, stall.node}, stall.started_at - admitted_at_,
               spans);
  }
}

bool AttemptTimer::IsFlowEndpoint(NodeId node) const {
  // The model reports waits that no node causes.
  return node == kNoNode || std::ranges::any_of(flows_, [node](const TimedFlow& timed) {
           return timed.flow.source == node || timed.flow.destination == node;
         });
}

}  // namespace stripeline
