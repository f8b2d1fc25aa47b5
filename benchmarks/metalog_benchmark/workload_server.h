#pragma once

#include "net/role.h"

namespace stripeline {

// Runs a replica, and serves these pages without authentication on its port + 1000:
//   /get/KEY                          a linearizable read
//   /get-in-transaction/KEY           a read inside a transaction that writes nothing
//   /append/KEY/TEXT                  appends TEXT to the value and returns the new value
//   /frozen                           "1" while deletes are frozen, else "0"
//   /commit/CLIENTS/SECONDS/RECORDS   transactions that each insert RECORDS new block records
// Status 503 means "not applied" and 504 "unknown outcome". /commit returns JSON.
Task<absl::Status> RunWorkloadServer(RoleContext& context);

}  // namespace stripeline
