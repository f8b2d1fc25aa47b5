#include "maintenance/compaction_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "client/meta_listings.h"
#include "maintenance/verification.h"
#include "metadata/copy_messages.h"
#include "planning/plan_flows.h"

namespace stripeline {
namespace {

constexpr size_t kNodesPerAttempt = 6;
constexpr Duration kGrantTimeout = 10min;
constexpr size_t kReportBytes = 80;
// The source is read, and the new copy written and read back, in the disk share of archival.
constexpr int kShorteningTimeoutFactor = 4;

}  // namespace

size_t CompactionRunner::GetConcurrency() const {
  return 1 + (topology().node_count() / kNodesPerAttempt);
}

Task<size_t> CompactionRunner::RunAttempts(std::vector<CompactionInputs> attempts,
                                           Condition& has_progressed) {
  size_t next_index = 0;
  size_t committed_count = 0;
  const auto run_worker = [&]() -> Task<void> {
    while (next_index < attempts.size()) {
      const CompactionInputs& inputs = attempts[next_index++];
      // A job would skip a selected block whose ID has changed.
      if (inputs.blocks.size() == 1 && !inputs.base_stripe && services_.is_job_running()) continue;
      Semaphore::Permit slot = co_await attempt_slots_.Acquire();
      const absl::Status status = co_await CompactBlocks(inputs);
      slot.Release();
      has_progressed.NotifyAll();
      committed_count += status.ok() ? 1 : 0;
      const char* step = inputs.base_stripe ? "reuse_slots" : "shorten";
      metrics_.steps.Add({{"step", step}, {"result", status.ok() ? "done" : "failed"}}).Increment();
      spdlog::info("compaction step={} block_count={} first_block_id={}: {}", step,
                   inputs.blocks.size(), EncodeHex(inputs.blocks.front().front()),
                   status.ToString());
    }
  };
  std::vector<Task<void>> workers(GetConcurrency());
  std::ranges::generate(workers, std::cref(run_worker));
  co_await WhenAll(std::move(workers));
  co_return committed_count;
}

Task<absl::Status> CompactionRunner::CompactBlocks(const CompactionInputs& inputs) {
  CO_ASSIGN_OR_RETURN(const auto blocks, co_await FetchLiveRanges(meta_, inputs.MakeLookup()));
  const auto generate_id = [this] { return RawId::Generate().WithOwnerGroup(meta_group_); };
  CO_ASSIGN_OR_RETURN(
      CompactionAttempt attempt,
      CompactionAttempt::Create(inputs, blocks, repairer_.GetPlanningContext(), generate_id));
  const absl::Status status = co_await RunAttempt(attempt);
  if (!status.ok()) co_await repairer_.AbortAttempt(attempt.id());
  co_return status;
}

Task<absl::Status> CompactionRunner::RunAttempt(CompactionAttempt& attempt) {
  CO_RETURN_IF_ERROR((co_await meta_.Call(attempt.MakeOpenRequest(epoch()))).status());
  std::vector<Task<absl::Status>> shortenings;
  for (const auto& shortening : attempt.shortenings()) {
    shortenings.push_back(ShortenCopy(attempt, shortening));
  }
  for (const absl::Status& status : co_await WhenAll(std::move(shortenings))) {
    CO_RETURN_IF_ERROR(status);
  }
  PlanResult result;
  if (attempt.plan() != nullptr) {
    CO_ASSIGN_OR_RETURN(result, co_await RunPlan(*attempt.plan(), attempt.GetBindings()));
  }
  CO_ASSIGN_OR_RETURN(const auto commit,
                      co_await meta_.Call(attempt.MakeCommit(epoch(), std::move(result))));
  services_.add_tombstones(commit.tombstones());
  if (commit.state() != proto::OPERATION_COMMITTED) co_return absl::AbortedError(commit.cause());
  metrics_.compacted_bytes.Increment(static_cast<double>(attempt.rewritten_bytes()));
  co_return absl::OkStatus();
}

Task<absl::StatusOr<PlanResult>> CompactionRunner::RunPlan(const Plan& plan,
                                                           PlanBindings bindings) {
  const std::optional<TransferId> grant =
      co_await services_.runner.AcquireGrant(plan, {.claim = ShareClaim::kIdle}, kGrantTimeout);
  if (!grant) co_return absl::DeadlineExceededError("the links of the plan had no capacity");
  metrics_.compaction_cross_rack_bytes.Increment(
      static_cast<double>(ComputeCrossRackBytes(plan, topology())));
  const auto execution = services_.runner.CreateExecution(plan, std::move(bindings), *grant);
  PlanResult result = co_await execution->Run();
  services_.runner.ReleaseGrant(*grant);
  for (const proto::CopyLocation& copy : result.bad_copies) {
    CO_RETURN_IF_ERROR(co_await ReportBadCopy(meta_, copy.node_id(), copy.copy_id(),
                                              "compaction could not read it"));
  }
  if (result.failure) co_return result.failure->status;
  co_return result;
}

Task<absl::Status> CompactionRunner::ShortenCopy(CompactionAttempt& attempt,
                                                 const CompactionAttempt::Shortening& shortening) {
  proto::VerifyCopiesRequest scan;
  for (const auto& part : ListShortenedSources(shortening.request))
    *scan.add_copies() = part.source();
  const ControlOptions options{.expected_response_bytes = kReportBytes,
                               .timeout = kShorteningTimeoutFactor * GetVerifyTimeout(scan)};
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await services_.runner.channel().Call<proto::ShortenCopyResponse>(
                          shortening.node, shortening.request, options));
  const std::string& bad_copy_id = response.failure().bad_copy_id();
  if (std::ranges::count(scan.copies(), bad_copy_id, &proto::SourceCopy::copy_id) > 0) {
    CO_RETURN_IF_ERROR(
        co_await ReportBadCopy(meta_, shortening.node, bad_copy_id, response.failure().message()));
  }
  if (response.has_failure()) co_return absl::UnavailableError(response.failure().message());
  attempt.AddShortenedCopy(shortening, response);
  co_return absl::OkStatus();
}

}  // namespace stripeline
