#include "node/copy_report.h"

#include "node/task_failure.h"

namespace stripeline {
namespace {

proto::CopyReport MakeReport(CopyId copy_id, const PieceDigester& digests) {
  proto::CopyReport report;
  report.set_copy_id(copy_id.ToBytes());
  report.set_length(digests.length());
  report.set_crc32c(digests.crc32c());
  report.set_fingerprint(digests.GetFingerprint());
  return report;
}

}  // namespace

absl::StatusOr<PieceReader> OpenSource(const PieceStore& store, const proto::SourceCopy& source) {
  PieceInfo expected{.length = source.length(), .crc32c = source.crc32c()};
  ASSIGN_OR_RETURN(expected.copy_id, CopyId::FromBytes(source.copy_id()));
  ASSIGN_OR_RETURN(expected.block_id, BlockId::FromBytes(source.block_id()));
  absl::StatusOr<PieceReader> reader = store.OpenPiece(expected);
  RETURN_IF_ERROR(AttributeToSource(reader.status(), source.copy_id()));
  return reader;
}

absl::StatusOr<proto::CopyReport> VerifySource(const PieceStore& store,
                                               const proto::SourceCopy& source) {
  ASSIGN_OR_RETURN(const PieceReader reader, OpenSource(store, source));
  const absl::StatusOr<PieceDigester> digests = reader.Verify();
  RETURN_IF_ERROR(AttributeToSource(digests.status(), source.copy_id()));
  return MakeReport(reader.info().copy_id, *digests);
}

absl::StatusOr<proto::CopyReport> CommitOutput(const PieceStore& store, PieceWriter& writer) {
  RETURN_IF_ERROR(AttributeToDisk(writer.ChecksumAndCommit()));
  ASSIGN_OR_RETURN(const PieceReader reader, store.OpenPiece(writer.info()));
  ASSIGN_OR_RETURN(const PieceDigester digests, reader.Verify());
  return MakeReport(writer.info().copy_id, digests);
}

}  // namespace stripeline
