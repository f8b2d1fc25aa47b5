#include "inode_table.h"

#include <fuse_lowlevel.h>

#include <cerrno>

namespace emulated_disk {
namespace {

uint64_t GetInode(const struct stat& attributes) { return attributes.st_ino + FUSE_ROOT_ID; }

}  // namespace

std::filesystem::path InodeTable::GetPath(uint64_t inode) const {
  if (inode == FUSE_ROOT_ID) return root_;
  const auto entry = entries_.find(inode);
  // The parent of a deleted file can be forgotten first. Nothing exists below /dev/null.
  if (entry == entries_.end()) return "/dev/null";
  return GetPath(entry->second.parent) / entry->second.name;
}

uint64_t InodeTable::AddLookup(uint64_t parent, const std::string& name,
                               const struct stat& attributes) {
  Entry& entry = entries_[GetInode(attributes)];
  entry.parent = parent;
  entry.name = name;
  ++entry.lookup_count;
  return GetInode(attributes);
}

void InodeTable::RemoveLookups(uint64_t inode, uint64_t count) {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return;
  entry->second.lookup_count -= count;
  if (entry->second.lookup_count == 0) entries_.erase(entry);
}

void InodeTable::UpdateName(uint64_t parent, const std::string& name) {
  struct stat attributes{};
  if (lstat((GetPath(parent) / name).c_str(), &attributes) == 0) {
    --entries_.at(AddLookup(parent, name, attributes)).lookup_count;
  }
}

void InodeTable::AddDescriptor(uint64_t inode, int descriptor) {
  entries_.at(inode).descriptors.insert(descriptor);
}

void InodeTable::RemoveDescriptor(uint64_t inode, int descriptor) {
  if (const auto entry = entries_.find(inode); entry != entries_.end()) {
    entry->second.descriptors.erase(descriptor);
  }
}

int InodeTable::GetAttributes(uint64_t inode, struct stat& attributes) const {
  if (const auto entry = entries_.find(inode);
      entry != entries_.end() && !entry->second.descriptors.empty()) {
    return fstat(*entry->second.descriptors.begin(), &attributes);
  }
  if (lstat(GetPath(inode).c_str(), &attributes) == 0 &&
      (inode == FUSE_ROOT_ID || GetInode(attributes) == inode)) {
    return 0;
  }
  errno = ESTALE;
  return -1;
}

}  // namespace emulated_disk
