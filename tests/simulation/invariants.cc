#include "tests/simulation/invariants.h"

#include <algorithm>
#include <numeric>

#include "metadata/block_copies.h"
#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "proto/archiver.pb.h"
#include "tests/simulation/gateway.h"
#include "tests/simulation/lease_invariants.h"
#include "tests/simulation/lifecycle_invariants.h"
#include "tests/simulation/loss_invariant.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/move_invariants.h"
#include "tests/simulation/node.h"
#include "tests/support/reference_encoder.h"

namespace stripeline::simulation {
namespace {

using metadata::MakeKey;
using metadata::Reader;
using metadata::Table;

constexpr int kDataPieces = 10;
constexpr int kMaxPiecesInRack = 4;
// A remainder of under ten blocks stays replicated.
constexpr int kMaxUnarchivedBlocks = kDataPieces - 1;

// Returns whether ten of `lengths` add up to `total_bytes`, and their four parities would be as
// large as their spare replicas.
bool HasStripeThatFreesNoSpace(const std::vector<uint64_t>& lengths, uint64_t total_bytes) {
  std::vector<uint8_t> is_member(lengths.size());
  std::fill_n(is_member.begin(), kDataPieces, 1);
  do {
    uint64_t bytes = 0;
    uint64_t max_length = 0;
    for (size_t index = 0; index < lengths.size(); ++index) {
      if (is_member[index] == 0) continue;
      bytes += lengths[index];
      max_length = std::max(max_length, lengths[index]);
    }
    if (bytes == total_bytes && 2 * bytes <= 4 * max_length) return true;
  } while (std::ranges::prev_permutation(is_member).found);
  return false;
}

// Returns whether the skips of the last job account for every replicated block and byte: one stripe
// that frees no space, and each group's remainder.
bool AreReplicatedBlocksSkipped(const World& world) {
  const Reader state = world.root().state();
  proto::JobRecord last_job;
  for (const auto& stored : state.List<proto::StoredJob>(MakeKey(Table::kJob))) {
    const auto job = metadata::ParseRecord<proto::JobRecord>(stored.description());
    if (job.finished_ms() > last_job.finished_ms()) last_job = job;
  }
  std::map<std::string, proto::SkippedBlocks> skips;
  for (const proto::SkippedBlocks& skipped : last_job.skipped()) skips[skipped.reason()] = skipped;
  const proto::SkippedBlocks& stripe = skips["no-space-freed"];
  const proto::SkippedBlocks& remainder = skips["remainder"];
  std::vector<uint64_t> lengths;
  bool has_such_stripe = false;
  for (const auto& meta : world.metas) {
    std::vector<uint64_t> group_lengths;
    for (const auto& block : meta->state().List<proto::BlockRecord>(MakeKey(Table::kBlock))) {
      if (block.stripe_id().empty()) group_lengths.push_back(block.length());
    }
    if (group_lengths.size() > kDataPieces + kMaxUnarchivedBlocks) return false;
    has_such_stripe |= group_lengths.size() >= kDataPieces &&
                       HasStripeThatFreesNoSpace(group_lengths, stripe.bytes());
    lengths.insert(lengths.end(), group_lengths.begin(), group_lengths.end());
  }
  return last_job.state() == proto::JOB_STATE_DONE && skips.size() == 2 &&
         stripe.blocks() == kDataPieces &&
         remainder.blocks() <= uint64_t{world.group_count} * kMaxUnarchivedBlocks &&
         stripe.blocks() + remainder.blocks() == lengths.size() &&
         stripe.bytes() + remainder.bytes() == std::reduce(lengths.begin(), lengths.end()) &&
         has_such_stripe;
}

std::string GetEtag(const Reader& state, const std::string& key) {
  const std::string object_key = metadata::MakeObjectKey(kBucket, key);
  const std::optional<std::string> value = state.store().Get(object_key);
  return value ? metadata::DecodeObject(object_key, *value).etag() : "";
}

}  // namespace

void Invariants::RecordPayload(const std::string& block_id, const std::string& payload) {
  std::string& known = payloads_[block_id];
  if (payload.starts_with(known)) known = payload;
  if (!known.starts_with(payload)) world_.Fail("replicas differ: block_id=" + EncodeHex(block_id));
}

void Invariants::BeginChange(const std::string& key, const std::string& etag) {
  pending_changes_[key].insert(etag);
  was_absent_[key] =
      !world_.GetKeyOwner(kBucket, key).state().Contains(metadata::MakeObjectKey(kBucket, key));
}

void Invariants::AcknowledgeChange(const std::string& key, const std::string& etag) {
  if (!etag.empty()) world_.loss_invariant->RecordAcknowledgement(etag);
  std::multiset<std::string>& pending = pending_changes_[key];
  if (MayHaveLostChanges(key) || !pending.contains(etag)) return;
  pending.erase(pending.find(etag));
  // Only a delete of an absent key may have written nothing.
  if (!etag.empty() || !was_absent_[key]) {
    world_.Fail("acknowledged change did not take effect: key=" + key);
  }
}

bool Invariants::MayHaveLostChanges(const std::string& key) const {
  return world_.has_moves ? world_.first_rollback_time.has_value()
                          : world_.GetKeyOwner(kBucket, key).has_rolled_back();
}

void Invariants::CheckLookup(const std::string& key, size_t change_count, const std::string& etag) {
  const std::vector<std::string>& etags = etag_histories_[key];
  const auto first = etags.begin() + static_cast<ptrdiff_t>(std::max<size_t>(change_count, 1) - 1);
  if (MayHaveLostChanges(key) || (change_count == 0 && etag.empty()) ||
      std::find(first, etags.end(), etag) != etags.end()) {
    return;
  }
  world_.Fail("a lookup is stale: key=" + key);
}

void Invariants::RecordDestroyedCopy(NodeId node, const std::string& copy_id, bool is_detectable) {
  world_.loss_invariant->RecordDiskFault(world_.nodes[node]->disk().files().at(copy_id).block_id);
  const uint64_t incarnation =
      is_detectable ? world_.root().state().GetNode(node)->incarnation() : UINT64_MAX;
  // A rollback may bring back a corrupt file that a wipe has removed.
  destroyed_copies_[copy_id] = std::max(destroyed_copies_[copy_id], incarnation);
}

void Invariants::CheckTransaction(GroupId group, const Reader& before,
                                  const BufferedTransaction& after) {
  const Reader state(after);
  const bool is_recovery = after.writes().contains(std::string(kDeletesFrozenKey));
  if (group == kRootGroup && after.writes().contains(std::string(metadata::kLeaseKey)) &&
      !is_recovery) {
    world_.lease_invariants->CheckLeaseChange(
        before.GetOrDefault<proto::LeaseRecord>(metadata::kLeaseKey),
        state.Get<proto::LeaseRecord>(metadata::kLeaseKey));
  }
  std::set<std::string> changed_stripe_ids;
  for (const auto& [key, value] : after.writes()) {
    if (key.front() != static_cast<char>(Table::kStripe) || !value || before.Contains(key))
      continue;
    RecordParities(state, metadata::ParseRecord<proto::StripeRecord>(*value));
  }
  const std::string object_prefix = metadata::MakeObjectKey(kBucket, "");
  for (const auto& [key, value] : after.writes()) {
    if (key.starts_with(object_prefix) && metadata::OwnsName(before, key))
      CheckObject(before, state, key.substr(object_prefix.size()));
    if (key.front() == static_cast<char>(Table::kTombstone) && value && !before.Contains(key)) {
      CheckTombstone(state, metadata::ParseRecord<proto::CopyRecord>(*value));
    }
    if (key.front() == static_cast<char>(Table::kOperation) && value &&
        metadata::ParseRecord<proto::OperationRecord>(*value).state() == proto::OPERATION_ABORTED &&
        before.GetOrDefault<proto::OperationRecord>(key).pinned_block_ids_size() > 0) {
      world_.Count("attempt_aborted");
    }
    if (key.front() != static_cast<char>(Table::kBlock) || !value) continue;
    const auto block = metadata::ParseRecord<proto::BlockRecord>(*value);
    const auto is_foreign = [&](const auto& copy) {
      return GetOwnerGroup(copy.copy_id()) != group;
    };
    if (GetOwnerGroup(block.block_id()) != group ||
        std::ranges::any_of(block.copies(), is_foreign)) {
      return world_.Fail("a group has a block of another: block_id=" + EncodeHex(block.block_id()));
    }
    const auto old_block = before.Find<proto::BlockRecord>(key);
    CheckBlock(state, old_block, block);
    if (old_block && IsStriped(*old_block) && IsStriped(block) &&
        old_block->stripe_id() != block.stripe_id()) {
      world_.Count("piece_shared_with_new_stripe");
    }
    if (IsStriped(block)) changed_stripe_ids.insert(block.stripe_id());
  }
  for (const std::string& stripe_id : changed_stripe_ids) {
    CheckStripe(state, stripe_id, !before.FindStripe(stripe_id));
  }
}

// Each change takes effect at most once, and never after its acknowledgement. A rollback ends that:
// it forgets the results that make a retry idempotent.
void Invariants::CheckObject(const Reader& before, const Reader& after, const std::string& key) {
  const std::string etag = GetEtag(after, key);
  if (MayHaveLostChanges(key) || etag == GetEtag(before, key)) return;
  std::multiset<std::string>& pending = pending_changes_[key];
  const auto change = pending.find(etag);
  if (change == pending.end()) return world_.Fail("acknowledged write was undone: key=" + key);
  pending.erase(change);
  etag_histories_[key].push_back(etag);
  if (etag.empty()) was_absent_[key] = true;
}

// Spares go only while their stripe has all 14 pieces.
void Invariants::CheckTombstone(const Reader& after, const proto::CopyRecord& copy) {
  if (copy.tombstone_cause() != proto::TOMBSTONE_SPARE_REPLICA) return;
  const std::string stripe_id = after.GetBlock(copy.block_id()).stripe_id();
  const auto stripe = after.Get<proto::StripeRecord>(MakeKey(Table::kStripe, stripe_id));
  for (const std::string& block_id : stripe.block_ids()) {
    if (CountBlockCopies(after.GetBlock(block_id), proto::COPY_LIVE) == 0) {
      world_.Fail("spare of a degraded stripe was tombstoned: stripe_id=" + EncodeHex(stripe_id));
    }
  }
}

void Invariants::RecordParities(const Reader& after, const proto::StripeRecord& stripe) {
  std::vector<std::string> blocks;
  blocks.reserve(kDataPieces);
  for (int index = 0; index < kDataPieces; ++index)
    blocks.push_back(
        GetPayload(stripe.block_ids(index), after.GetBlock(stripe.block_ids(index)).length()));
  const std::vector<std::string> pieces = EncodeWithIsal(blocks);
  for (int index = kDataPieces; index < stripe.block_ids_size(); ++index) {
    payloads_[stripe.block_ids(index)] = pieces[index];
  }
}

bool Invariants::IsIntact(const proto::BlockRecord& block, const proto::BlockCopy& copy) const {
  const Disk::Files& files = world_.nodes[copy.node_id()]->disk().synced_files();
  const auto file = files.find(copy.copy_id());
  return file != files.end() && !file->second.is_corrupt &&
         file->second.payload.size() >= block.length() &&
         file->second.payload.starts_with(GetPayload(block.block_id(), block.length()));
}

// Only a fault that no node has had a chance to notice excuses a copy that is not durable.
void Invariants::CheckNewCopy(const Reader& after, const proto::BlockRecord& block,
                              const proto::BlockCopy& copy) {
  if (IsIntact(block, copy)) return;
  const auto destroyed = destroyed_copies_.find(copy.copy_id());
  if (destroyed != destroyed_copies_.end() &&
      after.GetNode(copy.node_id())->incarnation() <= destroyed->second) {
    return;
  }
  const Disk::Files& files = world_.nodes[copy.node_id()]->disk().synced_files();
  const auto file = files.find(copy.copy_id());
  const bool is_complete = file != files.end() && file->second.payload.size() >= block.length();
  world_.Fail(
      absl::StrCat(is_complete ? "published copy has wrong bytes" : "published copy is not durable",
                   ": block_id=", EncodeHex(block.block_id()), " node_id=", copy.node_id()));
}

void Invariants::CheckBlock(const Reader& after, const std::optional<proto::BlockRecord>& old_block,
                            const proto::BlockRecord& block) {
  std::set<NodeId> live_nodes;
  for (const proto::BlockCopy& copy : block.copies()) {
    if (copy.state() == proto::COPY_LIVE) live_nodes.insert(copy.node_id());
    const proto::BlockCopy* old_copy =
        old_block ? FindBlockCopy(*old_block, copy.node_id(), copy.copy_id()) : nullptr;
    if (copy.is_hot() && old_copy == nullptr) world_.Count("hot_replica_added");
    if (old_copy != nullptr && old_copy->is_hot() && !copy.is_hot())
      world_.Count(copy.state() == proto::COPY_LIVE ? "hot_replica_adopted" : "hot_replica_ended");
    if (old_block && old_copy == nullptr && !copy.is_hot() &&
        IsStriped(*old_block) == IsStriped(block))
      world_.Count(IsStriped(block) ? "piece_rebuilt" : "replica_copied");
    if (old_copy != nullptr && old_copy->state() == proto::COPY_SPARE &&
        copy.state() == proto::COPY_LIVE)
      world_.Count("spare_adopted");
    if (old_copy == nullptr || old_block->length() != block.length() ||
        (copy.state() == proto::COPY_LIVE && old_copy->state() != copy.state())) {
      CheckNewCopy(after, block, copy);
    }
  }
  // Every missing live copy must be one that was reported as damaged. After a rollback, fsck can
  // create a block from one file.
  const bool is_adopted =
      world_.first_rollback_time &&
      (old_block ? old_block->copies_size() < 3 && block.copies_size() >= old_block->copies_size()
                 : block.has_origin());
  if (!is_adopted && std::ssize(live_nodes) + CountBlockCopies(block, proto::COPY_DAMAGED) <
                         (IsStriped(block) ? 1 : 3)) {
    world_.Fail("block has too few copies: block_id=" + EncodeHex(block.block_id()));
  }
}

void Invariants::CheckStripe(const Reader& after, const std::string& stripe_id, bool is_new) {
  const proto::StripeDetail stripe =
      after.GetStripeDetail(after.Get<proto::StripeRecord>(MakeKey(Table::kStripe, stripe_id)));
  std::set<NodeId> nodes;
  std::map<RackId, int> piece_counts;
  std::set<RackId> parity_racks;
  for (const proto::BlockRecord& piece : stripe.pieces()) {
    for (const proto::BlockCopy& copy : piece.copies()) {
      if (copy.state() != proto::COPY_LIVE) continue;
      const RackId rack = world_.topology.rack_of(copy.node_id());
      if (!nodes.insert(copy.node_id()).second || ++piece_counts[rack] > kMaxPiecesInRack) {
        world_.Fail("unsafe placement: stripe_id=" + EncodeHex(stripe_id));
      }
      if (piece.piece_index() >= kDataPieces) parity_racks.insert(rack);
    }
  }
  if (is_new && (nodes.size() != 14 || parity_racks.size() != 4)) {
    world_.Fail("incomplete stripe was committed: stripe_id=" + EncodeHex(stripe_id));
  }
  if (is_new) world_.Count("stripe_committed");
  if (is_new && GetOwnerGroup(stripe_id) != kRootGroup) world_.Count("stripe_outside_root");
  if (is_new && stripe.stripe().deleted_bytes() > 0) world_.Count("deleted_block_committed");
}

void Invariants::CheckDeletion(NodeId node, const std::string& copy_id) {
  const auto copy = world_.GetIdOwner(copy_id).state().FindCopy(node, copy_id);
  if (copy && copy->state() != proto::COPY_TOMBSTONED && copy->state() != proto::COPY_PENDING &&
      !world_.loss_invariant->HasLostTombstone(copy_id)) {
    world_.Fail("deleted a copy in use: block_id=" + EncodeHex(copy->block_id()));
  }
  world_.loss_invariant->CheckDeletion(node, copy_id);
  if (world_.has_moves) world_.move_invariants->CheckDeletion(node, copy_id);
}

std::string Invariants::FindUnfinishedWork(bool is_last_check) const {
  if (world_.lifecycle_invariants) {
    if (std::string work = world_.lifecycle_invariants->FindUnfinishedWork(); !work.empty())
      return work;
  }
  const bool is_remainder_excused = is_last_check && AreReplicatedBlocksSkipped(world_);
  size_t copy_count = 0;
  for (const auto& meta : world_.metas) {
    const std::string work =
        FindUnfinishedGroupWork(meta->state(), is_remainder_excused, copy_count);
    if (!work.empty()) return absl::StrCat(work, " group=", meta->group());
  }
  size_t file_count = 0;
  for (const auto& node : world_.nodes) file_count += node->disk().files().size();
  return file_count == copy_count ? "" : "a file is an orphan";
}

std::string Invariants::FindUnfinishedGroupWork(const Reader& state, bool is_remainder_excused,
                                                size_t& copy_count) const {
  const auto space = state.GetSpace();
  const bool is_archived =
      space.replicated_block_count() <= kMaxUnarchivedBlocks || is_remainder_excused;
  if (space.spare_copy_count() + space.damaged_copy_count() + space.tombstoned_copy_count() +
              space.pending_copy_count() + space.hot_copy_count() >
          0 ||
      !is_archived) {
    return "copies are not settled: " + space.ShortDebugString();
  }
  for (const auto& stripe : state.List<proto::StripeRecord>(MakeKey(Table::kStripe))) {
    if (2 * stripe.deleted_bytes() >= stripe.data_bytes()) return "a stripe is not compacted";
  }
  for (const auto& block : state.List<proto::BlockRecord>(MakeKey(Table::kBlock))) {
    for (const proto::BlockCopy& copy : block.copies()) {
      if (!IsIntact(block, copy)) return "a copy is lost: block_id=" + EncodeHex(block.block_id());
      if (state.GetNode(copy.node_id())->mode() != proto::NODE_ACTIVE)
        return "a node is not drained";
      ++copy_count;
    }
  }
  return "";
}

}  // namespace stripeline::simulation
