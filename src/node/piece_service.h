#pragma once

#include <string>
#include <vector>

#include "net/rpc.h"
#include "node/append_service.h"
#include "node/node_context.h"
#include "proto/node.pb.h"

namespace stripeline {

// Serves the requests of proto/node.proto that name stored copies, on either event loop.
class PieceService {
 public:
  explicit PieceService(NodeContext& context) : context_(context), appends_(context) {}

  void RegisterCustomerMethods(RpcServer& server);
  // Deletes that arrive through `server` count as work of `delete_class`.
  void RegisterMaintenanceMethods(RpcServer& server, IoClass delete_class);

  // Periodically closes the copies whose writer has gone. Runs on the customer loop, forever.
  Task<void> DropAbandonedWrites();

 private:
  Task<absl::StatusOr<proto::WritePieceResponse>> WritePiece(proto::WritePieceRequest request,
                                                             ServerCall& call);
  Task<absl::StatusOr<proto::ReadPieceResponse>> ReadPiece(proto::ReadPieceRequest request,
                                                           ServerCall& call);
  Task<absl::StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(
      proto::VerifyCopiesRequest request);
  Task<absl::StatusOr<proto::AddManifestResponse>> AddManifest(proto::AddManifestRequest request);
  Task<absl::StatusOr<proto::DeleteCopiesResponse>> DeleteCopies(
      IoClass io_class, proto::DeleteCopiesRequest request);
  // Returns the copies that a disk did not remove.
  Task<absl::StatusOr<std::vector<CopyId>>> DeleteFromDisks(
      std::map<DiskIndex, std::vector<CopyId>> ids_by_disk, IoClass io_class, std::string cause);

  NodeContext& context_;
  AppendService appends_;
};

}  // namespace stripeline
