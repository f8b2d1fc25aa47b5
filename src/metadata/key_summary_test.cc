#include "metadata/key_summary.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

namespace stripeline {
namespace {

TEST(KeySummaryTest, DecidesForTheDirectoriesOfManyKeysAndSoonStopsChanging) {
  proto::KeySummary summary;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is reproducible.
  int change_count = 0;
  for (int index = 0; index < 3000; ++index) {
    for (const char* directory : {"audio/", "photos/2027/", "thumbnails/"}) {
      change_count += AddKey(absl::StrCat(directory, absl::Hex(random())), summary) ? 1 : 0;
    }
  }
  EXPECT_LT(change_count, 40);
  EXPECT_EQ(MatchPrefix(summary, "photos/"), PrefixMatch::kSomeKey);
  EXPECT_EQ(MatchPrefix(summary, "photos/2026/"), PrefixMatch::kNoKey);
  EXPECT_EQ(MatchPrefix(summary, "raw/"), PrefixMatch::kNoKey);
  EXPECT_EQ(MatchPrefix(summary, "audio/12"), PrefixMatch::kUnknown);
}

TEST(KeySummaryTest, IsNeverWrong) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const std::string stem(seed % 2 == 0 ? 0 : 125, 's');
    const auto draw_key = [&] {
      std::string key = stem;
      for (size_t count = 1 + (random() % 6); count > 0; --count) key += "ab\xff"[random() % 3];
      return key;
    };
    proto::KeySummary summary;
    std::vector<std::string> keys;
    for (int index = 0; index < 30; ++index) {
      AddKey(keys.emplace_back(draw_key()), summary);
      ASSERT_LE(summary.prefixes_size(), 8);
      const std::string prefix = draw_key();
      const bool has_key = std::ranges::any_of(
          keys, [&](const std::string& key) { return key.starts_with(prefix); });
      ASSERT_NE(MatchPrefix(summary, prefix), has_key ? PrefixMatch::kNoKey : PrefixMatch::kSomeKey)
          << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace stripeline
