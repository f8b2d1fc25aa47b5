#include "config/hidden_settings.h"

#include <gtest/gtest.h>

#include "config/toml_reader.h"

namespace stripeline {
namespace {

bool HasKey(const std::string& text) {
  return TomlTable::Parse(text, "test")->GetTable("cluster").Find("test_stand_in").has_value();
}

TEST(HiddenSettingsTest, HidesKeyThatPreviousFileLacks) {
  for (const char* topology :
       {"[cluster]\n  test_stand_in = true  # Why.\r\n", "cluster.test_stand_in=true"}) {
    const std::string text = HideNewSettings(topology, "[cluster]  # No test_stand_in.\n");
    EXPECT_FALSE(HasKey(text)) << text;
    EXPECT_EQ(RevealHiddenSettings(text), topology);
    EXPECT_EQ(HideNewSettings(topology, text), text);
    EXPECT_EQ(HideNewSettings(text, text), text);
  }
}

TEST(HiddenSettingsTest, KeepsKeyThatPreviousFileHas) {
  const std::string topology = "[cluster]\ntest_stand_in = true\n";
  EXPECT_EQ(HideNewSettings(topology, topology), topology);
  EXPECT_EQ(HideNewSettings(topology, "cluster = {test_stand_in = true}"), topology);
}

}  // namespace
}  // namespace stripeline
