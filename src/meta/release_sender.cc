#include "meta/release_sender.h"

#include <spdlog/spdlog.h>

#include <utility>
#include <vector>

#include "metadata/recovery.h"
#include "metadata/release_outbox.h"

namespace stripeline {
namespace {

using metadata::Reader;

constexpr Duration kRetryInterval = 1s;

Task<absl::Status> SendReleases(BackgroundWriter& writer, GroupId owner, uint64_t end_sequence) {
  while (true) {
    CO_ASSIGN_OR_RETURN(metadata::ReleasePage page, co_await writer.Read([&](const Reader& state) {
      return metadata::ReadReleasePage(state, owner, end_sequence);
    }));
    if (page.end_sequence == 0) co_return absl::OkStatus();
    CO_RETURN_IF_ERROR((co_await writer.Call(owner, std::exchange(page.request, {}))).status());
    CO_RETURN_IF_ERROR(
        co_await writer.RunStep([owner, page = std::move(page)](metadata::Transaction& state) {
          metadata::ConfirmReleases(state, owner, page);
          return absl::OkStatus();
        }));
  }
}

// The outbox has new work only after this has changed.
using OutboxVersion = std::pair<uint64_t, uint32_t>;
OutboxVersion GetOutboxVersion(const Reader& state) {
  return {metadata::GetReleaseEnd(state), ReadRecoveryNumber(state)};
}

// Returns the version whose releases are now sent.
Task<absl::StatusOr<OutboxVersion>> RunRound(BackgroundWriter& writer) {
  CO_ASSIGN_OR_RETURN(const auto outbox, co_await writer.Read([](const Reader& state) {
    return std::pair(GetOutboxVersion(state), metadata::ListReleaseOwners(state));
  }));
  const auto& [version, owners] = outbox;
  if (owners.empty()) co_return version;
  CO_ASSIGN_OR_RETURN(const TimePoint end_time, co_await writer.BeginWitnessRound());
  co_await SleepUntil(end_time);
  CO_RETURN_IF_ERROR(co_await writer.EndWitnessRound());
  std::vector<Task<absl::Status>> calls;
  calls.reserve(owners.size());
  for (const GroupId owner : owners) calls.push_back(SendReleases(writer, owner, version.first));
  for (const absl::Status& status : co_await WhenAll(std::move(calls))) CO_RETURN_IF_ERROR(status);
  co_return version;
}

}  // namespace

Task<void> SendReleasesForever(BackgroundWriter& writer) {
  OutboxVersion sent_version;
  while (true) {
    co_await writer.WaitUntilDue([&](const Reader& state) {
      return GetOutboxVersion(state) != sent_version && !state.AreDeletesFrozen();
    });
    const absl::StatusOr<OutboxVersion> version = co_await RunRound(writer);
    sent_version = version.value_or(sent_version);
    if (version.ok()) continue;
    spdlog::warn("releases of moved objects are delayed: {}", version.status().ToString());
    co_await Sleep(kRetryInterval);
  }
}

}  // namespace stripeline
