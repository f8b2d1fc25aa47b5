#include "metalog/backup.h"

#include <gtest/gtest.h>

namespace stripeline::metalog {
namespace {

// A writer if `first_index` is not zero.
pb::MemberStatus MakeVoter(const std::string& name, uint64_t generation, uint64_t first_index = 0) {
  pb::MemberStatus voter;
  voter.set_name(name);
  voter.set_member_generation(generation);
  if (first_index != 0) {
    voter.mutable_local_writer()->set_generation(generation);
    voter.mutable_local_writer()->set_first_index(first_index);
  }
  return voter;
}

TEST(BackupTest, ChoosesTheLatestWriter) {
  for (const auto& stale : {MakeVoter("a", 1, 90), MakeVoter("a", 2, 10)}) {
    const auto source =
        ChooseBackupSource({stale, MakeVoter("b", 2), MakeVoter("c", 2, 20), MakeVoter("d", 2)});
    EXPECT_EQ(source.value().name, "c");
  }
}

TEST(BackupTest, NeedsAWriterWithThreeMembers) {
  EXPECT_FALSE(ChooseBackupSource({}).ok());
  EXPECT_FALSE(ChooseBackupSource({MakeVoter("a", 0), MakeVoter("b", 0), MakeVoter("c", 0)}).ok());
  EXPECT_FALSE(
      ChooseBackupSource({MakeVoter("a", 1, 1), MakeVoter("b", 1), MakeVoter("c", 2)}).ok());
}

}  // namespace
}  // namespace stripeline::metalog
