#pragma once

// Orders the stripes and the replicated blocks that hold deleted bytes by their gain, and by the
// time of their first delete, so that compaction reads only what is due. A writer of version 0.2.1
// would not maintain it, so MigrateCompactionIndex builds it once the cluster version is 3.

#include <string>
#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Return the entries of a record. An empty record has none.
std::vector<std::string> ListCompactionKeys(const proto::BlockRecord& block);
std::vector<std::string> ListCompactionKeys(const proto::StripeRecord& stripe);

// Replaces the entries `before` by `after`.
void UpdateCompactionIndex(Transaction& state, const std::vector<std::string>& before,
                           const std::vector<std::string>& after);

bool HasCompactionIndex(const Reader& state);

// Returns whether MigrateCompactionIndex has work to do.
bool IsCompactionIndexMigrationDue(const Reader& state);

}  // namespace stripeline::metadata
