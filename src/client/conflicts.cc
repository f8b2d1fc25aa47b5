#include "client/conflicts.h"

#include <boost/asio/this_coro.hpp>

#include "client/meta_groups.h"

namespace stripeline {
namespace {

// The delay before a repetition is random, so that two copies which end each other's intents fall
// out of step. Its range grows by one step with each conflict.
constexpr int64_t kBackoffStepMs = 10;

// An intent may go only once its copy can no longer commit.
Task<absl::Status> EndIntents(MetaGroups& groups, std::string bucket,
                              proto::ObjectConflict conflict) {
  std::vector<Task<absl::StatusOr<proto::AbortWriteResponse>>> aborts;
  for (const std::string& intent_id : conflict.intent_ids()) {
    proto::AbortWriteRequest request;
    request.set_write_id(intent_id);
    aborts.push_back(groups.Call(std::move(request)));
  }
  for (const auto& response : co_await WhenAll(std::move(aborts))) {
    CO_RETURN_IF_ERROR(AddContext(response.status(), "ending a copy of the object"));
  }
  proto::RemoveCopyIntentsRequest request;
  request.set_bucket(bucket);
  request.set_key(conflict.key());
  *request.mutable_intent_ids() = conflict.intent_ids();
  co_return (co_await groups.Call(std::move(request))).status();
}

Task<absl::Status> EndConflict(MetaGroups& groups, const std::string& bucket,
                               const proto::ObjectConflict& conflict) {
  if (!conflict.intent_ids().empty()) co_return co_await EndIntents(groups, bucket, conflict);
  if (conflict.closing_id().empty()) co_return absl::OkStatus();
  co_return co_await ReopenBucket(groups, bucket, conflict.closing_id());
}

Task<ChangeResult> SendUnderIntent(MetaGroups& groups, GroupId destination,
                                   proto::CommitWriteRequest& commit, const ChangeSender& send) {
  proto::SourceVersion& source = *commit.mutable_source();
  source.set_intent_id(WriteId::Generate(destination).ToBytes());
  proto::OpenWriteRequest open;
  open.set_write_id(source.intent_id());
  CO_RETURN_IF_ERROR((co_await groups.Call(std::move(open))).status());

  proto::AddCopyIntentRequest intent;
  intent.set_bucket(source.bucket());
  intent.set_key(source.key());
  intent.set_version(source.version());
  intent.set_intent_id(source.intent_id());
  ChangeResult result = co_await groups.Call(std::move(intent));
  if (result.ok() && result->outcome() == proto::OBJECT_OK) result = co_await send();

  proto::ObjectConflict own_intent;
  own_intent.set_key(source.key());
  own_intent.add_intent_ids(source.intent_id());
  // If this fails, the source's next writer ends the intent.
  Spawn(co_await asio::this_coro::executor,
        [&groups, bucket = source.bucket(), own_intent]() -> Task<void> {
          (co_await EndIntents(groups, bucket, own_intent)).IgnoreError();
        });
  co_return result;
}

}  // namespace

Task<ChangeResult> RepeatAfterConflicts(MetaGroups& groups, const std::string& bucket,
                                        ChangeSender send) {
  const TimePoint deadline = Clock::now() + kDefaultMetaTimeout;
  for (int64_t conflict_count = 0; Clock::now() < deadline; ++conflict_count) {
    ChangeResult result = co_await send();
    if (!result.ok() || result->outcome() != proto::OBJECT_CONFLICT) co_return result;
    CO_RETURN_IF_ERROR(co_await EndConflict(groups, bucket, result->conflict()));
    if (conflict_count == 0) continue;
    co_await Sleep(
        std::chrono::milliseconds(RawId::Generate().high % (conflict_count * kBackoffStepMs)));
  }
  co_return absl::UnavailableError(
      absl::StrCat("concurrent copies or deletions of bucket=", bucket, " kept conflicting"));
}

Task<ChangeResult> CommitWriteInGroup(MetaGroups& groups, GroupId group,
                                      proto::CommitWriteRequest& commit, ChangeSender send) {
  const proto::SourceVersion& source = commit.source();
  if (commit.has_source()) commit.mutable_source()->clear_intent_id();
  if (commit.has_source() && groups.GetKeyGroup(source.bucket(), source.key()) != group) {
    send = [&groups, group, &commit, send_commit = std::move(send)] {
      return SendUnderIntent(groups, group, commit, send_commit);
    };
  }
  return RepeatAfterConflicts(groups, commit.bucket(), std::move(send));
}

}  // namespace stripeline
