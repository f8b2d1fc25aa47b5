#include "meta/repeated_commits.h"

#include "coding/checksum.h"
#include "metadata/objects.h"
#include "metadata/state_machine.h"

namespace stripeline {
namespace {

constexpr Duration kEntryTimeout = 1min;

// Returns the checksum of the object or part that the commit `envelope` would replace.
uint32_t ComputeTargetChecksum(const KeyValueReader& state, const proto::MetaRequest& envelope) {
  const auto commit = metadata::ParseRequestBody<proto::CommitWriteRequest>(envelope);
  if (!commit.ok()) return 0;
  if (!commit->upload_id().empty()) {
    const std::string key =
        metadata::MakeKey(metadata::Table::kPart, commit->upload_id(), commit->part_number());
    return ComputeCrc32c(state.Get(key).value_or(""));
  }
  const auto object =
      metadata::FindObject(metadata::Reader(state), commit->bucket(), commit->key());
  return ComputeCrc32c(object ? object->SerializeAsString() : "");
}

}  // namespace

absl::Status RepeatedCommitTable::CheckRequest(const KeyValueReader& state,
                                               const proto::MetaRequest& request) const {
  const auto entry = entries_.find(request.request_id());
  if (entry == entries_.end() ||
      entry->second.target_checksum == ComputeTargetChecksum(state, request)) {
    return absl::OkStatus();
  }
  return absl::AbortedError("another write has changed the key while this one waited for a node");
}

absl::Status RepeatedCommitTable::RecordResult(const KeyValueReader& state,
                                               const proto::MetaRequest& request,
                                               const absl::Status& status) {
  if (request.has_known_mark() || !metadata::IsMethod<proto::CommitWriteRequest>(request)) {
    return status;
  }
  if (status.ok()) entries_.erase(request.request_id());
  if (!absl::IsAborted(status)) return status;
  const TimePoint now = Clock::now();
  absl::erase_if(entries_,
                 [&](const auto& entry) { return now - entry.second.time > kEntryTimeout; });
  if (!entries_.contains(request.request_id())) {
    entries_[request.request_id()] = {.target_checksum = ComputeTargetChecksum(state, request),
                                      .time = now};
  }
  return absl::UnavailableError(status.message());
}

}  // namespace stripeline
