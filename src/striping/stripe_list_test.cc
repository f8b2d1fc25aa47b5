#include "striping/stripe_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace stripeline {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string GetError(std::string_view text) {
  return ParseStripeList(text, "stripes.txt").status().ToString();
}

TEST(StripeListTest, AcceptsFilesAsEditorsSaveThem) {
  const auto stripes =
      ParseStripeList("# comment\r\n\r\na, b\tc d#1 e f g h i \"j, k\" # end\r\n", "stripes.txt");
  ASSERT_TRUE(stripes.ok()) << stripes.status();
  ASSERT_EQ(stripes->size(), 1);
  EXPECT_EQ(stripes->front().line_number, 3);
  EXPECT_THAT(stripes->front().block_names,
              ElementsAre("a", "b", "c", "d#1", "e", "f", "g", "h", "i", "j, k"));
}

TEST(StripeListTest, ErrorsNameFileLineAndCause) {
  EXPECT_THAT(GetError("\na b c"),
              HasSubstr("stripes.txt:2: expected 10 names separated by spaces or commas: found 3"));
  EXPECT_THAT(GetError("a b c d e f g h i j\nk l m n o p q r s c"),
              HasSubstr("stripes.txt:2: block \"c\" is listed twice: first on line 1"));
  EXPECT_THAT(GetError("\"a b"), HasSubstr("stripes.txt:1: unclosed double quote"));
  EXPECT_THAT(GetError("# nothing\n"), HasSubstr("lists no stripe"));
}

}  // namespace
}  // namespace stripeline
