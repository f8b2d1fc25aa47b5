#include "tests/simulation/gateway.h"

#include "client/placement_options.h"
#include "gateway/storage/object_reader.h"
#include "gateway/storage/object_writer.h"
#include "gateway/storage/packer.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/lifecycle_client.h"
#include "tests/simulation/lifecycle_invariants.h"
#include "tests/simulation/namespace_client.h"

namespace stripeline::simulation {
namespace {

// With lifecycle rules there are two more, in kLifecycleBucket. The first one's objects expire.
constexpr int kCustomerCount = 3;
constexpr size_t kKeysPerGroup = 12;  // Of each customer.
constexpr int kNamespaceClientCount = 2;
constexpr const char* kLastingPrefix = "lasting/";

const char* GetBucket(const std::string& key) {
  return key.starts_with(kExpiringPrefix) || key.starts_with(kLastingPrefix) ? kLifecycleBucket
                                                                             : kBucket;
}

}  // namespace

Task<void> Gateway::Run() {
  prometheus::Registry metrics;
  gateway::SharedResources shared{.config = world_.config,
                                  .options = {.cache_memory_bytes = 0},
                                  .placement = *GetPlacementOptions(world_.config),
                                  .main_executor = executor(),
                                  .worker_executors = {executor()},
                                  .metrics = gateway::GatewayMetrics(metrics)};
  while (!(co_await shared.meta.LoadSlotMap()).ok()) co_await Sleep(100ms);
  co_await shared.cluster.Start(world_.config.nodes.size());
  Spawn(shared.meta.FollowNewGroups(shared.cluster.watcher()));
  gateway::Packer packer(shared);
  gateway::Backend backend(shared, /*worker_index=*/0);
  backend_ = &backend;
  for (int customer = 0; customer < GetCustomerCount(); ++customer) Spawn(RunCustomer(customer));
  for (int index = 0; index < kNamespaceClientCount && world_.group_count > 1; ++index) {
    Spawn(RunNamespaceClient(world_, backend.meta()));
  }
  if (world_.lifecycle_invariants && index_ == 0) Spawn(RunLifecycleClient(world_, backend.meta()));
  co_await Event().Wait();
}

int Gateway::GetCustomerCount() const {
  return kCustomerCount + (world_.lifecycle_invariants ? 2 : 0);
}

size_t Gateway::GetKeyCount() const { return kKeysPerGroup * world_.group_count; }

std::string Gateway::MakeKey(int customer, size_t number) const {
  const char* prefix = customer == kCustomerCount ? kExpiringPrefix : kLastingPrefix;
  return absl::StrCat(customer < kCustomerCount ? "" : prefix, index_, "/", customer, "/", number);
}

Task<void> Gateway::RunCustomer(int customer) {
  while (next_key_numbers_[customer] < GetKeyCount()) {
    co_await SleepBetween({}, 100ms);
    co_await PutObject(MakeKey(customer, next_key_numbers_[customer]++));
  }
  // Some customers delete most of their keys, which leads to compaction.
  const double delete_probability = timeline().random().DrawFraction();
  // A handover is short, and must meet writes.
  const Duration max_pause = timeline().DrawDuration(500ms, 6s) / (world_.has_moves ? 3 : 1);
  co_await SleepBetween({}, 5s);
  while (timeline().now() < world_.fault_end_time) {
    const std::string key = MakeKey(customer, timeline().random().DrawIndex(GetKeyCount()));
    (co_await ReadObject(key)).IgnoreError();
    if (timeline().DrawChance(delete_probability)) {
      co_await DeleteObject(key);
      if (timeline().DrawChance(0.2)) co_await PutObject(key);
    } else {
      co_await PutObject(key);
    }
    co_await SleepBetween({}, max_pause);
  }
}

Task<void> Gateway::PutObject(std::string key) {
  SeededRandom& random = timeline().random();
  const uint64_t max_size = world_.config.max_block_size * (timeline().DrawChance(0.2) ? 3 : 1);
  std::string bytes(1 + random.DrawIndex(max_size), 0);
  for (char& byte : bytes) byte = static_cast<char>(random.DrawBits());
  proto::CommitWriteRequest destination;
  destination.set_bucket(GetBucket(key));
  destination.set_key(key);
  const std::string md5 = RawId::Generate().ToBytes();
  const bool is_multipart =
      (world_.has_rollbacks || world_.has_moves) && timeline().DrawChance(0.2);
  if (is_multipart) {
    proto::CreateUploadRequest upload;
    upload.set_bucket(kBucket);
    upload.set_key(key);
    upload.set_upload_id(md5);
    if (!(co_await backend_->meta().Call(upload)).ok()) co_return;
    destination.set_upload_id(md5);
    destination.set_part_number(1);
  }
  gateway::ObjectWriter writer(*backend_, destination, bytes.size());
  while (!writer.is_finished()) {
    const gateway::UploadSlice slice = co_await writer.AllocateSlice();
    bytes.copy(slice.bytes.data(), slice.bytes.size(), writer.written_bytes());
    if (!(co_await writer.AppendSlice(slice)).ok()) co_return;
  }
  const std::string etag = EncodeHex(md5);
  contents_[etag] = std::move(bytes);
  world_.invariants->BeginChange(key, etag);
  if ((co_await writer.Commit(md5, {})).ok() &&
      (!is_multipart || (co_await CompleteUpload(destination, etag)).ok())) {
    if (destination.bucket() == kBucket) world_.invariants->AcknowledgeChange(key, etag);
    world_.Count("put");
  }
}

Task<absl::Status> Gateway::CompleteUpload(proto::CommitWriteRequest part, std::string etag) {
  co_await SleepBetween({}, 1s);
  proto::CompleteUploadRequest request;
  request.set_bucket(kBucket);
  request.set_key(part.key());
  request.set_upload_id(part.upload_id());
  request.add_parts()->set_part_number(part.part_number());
  request.mutable_parts(0)->set_etag(etag);
  request.set_etag(etag);
  CO_ASSIGN_OR_RETURN(const auto response, co_await backend_->meta().Call(request));
  co_return response.outcome() == proto::OBJECT_OK ? absl::OkStatus()
                                                   : absl::NotFoundError("the upload has ended");
}

Task<void> Gateway::DeleteObject(std::string key) {
  proto::DeleteObjectsRequest request;
  request.set_bucket(GetBucket(key));
  request.add_keys(key);
  world_.invariants->BeginChange(key, "");
  if ((co_await backend_->meta().Call(request)).ok()) {
    if (request.bucket() == kBucket) world_.invariants->AcknowledgeChange(key, "");
    world_.Count("delete");
  }
}

Task<absl::Status> Gateway::ReadObject(std::string key) {
  proto::LookupObjectRequest request;
  request.set_bucket(GetBucket(key));
  request.set_key(key);
  request.set_max_block_count(gateway::kBlockLookupCount);
  const size_t change_count = world_.invariants->GetChangeCount(key);
  CO_ASSIGN_OR_RETURN(const auto lookup, co_await backend_->LookUpObject(request));
  if (request.bucket() == kBucket) {
    world_.invariants->CheckLookup(key, change_count, lookup.object().etag());
  }
  if (lookup.outcome() == proto::OBJECT_NO_SUCH_KEY) co_return absl::OkStatus();
  gateway::ObjectReader reader(*backend_, lookup, 0, lookup.object().size());
  std::string bytes;
  while (!reader.is_finished()) {
    CO_ASSIGN_OR_RETURN(const ByteBuffer slice, co_await reader.ReadNextSlice());
    bytes += slice;
  }
  if (bytes != contents_[lookup.object().etag()]) world_.Fail("read wrong bytes: key=" + key);
  world_.Count("read");
  co_return absl::OkStatus();
}

void Gateway::StartFinalReads() {
  timeline().Schedule({}, [this] { Spawn(ReadAllObjects()); }, this);
}

Task<void> Gateway::ReadAllObjects() {
  for (int customer = 0; customer < GetCustomerCount(); ++customer) {
    for (size_t number = 0; number < GetKeyCount(); ++number) {
      const absl::Status status = co_await ReadObject(MakeKey(customer, number));
      if (!status.ok()) world_.Fail("object is unreadable: " + status.ToString());
    }
  }
  world_.Count("final_read_pass");
}

}  // namespace stripeline::simulation
