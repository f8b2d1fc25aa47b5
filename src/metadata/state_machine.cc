#include "metadata/state_machine.h"

#include <absl/container/flat_hash_map.h>

#include "base/version.h"
#include "metadata/groups.h"
#include "metadata/handlers.h"
#include "metadata/ownership.h"
#include "metadata/policy.h"

namespace stripeline::metadata {
namespace {

template <typename State>
using Handler = absl::StatusOr<std::string> (*)(State, const proto::MetaRequest&);

struct Method {
  MetaMethodKind kind = MetaMethodKind::kSoftState;
  Handler<const Reader&> query = nullptr;
  Handler<Transaction&> transaction = nullptr;
};

// PublishWrite checks the signer of a write, which may be one of a group and has copies to release.
template <typename Request>
constexpr bool kNeedsSignerCheck = !std::is_same_v<Request, proto::CommitWriteRequest> &&
                                   requires(Request request) { request.signer_access_key(); };

template <typename Request, auto Function>
Method DefineMethod() {
  constexpr MetaMethodKind kKind = MetaMethod<Request>::kKind;
  const Handler<StateAccess<kKind>> handler =
      [](StateAccess<kKind> state,
         const proto::MetaRequest& envelope) -> absl::StatusOr<std::string> {
    ASSIGN_OR_RETURN(const Request request, ParseRequestBody<Request>(envelope));
    if (envelope.is_partitioned()) RETURN_IF_ERROR(CheckIdOwnership(envelope.group_id(), request));
    if constexpr (KeyRequest<Request>) {
      // The answer is recorded, so a late duplicate has no effect even if the slot returns.
      if (!OwnsKeys(state, request)) {
        MetaResponseOf<Request> redirect;
        redirect.set_outcome(proto::OBJECT_MOVED);
        return redirect.SerializeAsString();
      }
    }
    if constexpr (kNeedsSignerCheck<Request>) {
      if (const auto outcome = CheckSigner(state, request.signer_access_key());
          outcome != proto::OBJECT_OK) {
        MetaResponseOf<Request> refusal;
        refusal.set_outcome(outcome);
        return refusal.SerializeAsString();
      }
    }
    ASSIGN_OR_RETURN(const auto response, Function(state, request));
    return response.SerializeAsString();
  };
  if constexpr (IsReadOnly(kKind)) {
    return {.kind = kKind, .query = handler};
  } else {
    return {.kind = kKind, .transaction = handler};
  }
}

const Method* FindMethod(std::string_view name) {
#define STRIPELINE_STATE_METHOD(name, response, kind) \
  {#name "Request", DefineMethod<proto::name##Request, name>()},
#define STRIPELINE_SOFT_STATE_METHOD(name, response, kind) \
  {#name "Request", Method{MetaMethodKind::kind}},
  static const auto* const kMethods = new absl::flat_hash_map<std::string, Method>{
      STRIPELINE_META_STATE_METHODS(STRIPELINE_STATE_METHOD)
          STRIPELINE_META_SOFT_STATE_METHODS(STRIPELINE_SOFT_STATE_METHOD)};
#undef STRIPELINE_STATE_METHOD
#undef STRIPELINE_SOFT_STATE_METHOD
  const auto entry = kMethods->find(ToAbsl(name));
  return entry == kMethods->end() ? nullptr : &entry->second;
}

constexpr const char* kStaleRootCopyMessage = "the copy of the root's tables may be stale";

// Returns an error if the handler's result cannot be used. See Reader::RequireCurrentRoot.
absl::Status CheckRootNeed(const Reader& state, const proto::MetaRequest& request) {
  if (request.root_copy() == proto::ROOT_COPY_CURRENT || state.root_need() == RootNeed::kNone) {
    return absl::OkStatus();
  }
  if (request.root_copy() == proto::ROOT_COPY_UNCHECKED)
    return absl::AbortedError(kStaleRootCopyMessage);
  if (state.root_need() == RootNeed::kPreferred) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat(request.method(), " needs the root, which does not answer"));
}

// The time cursors lie in the future only after cluster time has gone back. Without this they would
// refuse every request, and defer every expiry, until it has caught up.
void RewindFutureCursors(Transaction& state) {
  constexpr Duration kMaxRequestAge = 1min;
  proto::CursorRecord& cursors = state.GetCursors();
  if (cursors.request_horizon_unix_ms() > state.now_unix_ms()) {
    cursors.set_request_horizon_unix_ms(state.now_unix_ms() - ToMilliseconds(kMaxRequestAge));
  }
  if (cursors.first_expiry_unix_ms() > state.now_unix_ms()) {
    cursors.set_first_expiry_unix_ms(state.now_unix_ms());
  }
}

// Refuses a request whose earlier execution might have been forgotten.
absl::Status CheckIssueTime(Transaction& state, const proto::MetaRequest& request) {
  RewindFutureCursors(state);
  const int64_t horizon_unix_ms = state.GetCursors().request_horizon_unix_ms();
  if (request.issued_at_unix_ms() >= horizon_unix_ms) return absl::OkStatus();
  return absl::OutOfRangeError(
      absl::StrCat("issued_at_unix_ms=", request.issued_at_unix_ms(),
                   " is before request_horizon_unix_ms=", horizon_unix_ms));
}

absl::StatusOr<std::string> RunMethod(Transaction& state, const Method& method,
                                      const proto::MetaRequest& request) {
  RETURN_IF_ERROR(CheckId("request_id", request.request_id()));
  RETURN_IF_ERROR(CheckIssueTime(state, request));
  if (method.kind != MetaMethodKind::kRecorded) return method.transaction(state, request);

  std::string result_key =
      MakeKey(Table::kResult, request.issued_at_unix_ms(), request.request_id());
  if (std::optional<std::string> result = state.store().Get(result_key)) return *std::move(result);
  ASSIGN_OR_RETURN(std::string result, method.transaction(state, request));
  state.PutBytes(std::move(result_key), result);
  return result;
}

}  // namespace

std::optional<MetaMethodKind> FindMethodKind(std::string_view method) {
  const Method* found = FindMethod(method);
  if (found == nullptr) return std::nullopt;
  return found->kind;
}

absl::StatusOr<std::string> RunQuery(const KeyValueReader& store, const proto::MetaRequest& request,
                                     const LookupObserver* observer) {
  const Method* method = FindMethod(request.method());
  STRIPELINE_CHECK(method != nullptr && method->query != nullptr);
  const Reader state(store, observer);
  absl::StatusOr<std::string> result = method->query(state, request);
  RETURN_IF_ERROR(CheckRootNeed(state, request));
  if (!result.ok()) return AddContext(result.status(), request.method());
  return result;
}

absl::StatusOr<std::string> RunTransaction(KeyValueTransaction& store,
                                           const Environment& environment,
                                           const proto::MetaRequest& request) {
  const Method* method = FindMethod(request.method());
  STRIPELINE_CHECK(method != nullptr && method->transaction != nullptr);
  Transaction state(store, environment, request.request_id());
  state.set_partitioned(request.is_partitioned() || !state.OwnsAllSlots());
  state.set_root_unreachable(request.root_copy() == proto::ROOT_COPY_UNREACHABLE);
  absl::StatusOr<std::string> result = RunMethod(state, *method, request);
  RETURN_IF_ERROR(CheckRootNeed(state, request));
  if (!result.ok()) return AddContext(result.status(), request.method());
  state.Finish();
  return result;
}

bool IsStaleRootCopyError(const absl::Status& status) {
  return absl::IsAborted(status) && status.message() == kStaleRootCopyMessage;
}

absl::Status CheckFormatVersion(const KeyValueReader& store) {
  const auto cluster = Reader(store).GetOrDefault<proto::ClusterRecord>(kClusterKey);
  if (cluster.format_version() <= kProtocolVersion) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("the metadata has format_version=", cluster.format_version(),
                   ", but this build reads at most ", kProtocolVersion));
}

proto::ClusterRecord ReadClusterStatus(const KeyValueReader& store) {
  const Reader state(store);
  auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  if (const std::optional<std::string> freeze_id = store.Get(kDeletesFrozenKey)) {
    cluster.set_deletes_frozen(true);
    cluster.set_delete_freeze_id(*freeze_id);
  }
  cluster.set_is_policy_suspended(IsPolicySuspended(state));
  cluster.set_are_object_acls_suspended(AreObjectAclsSuspended(state));
  return cluster;
}

proto::ClusterView ReadClusterView(const KeyValueReader& store, uint64_t known_topology_version) {
  const Reader state(store);
  proto::ClusterView view;
  *view.mutable_cluster() = ReadClusterStatus(store);
  *view.mutable_archiver() = state.GetOrDefault<proto::LeaseRecord>(kLeaseKey);
  *view.mutable_space() = state.GetSpace();
  AddGroupSpace(state, *view.mutable_space());
  if (view.cluster().topology_version() == known_topology_version) return view;
  for (auto& rack : state.List<proto::RackRecord>(MakeKey(Table::kRack))) {
    *view.add_racks() = std::move(rack);
  }
  for (auto& node : state.List<proto::NodeRecord>(MakeKey(Table::kNode))) {
    AddImplicitDisk(node);
    *view.add_nodes() = std::move(node);
  }
  return view;
}

}  // namespace stripeline::metadata
