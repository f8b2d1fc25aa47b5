#pragma once

#include <map>
#include <string>

#include "tests/simulation/process.h"

namespace stripeline::simulation {

// A node's piece files, by copy ID. A write or a removal is durable only after the next Sync.
class Disk {
 public:
  struct File {
    std::string block_id;
    std::string payload;
    std::string trailer;      // Of a parity.
    bool is_corrupt = false;  // Fails its chunk checksums.
  };
  using Files = std::map<std::string, File>;

  const Files& files() const { return files_; }
  const Files& synced_files() const { return synced_files_; }

  void Write(const std::string& copy_id, File file) { files_[copy_id] = std::move(file); }
  void Append(const std::string& copy_id, const std::string& bytes) {
    files_[copy_id].payload += bytes;
  }
  void Remove(const std::string& copy_id) { files_.erase(copy_id); }
  void Sync() { synced_files_ = files_; }
  void SyncFile(const std::string& copy_id) {
    synced_files_.erase(copy_id);
    if (const auto file = files_.find(copy_id); file != files_.end()) synced_files_.insert(*file);
  }

  // A power loss keeps or undoes the unsynced changes of each file independently.
  void LosePower(Timeline& timeline) {
    for (const auto& [copy_id, file] : synced_files_) {
      if (timeline.DrawChance(0.5)) files_[copy_id] = file;
    }
    std::erase_if(files_, [&](const auto& file) {
      return !synced_files_.contains(file.first) && timeline.DrawChance(0.5);
    });
    Sync();
  }

  void Replace(Files files) { synced_files_ = files_ = std::move(files); }

  void Corrupt(const std::string& copy_id) {
    for (Files* files : {&files_, &synced_files_}) {
      if (const auto file = files->find(copy_id); file != files->end()) {
        file->second.is_corrupt = true;
      }
    }
  }

 private:
  Files files_;
  Files synced_files_;
};

}  // namespace stripeline::simulation
