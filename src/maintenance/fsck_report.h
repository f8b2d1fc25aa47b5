#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace stripeline {

// The kind of problem of a lost block whose decoding may succeed when it is repeated.
inline constexpr const char* kFailedRebuild = "failed_rebuild";
inline constexpr const char* kUnreadableObject = "unreadable_object";
inline constexpr const char* kUnownedSlots = "unowned_slots";
inline constexpr const char* kMovedSlots = "moved_slots";
inline constexpr const char* kBrokenMovedObject = "broken_moved_object";
inline constexpr const char* kUnconfirmedFile = "unconfirmed_file";

struct FsckReport {
  struct Problem {
    std::string kind;  // Such as "corrupt_copy"; docs/repair.md lists them.
    std::string detail;
  };
  static constexpr size_t kMaxListedProblems = 1000;

  void AddProblem(std::string kind, std::string detail);
  // Adds the problems of a part of the check, and its counts of bytes and records.
  void AddPart(const FsckReport& part);

  bool are_deletes_frozen = false;  // After the check.
  bool is_resumed = false;
  uint64_t node_count = 0;
  uint64_t copy_count = 0;
  uint64_t adopted_copy_count = 0;
  uint64_t rebuilt_block_count = 0;
  uint64_t verified_bytes = 0;
  uint64_t object_count = 0;
  uint64_t block_count = 0;
  uint64_t stripe_count = 0;
  std::map<std::string, uint64_t> problem_counts;  // By kind.
  std::vector<Problem> problems;  // The first kMaxListedProblems, and the first of each kind.
};

}  // namespace stripeline
