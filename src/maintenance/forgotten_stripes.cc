#include "maintenance/forgotten_stripes.h"

#include <algorithm>
#include <utility>

namespace stripeline {

const std::string& ForgottenStripes::Stripe::GetBlockId(int data_index) const {
  return manifest.blocks(data_index).block_id();
}

uint64_t ForgottenStripes::Stripe::GetLength(int piece_index) const {
  if (piece_index < kDataPieceCount) return manifest.blocks(piece_index).length();
  return std::ranges::max(manifest.blocks(), {}, &proto::ParityManifest::Block::length).length();
}

void ForgottenStripes::AddFile(const std::string& block_id, FileLocation location) {
  files_.emplace(block_id, std::move(location));
}

void ForgottenStripes::AddParity(NodeId node, const std::string& block_id,
                                 const proto::ParityManifest& manifest) {
  if (manifest.blocks_size() != kDataPieceCount || manifest.row() >= kParityPieceCount) return;
  proto::ParityManifest blocks = manifest;
  blocks.clear_row();
  Stripe& stripe = stripes_[blocks.SerializeAsString()];
  stripe.manifest = std::move(blocks);
  stripe.parity_block_ids[manifest.row()].insert(block_id);
  for (const proto::ParityManifest::Block& block : manifest.blocks()) {
    NodeId& sole_node = manifest_nodes_.try_emplace(block.SerializeAsString(), node).first->second;
    if (sole_node != node) sole_node = kNoNode;
  }
}

bool ForgottenStripes::IsInManifestsOfTwoNodes(const proto::ParityManifest::Block& block) const {
  const auto entry = manifest_nodes_.find(block.SerializeAsString());
  return entry != manifest_nodes_.end() && entry->second == kNoNode;
}

std::vector<FileLocation> ForgottenStripes::ListFiles(const std::string& block_id) const {
  std::vector<FileLocation> locations;
  for (auto [file, end] = files_.equal_range(block_id); file != end; ++file) {
    locations.push_back(file->second);
  }
  return locations;
}

std::set<std::string> ForgottenStripes::ListBlockIds() const {
  std::set<std::string> block_ids;
  for (const auto& [block_id, file] : files_) block_ids.insert(block_ids.end(), block_id);
  for (const auto& [key, stripe] : stripes_) {
    for (const auto& block : stripe.manifest.blocks()) block_ids.insert(block.block_id());
  }
  return block_ids;
}

std::vector<const ForgottenStripes::Stripe*> ForgottenStripes::ListStripes() const {
  std::vector<const Stripe*> stripes;
  stripes.reserve(stripes_.size());
  for (const auto& [key, stripe] : stripes_) stripes.push_back(&stripe);
  return stripes;
}

}  // namespace stripeline
