#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/node.pb.h"
#include "store/piece_scanner.h"

namespace stripeline {

// Reads a copy as a valid proto::WeightedSource describes. Immutable.
class WeightedReader {
 public:
  explicit WeightedReader(const proto::WeightedSource& weights);

  // Returns the weighted bytes of a range within the copy. Blocks.
  absl::StatusOr<std::string> Read(PieceScanner& scanner, uint64_t offset, uint64_t length) const;

 private:
  struct Run {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint8_t coefficient = 0;
  };

  std::vector<Run> runs_;  // Ascending, and without those whose coefficient is 0.
};

}  // namespace stripeline
