#include "maintenance/fsck_report.h"

#include <utility>

namespace stripeline {

void FsckReport::AddProblem(std::string kind, std::string detail) {
  const bool is_new_kind = ++problem_counts[kind] == 1;
  if (is_new_kind || problems.size() < kMaxListedProblems) {
    problems.push_back({.kind = std::move(kind), .detail = std::move(detail)});
  }
}

void FsckReport::AddPart(const FsckReport& part) {
  std::map<std::string, uint64_t> unlisted_counts = part.problem_counts;
  for (const auto& [kind, detail] : part.problems) {
    AddProblem(kind, detail);
    --unlisted_counts[kind];
  }
  for (const auto& [kind, count] : unlisted_counts) problem_counts[kind] += count;
  verified_bytes += part.verified_bytes;
  object_count += part.object_count;
  block_count += part.block_count;
  stripe_count += part.stripe_count;
}

}  // namespace stripeline
