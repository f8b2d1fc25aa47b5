#include "metalog/state_comparison.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "coding/checksum.h"

namespace stripeline::metalog {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kDigestCallTimeout = 5s;
// Bounds one use of the pool, which a stopping process waits for.
constexpr uint64_t kScanBytesPerStep = 8 * kMiB;

// Extends `crc32c` by the records from `begin` on. Returns where to continue, if anywhere.
std::optional<std::string> ExtendDigest(const KeyValueReader& state, const std::string& begin,
                                        uint32_t& crc32c) {
  std::optional<std::string> next_key;
  uint64_t scanned_bytes = 0;
  state.Scan(begin, "", [&](std::string_view key, std::string_view value) {
    if (scanned_bytes >= kScanBytesPerStep) {
      next_key = key;
      return false;
    }
    for (const std::string_view part : {key, value}) {
      crc32c = ExtendCrc32c(ExtendCrc32c(crc32c, EncodeIndex(part.size())), part);
      scanned_bytes += part.size();
    }
    return true;
  });
  return next_key;
}

// Returns the digest that three voters report for `position`.
std::optional<uint32_t> FindMajorityDigest(const std::vector<pb::StateDigest>& digests,
                                           const pb::Position& position) {
  std::map<uint32_t, int> voter_counts;
  for (const pb::StateDigest& digest : digests) {
    if (digest.is_voter() && IsSamePosition(digest.position(), position) &&
        ++voter_counts[digest.crc32c()] == kCommitQuorum) {
      return digest.crc32c();
    }
  }
  return std::nullopt;
}

}  // namespace

StateComparison::StateComparison(Environment& environment, const TlsContext& tls, RpcServer& server)
    : environment_(environment), client_(environment.executor, tls) {
  digest_.set_is_voter(environment.self.is_voter);
  server.Register<pb::StateDigestRequest>(
      [this](pb::StateDigestRequest /*request*/) -> Task<absl::StatusOr<pb::StateDigest>> {
        digest_.set_is_state_verified(environment_.replica.database()->is_state_verified());
        co_return digest_;
      });
}

Task<void> StateComparison::Run() {
  while (true) {
    co_await Sleep(kPollInterval);
    std::optional<PositionedSnapshot> start = environment_.replica.TakeGenerationStart();
    if (!start.has_value()) continue;
    const std::shared_ptr<Database> database = environment_.replica.database();
    const absl::Status status = co_await CompareState(database, *std::move(start));
    co_await environment_.FailIfDamaged(database, status);
  }
}

Task<absl::Status> StateComparison::CompareState(std::shared_ptr<Database> database,
                                                 PositionedSnapshot start) {
  if (database->is_state_verified() &&
      std::ranges::all_of(co_await CollectDigests(), &pb::StateDigest::is_state_verified)) {
    co_return absl::OkStatus();
  }
  // At a corrupt table the scan would end the process, again after each restart.
  CO_RETURN_IF_ERROR(co_await environment_.pool.Run([&] { return database->VerifyChecksums(); }));
  CO_ASSIGN_OR_RETURN(const uint32_t crc32c, co_await ComputeDigest(std::move(start.snapshot)));
  *digest_.mutable_position() = start.position;
  digest_.set_crc32c(crc32c);
  while (!database->is_state_verified() && database == environment_.replica.database()) {
    CO_RETURN_IF_ERROR(CheckGenerationIsCurrent());
    const auto expected = FindMajorityDigest(co_await CollectDigests(), start.position);
    if (!expected.has_value()) {
      co_await Sleep(kPollInterval);
    } else if (*expected == crc32c) {
      database->MarkStateVerified();
      spdlog::info("the state equals that of three voters at {}", FormatPosition(start.position));
    } else {
      co_return absl::DataLossError(absl::StrFormat(
          "the state differs from that of three voters: position=%s crc32c=%d expected_crc32c=%d",
          FormatPosition(start.position), crc32c, *expected));
    }
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<uint32_t>> StateComparison::ComputeDigest(ReadSnapshot snapshot) {
  uint32_t crc32c = 0;
  for (std::optional<std::string> next_key = ""; next_key.has_value();) {
    CO_RETURN_IF_ERROR(CheckGenerationIsCurrent());
    const std::string begin = *std::move(next_key);
    next_key =
        co_await environment_.pool.Run([&] { return ExtendDigest(*snapshot, begin, crc32c); });
  }
  co_return crc32c;
}

Task<std::vector<pb::StateDigest>> StateComparison::CollectDigests() {
  const pb::StateDigestRequest request;
  std::vector<Task<absl::StatusOr<pb::StateDigest>>> calls;
  calls.reserve(environment_.config.metas.size());
  for (const ProcessConfig& meta : environment_.config.metas) {
    calls.push_back(
        client_.Call<pb::StateDigest>(meta.address, request, {.timeout = kDigestCallTimeout}));
  }
  const auto answers = co_await WhenAll(std::move(calls));
  std::vector<pb::StateDigest> digests;
  for (const absl::StatusOr<pb::StateDigest>& answer : answers) {
    if (answer.ok()) digests.push_back(*answer);
  }
  co_return digests;
}

absl::Status StateComparison::CheckGenerationIsCurrent() const {
  return environment_.replica.has_generation_start()
             ? absl::AbortedError("a later generation has started")
             : absl::OkStatus();
}

}  // namespace stripeline::metalog
