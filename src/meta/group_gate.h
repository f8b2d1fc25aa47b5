#pragma once

#include <memory>
#include <optional>

#include "client/meta_groups.h"
#include "meta/root_link.h"
#include "meta/view_service.h"

namespace stripeline {

struct GroupOptions {
  GroupId group = kRootGroup;
  GroupId group_count = 1;
  MetaGroups* clients = nullptr;  // It must outlive the service.
};

// What a member of one of several groups does before and after it serves a request. Used from the
// store's event loop.
class GroupGate {
 public:
  using Response = absl::StatusOr<proto::MetaResponse>;
  // Serves a request from this member's store alone.
  using ServeFunction = std::function<Task<Response>(proto::MetaRequest, bool is_from_gateway)>;

  GroupGate(ReplicatedStore& store, const GroupOptions& options, ServeFunction serve,
            WriterQueryFunction query_writer);

  bool is_partitioned() const { return options_.group_count > 1 || published_group_count_ > 1; }
  bool IsWriter() const { return store_.GetWriter().value_or(WriterInfo{}).is_local; }
  // Returns nullptr in the root.
  RootLink* root_link() { return root_link_ ? &*root_link_ : nullptr; }

  // Refuses a client's request for another group, and one from a client that lacks a group.
  absl::Status CheckAddressee(const proto::MetaRequest& request) const;
  // Returns an error if this member must not serve, as of its latest state.
  absl::Status CheckReady();

  // Only if is_partitioned.
  Task<Response> Handle(proto::MetaRequest request, bool is_from_gateway);
  // Returns once this group has applied every change that the root made before the call.
  Task<absl::Status> CatchUpWithRoot();

  // Watches the store's identity, stores the slot map, and runs the link to the root.
  Task<void> RunForever();

 private:
  Task<Response> HandleInRoot(proto::MetaRequest request, bool is_from_gateway);
  Task<Response> HandleOutsideRoot(proto::MetaRequest request, bool is_from_gateway);
  Task<absl::Status> AskWriterToCatchUp();
  Task<absl::Status> WaitForGroups();

  ReplicatedStore& store_;
  const GroupOptions options_;
  const ServeFunction serve_;
  const WriterQueryFunction query_writer_;
  std::optional<RootLink> root_link_;
  metalog::CallCoalescer<absl::Status> writer_calls_{[this] { return AskWriterToCatchUp(); }};
  absl::Status store_status_;          // Whether the store fits the configuration.
  GroupId required_group_count_ = 1;   // Of a client.
  GroupId published_group_count_ = 0;  // Of the root's GroupDirectory.
  std::weak_ptr<const KeyValueReader> checked_snapshot_;
  absl::Status snapshot_status_;  // Whether `checked_snapshot_` may be served.
};

}  // namespace stripeline
