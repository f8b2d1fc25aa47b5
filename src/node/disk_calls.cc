#include "node/disk_calls.h"

namespace stripeline {

Task<absl::StatusOr<std::vector<CopyId>>> DeleteOrDefer(DiskSet& disks, DiskIndex index,
                                                        IoClass io_class,
                                                        std::vector<CopyId> copy_ids,
                                                        std::string cause) {
  if (const absl::StatusOr<std::shared_ptr<Disk>> disk = disks.FindDisk(index); disk.ok()) {
    auto absent_ids = co_await RunOnStore(
        *disk, io_class, [&assembler = (*disk)->assembler(), copy_ids, cause](PieceStore& store) {
          auto deletion = store.DeletePieces(copy_ids, cause);
          assembler.Drop(copy_ids);
          return deletion;
        });
    if (absent_ids.ok()) disks.ForgetDeferredDeletes(index, copy_ids);
    if (absent_ids.ok() || IsWorking(**disk)) co_return absent_ids;
  }
  disks.DeferDeletes(index, copy_ids);
  co_return copy_ids;
}

}  // namespace stripeline
