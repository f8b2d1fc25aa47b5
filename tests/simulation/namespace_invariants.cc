#include "tests/simulation/namespace_invariants.h"

#include <algorithm>

#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "metadata/objects.h"
#include "tests/simulation/meta_server.h"

namespace stripeline::simulation {

using metadata::MakeKey;
using metadata::MakeObjectKey;
using metadata::Table;

bool NamespaceInvariants::HasObjects() const {
  const std::string prefix = MakeObjectKey(kScratchBucket, "");
  return std::ranges::any_of(world_.metas, [&](const auto& meta) {
    return std::ranges::any_of(
        meta->state().ListKeys(prefix, GetPrefixEnd(prefix), SIZE_MAX),
        [&](const std::string& key) {
          return &world_.GetKeyOwner(kScratchBucket, key.substr(prefix.size())) == meta.get();
        });
  });
}

void NamespaceInvariants::CheckTransaction(const metadata::Reader& before,
                                           const BufferedTransaction& after) {
  if (world_.first_rollback_time) return;
  const bool is_root = !before.Contains(metadata::kMembershipKey);
  const std::string object_prefix = MakeObjectKey(kScratchBucket, "");
  for (const auto& [key, value] : after.writes()) {
    if (key.starts_with(object_prefix)) {
      if (!metadata::OwnsName(before, key)) continue;
      if (value) CheckNewObject(metadata::DecodeObject(key, *value));
      if (value.has_value() != before.Contains(key))
        ++change_counts_[key.substr(object_prefix.size())];
    } else if (is_root && key == MakeKey(Table::kBucket, kScratchBucket)) {
      if (!value && HasObjects()) world_.Fail("a bucket with objects was deleted");
      if (!value) world_.Count("bucket_deleted");
      if (value && !before.GetOrDefault<proto::BucketRecord>(key).closing_id().empty()) {
        world_.Count("bucket_reopened");
      }
    } else if (value && key.starts_with(MakeKey(Table::kCopyIntents)) &&
               metadata::ParseRecord<proto::CopyIntentsRecord>(*value).refused_until_unix_ms() >
                   0) {
      world_.Count("writer_met_intent");
    }
  }
}

void NamespaceInvariants::CheckNewObject(const proto::ObjectRecord& object) {
  if (!world_.root().state().HasBucket(kScratchBucket)) {
    return world_.Fail("an object was stored in a deleted bucket: key=" + object.key());
  }
  const auto source = sources_.find(object.etag());
  if (source == sources_.end()) return;
  const MetaServer& owner = world_.GetKeyOwner(kScratchBucket, source->second.key);
  const auto current = metadata::FindObject(owner.state(), kScratchBucket, source->second.key);
  if (!current || current->etag() != source->second.etag) {
    return world_.Fail("a copy took effect after its source changed: key=" + object.key());
  }
  if (&owner != &world_.GetKeyOwner(kScratchBucket, object.key()))
    world_.Count("copy_across_groups");
}

void NamespaceInvariants::CheckListing(const ChangeCounts& initial_counts,
                                       const std::vector<std::string>& keys) {
  if (std::ranges::adjacent_find(keys, std::greater_equal()) != keys.end()) {
    return world_.Fail("a listing is out of order");
  }
  if (world_.first_rollback_time) return;
  for (const auto& [key, count] : initial_counts) {
    if (count == change_counts_[key] && std::ranges::binary_search(keys, key) != (count % 2 == 1)) {
      return world_.Fail("a listing is wrong about an unchanged key: key=" + key);
    }
  }
  world_.Count("listing_checked");
}

void NamespaceInvariants::CheckObjectsHaveBucket() {
  if (HasObjects() && !world_.root().state().HasBucket(kScratchBucket)) {
    world_.Fail("a group has objects in a bucket that the root lacks");
  }
}

}  // namespace stripeline::simulation
