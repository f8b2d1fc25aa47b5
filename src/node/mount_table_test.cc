#include "node/mount_table.h"

#include <gmock/gmock.h>

namespace stripeline {
namespace {

using testing::ElementsAre;

TEST(MountTableTest, ListsTheMountsAtAndAboveAPath) {
  const std::string mount_table =
      "20 1 8:1 / / rw - ext4 /dev/sda1 rw\n"
      "21 20 8:16 / /srv/disk1 rw - xfs /dev/sdb rw\n"
      "22 20 8:32 / /srv/disk\\04012 rw - xfs /dev/sdc rw\n";
  EXPECT_THAT(ListMountIds(mount_table, "/srv/disk1"), ElementsAre("20", "21"));
  EXPECT_THAT(ListMountIds(mount_table, "/srv/disk12"), ElementsAre("20"));
  EXPECT_THAT(ListMountIds(mount_table, "/srv/disk 12/data"), ElementsAre("20", "22"));
}

}  // namespace
}  // namespace stripeline
