#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <string>
#include <utility>

namespace stripeline {

// Registers Prometheus metrics whose names share a prefix. The registry owns them, so they outlive
// the factory. Adding a name again returns the existing metric.
class MetricFactory {
 public:
  MetricFactory(prometheus::Registry& registry, std::string prefix)
      : registry_(registry), prefix_(std::move(prefix)) {}

  // A family has one series for each set of labels.
  prometheus::Family<prometheus::Counter>& AddCounterFamily(const std::string& name,
                                                            const std::string& help) const {
    return prometheus::BuildCounter().Name(prefix_ + name).Help(help).Register(registry_);
  }
  prometheus::Family<prometheus::Gauge>& AddGaugeFamily(const std::string& name,
                                                        const std::string& help) const {
    return prometheus::BuildGauge().Name(prefix_ + name).Help(help).Register(registry_);
  }
  prometheus::Family<prometheus::Histogram>& AddHistogramFamily(const std::string& name,
                                                                const std::string& help) const {
    return prometheus::BuildHistogram().Name(prefix_ + name).Help(help).Register(registry_);
  }

  // Metrics without labels.
  prometheus::Counter& AddCounter(const std::string& name, const std::string& help) const {
    return AddCounterFamily(name, help).Add({});
  }
  prometheus::Gauge& AddGauge(const std::string& name, const std::string& help) const {
    return AddGaugeFamily(name, help).Add({});
  }

 private:
  prometheus::Registry& registry_;
  std::string prefix_;
};

}  // namespace stripeline
