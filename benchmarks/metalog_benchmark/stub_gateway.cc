#include "benchmarks/metalog_benchmark/stub_gateway.h"

#include <utility>

#include "base/ids.h"
#include "benchmarks/metalog_benchmark/records.h"
#include "coding/fingerprint.h"
#include "metadata/block_copies.h"

namespace stripeline {
namespace {

constexpr uint64_t kBlockBytes = 64 * kMiB;

}  // namespace

StubGateway::StubGateway(const Executor& executor, const TlsContext& tls,
                         const ClusterConfig& config, const std::vector<proto::NodeRecord>& nodes)
    : nodes_(nodes),
      meta_(executor, tls, config),
      foreign_blocks_(executor, meta_, foreign_block_cache_) {
  meta_.ForEachGroup(
      [this, executor](GroupId group) { groups_.emplace_back(executor, meta_.group(group)); });
}

Task<absl::Status> StubGateway::GetObject(const proto::ObjectRecord& expected) {
  proto::LookupObjectRequest request;
  request.set_bucket(kBenchmarkBucket);
  request.set_key(expected.key());
  request.set_max_block_count(1);
  request.set_allows_partial(true);
  CO_ASSIGN_OR_RETURN(const auto found, co_await gateway::LookUpObjectAndBlock(
                                            meta_, lookups_, foreign_blocks_, std::move(request)));
  const proto::ObjectRecord& object = found.object();
  if (object.key() == expected.key() && object.size() == expected.size() &&
      object.etag() == expected.etag() && found.blocks_size() == 1 &&
      found.blocks(0).block_id() == object.extents(0).block_id()) {
    co_return absl::OkStatus();
  }
  co_return absl::DataLossError("GetObject: wrong answer: key=" + expected.key());
}

Task<absl::Status> StubGateway::PutObject(const proto::ObjectRecord& object) {
  proto::CommitWriteRequest commit;
  commit.set_bucket(kBenchmarkBucket);
  commit.set_key(object.key());
  CO_ASSIGN_OR_RETURN(const auto change,
                      co_await CommitAtKeyOwner(meta_, commit, [&](GroupId group) {
                        return PutInGroup(groups_[group], object);
                      }));
  if (change.outcome() == proto::OBJECT_OK) co_return absl::OkStatus();
  co_return absl::InternalError("PutObject: " + change.ShortDebugString());
}

Task<ChangeResult> StubGateway::PutInGroup(Group& group, const proto::ObjectRecord& object) {
  while (true) {
    CO_ASSIGN_OR_RETURN(proto::CommitAppendsRequest request, co_await AppendObject(group, object));
    absl::StatusOr<proto::CommitAppendsResponse> response;
    Event is_finished;
    group.committer.Submit(std::move(request),
                           [&](absl::StatusOr<proto::CommitAppendsResponse> own) {
                             response = std::move(own);
                             is_finished.Set();
                           });
    co_await is_finished.Wait();
    CO_RETURN_IF_ERROR(response.status());
    if (group.block &&
        std::ranges::count(response->refused_block_ids(), group.block->block_id()) > 0) {
      group.block.reset();
    }
    const auto& result = response->results(0);
    if (result.has_change()) co_return result.change();
    if (result.error_code() != 0) co_return absl::InternalError(result.error_message());
  }
}

Task<absl::StatusOr<proto::WrittenBlock>> StubGateway::OpenBlock(MetaClient& meta) {
  const BlockId block_id = BlockId::Generate(meta.group());
  proto::WrittenBlock block;
  block.set_block_id(block_id.ToBytes());
  block.set_fingerprint(std::string(kFingerprintBytes, '\0'));
  proto::OpenWriteRequest request;
  request.set_write_id(block.block_id());
  for (int index = 0; index < kLiveReplicaCount; ++index) {
    const proto::NodeRecord& node = nodes_[(block_id.high() + index) % nodes_.size()];
    proto::SyncedCopy& copy = *block.add_copies();
    copy.set_copy_id(CopyId::Generate(meta.group()).ToBytes());
    copy.set_node_id(node.node_id());
    copy.set_incarnation(node.incarnation());
    proto::CopyLocation& location = *request.add_copies();
    location.set_copy_id(copy.copy_id());
    location.set_node_id(copy.node_id());
  }
  CO_RETURN_IF_ERROR((co_await meta.Call(std::move(request))).status());
  co_return block;
}

Task<absl::StatusOr<proto::CommitAppendsRequest>> StubGateway::AppendObject(
    Group& group, const proto::ObjectRecord& object) {
  const Semaphore::Permit lock = co_await group.block_mutex.Acquire();
  if (!group.block) {
    CO_ASSIGN_OR_RETURN(group.block, co_await OpenBlock(group.meta));
  }
  proto::CommitAppendsRequest request;
  proto::BlockAppend& append = *request.add_appends();
  append.set_bucket(kBenchmarkBucket);
  append.set_previous_length(group.block->length());
  proto::CommitWriteRequest& write = *request.add_writes();
  write.set_bucket(kBenchmarkBucket);
  write.set_key(object.key());
  write.set_etag(object.etag());
  write.set_signer_access_key("benchmark");
  *write.mutable_attributes() = object.attributes();
  proto::Extent& frame = *write.add_frames() = object.extents(0);
  frame.set_block_id(group.block->block_id());
  frame.set_offset(group.block->length() + frame.header_length());
  group.block->set_length(frame.offset() + frame.length());
  *append.mutable_block() = *group.block;
  if (group.block->length() >= kBlockBytes) {
    request.add_sealed_block_ids(group.block->block_id());
    group.block.reset();
  }
  co_return request;
}

}  // namespace stripeline
