#include "metalog/prefetching_reader.h"

#include <utility>

#include "base/status.h"

namespace stripeline::metalog {
namespace {

class RecordingReader final : public KeyValueReader {
 public:
  RecordingReader(const KeyValueReader& base, WriteSet& values) : base_(base), values_(values) {}

  std::optional<std::string> Get(std::string_view key) const override {
    const auto [entry, is_new] = values_.try_emplace(ToAbsl(key));
    if (is_new) entry->second = base_.Get(key);
    return entry->second;
  }

  void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const override {
    base_.Scan(begin, end, visitor);
  }

 private:
  const KeyValueReader& base_;
  WriteSet& values_;
};

}  // namespace

// A list that is freed from its start as the prefetches end.
struct PrefetchingReader::AppliedEntry {
  WriteSet writes;
  std::shared_ptr<AppliedEntry> next;
};

void PrefetchingReader::Prefetch::Load(const TransactionFunction& dry_run) {
  if (snapshot_ == nullptr) return;
  const RecordingReader reader(*snapshot_, values_);
  BufferedTransaction transaction(reader);
  dry_run(transaction).IgnoreError();
}

PrefetchingReader::PrefetchingReader(const KeyValueReader& database)
    : database_(database), next_entry_(std::make_shared<AppliedEntry>()) {}

void PrefetchingReader::NoteApplied(WriteSet writes, ReadSnapshot snapshot) {
  snapshot_ = std::move(snapshot);
  *next_entry_ = {.writes = std::move(writes), .next = std::make_shared<AppliedEntry>()};
  next_entry_ = next_entry_->next;
}

PrefetchingReader::Prefetch PrefetchingReader::CreatePrefetch() const {
  Prefetch prefetch;
  prefetch.snapshot_ = snapshot_;
  prefetch.next_entry_ = next_entry_;
  return prefetch;
}

std::optional<std::string> PrefetchingReader::Get(std::string_view key) const {
  if (prefetch_ == nullptr) return database_.Get(key);
  const std::optional<std::string>* latest = nullptr;
  const auto search = [&](const WriteSet& values) {
    if (const auto value = values.find(ToAbsl(key)); value != values.end()) latest = &value->second;
  };
  search(prefetch_->values_);
  for (const AppliedEntry* entry = prefetch_->next_entry_.get(); entry != nullptr;
       entry = entry->next.get()) {
    search(entry->writes);
  }
  return latest != nullptr ? *latest : database_.Get(key);
}

}  // namespace stripeline::metalog
