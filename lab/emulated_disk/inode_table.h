// Maps the inodes that the kernel knows to paths in the backing directory.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <unordered_map>

namespace emulated_disk {

// Keeps names and not descriptors, so that the number of files has no limit, and so that the lab
// can replace files in the backing directory.
class InodeTable {
 public:
  explicit InodeTable(std::filesystem::path root) : root_(std::move(root)) {}

  std::filesystem::path GetPath(uint64_t inode) const;
  // Counts one lookup of the file with `attributes`, and returns its inode.
  uint64_t AddLookup(uint64_t parent, const std::string& name, const struct stat& attributes);
  void RemoveLookups(uint64_t inode, uint64_t count);
  // Records the new name of a file that was renamed.
  void UpdateName(uint64_t parent, const std::string& name);

  void AddDescriptor(uint64_t inode, int descriptor);
  void RemoveDescriptor(uint64_t inode, int descriptor);
  // Like lstat, and also for a file that is deleted but open. Fails with ESTALE if the inode's
  // name is gone, which makes the kernel look the path up again.
  int GetAttributes(uint64_t inode, struct stat& attributes) const;

 private:
  struct Entry {
    uint64_t parent = 0;
    std::string name;
    uint64_t lookup_count = 0;
    std::set<int> descriptors;
  };

  const std::filesystem::path root_;
  std::unordered_map<uint64_t, Entry> entries_;
};

}  // namespace emulated_disk
