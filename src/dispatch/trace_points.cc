#include "dispatch/trace_points.h"

namespace stripeline {

void TraceSessionAbandonment(NodeId /*node*/, uint64_t /*task_id*/) {}

void TraceCapacityRelease(NodeId /*node*/, uint64_t /*task_id*/) {}

}  // namespace stripeline
