#pragma once

// These functions do nothing. The deterministic simulation links its own definitions, which check
// each decision against the true state of the node.

#include <cstdint>

#include "base/ids.h"

namespace stripeline {

// The leader has abandoned the session of `node` without an answer about its task.
void TraceSessionAbandonment(NodeId node, uint64_t task_id);

// The leader is about to reuse the link capacity of the task's flows from `node`.
void TraceCapacityRelease(NodeId node, uint64_t task_id);

}  // namespace stripeline
