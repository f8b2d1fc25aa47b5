#pragma once

// The metadata state machine: deterministic, free of I/O, and the same in `meta`, in unit tests
// and in the deterministic simulation.

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "metadata/key_value.h"
#include "metadata/methods.h"
#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns nullopt for an unknown method.
std::optional<MetaMethodKind> FindMethodKind(std::string_view method);

// Answers a kQuery or kScan request and returns the serialized response.
absl::StatusOr<std::string> RunQuery(const KeyValueReader& store, const proto::MetaRequest& request,
                                     const LookupObserver* observer = nullptr);

// Runs a kTransaction or kRecorded request and returns the serialized response. After an error
// the caller must discard what was written to `store`.
absl::StatusOr<std::string> RunTransaction(KeyValueTransaction& store,
                                           const Environment& environment,
                                           const proto::MetaRequest& request);

// Whether a request with ROOT_COPY_UNCHECKED had no effect, and must run again once the group has
// caught up with the root.
bool IsStaleRootCopyError(const absl::Status& status);

// Returns the ClusterRecord with the fields that only a view has.
proto::ClusterRecord ReadClusterStatus(const KeyValueReader& store);

// Returns FailedPrecondition if `store` was written in a later format than this build's.
absl::Status CheckFormatVersion(const KeyValueReader& store);

// Returns the durable part of the cluster view: everything but `statuses` and `writer_name`.
proto::ClusterView ReadClusterView(const KeyValueReader& store, uint64_t known_topology_version);

template <typename Request>
absl::StatusOr<Request> ParseRequestBody(const proto::MetaRequest& envelope) {
  Request request;
  if (!request.ParseFromString(envelope.body())) {
    return absl::InvalidArgumentError(
        absl::StrCat("malformed request body of ", envelope.body().size(), " bytes"));
  }
  return request;
}

template <typename Request>
bool IsMethod(const proto::MetaRequest& request) {
  return request.method() == Request::descriptor()->name();
}

}  // namespace stripeline::metadata
