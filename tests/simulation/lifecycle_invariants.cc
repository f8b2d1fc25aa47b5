#include "tests/simulation/lifecycle_invariants.h"

#include <algorithm>

#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "tests/simulation/meta_server.h"

namespace stripeline::simulation {
namespace {

using metadata::MakeKey;
using metadata::Table;
using Retained = proto::RetainedObjectRecord;

// Stored times are whole milliseconds.
constexpr Duration kRoundingError = 1ms;

}  // namespace

void LifecycleInvariants::AcknowledgeRuleChange(uint32_t days) {
  pending_days_.erase(pending_days_.find(days));
  acknowledged_days_ = days;
}

void LifecycleInvariants::CheckTransaction(const metadata::Reader& before,
                                           const BufferedTransaction& after) {
  // Etags, by whether they have left or entered either table.
  std::set<std::string> removed, inserted, retained, unretained;  // NOLINT(*-isolate-declaration)
  for (const auto& [key, value] : after.writes()) {
    // A move copies and purges names while the group does not own them.
    if (!metadata::OwnsName(before, key, "")) continue;
    if (key.starts_with(metadata::MakeObjectKey(kLifecycleBucket, ""))) {
      if (const auto old_value = before.store().Get(key)) {
        removed.insert(metadata::DecodeObject(key, *old_value).etag());
      }
      if (value) inserted.insert(metadata::DecodeObject(key, *value).etag());
    } else if (key.starts_with(MakeKey(Table::kRetainedObject)) && value) {
      const auto record = metadata::ParseRecord<Retained>(*value);
      retained.insert(record.object().etag());
      CheckRemoval(record);
    } else if (key.starts_with(MakeKey(Table::kRetainedObject)) && before.Contains(key)) {
      unretained.insert(before.Get<Retained>(key).object().etag());
    }
  }
  const TimePoint now = world_.timeline.now();
  if (!std::ranges::includes(retained, removed)) world_.Fail("a removed object is not retained");
  for (const std::string& etag : retained) removal_times_[etag] = now;
  for (const std::string& etag : inserted) insertion_times_[etag] = now;
  for (const std::string& etag : unretained) {
    world_.Count(inserted.contains(etag) ? "object_undeleted" : "retained_object_purged");
    if (!inserted.contains(etag) && now + kRoundingError < removal_times_.at(etag) + kRetention) {
      world_.Fail("a retained object was purged early: etag=" + etag);
    }
  }
}

void LifecycleInvariants::CheckRemoval(const Retained& retained) {
  if (retained.cause() != proto::REMOVAL_EXPIRED) return;
  world_.Count("object_expired");
  const proto::ObjectRecord& object = retained.object();
  const uint32_t days =
      std::min(acknowledged_days_, pending_days_.empty() ? kNoRule : *pending_days_.begin());
  const Duration age = world_.timeline.now() - insertion_times_.at(object.etag());
  if (!object.key().starts_with(kExpiringPrefix) || age + kRoundingError < days * kLifecycleDay) {
    world_.Fail("an object expired that was not due: key=" + object.key());
  }
}

std::string LifecycleInvariants::FindUnfinishedWork() const {
  for (const auto& meta : world_.metas) {
    for (const std::string& prefix : {metadata::MakeObjectKey(kLifecycleBucket, kExpiringPrefix),
                                      MakeKey(Table::kRetainedObject)}) {
      const auto keys = meta->state().ListKeys(prefix, GetPrefixEnd(prefix), 1);
      if (!keys.empty()) return "a record has not expired: key=" + EncodeHex(keys.front());
    }
  }
  return "";
}

}  // namespace stripeline::simulation
