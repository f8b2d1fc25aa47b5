#include "node/trailer_reader.h"

#include "packing/trailer.h"

namespace stripeline {
namespace {

// Returns nullopt unless the file ends with an intact trailer of that `kind`. The file of an open
// block may end with a torn append. Blocks.
template <typename Message>
absl::StatusOr<std::optional<Message>> ReadTrailer(const PieceReader& reader, TrailerKind kind) {
  if (reader.info().length < kTrailerFooterBytes) return std::nullopt;
  const uint64_t footer_offset = reader.info().length - kTrailerFooterBytes;
  ChunkBuffer buffer;
  auto bytes = reader.ReadVerified(footer_offset, kTrailerFooterBytes, buffer);
  if (bytes.ok()) {
    const auto size = DecodeTrailerFooter(kind, reader.info().block_id.ToBytes(), *bytes);
    if (!size || *size > footer_offset) return std::nullopt;
    bytes = reader.ReadVerified(footer_offset - *size, *size, buffer);
  }
  if (absl::IsDataLoss(bytes.status())) return std::nullopt;
  RETURN_IF_ERROR(bytes.status());
  Message message;
  if (!message.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) return std::nullopt;
  return message;
}

}  // namespace

absl::StatusOr<std::optional<proto::BlockOrigin>> ReadBlockOrigin(const PieceReader& reader) {
  return ReadTrailer<proto::BlockOrigin>(reader, TrailerKind::kOrigin);
}

absl::StatusOr<std::optional<proto::ParityManifest>> ReadParityManifest(const PieceStore& store,
                                                                        const PieceReader& reader) {
  ASSIGN_OR_RETURN(auto manifest, ReadTrailer<proto::ParityManifest>(reader, TrailerKind::kParity));
  if (manifest) return manifest;
  ASSIGN_OR_RETURN(const auto bytes, store.ReadManifestFile(reader.info().copy_id));
  if (!bytes || !manifest.emplace().ParseFromString(*bytes)) return std::nullopt;
  return manifest;
}

}  // namespace stripeline
