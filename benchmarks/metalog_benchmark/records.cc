#include "benchmarks/metalog_benchmark/records.h"

#include <absl/strings/escaping.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/utilities/options_util.h>

#include <deque>
#include <functional>
#include <future>
#include <optional>

#include "base/ids.h"
#include "metadata/keys.h"
#include "metadata/object_codec.h"
#include "metadata/reader.h"
#include "metadata/slots.h"
#include "metalog/data_directory.h"
#include "net/process_lock.h"
#include "packing/frame.h"

namespace stripeline {
namespace {

using metadata::Table;
using Entry = std::pair<std::string, std::string>;

constexpr uint64_t kRecordsPerFile = 800'000;
constexpr size_t kWriterThreadCount = 8;
constexpr uint32_t kNodeCount = 2400;
// No running node has such an ID, so none finds a loaded copy missing.
constexpr uint32_t kFirstNodeId = 1000;
constexpr int kCopyCount = 3;
constexpr std::string_view kHexDigits = "0123456789abcdef";
constexpr uint64_t kBlockBytes = 64 * kMiB;
constexpr uint64_t kMaxMeanObjectBytes = 256 * kKiB;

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

  // Returns an ID in the part `index` of `count` equal parts of the ID space.
  std::string NextOrderedId(uint64_t index, uint64_t count) {
    if (index >= count) return NextId();
    const uint64_t spacing = UINT64_MAX / count;
    return RawId{.high = (index * spacing) + (Next() % spacing), .low = Next()}.ToBytes();
  }

  // Within three years.
  int64_t NextTime() {
    return static_cast<int64_t>(1'600'000'000'000 + (Next() % 100'000'000'000));
  }

 private:
  uint64_t state_;
};

void AddNamedValue(google::protobuf::RepeatedPtrField<proto::NamedValue>& values, std::string name,
                   std::string value) {
  proto::NamedValue& entry = *values.Add();
  entry.set_name(std::move(name));
  entry.set_value(std::move(value));
}

absl::Status ToStatus(const rocksdb::Status& status) {
  return status.ok() ? absl::OkStatus() : absl::InternalError(status.ToString());
}

std::string SetOwnerGroup(std::string_view id, GroupId group) {
  return RawId::FromBytes(id)->WithOwnerGroup(group).ToBytes();
}

proto::BlockRecord MakeOwnedBlock(uint64_t index, uint64_t block_count, GroupId group) {
  proto::BlockRecord block = MakeBlockRecord(index, block_count);
  block.set_block_id(SetOwnerGroup(block.block_id(), group));
  return block;
}

// Formats the generator's next ID as a UUID. Each replica calls this for the keys of all groups.
std::string MakeObjectName(Generator& generator, uint64_t index, uint64_t object_count) {
  const std::string id = generator.NextOrderedId(index, object_count);
  std::string name = "00000000-0000-0000-0000-000000000000.jpg";
  size_t position = 0;
  for (const uint8_t byte : id) {
    if (name[position] == '-') ++position;
    name[position++] = kHexDigits[byte >> 4U];
    name[position++] = kHexDigits[byte & 0xFU];
  }
  return name;
}

// Keys must grow with the index. The files are those that a full compaction would write.
// `make_entry` returns an entry for about one index in `indexes_per_entry`.
absl::Status LoadTable(rocksdb::DB& database, uint64_t record_count,
                       const std::function<std::optional<Entry>(uint64_t index)>& make_entry,
                       uint64_t indexes_per_entry = 1) {
  const uint64_t file_count =
      std::max<uint64_t>(1, record_count / kRecordsPerFile / indexes_per_entry);
  const uint64_t indexes_per_file = (record_count / file_count) + 1;
  const auto write_file = [&](const std::string& path, uint64_t first) -> absl::Status {
    rocksdb::SstFileWriter writer({}, database.GetOptions());
    RETURN_IF_ERROR(ToStatus(writer.Open(path)));
    for (uint64_t index = first; index < std::min(first + indexes_per_file, record_count);
         ++index) {
      const std::optional<Entry> entry = make_entry(index);
      if (entry) RETURN_IF_ERROR(ToStatus(writer.Put(entry->first, entry->second)));
    }
    return ToStatus(writer.Finish());
  };
  std::vector<std::string> paths;
  std::deque<std::future<absl::Status>> writes;
  for (uint64_t first = 0; first < record_count || !writes.empty(); writes.pop_front()) {
    for (; first < record_count && writes.size() < kWriterThreadCount; first += indexes_per_file) {
      paths.push_back(absl::StrCat(database.GetName(), "/load-", first));
      writes.push_back(std::async(std::launch::async, write_file, paths.back(), first));
    }
    RETURN_IF_ERROR(writes.front().get());
  }
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  return paths.empty() ? absl::OkStatus() : ToStatus(database.IngestExternalFile(paths, options));
}

// The entries have their real size, but no lookup uses them.
absl::Status LoadBlockIndexes(rocksdb::DB& database, uint64_t block_count, GroupId group) {
  const uint64_t copies_per_node = (kCopyCount * block_count / kNodeCount) + 1;
  RETURN_IF_ERROR(LoadTable(database, kCopyCount * block_count, [&](uint64_t index) {
    Generator generator(~index);
    proto::CopyRecord copy;
    copy.set_node_id(kFirstNodeId + (index / copies_per_node));
    copy.set_copy_id(generator.NextOrderedId(index % copies_per_node, copies_per_node));
    copy.set_block_id(generator.NextId());
    copy.set_state(proto::COPY_LIVE);
    copy.set_length(kBlockBytes);
    return Entry(MakeKey(Table::kCopy, copy.node_id(), copy.copy_id()), copy.SerializeAsString());
  }));
  return LoadTable(database, block_count, [&](uint64_t index) {
    const proto::BlockRecord block =
        MakeOwnedBlock(Generator(~index).Next() % block_count, block_count, group);
    proto::UnarchivedRecord entry;
    entry.set_block_id(block.block_id());
    entry.set_written_at_unix_ms(block.written_at_unix_ms());
    return Entry(MakeKey(Table::kUnarchived, index + 1), entry.SerializeAsString());
  });
}

}  // namespace

proto::BlockRecord MakeBlockRecord(uint64_t index, uint64_t block_count) {
  Generator generator(index);
  proto::BlockRecord record;
  record.set_block_id(generator.NextOrderedId(index, block_count));
  record.set_length(kBlockBytes);
  record.set_crc32c(static_cast<uint32_t>(generator.Next()));
  record.mutable_fingerprint()->append(generator.NextId()).append(generator.NextId());
  record.set_version(1);
  for (int copy_index = 0; copy_index < kCopyCount; ++copy_index) {
    proto::BlockCopy* copy = record.add_copies();
    copy->set_copy_id(generator.NextId());
    copy->set_node_id(kFirstNodeId + (generator.Next() % kNodeCount));
    copy->set_state(proto::COPY_LIVE);
  }
  record.set_write_sequence(index + 1);
  record.set_written_at_unix_ms(generator.NextTime());
  record.set_bucket(kBenchmarkBucket);
  record.set_is_packed(true);
  return record;
}

proto::ObjectRecord MakeObjectRecord(uint64_t index, RecordCounts counts) {
  Generator generator(counts.block_count + index);
  const std::string key = MakeObjectName(generator, index, counts.object_count);
  proto::ObjectRecord record;
  record.set_key(key);
  const uint64_t mean_size =
      std::min(kBlockBytes * counts.block_count / counts.object_count, kMaxMeanObjectBytes);
  record.set_size(1 + (generator.Next() % std::clamp<uint64_t>(2 * mean_size, 1, kBlockBytes)));
  record.set_etag(EncodeHex(generator.NextId()));
  record.set_modified_at_unix_ms(generator.NextTime());
  proto::ObjectAttributes& attributes = *record.mutable_attributes();
  AddNamedValue(*attributes.mutable_headers(), "Content-Type", "image/jpeg");
  AddNamedValue(*attributes.mutable_checksums(), "x-amz-checksum-crc32",
                absl::Base64Escape(generator.NextId().substr(0, sizeof(uint32_t))));
  AddNamedValue(*attributes.mutable_checksums(), "x-amz-checksum-type", "FULL_OBJECT");
  const uint64_t block_index = generator.Next() % counts.block_count;
  proto::Extent& extent = *record.add_extents();
  extent.set_block_id(Generator(block_index).NextOrderedId(block_index, counts.block_count));
  extent.set_offset(generator.Next() % (kBlockBytes - record.size() + 1));
  extent.set_length(record.size());
  extent.set_header_length(GetFrameHeaderLength({.bucket = kBenchmarkBucket, .key = key}));
  return record;
}

absl::Status LoadRecords(const ProcessConfig& process, GroupId group_count, RecordCounts counts) {
  ASSIGN_OR_RETURN(const auto locks, LockDataDirectory(process));
  const metalog::DataDirectory directory(process.data_directory, process.name);
  ASSIGN_OR_RETURN(const auto member, directory.Recover(/*cluster_id=*/"", /*marker_path=*/""));
  const std::string path = directory.GetDatabasePath(member);
  rocksdb::DBOptions options;
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  RETURN_IF_ERROR(
      ToStatus(rocksdb::LoadLatestOptions(rocksdb::ConfigOptions(), path, &options, &families)));
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* opened = nullptr;
  RETURN_IF_ERROR(ToStatus(rocksdb::DB::Open(options, path, families, &handles, &opened)));
  const std::unique_ptr<rocksdb::DB> database(opened);
  const std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> owned_handles(handles.begin(),
                                                                                handles.end());
  RETURN_IF_ERROR(LoadTable(*database, 1, [](uint64_t) {
    proto::BucketRecord bucket;
    bucket.set_name(kBenchmarkBucket);
    return Entry(MakeKey(Table::kBucket, bucket.name()), bucket.SerializeAsString());
  }));
  RETURN_IF_ERROR(LoadTable(*database, counts.block_count, [&](uint64_t index) {
    const proto::BlockRecord block = MakeOwnedBlock(index, counts.block_count, process.group);
    return Entry(MakeKey(Table::kBlock, block.block_id()), block.SerializeAsString());
  }));
  RETURN_IF_ERROR(LoadBlockIndexes(*database, counts.block_count, process.group));
  // The migration of the copy digests would follow those entries to blocks that do not exist.
  RETURN_IF_ERROR(LoadTable(*database, 1, [&](uint64_t) {
    std::string stored;
    database->Get({}, metadata::kCursorKey, &stored).PermitUncheckedError();
    auto cursors = metadata::ParseRecord<proto::CursorRecord>(stored);
    cursors.mutable_copy_digests()->set_is_finished(true);
    return Entry(metadata::kCursorKey, cursors.SerializeAsString());
  }));
  const proto::SlotMap slot_map = MakeEvenSlotMap(group_count);
  const auto make_object = [&](uint64_t index) -> std::optional<Entry> {
    Generator generator(counts.block_count + index);
    const std::string name = MakeObjectName(generator, index, counts.object_count);
    if (GetSlotGroup(slot_map, GetKeySlot(kBenchmarkBucket, name)) != process.group) {
      return std::nullopt;
    }
    proto::ObjectRecord object = MakeObjectRecord(index, counts);
    proto::Extent& extent = *object.mutable_extents(0);
    extent.set_block_id(SetOwnerGroup(extent.block_id(), process.group));
    return Entry(metadata::MakeObjectKey(kBenchmarkBucket, name),
                 metadata::EncodeObject(std::move(object)));
  };
  return LoadTable(*database, counts.object_count, make_object, group_count);
}

}  // namespace stripeline
