#include "node/history_file.h"

#include <gtest/gtest.h>

#include "base/ids.h"
#include "coding/checksum.h"
#include "config/files.h"

namespace stripeline {
namespace {

// An earlier release serializes the fields that it does not know after all others.
TEST(HistoryFileTest, AMarkIsLoadedInAnyOrderOfItsFields) {
  proto::HistoryMark known_fields;
  known_fields.set_index(7);
  known_fields.set_signature("signature");
  proto::HistoryMark unknown_fields;
  unknown_fields.set_unix_ms(1000);
  const std::string bytes = known_fields.SerializeAsString() + unknown_fields.SerializeAsString();
  std::string contents =
      absl::StrFormat("%08x%c%s", ComputeCrc32c(bytes), static_cast<char>(bytes.size()), bytes);
  contents.resize(256);
  const auto directory = std::filesystem::path(testing::TempDir()) / RawId::Generate().ToHex();
  std::filesystem::create_directory(directory);
  ASSERT_TRUE(WriteFileAtomically(directory / "history", contents, FileAccess::kOwnerOnly).ok());
  const proto::HistoryMark mark = LoadHistoryMark(directory);
  EXPECT_EQ(mark.index(), 7);
  EXPECT_EQ(mark.unix_ms(), 1000);

  contents[10] ^= 1;
  ASSERT_TRUE(WriteFileAtomically(directory / "history", contents, FileAccess::kOwnerOnly).ok());
  EXPECT_EQ(LoadHistoryMark(directory).index(), 0);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace stripeline
