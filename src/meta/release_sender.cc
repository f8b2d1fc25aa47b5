#include "meta/release_sender.h"

#include <spdlog/spdlog.h>

#include <utility>
#include <vector>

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
    if (page.sequences.empty()) co_return absl::OkStatus();
    CO_RETURN_IF_ERROR((co_await writer.Call(owner, std::move(page.request))).status());
    CO_RETURN_IF_ERROR(co_await writer.RunStep(
        [owner, sequences = std::move(page.sequences)](metadata::Transaction& state) {
          metadata::RemoveReleases(state, owner, sequences);
          return absl::OkStatus();
        }));
  }
}

// Returns the sequence number before which the outbox is now empty.
Task<absl::StatusOr<uint64_t>> RunRound(BackgroundWriter& writer) {
  CO_ASSIGN_OR_RETURN(const auto outbox, co_await writer.Read([](const Reader& state) {
    return std::pair(metadata::GetReleaseEnd(state), metadata::ListReleaseOwners(state));
  }));
  const auto& [end_sequence, owners] = outbox;
  if (owners.empty()) co_return end_sequence;
  CO_ASSIGN_OR_RETURN(const TimePoint end_time, co_await writer.BeginWitnessRound());
  co_await SleepUntil(end_time);
  CO_RETURN_IF_ERROR(co_await writer.EndWitnessRound());
  std::vector<Task<absl::Status>> calls;
  calls.reserve(owners.size());
  for (const GroupId owner : owners) calls.push_back(SendReleases(writer, owner, end_sequence));
  for (const absl::Status& status : co_await WhenAll(std::move(calls))) CO_RETURN_IF_ERROR(status);
  co_return end_sequence;
}

}  // namespace

Task<void> SendReleasesForever(BackgroundWriter& writer) {
  uint64_t sent_sequence = 0;
  while (true) {
    co_await writer.WaitUntilDue([&](const Reader& state) {
      return metadata::GetReleaseEnd(state) != sent_sequence && !state.AreDeletesFrozen();
    });
    const absl::StatusOr<uint64_t> end_sequence = co_await RunRound(writer);
    sent_sequence = end_sequence.value_or(sent_sequence);
    if (end_sequence.ok()) continue;
    spdlog::warn("releases of moved objects are delayed: {}", end_sequence.status().ToString());
    co_await Sleep(kRetryInterval);
  }
}

}  // namespace stripeline
