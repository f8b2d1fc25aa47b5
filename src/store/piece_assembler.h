#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "store/piece_store.h"

namespace stripeline {

// Whole chunks of a new copy.
struct PiecePart {
  PieceInfo piece;
  uint64_t offset = 0;
  std::string_view bytes;
  std::string_view checksums;
};

// Builds copies from parts that arrive in any order and may be repeated. Holds no payload in
// memory. Thread-safe; every call blocks on the disk.
class PieceAssembler {
 public:
  explicit PieceAssembler(PieceStore& store) : store_(store) {}

  // Returns true if the copy is now complete and synced. An error drops the unfinished copy.
  absl::StatusOr<bool> WritePart(const PiecePart& part, TimePoint now);

  // Drops the unfinished copies that have had no part since `cutoff`.
  void DropIdle(TimePoint cutoff);
  void Drop(std::span<const CopyId> copy_ids);

 private:
  struct Assembly;

  absl::StatusOr<std::shared_ptr<Assembly>> FindOrAdd(const PieceInfo& piece, TimePoint now);
  absl::StatusOr<bool> AddPart(Assembly& assembly, const PiecePart& part);
  absl::Status ConfirmStored(const PiecePart& part) const;

  PieceStore& store_;
  std::mutex mutex_;
  absl::flat_hash_map<CopyId, std::shared_ptr<Assembly>> assemblies_;
};

}  // namespace stripeline
