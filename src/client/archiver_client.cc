#include "client/archiver_client.h"

#include <utility>

#include "net/async.h"
#include "net/rpc_status.h"

namespace stripeline {
namespace {

constexpr Duration kRoundInterval = 100ms;

}  // namespace

ArchiverClient::ArchiverClient(const Executor& executor, TlsContext tls,
                               const ClusterConfig& config)
    : client_(executor, std::move(tls)) {
  for (const ProcessConfig& archiver : config.archivers) {
    addresses_.push_back(archiver.address.WithPortOffset(kJobControlPortOffset));
  }
}

Task<absl::Status> ArchiverClient::Invoke(const google::protobuf::Message& request,
                                          google::protobuf::Message& response,
                                          ArchiverCallOptions options) {
  if (addresses_.empty()) co_return absl::FailedPreconditionError("no archiver is configured");
  const TimePoint deadline = Clock::now() + options.total_timeout;
  while (true) {
    absl::Status status;
    for (size_t tried_count = 0; tried_count < addresses_.size(); ++tried_count) {
      status = co_await client_.Invoke(addresses_[leader_index_], request, response,
                                       {.timeout = options.attempt_timeout});
      if (!IsRetryable(status)) co_return status;
      leader_index_ = (leader_index_ + 1) % addresses_.size();
    }
    if (Clock::now() >= deadline) {
      co_return absl::UnavailableError(absl::StrCat("no archiver leader answered within ",
                                                    FormatDuration(options.total_timeout), ": ",
                                                    status.message()));
    }
    co_await Sleep(kRoundInterval);
  }
}

}  // namespace stripeline
