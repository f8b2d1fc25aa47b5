// The archiver's lease and jobs.

#include "base/units.h"
#include "metadata/handlers.h"
#include "metadata/job_order.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxJobDescriptionBytes = 3 * kMiB;

void AttachCounters(const Reader& state, proto::StoredJob& job) {
  *job.mutable_counters() =
      state.Get<proto::JobCounters>(MakeKey(Table::kJobCounters, job.job_id()));
}

}  // namespace

absl::StatusOr<proto::LeaseRecord> GetLease(const Reader& state,
                                            const proto::GetLeaseRequest& /*request*/) {
  return state.GetOrDefault<proto::LeaseRecord>(kLeaseKey);
}

absl::StatusOr<proto::AcquireLeaseResponse> AcquireLease(
    Transaction& state, const proto::AcquireLeaseRequest& request) {
  RETURN_IF_ERROR(CheckId("holder_id", request.holder_id()));
  if (request.duration_ms() == 0) return absl::InvalidArgumentError("duration_ms is 0");
  proto::AcquireLeaseResponse response;
  proto::LeaseRecord& lease = *response.mutable_lease();
  lease = state.GetOrDefault<proto::LeaseRecord>(kLeaseKey);
  const bool is_released = lease.duration_ms() == 0;
  if (lease.holder_id() == request.holder_id()) {
    if (is_released) return response;  // A renewal that the release overtook.
  } else {
    if (!is_released && request.expired_revision() != lease.revision()) return response;
    lease.set_epoch(lease.epoch() + 1);
    lease.set_holder_id(request.holder_id());
    lease.set_name(request.name());
    lease.set_host(request.host());
    lease.set_port(request.port());
  }
  lease.set_duration_ms(request.duration_ms());
  lease.set_revision(lease.revision() + 1);
  state.Put(kLeaseKey, lease);
  response.set_acquired(true);
  return response;
}

absl::StatusOr<proto::MetaAck> ReleaseLease(Transaction& state,
                                            const proto::ReleaseLeaseRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  auto lease = state.Get<proto::LeaseRecord>(kLeaseKey);
  lease.set_duration_ms(0);
  lease.set_revision(lease.revision() + 1);
  state.Put(kLeaseKey, lease);
  return proto::MetaAck();
}

absl::StatusOr<proto::StoredJob> PutJob(Transaction& state, const proto::PutJobRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  RETURN_IF_ERROR(CheckId("job_id", request.job_id()));
  RETURN_IF_ERROR(CheckCount("description", request.description().size(), kMaxJobDescriptionBytes));
  const std::string key = MakeKey(Table::kJob, request.job_id());
  auto job = state.GetOrDefault<proto::StoredJob>(key);
  if (job.job_id().empty()) {
    job.set_job_id(request.job_id());
    job.set_created_at_unix_ms(state.now_unix_ms());
    state.Put(MakeKey(Table::kJobCounters, request.job_id()), proto::JobCounters());
  }
  job.set_description(request.description());
  state.Put(key, job);
  job.clear_description();
  AttachCounters(state, job);
  return job;
}

absl::StatusOr<proto::MetaAck> DeleteJob(Transaction& state,
                                         const proto::DeleteJobRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  state.Delete(MakeKey(Table::kJob, request.job_id()));
  state.Delete(MakeKey(Table::kJobCounters, request.job_id()));
  return proto::MetaAck();
}

absl::StatusOr<proto::ListJobsResponse> ListJobs(const Reader& state,
                                                 const proto::ListJobsRequest& request) {
  if (!request.job_id().empty()) RETURN_IF_ERROR(CheckId("job_id", request.job_id()));
  proto::ListJobsResponse response;
  const auto add_job = [&](std::string_view key, std::string_view value) {
    proto::StoredJob& job = *response.add_jobs() = ParseRecord<proto::StoredJob>(value);
    job.set_job_id(GetTrailingId(key));  // Outside the root, the value is empty.
    AttachCounters(state, job);
  };
  std::string& page_token = *response.mutable_next_page_token() = request.page_token();
  do {
    page_token = state.ScanPage(MakeKey(Table::kJob, request.job_id()), page_token,
                                kMaxListEntryCount, add_job);
  } while (!request.is_paged() && !page_token.empty());
  SortJobsByAge(response);
  return response;
}

}  // namespace stripeline::metadata
