#include "benchmarks/metalog_benchmark/block_records.h"

#include "base/ids.h"
#include "metalog/data_directory.h"
#include "metalog/database.h"
#include "net/process_lock.h"
#include "proto/records.pb.h"
#include "protocol/metadata/keys.h"

namespace stripeline {
namespace {

constexpr uint64_t kRecordsPerEntry = 10000;
constexpr uint32_t kNodeCount = 2400;

// SplitMix64, which costs nothing to seed.
class Generator {
 public:
  explicit Generator(uint64_t seed) : state_(seed * 0xd1342543de82ef95) {}

  uint64_t Next() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  std::string NextId() { return RawId{.high = Next(), .low = Next()}.ToBytes(); }

 private:
  uint64_t state_;
};

}  // namespace

BlockRecordEntry MakeBlockRecord(uint64_t index, uint64_t record_count) {
  Generator generator(index);
  RawId id{.high = generator.Next(), .low = generator.Next()};
  if (index < record_count) {
    const uint64_t spacing = UINT64_MAX / record_count;
    id.high = index * spacing + id.high % spacing;
  }
  proto::BlockRecord record;
  record.set_block_id(id.ToBytes());
  record.set_length(64 * kMiB);
  record.set_crc32c(static_cast<uint32_t>(generator.Next()));
  record.mutable_fingerprint()->append(generator.NextId()).append(generator.NextId());
  record.set_version(1);
  for (int copy_index = 0; copy_index < 3; ++copy_index) {
    proto::BlockCopy* copy = record.add_copies();
    copy->set_copy_id(generator.NextId());
    copy->set_node_id(generator.Next() % kNodeCount);
    copy->set_state(proto::COPY_LIVE);
  }
  record.set_write_sequence(index + 1);
  record.set_written_at_unix_ms(static_cast<int64_t>(1'700'000'000'000 + generator.Next() % kGiB));
  record.set_bucket("media");
  record.set_key(absl::StrFormat("video/%08x.mp4", static_cast<uint32_t>(generator.Next())));
  return {.key = MakeKey(metadata::Table::kBlock, record.block_id()),
          .value = record.SerializeAsString()};
}

absl::Status LoadBlockRecords(const ClusterConfig& config, const ProcessConfig& process,
                              uint64_t record_count) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockDataDirectory(process));
  ASSIGN_OR_RETURN(const MetalogOptions options, ParseMetalogOptions(config));
  const metalog::DataDirectory directory(process.data_directory, process.name);
  ASSIGN_OR_RETURN(const auto member, directory.Recover(/*cluster_id=*/""));
  ASSIGN_OR_RETURN(const auto database,
                   metalog::Database::Open(directory.GetDatabasePath(member), options,
                                           metalog::Database::OpenMode::kExisting));
  for (uint64_t first = 0; first < record_count; first += kRecordsPerEntry) {
    WriteSet writes;
    for (uint64_t index = first; index < std::min(first + kRecordsPerEntry, record_count);
         ++index) {
      BlockRecordEntry record = MakeBlockRecord(index, record_count);
      writes.emplace(std::move(record.key), std::move(record.value));
    }
    const metalog::pb::Position position = database->GetSnapshot().position;
    RETURN_IF_ERROR(
        database->Apply({metalog::EncodeEntry(position, position.generation(), writes)}).status());
    RETURN_IF_ERROR(database->TrimLog(position.index()));
  }
  return absl::OkStatus();
}

}  // namespace stripeline
