#include "node/task_failure.h"

#include <gtest/gtest.h>

#include <cerrno>

namespace stripeline {
namespace {

proto::TaskFailure ConvertWriteError(int error_number) {
  return ToTaskFailure(AttributeToDisk(absl::ErrnoToStatus(error_number, "write")));
}

TEST(TaskFailureTest, EveryWriteErrorNamesTheDisk) {
  for (const int error_number : {EIO, EROFS, ENOENT, ENOTDIR, EACCES, EBUSY, ENXIO}) {
    EXPECT_TRUE(ConvertWriteError(error_number).disk_fault()) << "errno=" << error_number;
  }
  EXPECT_TRUE(ConvertWriteError(ENOSPC).disk_full());
  EXPECT_TRUE(AttributeToDisk(absl::OkStatus()).ok());
}

}  // namespace
}  // namespace stripeline
