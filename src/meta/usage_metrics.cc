#include "meta/usage_metrics.h"

#include <map>
#include <string>
#include <utility>

#include "metadata/bucket_usage.h"
#include "metadata/handlers.h"
#include "net/metric_factory.h"

namespace stripeline {
namespace {

// The first buckets by name, and the rest from the group's totals, so that a scrape's work is
// bounded.
std::map<std::string, proto::BucketUsage> ReadUsageByLabel(const metadata::Reader& state) {
  std::map<std::string, proto::BucketUsage> usage;
  const proto::SpaceCounters space = state.GetSpace();
  proto::BucketUsage others;
  others.set_object_count(space.object_count());
  others.set_object_bytes(space.object_bytes());
  proto::ListBucketUsageRequest request;
  do {
    const proto::ListBucketUsageResponse page = *metadata::ListBucketUsage(state, request);
    for (const proto::BucketUsage& bucket : page.buckets()) {
      if (usage.size() == metadata::kMaxLabeledBucketCount) break;
      usage[bucket.bucket()] = bucket;
      others.set_object_count(others.object_count() - bucket.object_count());
      others.set_object_bytes(others.object_bytes() - bucket.object_bytes());
    }
    request.set_page_token(page.next_page_token());
  } while (!request.page_token().empty() && usage.size() < metadata::kMaxLabeledBucketCount);
  if (others.object_count() > 0) usage[metadata::kOtherBucketsLabel] = others;
  return usage;
}

class UsageGauges {
 public:
  explicit UsageGauges(const MetricFactory& factory)
      : objects_(factory.AddGaugeFamily("objects", "Objects of this metadata group, by bucket")),
        bytes_(factory.AddGaugeFamily("bytes", "Object bytes of this metadata group, by bucket")) {}

  void Replace(const std::map<std::string, proto::BucketUsage>& usage) {
    for (const auto& [family, gauge] : std::exchange(gauges_, {})) family->Remove(gauge);
    for (const auto& [label, bucket] : usage) {
      Add(objects_, label, bucket.object_count());
      Add(bytes_, label, bucket.object_bytes());
    }
  }

 private:
  using Family = prometheus::Family<prometheus::Gauge>;

  void Add(Family& family, const std::string& label, int64_t value) {
    prometheus::Gauge& gauge = family.Add({{"bucket", label}});
    gauge.Set(static_cast<double>(value));
    gauges_.emplace_back(&family, &gauge);
  }

  Family& objects_;
  Family& bytes_;
  std::vector<std::pair<Family*, prometheus::Gauge*>> gauges_;
};

}  // namespace

void ExportUsageMetrics(RoleContext& context, ReplicatedStore& store) {
  context.update_metrics = [gauges =
                                UsageGauges(MetricFactory(context.metrics, "stripeline_bucket_")),
                            &store, update_others = std::move(context.update_metrics)]() mutable {
    update_others();
    if (!store.GetWriter().value_or(WriterInfo{}).is_local) return gauges.Replace({});
    gauges.Replace(ReadUsageByLabel(metadata::Reader(*store.GetLocalSnapshot())));
  };
}

}  // namespace stripeline
