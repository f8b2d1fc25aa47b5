#include "gateway/s3/xml_writer.h"

#include <gmock/gmock.h>

namespace stripeline::gateway {
namespace {

TEST(XmlWriterTest, EscapesText) {
  XmlWriter xml("Root");
  xml.Add("Key", "<a>&\r");
  EXPECT_THAT(std::string(xml.Finish().body),
              testing::EndsWith("<Key>&lt;a&gt;&amp;&#13;</Key></Root>"));
}

}  // namespace
}  // namespace stripeline::gateway
