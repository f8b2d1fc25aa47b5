#pragma once

#include "metalog/replicated_store.h"
#include "net/role.h"

namespace stripeline {

// Exports the objects and bytes of this metadata group by bucket. Only the writer does, so that the
// sum over all members is the cluster's. `store` must outlive `context.update_metrics`.
void ExportUsageMetrics(RoleContext& context, ReplicatedStore& store);

}  // namespace stripeline
