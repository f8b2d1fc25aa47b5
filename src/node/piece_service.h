#pragma once

#include "net/rpc.h"
#include "node/node_context.h"
#include "proto/node.pb.h"
#include "store/piece_assembler.h"

namespace stripeline {

// Serves the requests of proto/node.proto that name stored copies, on either event loop.
class PieceService {
 public:
  explicit PieceService(NodeContext& context) : context_(context), assembler_(context.store) {}

  void RegisterMethods(RpcServer& server);

  // Periodically drops unfinished copies whose writer has gone. Never returns.
  Task<void> DropAbandonedWrites();

 private:
  Task<absl::StatusOr<proto::WritePieceResponse>> WritePiece(proto::WritePieceRequest request,
                                                             ServerCall& call);
  Task<absl::StatusOr<proto::ReadPieceResponse>> ReadPiece(proto::ReadPieceRequest request,
                                                           ServerCall& call);
  Task<absl::StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(
      proto::VerifyCopiesRequest request);
  Task<absl::StatusOr<proto::DeleteCopiesResponse>> DeleteCopies(
      proto::DeleteCopiesRequest request);
  Task<absl::StatusOr<proto::ListPiecesResponse>> ListPieces(proto::ListPiecesRequest request);

  NodeContext& context_;
  PieceAssembler assembler_;
};

}  // namespace stripeline
