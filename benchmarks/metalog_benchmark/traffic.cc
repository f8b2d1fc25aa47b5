#include "benchmarks/metalog_benchmark/traffic.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <deque>
#include <future>
#include <iostream>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <utility>

#include "benchmarks/metalog_benchmark/stub_gateway.h"
#include "client/cluster_view.h"
#include "metadata/limits.h"

namespace stripeline {
namespace {

constexpr Duration kGroupPollInterval = 1s;
constexpr uint64_t kPutsPerReadBack = 100;
constexpr uint64_t kScatterPrime = 2'147'483'647;

// Thread-safe.
class LatencyRecorder {
 public:
  void Record(const char* operation, Duration latency) {
    const std::scoped_lock lock(mutex_);
    latencies_[operation].push_back(latency);
  }

  // Summarizes the operations since the last call.
  nlohmann::json TakeSummary() {
    std::unique_lock lock(mutex_);
    auto latencies = std::exchange(latencies_, {});
    const TimePoint start_time = std::exchange(start_time_, Clock::now());
    lock.unlock();
    const double seconds = ToSeconds(start_time_ - start_time);
    nlohmann::json summary = nlohmann::json::object();
    for (auto& [operation, samples] : latencies) {
      std::ranges::sort(samples);
      const auto get_ms = [&samples](size_t percent) {
        return std::round(ToSeconds(samples[(samples.size() - 1) * percent / 100]) * 1e4) / 10;
      };
      summary[operation] = {{"per_s", std::lround(static_cast<double>(samples.size()) / seconds)},
                            {"p50_ms", get_ms(50)},
                            {"p99_ms", get_ms(99)},
                            {"max_ms", get_ms(100)}};
    }
    return summary;
  }

 private:
  std::mutex mutex_;
  std::map<const char*, std::deque<Duration>> latencies_;
  TimePoint start_time_ = Clock::now();
};

struct SharedState {
  const ClusterConfig& config;
  const TrafficOptions& options;
  TlsContext tls;
  std::vector<proto::NodeRecord> nodes;
  TimePoint deadline;
  LatencyRecorder recorder;
  std::atomic<uint64_t> next_fill_index = 0;
  std::atomic<bool> is_stopped = false;
};

// The gateways and clients of one thread.
class TrafficThread {
 public:
  explicit TrafficThread(SharedState& shared) : shared_(shared), options_(shared.options) {}

  absl::Status Run(uint64_t thread_index) {
    std::vector<Task<void>> clients;
    for (uint64_t index = thread_index; index < options_.gateway_count;
         index += options_.thread_count) {
      StubGateway& gateway =
          gateways_.emplace_back(loop_.executor(), shared_.tls, shared_.config, shared_.nodes);
      RETURN_IF_ERROR(loop_.Run(gateway.meta().LoadSlotMap()));
      const auto add_clients = [&](const char* name, ClientOptions load, Operation operation) {
        for (uint64_t next = index; next < load.client_count; next += options_.gateway_count) {
          clients.push_back(RunClient(name, load, operation, gateway));
        }
      };
      clients.push_back(FollowNewGroups(gateway.meta()));
      add_clients("get", options_.gets, &TrafficThread::GetObject);
      add_clients("put", options_.puts, &TrafficThread::PutObject);
      add_clients("delete", options_.deletes, &TrafficThread::DeleteObjects);
      add_clients("list", options_.lists, &TrafficThread::ListObjects);
    }
    loop_.Run(WhenAll(std::move(clients)));
    return status_;
  }

 private:
  using Operation = Task<absl::Status> (TrafficThread::*)(StubGateway&);

  Task<void> RunClient(const char* name, ClientOptions load, Operation operation,
                       StubGateway& gateway) {
    const double interval_s =
        load.per_s > 0 ? static_cast<double>(load.client_count) / load.per_s : 0;
    TimePoint due_time = Clock::now() + FromSeconds(DrawFraction() * interval_s);
    while (!shared_.is_stopped && std::max(due_time, Clock::now()) < shared_.deadline) {
      if (due_time > Clock::now()) co_await SleepUntil(due_time);
      status_.Update(co_await (this->*operation)(gateway));
      if (!status_.ok()) shared_.is_stopped = true;
      shared_.recorder.Record(name, Clock::now() - due_time);
      due_time = load.per_s > 0 ? due_time + FromSeconds(interval_s) : Clock::now();
    }
  }

  Task<void> FollowNewGroups(MetaGroups& meta) {
    while (!shared_.is_stopped && Clock::now() + kGroupPollInterval < shared_.deadline) {
      co_await Sleep(kGroupPollInterval);
      (co_await meta.LoadNewGroups(kGroupPollInterval)).IgnoreError();
    }
  }

  double DrawFraction() { return std::uniform_real_distribution<double>()(random_); }
  uint64_t GetPairCount() const { return options_.counts.object_count / 2; }
  proto::ObjectRecord MakeObject(uint64_t index) const {
    return MakeObjectRecord(index, options_.counts);
  }

  Task<absl::Status> GetObject(StubGateway& gateway) {
    // The inverse of the continuous Zipf distribution.
    const double power = 1 - options_.zipf_exponent;
    const double range = std::pow(static_cast<double>(GetPairCount()), power) - 1;
    const auto rank = static_cast<uint64_t>(std::pow((DrawFraction() * range) + 1, 1 / power));
    co_return co_await gateway.GetObject(MakeObject(2 * (rank * kScatterPrime % GetPairCount())));
  }

  Task<absl::Status> PutObject(StubGateway& gateway) {
    const uint64_t stored_count = options_.counts.object_count;
    const uint64_t index =
        options_.is_fill ? shared_.next_fill_index++ : stored_count + (random_() >> 1);
    if (options_.is_fill && index >= stored_count) shared_.is_stopped = true;
    const proto::ObjectRecord object = MakeObject(index);
    CO_RETURN_IF_ERROR(co_await gateway.PutObject(object));
    if (index % kPutsPerReadBack != 0) co_return absl::OkStatus();
    co_return co_await gateway.GetObject(object);
  }

  Task<absl::Status> DeleteObjects(StubGateway& gateway) {
    MetaGroups& meta = gateway.meta();
    std::vector<proto::DeleteObjectsRequest> parts(kMaxGroupCount);
    proto::LookupObjectRequest lookup;
    lookup.set_bucket(kBenchmarkBucket);
    for (uint32_t count = 0; count < kMaxDeleteKeyCount; ++count) {
      lookup.set_key(MakeObject((2 * (random_() % GetPairCount())) + 1).key());
      parts[meta.GetKeyGroup(kBenchmarkBucket, lookup.key())].add_keys(lookup.key());
    }
    for (proto::DeleteObjectsRequest& part : parts) {
      part.set_bucket(kBenchmarkBucket);
      if (!part.keys().empty()) CO_RETURN_IF_ERROR((co_await meta.Call(std::move(part))).status());
    }
    CO_ASSIGN_OR_RETURN(const auto found, co_await meta.Call(lookup));
    if (found.outcome() == proto::OBJECT_NO_SUCH_KEY) co_return absl::OkStatus();
    co_return absl::DataLossError("DeleteObjects: not deleted: key=" + lookup.key());
  }

  // The page must hold every object with an even index in its range.
  Task<absl::Status> ListObjects(StubGateway& gateway) {
    uint64_t index = 2 * (random_() % GetPairCount());
    proto::ListObjectsRequest request;
    request.set_bucket(kBenchmarkBucket);
    request.set_start_after(MakeObject(index).key());
    request.set_max_keys(kMaxListEntryCount);
    CO_ASSIGN_OR_RETURN(const auto page, co_await gateway.meta().Call(std::move(request)));
    std::string next_key = MakeObject(index += 2).key();
    for (const proto::ListedObject& listed : page.objects()) {
      if (index >= options_.counts.object_count) break;
      if (listed.key() > next_key) {
        co_return absl::DataLossError("ListObjects: not listed: key=" + next_key);
      }
      if (listed.key() == next_key) next_key = MakeObject(index += 2).key();
    }
    co_return absl::OkStatus();
  }

  SharedState& shared_;
  const TrafficOptions& options_;
  EventLoop loop_;
  std::deque<StubGateway> gateways_;
  std::mt19937_64 random_{std::random_device()()};
  absl::Status status_;
};

Task<absl::Status> PrepareCluster(Executor executor, SharedState& shared) {
  MetaClient meta(executor, shared.tls, shared.config);
  proto::CreateBucketRequest request;
  request.set_bucket(kBenchmarkBucket);
  CO_RETURN_IF_ERROR((co_await meta.Call(std::move(request))).status());
  ClusterViewWatcher watcher(executor, meta);
  CO_RETURN_IF_ERROR(co_await watcher.Refresh());
  for (NodeId node_id = 0; node_id < watcher.topology().node_count(); ++node_id) {
    shared.nodes.push_back(watcher.node(node_id));
  }
  if (shared.nodes.size() >= 3) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      absl::StrCat("node_count=", shared.nodes.size(), ", expected at least 3"));
}

}  // namespace

absl::Status MeasureTraffic(const ClusterConfig& config, const TrafficOptions& options) {
  if (options.counts.object_count < 2) return absl::InvalidArgumentError("--objects is below 2");
  ASSIGN_OR_RETURN(TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  SharedState shared{.config = config, .options = options, .tls = std::move(tls)};
  EventLoop loop;
  RETURN_IF_ERROR(loop.Run(PrepareCluster(loop.executor(), shared)));
  shared.recorder.TakeSummary();
  shared.deadline =
      options.is_fill ? TimePoint::max() : Clock::now() + FromSeconds(options.seconds);
  std::vector<std::future<absl::Status>> threads;
  threads.reserve(options.thread_count);
  for (uint64_t index = 0; index < options.thread_count; ++index) {
    threads.push_back(
        std::async(std::launch::async, [&, index] { return TrafficThread(shared).Run(index); }));
  }
  absl::Status status;
  const Duration report_interval = FromSeconds(options.report_seconds);
  TimePoint report_time = Clock::now() + report_interval;
  for (std::future<absl::Status>& thread : threads) {
    while (report_time < shared.deadline &&
           thread.wait_for(report_time - Clock::now()) == std::future_status::timeout) {
      std::cout << shared.recorder.TakeSummary() << '\n' << std::flush;
      report_time += report_interval;
    }
    status.Update(thread.get());
  }
  std::cout << shared.recorder.TakeSummary() << '\n';
  return status;
}

}  // namespace stripeline
