#include "metadata/digest_index.h"

#include <utility>
#include <vector>

#include "base/version.h"
#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"
#include "metadata/copy_digest.h"
#include "metadata/handlers.h"
#include "packing/parity_manifest.h"

namespace stripeline::metadata {
namespace {

// Each needs a random read of its block.
constexpr size_t kMigratedCopiesPerStep = 500;

bool IsCounted(proto::CopyState state) {
  return state == proto::COPY_LIVE || state == proto::COPY_SPARE;
}

uint64_t GetFileLength(const proto::BlockRecord& block) {
  return block.is_open() ? kUnknownFileLength : block.length() + block.manifest_length();
}

proto::CopyDigestMigration ReadMigration(const Reader& state) {
  return state.GetOrDefault<proto::CursorRecord>(kCursorKey).copy_digests();
}

// `Copy` is a BlockCopy or a CopyRecord.
template <typename Copy>
void CountCopy(Transaction& state, const proto::BlockRecord& block, const Copy& copy, int sign) {
  const CopyId copy_id = CopyId::FromBytes(copy.copy_id()).value();
  std::string key =
      MakeKey(Table::kCopyDigest, copy.node_id(), static_cast<uint8_t>(GetCopyPrefix(copy_id)));
  auto digest = state.GetOrDefault<proto::CopyDigest>(key);
  AddToDigest(digest, copy_id, copy.disk_index(), GetFileLength(block), sign);
  if (digest.copy_count() == 0) {
    state.Delete(std::move(key));
  } else {
    state.PutBytes(std::move(key), digest.SerializeAsString());
  }
}

// Counts the copies of `block` that `other` does not have in the same form.
void CountDifferingCopies(Transaction& state, const proto::BlockRecord& block,
                          const proto::BlockRecord& other, int sign) {
  for (const proto::BlockCopy& copy : block.copies()) {
    if (!IsCounted(copy.state())) continue;
    const proto::BlockCopy* same = FindBlockCopy(other, copy.node_id(), copy.copy_id());
    if (same != nullptr && IsCounted(same->state()) && same->disk_index() == copy.disk_index() &&
        GetFileLength(other) == GetFileLength(block)) {
      continue;
    }
    const proto::CopyDigestMigration& migration = state.GetCursors().copy_digests();
    if (migration.is_finished() ||
        MakeKey(Table::kCopy, copy.node_id(), copy.copy_id()) < migration.end_key()) {
      CountCopy(state, block, copy, sign);
    }
  }
}

// The versions of the blocks stay, because neither their bytes nor their copies change.
void AddManifestLengths(Transaction& state, const std::string& stripe_id) {
  const proto::StripeDetail stripe =
      state.GetStripeDetail(state.Get<proto::StripeRecord>(MakeKey(Table::kStripe, stripe_id)));
  std::vector<proto::BlockRecord> pieces(stripe.pieces().begin(), stripe.pieces().end());
  SetManifestLengths(pieces);
  for (int index = kDataPieceCount; index < kStripePieceCount; ++index) {
    UpdateCopyDigests(state, stripe.pieces(index), pieces[index]);
    state.Put(MakeKey(Table::kBlock, pieces[index].block_id()), pieces[index]);
  }
}

void MigrateCopy(Transaction& state, const std::string& key, proto::CopyRecord copy) {
  if (!BelongsToBlock(copy)) return;
  proto::BlockRecord block = state.GetBlock(copy.block_id());
  if (block.piece_index() >= kDataPieceCount && block.manifest_length() == 0) {
    AddManifestLengths(state, block.stripe_id());
    block = state.GetBlock(copy.block_id());
  }
  if (copy.length() != block.length() || copy.is_open() != block.is_open()) {
    copy.set_length(block.length());
    copy.set_is_open(block.is_open());
    state.Put(key, copy);
  }
  if (IsCounted(copy.state())) CountCopy(state, block, copy, 1);
}

}  // namespace

void UpdateCopyDigests(Transaction& state, const proto::BlockRecord& before,
                       const proto::BlockRecord& after) {
  CountDifferingCopies(state, after, before, 1);
  CountDifferingCopies(state, before, after, -1);
}

bool HasCopyDigests(const Reader& state, NodeId node_id) {
  const proto::CopyDigestMigration migration = ReadMigration(state);
  return migration.is_finished() ||
         GetPrefixEnd(MakeKey(Table::kCopy, node_id)) <= migration.end_key();
}

bool IsDigestMigrationDue(const Reader& state) {
  return !ReadMigration(state).is_finished() &&
         state.GetOrDefault<proto::ClusterRecord>(kClusterKey).format_version() >
             kPreviousProtocolVersion;
}

absl::StatusOr<proto::MetaAck> MigrateCopyDigests(
    Transaction& state, const proto::MigrateCopyDigestsRequest& /*request*/) {
  if (!IsDigestMigrationDue(state)) return proto::MetaAck();
  proto::CopyDigestMigration& migration = *state.GetCursors().mutable_copy_digests();
  const std::string table = MakeKey(Table::kCopy);
  std::vector<std::pair<std::string, proto::CopyRecord>> entries;
  state.store().Scan(std::max(table, migration.end_key()), GetPrefixEnd(table),
                     [&](std::string_view key, std::string_view value) {
                       entries.emplace_back(key, ParseRecord<proto::CopyRecord>(value));
                       return entries.size() < kMigratedCopiesPerStep;
                     });
  for (auto& [key, copy] : entries) {
    MigrateCopy(state, key, std::move(copy));
    migration.set_end_key(key + '\0');
  }
  if (entries.size() < kMigratedCopiesPerStep) {
    migration.clear_end_key();
    migration.set_is_finished(true);
  }
  return proto::MetaAck();
}

absl::StatusOr<proto::GetCopyDigestsResponse> GetCopyDigests(
    const Reader& state, const proto::GetCopyDigestsRequest& request) {
  proto::GetCopyDigestsResponse response;
  if (!HasCopyDigests(state, request.node_id())) return response;
  *response.mutable_digests() = MakeEmptyDigests();
  state.store().ScanPrefix(MakeKey(Table::kCopyDigest, request.node_id()),
                           [&](std::string_view key, std::string_view value) {
                             *response.mutable_digests(static_cast<uint8_t>(key.back())) =
                                 ParseRecord<proto::CopyDigest>(value);
                             return true;
                           });
  return response;
}

}  // namespace stripeline::metadata
