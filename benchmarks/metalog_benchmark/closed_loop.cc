#include "benchmarks/metalog_benchmark/closed_loop.h"

#include <algorithm>
#include <vector>

#include "net/async.h"

namespace stripeline {
namespace {

Task<void> RunClient(const ClientOperation* operation, TimePoint deadline,
                     std::vector<Duration>* latencies, absl::Status* first_error) {
  for (TimePoint start = Clock::now(); start < deadline; start = Clock::now()) {
    const absl::Status status = co_await (*operation)();
    first_error->Update(status);
    if (!status.ok()) break;
    latencies->push_back(Clock::now() - start);
  }
}

}  // namespace

Task<absl::StatusOr<std::string>> MeasureClosedLoop(ClientOperation operation,
                                                    uint64_t client_count, double seconds) {
  const TimePoint start = Clock::now();
  std::vector<Duration> latencies;
  absl::Status first_error;
  std::vector<Task<void>> clients;
  clients.reserve(client_count);
  for (uint64_t index = 0; index < client_count; ++index) {
    clients.push_back(
        RunClient(&operation, start + FromSeconds(seconds), &latencies, &first_error));
  }
  co_await WhenAll(std::move(clients));
  CO_RETURN_IF_ERROR(first_error);
  if (latencies.empty()) co_return absl::InvalidArgumentError("no operation ran");
  const double rate = static_cast<double>(latencies.size()) / ToSeconds(Clock::now() - start);
  std::ranges::sort(latencies);
  const auto get_ms = [&](size_t percent) {
    return ToSeconds(latencies[latencies.size() * percent / 100]) * 1000;
  };
  co_return absl::StrFormat(R"({"per_s": %.0f, "p50_ms": %.2f, "p99_ms": %.2f})", rate, get_ms(50),
                            get_ms(99));
}

}  // namespace stripeline
