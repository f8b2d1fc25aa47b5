#pragma once

#include <memory>
#include <optional>
#include <string>

#include "metadata/key_value.h"
#include "metalog/read_snapshot.h"
#include "metalog/replicated_store.h"

namespace stripeline::metalog {

// The writer's view of its database. It answers a transaction's point reads from what a dry run has
// read on another thread, or from the entries applied since. See journal/archiver-scale.md.
//
// Used from one event loop.
class PrefetchingReader final : public KeyValueReader {
  struct AppliedEntry;

 public:
  class Prefetch {
   public:
    // Runs `dry_run` on a snapshot, records its reads and discards its writes. Blocks. It may run
    // on any thread.
    void Load(const TransactionFunction& dry_run);

   private:
    friend class PrefetchingReader;

    ReadSnapshot snapshot_;
    std::shared_ptr<const AppliedEntry> next_entry_;  // The first that `snapshot_` lacks.
    WriteSet values_;
  };

  explicit PrefetchingReader(const KeyValueReader& database);

  // Call after each change of the database, with the state that `writes` produced.
  void NoteApplied(WriteSet writes, ReadSnapshot snapshot);

  // Until it is destroyed, the result keeps a snapshot and all later writes in memory.
  Prefetch CreatePrefetch() const;
  // `prefetch`, unless null, serves reads until the next call.
  void SetPrefetch(const Prefetch* prefetch) { prefetch_ = prefetch; }

  std::optional<std::string> Get(std::string_view key) const override;
  void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const override {
    database_.Scan(begin, end, visitor);
  }

 private:
  const KeyValueReader& database_;
  ReadSnapshot snapshot_;                     // Null before the first entry.
  std::shared_ptr<AppliedEntry> next_entry_;  // Still empty.
  const Prefetch* prefetch_ = nullptr;
};

}  // namespace stripeline::metalog
