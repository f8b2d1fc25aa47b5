#include "metalog/changed_keys.h"

#include <algorithm>

#include "coding/checksum.h"

namespace stripeline::metalog {
namespace {

constexpr size_t kMaxEntryCount = 64;
constexpr size_t kMaxResponseHashCount = 32'768;

}  // namespace

KeyHashes HashChangedKeys(const pb::LogEntry& entry) {
  auto hashes = std::make_shared<std::vector<uint32_t>>();
  hashes->reserve(entry.mutations_size());
  for (const pb::Mutation& mutation : entry.mutations()) {
    hashes->push_back(ComputeCrc32c(mutation.key()));
  }
  std::ranges::sort(*hashes);
  return hashes;
}

void ChangedKeyTable::AddEntry(uint64_t generation, uint64_t index, KeyHashes hashes) {
  entries_.insert_or_assign({generation, index}, std::move(hashes));
  if (entries_.size() > kMaxEntryCount) entries_.erase(entries_.begin());
}

void ChangedKeyTable::AddEntries(const pb::SyncedIndexResponse& response) {
  uint64_t index = response.index() - response.entries_size();
  for (const pb::SyncedIndexResponse::Entry& entry : response.entries()) {
    AddEntry(response.generation(), ++index,
             std::make_shared<std::vector<uint32_t>>(entry.key_hashes().begin(),
                                                     entry.key_hashes().end()));
  }
}

uint64_t ChangedKeyTable::GetKnownIndex(uint64_t generation, uint64_t index) const {
  while (entries_.contains({generation, index + 1})) ++index;
  return index;
}

std::optional<std::vector<KeyHashes>> ChangedKeyTable::FindEntries(uint64_t generation,
                                                                   uint64_t first_index,
                                                                   uint64_t last_index) const {
  std::vector<KeyHashes> entries;
  for (uint64_t index = first_index; index < last_index; ++index) {
    const auto entry = entries_.find({generation, index + 1});
    if (entry == entries_.end()) return std::nullopt;
    entries.push_back(entry->second);
  }
  return entries;
}

void ChangedKeyTable::CopyEntries(uint64_t known_index, pb::SyncedIndexResponse& response) const {
  const auto entries = FindEntries(response.generation(), known_index, response.index());
  if (!entries) return;
  size_t hash_count = 0;
  for (const KeyHashes& hashes : *entries) hash_count += hashes->size();
  if (hash_count > kMaxResponseHashCount) return;
  for (const KeyHashes& hashes : *entries) {
    response.add_entries()->mutable_key_hashes()->Add(hashes->begin(), hashes->end());
  }
}

std::optional<std::string> ConflictDetectingReader::Get(std::string_view key) const {
  const uint32_t hash = ComputeCrc32c(key);
  for (const KeyHashes& hashes : entries_) {
    has_conflict_ = has_conflict_ || std::ranges::binary_search(*hashes, hash);
  }
  return base_.Get(key);
}

void ConflictDetectingReader::Scan(std::string_view begin, std::string_view end,
                                   ScanVisitor visitor) const {
  has_conflict_ = true;
  base_.Scan(begin, end, visitor);
}

}  // namespace stripeline::metalog
