#include "tests/simulation/gateway.h"

#include "coding/checksum.h"
#include "coding/fingerprint.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {
namespace {

constexpr int kKeyCount = 9;
constexpr size_t kMinBlockBytes = 40;
constexpr size_t kBlockByteRange = 30;

}  // namespace

Coroutine<> Gateway::RunCustomer() {
  const auto make_key = [&](size_t number) { return absl::StrCat(index_, "/", number); };
  co_await Sleep(50ms);
  while (next_key_number_ < kKeyCount) co_await PutObject(make_key(next_key_number_++));
  // Some customers delete most of their keys, which leads to compaction.
  const double delete_probability = timeline().random().DrawFraction();
  const Duration max_pause = timeline().DrawDuration(500ms, 6s);
  co_await SleepBetween({}, 5s);
  while (timeline().now() < world_.fault_end_time) {
    const std::string key = make_key(timeline().random().DrawIndex(kKeyCount));
    if (timeline().DrawChance(delete_probability)) {
      co_await DeleteObject(key);
      if (timeline().DrawChance(0.2)) co_await PutObject(key);
    } else {
      co_await PutObject(key);
    }
    co_await SleepBetween({}, max_pause);
  }
}

Coroutine<> Gateway::PutObject(std::string key) {
  proto::CommitWriteRequest commit;
  commit.set_write_id(timeline().DrawId().ToBytes());
  commit.set_bucket(kBucket);
  commit.set_key(key);
  commit.set_etag(EncodeHex(commit.write_id()));
  absl::Status status = co_await WriteBlock(commit);
  if (status.ok() && timeline().DrawChance(0.2)) status = co_await WriteBlock(commit);
  if (status.ok()) {
    world_.invariants->BeginChange(key, commit.etag());
    status = (co_await world_.meta->Call(*this, commit)).status();
  }
  if (status.ok()) {
    world_.invariants->AcknowledgeChange(key, commit.etag());
    world_.Count("put");
    co_return;
  }
  proto::AbortWriteRequest abort;
  abort.set_write_id(commit.write_id());
  (co_await world_.meta->Call(*this, abort)).IgnoreError();
}

Coroutine<absl::Status> Gateway::WriteBlock(proto::CommitWriteRequest& commit) {
  SeededRandom& random = timeline().random();
  std::string payload(kMinBlockBytes + random.DrawIndex(kBlockByteRange), 0);
  for (char& byte : payload) byte = static_cast<char>(random.DrawBits());
  proto::WrittenBlock& block = *commit.add_blocks();
  block.set_block_id(timeline().DrawId().ToBytes());
  block.set_length(payload.size());
  block.set_crc32c(ComputeCrc32c(payload));
  block.set_fingerprint(ComputeFingerprint(payload));
  world_.invariants->RecordPayload(block.block_id(), payload);

  // The gateway's view is stale: it takes every node to be alive and active.
  CO_ASSIGN_OR_RETURN(const ReplicaNodes nodes,
                      world_.placer->ChooseReplicas(random.DrawBits(), 0));
  proto::OpenWriteRequest open;
  open.set_write_id(commit.write_id());
  for (const NodeId node : nodes) {
    proto::CopyLocation& copy = *open.add_copies();
    copy.set_node_id(node);
    copy.set_copy_id(timeline().DrawId().ToBytes());
  }
  CO_RETURN_IF_ERROR((co_await world_.meta->Call(*this, open)).status());
  for (const proto::CopyLocation& copy : open.copies()) {
    Node& node = *world_.nodes[copy.node_id()];
    const auto write = [&node, id = copy.copy_id(), payload] {
      return node.WritePiece(id, payload);
    };
    CO_ASSIGN_OR_RETURN(const uint64_t incarnation,
                        co_await world_.network.Call(*this, node, 1s, write));
    proto::SyncedCopy& synced = *block.add_copies();
    synced.set_copy_id(copy.copy_id());
    synced.set_node_id(copy.node_id());
    synced.set_incarnation(incarnation);
  }
  co_return absl::OkStatus();
}

Coroutine<> Gateway::DeleteObject(std::string key) {
  proto::DeleteObjectsRequest request;
  request.set_bucket(kBucket);
  request.add_keys(key);
  world_.invariants->BeginChange(key, "");
  if ((co_await world_.meta->Call(*this, request)).ok()) {
    world_.invariants->AcknowledgeChange(key, "");
    world_.Count("delete");
  }
}

}  // namespace stripeline::simulation
