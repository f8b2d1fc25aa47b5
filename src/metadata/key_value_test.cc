#include "metadata/key_value.h"

#include <gtest/gtest.h>

#include <random>
#include <utility>
#include <vector>

namespace stripeline {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;

Entries ScanEntries(const KeyValueReader& reader, const std::string& begin, const std::string& end,
                    size_t limit) {
  Entries entries;
  reader.Scan(begin, end, [&](std::string_view key, std::string_view value) {
    entries.emplace_back(key, value);
    return entries.size() < limit;
  });
  return entries;
}

std::string GenerateKey(std::mt19937& random) {
  const std::string alphabet("\0a\xff", 3);
  std::string key(random() % 4, '\0');
  for (char& byte : key) byte = alphabet[random() % alphabet.size()];
  return key;
}

TEST(KeyValueTest, PrefixEndSkipsMaximalBytes) {
  EXPECT_EQ(GetPrefixEnd("ab"), "ac");
  EXPECT_EQ(GetPrefixEnd("a\xff\xff"), "b");
  EXPECT_EQ(GetPrefixEnd("\xff"), "");
}

TEST(KeyValueTest, BufferOnABufferStacksInsteadOfCopying) {
  const MemoryKeyValueStore store;
  BufferedTransaction lower(store);
  lower.Put("early", "1");
  const BufferedTransaction upper(lower);
  lower.Put("late", "2");
  EXPECT_TRUE(upper.writes().empty());
  EXPECT_EQ(upper.Get("late"), "2");
}

TEST(KeyValueTest, StackedBuffersBehaveLikeOneStore) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    MemoryKeyValueStore expected;
    MemoryKeyValueStore store;
    BufferedTransaction lower(store);
    BufferedTransaction upper(lower);
    for (KeyValueTransaction* layer : std::vector<KeyValueTransaction*>{&store, &lower, &upper}) {
      for (int step = 0; step < 15; ++step) {
        const std::string key = GenerateKey(random);
        const std::string value = std::to_string(random());
        const bool is_deletion = random() % 3 == 0;
        for (KeyValueTransaction* target : std::vector<KeyValueTransaction*>{layer, &expected}) {
          is_deletion ? target->Delete(key) : target->Put(key, value);
        }
      }
    }
    for (int query = 0; query < 50; ++query) {
      const std::string begin = GenerateKey(random);
      const std::string end = GenerateKey(random);
      const size_t limit = 1 + random() % 20;
      ASSERT_EQ(upper.Get(begin), expected.Get(begin));
      ASSERT_EQ(ScanEntries(upper, begin, end, limit), ScanEntries(expected, begin, end, limit));
    }
    upper.CommitTo(lower);
    lower.CommitTo(store);
    ASSERT_EQ(store.entries(), expected.entries());
  }
}

}  // namespace
}  // namespace stripeline
