#include "packing/parity_manifest.h"

#include "coding/reed_solomon.h"
#include "packing/trailer.h"

namespace stripeline {

proto::ParityManifest MakeParityManifest(std::span<const proto::BlockRecord> pieces,
                                         uint32_t piece_index) {
  proto::ParityManifest manifest;
  manifest.set_row(piece_index - kDataPieceCount);
  for (const proto::BlockRecord& record : pieces.first(kDataPieceCount)) {
    proto::ParityManifest::Block& block = *manifest.add_blocks();
    block.set_block_id(record.block_id());
    block.set_length(record.length());
    block.set_crc32c(record.crc32c());
  }
  return manifest;
}

void SetManifestLengths(std::span<proto::BlockRecord> pieces) {
  proto::ParityManifest manifest = MakeParityManifest(pieces, kDataPieceCount);
  for (int row = 0; row < kParityPieceCount; ++row) {
    manifest.set_row(row);
    pieces[kDataPieceCount + row].set_manifest_length(manifest.ByteSizeLong() +
                                                      kTrailerFooterBytes);
  }
}

}  // namespace stripeline
