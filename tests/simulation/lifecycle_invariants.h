#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "metadata/reader.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Has a retention, and a rule for kExpiringPrefix that changes all the time.
inline constexpr const char* kLifecycleBucket = "lifecycle";
inline constexpr const char* kExpiringPrefix = "expiring/";
inline constexpr Duration kLifecycleDay = 1s;
inline constexpr Duration kRetention = 8s;

// Checks that no object of kLifecycleBucket expires before a rule that may be in force says so, and
// that each removed one can be undeleted for kRetention. It keeps its own times.
class LifecycleInvariants {
 public:
  static constexpr uint32_t kNoRule = UINT32_MAX;

  explicit LifecycleInvariants(World& world) : world_(world) {}

  // A change that is never acknowledged may take effect at any later time.
  void BeginRuleChange(uint32_t days) { pending_days_.insert(days); }
  void AcknowledgeRuleChange(uint32_t days);

  // `after` holds a transaction's writes on top of `before`.
  void CheckTransaction(const metadata::Reader& before, const BufferedTransaction& after);

  // Returns what should have been removed by now, or nothing.
  std::string FindUnfinishedWork() const;

 private:
  void CheckRemoval(const proto::RetainedObjectRecord& retained);

  World& world_;
  uint32_t acknowledged_days_ = kNoRule;
  std::multiset<uint32_t> pending_days_;
  // By etag: when the object last became current, and when it was last removed.
  std::map<std::string, TimePoint> insertion_times_;
  std::map<std::string, TimePoint> removal_times_;
};

}  // namespace stripeline::simulation
