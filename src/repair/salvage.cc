#include "repair/salvage.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "placement/random.h"
#include "repair/repair_step.h"

namespace stripeline {
namespace {

struct Candidate {
  const proto::BlockRecord* block = nullptr;
  const proto::BlockCopy* copy = nullptr;
  ByteRanges intact_ranges;
  proto::WeightedSource weights;
  uint64_t weighted_chunk_count = 0;

  bool IsIntactAt(uint64_t offset) const {
    const auto range = std::ranges::upper_bound(intact_ranges, offset, {}, &ByteRange::end);
    return range != intact_ranges.end() && range->begin <= offset;
  }

  // Gives `coefficient` to the chunks from the last weighted one up to `end_chunk`.
  void ExtendWeights(uint64_t end_chunk, uint8_t coefficient) {
    const uint64_t chunk_count = end_chunk - std::exchange(weighted_chunk_count, end_chunk);
    if (chunk_count == 0) return;
    if (!weights.coefficients().ends_with(static_cast<char>(coefficient))) {
      weights.mutable_coefficients()->push_back(static_cast<char>(coefficient));
      weights.add_chunk_counts(0);
    }
    *weights.mutable_chunk_counts()->rbegin() += chunk_count;
  }
};

// In order of preference.
std::vector<Candidate> ListCandidates(const ProtectionGroup& group,
                                      const proto::BlockRecord& target, const Topology& topology,
                                      const IntactRanges& intact_ranges,
                                      std::span<const SuspectSet> suspect_sets, uint64_t seed,
                                      const SlowNodeTable* slow_nodes) {
  std::vector<Candidate> candidates;
  for (const proto::BlockRecord& block : group.blocks) {
    for (const proto::BlockCopy& copy : block.copies()) {
      if (IsReadable(copy, topology)) {
        candidates.push_back({&block, &copy, {{.end = block.length()}}});
      } else if (intact_ranges.contains(copy.copy_id()) &&
                 topology.CanRead(copy.node_id(), copy.disk_index())) {
        candidates.push_back({&block, &copy, intact_ranges.at(copy.copy_id())});
      }
    }
  }
  SeededRandom(seed).Shuffle(candidates);
  std::ranges::sort(candidates, {}, [&](const Candidate& candidate) {
    const auto failure_count = std::ranges::count_if(suspect_sets, [&](const SuspectSet& suspects) {
      return absl::c_linear_search(suspects, candidate.copy->node_id());
    });
    const int64_t penalty = slow_nodes ? slow_nodes->GetPenalty(candidate.copy->node_id()) : 0;
    return std::tuple(failure_count, penalty, candidate.block != &target,
                      candidate.copy->state() == proto::COPY_DAMAGED);
  });
  return candidates;
}

// Returns the chunk indexes between which no copy changes from intact to damaged or back.
std::set<uint64_t> ListBoundaries(const ProtectionGroup& group,
                                  std::span<const Candidate> candidates, uint64_t length) {
  std::set<uint64_t> boundaries = {0, CountChunks(length)};
  const auto add_boundary = [&](uint64_t offset) {
    boundaries.insert(CountChunks(std::min(offset, length)));
  };
  for (const proto::BlockRecord& block : group.blocks) add_boundary(block.length());
  for (const Candidate& candidate : candidates) {
    for (const ByteRange& range : candidate.intact_ranges) {
      add_boundary(range.begin);
      add_boundary(range.end);
    }
  }
  return boundaries;
}

using Terms = std::vector<std::pair<Candidate*, uint8_t>>;

// Returns the copies and coefficients that give the chunk of `target` at `offset`.
absl::StatusOr<Terms> ChooseTerms(const ProtectionGroup& group, const proto::BlockRecord& target,
                                  std::span<Candidate> candidates, uint64_t offset) {
  // A piece is zero beyond its length, so no copy of it is needed there.
  std::vector<int> piece_indexes;
  for (const proto::BlockRecord& piece : group.blocks) {
    if (piece.length() <= offset) piece_indexes.push_back(static_cast<int>(piece.piece_index()));
  }
  const size_t padding_count = piece_indexes.size();
  Terms terms;
  for (Candidate& candidate : candidates) {
    if (piece_indexes.size() >= kDataPieceCount) break;
    if (!candidate.IsIntactAt(offset)) continue;
    if (candidate.block == &target) return Terms{{&candidate, 1}};
    const auto piece_index = static_cast<int>(candidate.block->piece_index());
    if (absl::c_linear_search(piece_indexes, piece_index)) continue;
    piece_indexes.push_back(piece_index);
    terms.emplace_back(&candidate, 0);
  }
  if (piece_indexes.size() < kDataPieceCount) {
    return absl::UnavailableError(absl::StrCat("too few copies are intact at offset=", offset,
                                               " of block_id=", EncodeHex(target.block_id())));
  }
  ASSIGN_OR_RETURN(const CoefficientRow coefficients,
                   GetDecodeCoefficients(piece_indexes, static_cast<int>(target.piece_index())));
  for (size_t index = 0; index < terms.size(); ++index) {
    terms[index].second = coefficients[padding_count + index];
  }
  return terms;
}

}  // namespace

absl::StatusOr<std::vector<WeightedCopy>> ChooseSalvageSources(
    const ProtectionGroup& group, const proto::BlockRecord& target, const Topology& topology,
    const IntactRanges& intact_ranges, std::span<const SuspectSet> suspect_sets, uint64_t seed,
    const SlowNodeTable* slow_nodes) {
  std::vector<Candidate> candidates =
      ListCandidates(group, target, topology, intact_ranges, suspect_sets, seed, slow_nodes);
  const std::set<uint64_t> boundaries = ListBoundaries(group, candidates, target.length());
  for (auto begin = boundaries.begin(), end = std::next(begin); end != boundaries.end();
       begin = end++) {
    ASSIGN_OR_RETURN(const Terms terms,
                     ChooseTerms(group, target, candidates, *begin * kChunkBytes));
    for (const auto& [candidate, coefficient] : terms) {
      candidate->ExtendWeights(*begin, 0);
      candidate->ExtendWeights(*end, coefficient);
    }
  }
  std::vector<WeightedCopy> sources;
  for (Candidate& candidate : candidates) {
    if (candidate.weighted_chunk_count == 0) continue;
    sources.push_back(
        {.node = candidate.copy->node_id(),
         .source = MakeExpectedCopy(*candidate.block, candidate.copy->copy_id()).source,
         .weights = std::move(candidate.weights)});
  }
  return sources;
}

}  // namespace stripeline
