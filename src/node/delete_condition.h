#pragma once

#include <cstdint>

#include "net/async.h"
#include "node/node_context.h"
#include "proto/records.pb.h"

namespace stripeline {

enum class DeleteDecision : uint8_t {
  kDelete,
  kKeep,     // The file may hold data whose commit the metadata has lost.
  kUnknown,  // The file may be on a disk that cannot be read now.
};

// Decides whether the file of a tombstoned copy satisfies `condition`.
Task<DeleteDecision> EvaluateDeleteCondition(NodeContext& context, IoClass io_class, CopyId copy_id,
                                             proto::DeleteCondition condition);

}  // namespace stripeline
