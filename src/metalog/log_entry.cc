#include "metalog/log_entry.h"

#include <openssl/sha.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace stripeline::metalog {

bool IsSamePosition(const pb::Position& left, const pb::Position& right) {
  return left.generation() == right.generation() && left.index() == right.index() &&
         left.hash() == right.hash();
}

pb::LogIndex MakeLogIndex(uint64_t generation, uint64_t index) {
  pb::LogIndex log_index;
  log_index.set_generation(generation);
  log_index.set_index(index);
  return log_index;
}

bool IsBefore(const pb::Position& left, const pb::Position& right) {
  return GetOrder(left) < GetOrder(right);
}

std::string FormatPosition(const pb::Position& position) {
  return absl::StrFormat("(generation=%d index=%d hash=%s)", position.generation(),
                         position.index(), EncodeHex(position.hash().substr(0, 4)));
}

std::string EncodeIndex(uint64_t index) {
  std::string bytes(sizeof(index), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), index);
  return bytes;
}

std::string EncodeEntry(const pb::Position& previous, uint64_t generation, const WriteSet& writes) {
  // Key order makes the insertions into a replica's memtable cheaper.
  std::vector<const WriteSet::value_type*> ordered_writes;
  ordered_writes.reserve(writes.size());
  for (const auto& write : writes) ordered_writes.push_back(&write);
  std::ranges::sort(ordered_writes, {}, &WriteSet::value_type::first);

  google::protobuf::Arena arena;
  auto& entry = *google::protobuf::Arena::CreateMessage<pb::LogEntry>(&arena);
  *entry.mutable_previous() = previous;
  entry.set_generation(generation);
  for (const auto* write : ordered_writes) {
    const auto& [key, value] = *write;
    pb::Mutation* mutation = entry.add_mutations();
    mutation->set_key(key);
    if (value.has_value()) mutation->set_value(*value);
  }
  return entry.SerializeAsString();
}

pb::Position GetNextPosition(const pb::Position& previous, uint64_t generation,
                             const std::string& bytes) {
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(hash.data()));
  pb::Position position;
  position.set_generation(generation);
  position.set_index(previous.index() + 1);
  position.set_hash(std::move(hash));
  position.set_log_bytes(previous.log_bytes() + bytes.size());
  return position;
}

absl::Status CheckChain(const pb::Position& expected, const pb::Position& actual) {
  if (IsSamePosition(expected, actual)) return absl::OkStatus();
  const std::string message = absl::StrFormat("log hash chain mismatch: expected=%s actual=%s",
                                              FormatPosition(expected), FormatPosition(actual));
  const bool is_same_entry = !IsBefore(expected, actual) && !IsBefore(actual, expected);
  return is_same_entry ? absl::DataLossError(message) : absl::FailedPreconditionError(message);
}

absl::Status CheckFormatVersion(uint32_t format_version) {
  if (format_version == kFormatVersion) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("unsupported metadata format: format_version=%d supported_version=%d",
                      format_version, kFormatVersion));
}

}  // namespace stripeline::metalog
