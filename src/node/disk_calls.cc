#include "node/disk_calls.h"

namespace stripeline {

Task<absl::Status> DeleteOrDefer(DiskSet& disks, DiskIndex index, IoClass io_class,
                                 std::vector<CopyId> copy_ids, std::string cause) {
  if (const absl::StatusOr<std::shared_ptr<Disk>> disk = disks.FindDisk(index); disk.ok()) {
    const absl::Status status = co_await RunOnStore(
        *disk, io_class, [&assembler = (*disk)->assembler(), copy_ids, cause](PieceStore& store) {
          const absl::Status deletion = store.DeletePieces(copy_ids, cause);
          assembler.Drop(copy_ids);
          return deletion;
        });
    if (status.ok()) disks.ForgetDeferredDeletes(index, copy_ids);
    if (status.ok() || IsWorking(**disk)) co_return status;
  }
  disks.DeferDeletes(index, copy_ids);
  co_return absl::OkStatus();
}

}  // namespace stripeline
