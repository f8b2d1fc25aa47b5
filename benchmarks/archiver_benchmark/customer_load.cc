#include "benchmarks/archiver_benchmark/customer_load.h"

#include <algorithm>
#include <utility>

#include "benchmarks/archiver_benchmark/metadata_loader.h"
#include "benchmarks/archiver_benchmark/stub_nodes.h"

namespace stripeline::benchmarks {
namespace {

constexpr int kClientCount = 250;

}  // namespace

CustomerLoad::CustomerLoad(Executor executor, MetaGroups& meta, const ClusterViewWatcher& watcher)
    : executor_(std::move(executor)),
      meta_(meta),
      watcher_(watcher),
      topology_(watcher.topology()),
      placer_(topology_, {}),
      cold_object_count_(watcher.view().space().object_count()) {}

void CustomerLoad::StartWrites(double writes_per_s) {
  StartClients(&CustomerLoad::WriteBlock, writes_per_s, writes_);
}

void CustomerLoad::StartLookups(double lookups_per_s) {
  StartClients(&CustomerLoad::LookUpObject, lookups_per_s, lookups_);
}

void CustomerLoad::StartClients(Operation operation, double rate, std::vector<Sample>& samples) {
  for (int index = 0; rate > 0 && index < kClientCount; ++index) {
    Spawn(executor_, [=, this, &samples]() -> Task<void> {
      for (TimePoint due = Clock::now() + FromSeconds(index / rate);;
           due += FromSeconds(kClientCount / rate)) {
        co_await SleepUntil(due);
        const bool is_ok = (co_await (this->*operation)()).ok();
        const TimePoint now = Clock::now();
        samples.push_back({.end_time = now, .latency = now - due, .is_ok = is_ok});
      }
    });
  }
}

Task<absl::Status> CustomerLoad::WriteBlock() {
  proto::OpenWriteRequest open;
  proto::CommitWriteRequest commit;
  const std::string key = RawId::Generate().ToHex();
  const GroupId group = meta_.GetKeyGroup(kHotBucket, key);
  const WriteId write_id = WriteId::Generate(group);
  open.set_write_id(write_id.ToBytes());
  commit.set_write_id(write_id.ToBytes());
  commit.set_bucket(kHotBucket);
  commit.set_key(key);
  proto::WrittenBlock& block = *commit.add_blocks();
  block.set_block_id(BlockId::Generate(group).ToBytes());
  block.set_length(kBlockBytes);
  block.set_fingerprint(GetStubFingerprint());
  CO_ASSIGN_OR_RETURN(const ReplicaNodes nodes,
                      placer_.ChooseReplicas(write_id.high(), kBlockBytes));
  for (const NodeId node : nodes) {
    proto::CopyLocation& location = *open.add_copies();
    location.set_copy_id(CopyId::Generate(group).ToBytes());
    location.set_node_id(node);
    proto::SyncedCopy& copy = *block.add_copies();
    copy.set_copy_id(location.copy_id());
    copy.set_node_id(node);
    copy.set_incarnation(watcher_.node(node).incarnation());
  }
  CO_RETURN_IF_ERROR((co_await meta_.Call(std::move(open))).status());
  co_return (co_await meta_.Call(std::move(commit))).status();
}

Task<absl::Status> CustomerLoad::LookUpObject() {
  const std::string key = GetColdObjectKey(RawId::Generate().low % cold_object_count_);
  proto::LookupObjectRequest request;
  request.set_bucket(kColdBucket);
  request.set_key(key);
  request.set_max_block_count(1);
  CO_ASSIGN_OR_RETURN(const auto found, co_await meta_.Call(std::move(request)));
  if (found.blocks_size() == 1 && found.blocks(0).key() == key) co_return absl::OkStatus();
  co_return absl::InternalError("LookupObject: wrong answer: key=" + key);
}

nlohmann::json CustomerLoad::Summarize(TimePoint begin, TimePoint end) const {
  return {{"block_writes", SummarizeSamples(writes_, begin, end)},
          {"lookups", SummarizeSamples(lookups_, begin, end)}};
}

nlohmann::json CustomerLoad::SummarizeSamples(const std::vector<Sample>& samples, TimePoint begin,
                                              TimePoint end) {
  std::vector<int64_t> latencies_ms;
  int failure_count = 0;
  for (const Sample& sample : samples) {
    if (sample.end_time < begin || sample.end_time > end) continue;
    if (sample.is_ok) latencies_ms.push_back(ToMilliseconds(sample.latency));
    if (!sample.is_ok) ++failure_count;
  }
  nlohmann::json summary = {
      {"per_s", std::lround(static_cast<double>(latencies_ms.size()) / ToSeconds(end - begin))},
      {"failures", failure_count}};
  if (latencies_ms.empty()) return summary;
  std::ranges::sort(latencies_ms);
  summary.update({{"p50_ms", latencies_ms[latencies_ms.size() / 2]},
                  {"p99_ms", latencies_ms[latencies_ms.size() * 99 / 100]},
                  {"max_ms", latencies_ms.back()}});
  return summary;
}

}  // namespace stripeline::benchmarks
