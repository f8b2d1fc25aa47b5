#pragma once

#include <google/protobuf/message.h>

#include <atomic>
#include <functional>
#include <memory>

#include "base/clock.h"
#include "base/ids.h"
#include "base/status.h"
#include "config/cluster_config.h"
#include "metadata/methods.h"
#include "net/task.h"
#include "net/tls.h"

namespace stripeline {

// Long enough to span a failover of the metadata writer.
inline constexpr Duration kDefaultMetaTimeout = 15s;

class KnownMark;

// Calls one group of the metadata service (proto/meta.proto); client/meta_groups.h chooses it:
//
//   CO_ASSIGN_OR_RETURN(proto::LookupObjectResponse found, co_await meta.Call(request));
//
// Transactions go to the writer and queries are spread over the other members. A member that is
// slow to answer is bypassed by sending the same request to another, and gets no more queries until
// it answers again. Retries are safe: a call takes effect at most once.
//
// Used from one event loop. It must outlive its pending calls.
class MetaClient {
 public:
  MetaClient(const Executor& executor, TlsContext tls, const ClusterConfig& config,
             GroupId group = kRootGroup);

  // Returns the response, or the error with which `meta` refused the request. Retries until
  // `timeout` and then returns DeadlineExceeded, after which a transaction may still take effect.
  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> Call(Request request,
                                                     Duration timeout = kDefaultMetaTimeout) {
    MetaResponseOf<Request> response;
    CO_RETURN_IF_ERROR(co_await Invoke(request, response, MetaMethod<Request>::kKind, timeout));
    co_return response;
  }

  // The untyped form of Call. `request` and `response` must outlive it.
  Task<absl::Status> Invoke(const google::protobuf::Message& request,
                            google::protobuf::Message& response, MetaMethodKind kind,
                            Duration timeout);

  // Calls a paged method and passes each page to `visit`, which returns void or a
  // Task<absl::Status>.
  template <typename Request, typename Visitor>
  Task<absl::Status> VisitPages(Request request, Visitor visit,
                                Duration timeout = kDefaultMetaTimeout) {
    do {
      CO_ASSIGN_OR_RETURN(auto page, co_await Call(request, timeout));
      request.set_page_token(page.next_page_token());
      if constexpr (std::is_void_v<decltype(visit(page))>) {
        visit(page);
      } else {
        CO_RETURN_IF_ERROR(co_await visit(page));
      }
    } while (!request.page_token().empty());
    co_return absl::OkStatus();
  }

  // Calls a method that has `is_paged`, and returns its pages as one response.
  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> JoinPages(Request request,
                                                          Duration timeout = kDefaultMetaTimeout) {
    request.set_is_paged(true);
    MetaResponseOf<Request> response;
    const auto add_page = [&](const auto& page) { response.MergeFrom(page); };
    CO_RETURN_IF_ERROR(co_await VisitPages(std::move(request), add_page, timeout));
    response.clear_next_page_token();
    co_return response;
  }

  GroupId group() const { return group_; }
  // The root then refuses this client if it has published a group that the configuration lacks.
  void RequireAllGroups() { needs_all_groups_ = true; }
  // For a process that learns of groups. Requests carry the count.
  void ShareGroupCount(std::shared_ptr<const std::atomic<GroupId>> group_count) {
    group_count_ = std::move(group_count);
  }

  // The latest log entry that the writer has reported. Each call to the writer carries it, so that
  // metadata that has gone back in time freezes deletes (metadata/history.h).
  proto::HistoryMark known_mark() const;
  // Uses one mark with `other`, which may run on another thread, so that the periodic calls of
  // either cover the writes of both. Call it before this client's first call.
  void ShareKnownMark(const MetaClient& other) { set_shared_mark(other.shared_mark()); }
  const std::shared_ptr<KnownMark>& shared_mark() const;
  void set_shared_mark(std::shared_ptr<KnownMark> mark);
  // Continues from the `mark` of an earlier process. `on_lost` runs when a mark proves to be lost.
  void ResumeFromMark(proto::HistoryMark mark, std::function<void()> on_lost);

 private:
  class Router;

  GroupId group_;
  std::shared_ptr<const std::atomic<GroupId>> group_count_;
  bool needs_all_groups_ = false;
  std::shared_ptr<Router> router_;
  std::function<void()> on_mark_lost_ = [] {};
};

}  // namespace stripeline
