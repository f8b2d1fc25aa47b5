#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "base/status.h"
#include "metadata/key_value.h"
#include "proto/metalog.pb.h"

namespace stripeline::metalog {

namespace pb = proto::metalog;

// Covers MEMBER, the database layout, log entries and backups.
inline constexpr uint32_t kFormatVersion = 1;

// An entry is acknowledged once this many members of its generation have synced it.
inline constexpr int kCommitQuorum = 3;

bool IsSamePosition(const pb::Position& left, const pb::Position& right);

pb::LogIndex MakeLogIndex(uint64_t generation, uint64_t index);

// Returns the sort key of a Position or LogIndex.
template <typename Message>
std::pair<uint64_t, uint64_t> GetOrder(const Message& message) {
  return {message.generation(), message.index()};
}

// Returns the sort key of a writer. A later writer has a higher one.
inline std::pair<uint64_t, uint64_t> GetTenure(const pb::WriterId& writer) {
  return {writer.generation(), writer.first_index()};
}

bool IsBefore(const pb::Position& left, const pb::Position& right);

std::string FormatPosition(const pb::Position& position);

// Returns `index` in big-endian order, for use in ordered keys.
std::string EncodeIndex(uint64_t index);

// Returns the serialized entry that follows `previous`.
std::string EncodeEntry(const pb::Position& previous, uint64_t generation, const WriteSet& writes);

// Returns the position of the serialized entry `bytes`, which follows `previous`.
pb::Position GetNextPosition(const pb::Position& previous, uint64_t generation,
                             const std::string& bytes);

// Returns OK if an entry whose predecessor is `expected` may follow `actual`. Returns DataLoss if
// they are one entry of one generation with two hashes, which only corruption explains, and
// FailedPrecondition for any other difference.
absl::Status CheckChain(const pb::Position& expected, const pb::Position& actual);

// Returns FailedPrecondition unless this program reads `format_version`.
absl::Status CheckFormatVersion(uint32_t format_version);

}  // namespace stripeline::metalog
