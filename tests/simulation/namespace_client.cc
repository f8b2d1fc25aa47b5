#include "tests/simulation/namespace_client.h"

#include "metadata/slots.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/namespace_invariants.h"

namespace stripeline::simulation {
namespace {

constexpr size_t kKeyCount = 4;

template <typename Request>
Request MakeRequest() {
  Request request;
  request.set_bucket(kScratchBucket);
  return request;
}

// The keys are spread evenly over the groups.
std::string DrawKey(World& world) {
  const size_t index = world.timeline.random().DrawIndex(kKeyCount);
  std::string key = absl::StrCat("key", index);
  while (GetKeySlot(kScratchBucket, key) % world.group_count != index % world.group_count)
    key += 'x';
  return key;
}

Task<absl::Status> WriteObject(World& world, MetaGroups& meta, bool is_copy) {
  auto commit = MakeRequest<proto::CommitWriteRequest>();
  commit.set_key(DrawKey(world));
  commit.set_etag(RawId::Generate().ToHex());
  if (is_copy) {
    auto lookup = MakeRequest<proto::LookupObjectRequest>();
    lookup.set_key(DrawKey(world));
    lookup.set_with_version(true);
    CO_ASSIGN_OR_RETURN(const auto source, co_await meta.Call(lookup));
    if (source.outcome() != proto::OBJECT_OK) co_return absl::OkStatus();
    world.namespace_invariants->RecordCopy(commit.etag(), lookup.key(), source.object().etag());
    *commit.mutable_source() = MakeRequest<proto::SourceVersion>();
    commit.mutable_source()->set_key(lookup.key());
    commit.mutable_source()->set_version(source.version());
  }
  // A packed write waits for its append under the intent.
  const auto send = [&](GroupId group) -> Task<ChangeResult> {
    co_await Sleep(world.timeline.DrawDuration({}, is_copy ? 150ms : 1ms));
    co_return co_await meta.group(group).Call(commit);
  };
  co_return (co_await CommitAtKeyOwner(meta, commit, send)).status();
}

// With `deletes_keys`, it then empties, deletes and creates the bucket.
Task<absl::Status> ListBucket(World& world, MetaGroups& meta, bool deletes_keys) {
  const NamespaceInvariants::ChangeCounts counts = world.namespace_invariants->change_counts();
  auto request = MakeRequest<proto::ListObjectsRequest>();
  request.set_max_keys(1 + world.timeline.random().DrawIndex(kKeyCount));
  std::vector<std::string> keys;
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await meta.Call(request));
    for (const proto::ListedObject& object : page.objects()) keys.push_back(object.key());
    request.set_start_after(page.next_start_after());
  } while (!request.start_after().empty());
  world.namespace_invariants->CheckListing(counts, keys);
  if (!deletes_keys) co_return absl::OkStatus();
  for (const std::string& key : keys) {
    auto deletion = MakeRequest<proto::DeleteObjectsRequest>();
    deletion.add_keys(key);
    CO_RETURN_IF_ERROR((co_await meta.Call(std::move(deletion))).status());
  }
  CO_RETURN_IF_ERROR((co_await meta.Call(MakeRequest<proto::DeleteBucketRequest>())).status());
  co_await Sleep(world.timeline.DrawDuration({}, 100ms));
  co_return (co_await meta.Call(MakeRequest<proto::CreateBucketRequest>())).status();
}

}  // namespace

Task<void> RunNamespaceClient(World& world, MetaGroups& meta) {
  const Duration max_pause = world.timeline.DrawDuration(20ms, 400ms);
  while (world.timeline.now() < world.fault_end_time) {
    const double draw = world.timeline.random().DrawFraction();
    (co_await (draw < 0.75 ? WriteObject(world, meta, /*is_copy=*/draw < 0.4)
                           : ListBucket(world, meta, /*deletes_keys=*/draw < 0.9)))
        .IgnoreError();
    co_await Sleep(world.timeline.DrawDuration({}, max_pause));
  }
}

}  // namespace stripeline::simulation
