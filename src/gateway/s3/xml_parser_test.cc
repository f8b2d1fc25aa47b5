#include "gateway/s3/xml_parser.h"

#include <gtest/gtest.h>

#include "gateway/s3/error_test_support.h"

namespace stripeline::gateway {
namespace {

absl::StatusOr<std::string> ParseDeleteKey(const std::string& content) {
  ASSIGN_OR_RETURN(
      const DeleteDocument document,
      ParseDeleteDocument("<Delete><Object><Key>" + content + "</Key></Object></Delete>"));
  return document.objects.at(0).key;
}

std::string FormatPart(int number) {
  return absl::StrCat("<Part><PartNumber>", number, "</PartNumber><ETag>\"e\"</ETag></Part>");
}

std::string GetCompleteErrorCode(const std::string& parts) {
  return GetErrorCode(
      ParseCompleteDocument("<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>")
          .status());
}

TEST(XmlParserTest, NeverShortensAKeyToDelete) {
  EXPECT_EQ(*ParseDeleteKey(" "), " ");
  EXPECT_EQ(*ParseDeleteKey(" a\r\n&amp;&#x41; "), " a\r\n&A ");
  EXPECT_EQ(*ParseDeleteKey("a<![CDATA[<b>]]> <!-- comment -->c"), "a<b> c");
  EXPECT_EQ(GetErrorCode(ParseDeleteKey("a&#x00;b").status()), "MalformedXML");
}

TEST(XmlParserTest, TheLastEntryOfARepeatedPartNumberCounts) {
  const auto parts = ParseCompleteDocument(
      "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>old</ETag></Part>" +
      FormatPart(1) + "</CompleteMultipartUpload>");
  ASSERT_EQ(parts->size(), 1);
  EXPECT_EQ(parts->front().etag, "e");
}

TEST(XmlParserTest, ValidatesCompletedParts) {
  EXPECT_EQ(GetCompleteErrorCode(FormatPart(1) + FormatPart(10000)), "OK");
  EXPECT_EQ(GetCompleteErrorCode(FormatPart(2) + FormatPart(1)), "InvalidPartOrder");
  EXPECT_EQ(GetCompleteErrorCode(FormatPart(10001)), "InvalidPart");
  EXPECT_EQ(GetCompleteErrorCode(""), "MalformedXML");
  EXPECT_EQ(GetCompleteErrorCode("<Part>"), "MalformedXML");
}

}  // namespace
}  // namespace stripeline::gateway
