#pragma once

// A stripe that was committed after a metadata backup is *forgotten*: the restored metadata lists
// its data blocks as they were before, and each has only one file left. The manifests in its parity
// files name the ten blocks, so fsck can decode those whose file is lost.

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coding/reed_solomon.h"
#include "proto/node.pb.h"
#include "topology/topology.h"

namespace stripeline {

struct FileLocation {
  NodeId node = kNoNode;
  DiskIndex disk_index = 0;
  std::string copy_id;
  bool is_tombstoned = false;  // It can be read for a rebuild, but no block adopts it.
};

// Collects the files that no block record lists as intact.
class ForgottenStripes {
 public:
  struct Stripe {
    proto::ParityManifest manifest;
    // By row: the parity of each attempt of which a file was found.
    std::array<std::set<std::string>, kParityPieceCount> parity_block_ids;

    const std::string& GetBlockId(int data_index) const;
    uint64_t GetLength(int piece_index) const;
  };

  void AddFile(const std::string& block_id, FileLocation location);
  // Ignores a malformed `manifest`.
  void AddParity(NodeId node, const std::string& block_id, const proto::ParityManifest& manifest);

  std::vector<FileLocation> ListFiles(const std::string& block_id) const;
  std::vector<const Stripe*> ListStripes() const;
  // Returns the blocks of all files, and the data blocks of all stripes.
  std::set<std::string> ListBlockIds() const;
  bool IsInManifestsOfTwoNodes(const proto::ParityManifest::Block& block) const;

 private:
  std::multimap<std::string, FileLocation> files_;  // By block ID.
  // By serialized blocks. Attempts with equal blocks have equal parities, unless miscomputed.
  std::map<std::string, Stripe> stripes_;
  // By serialized ParityManifest::Block: the one node whose manifests have it, or else kNoNode.
  std::map<std::string, NodeId> manifest_nodes_;
};

}  // namespace stripeline
