#include "metalog/changed_keys.h"

#include <gtest/gtest.h>

#include <string>

namespace stripeline::metalog {
namespace {

KeyHashes HashKeys(const std::vector<std::string>& keys) {
  pb::LogEntry entry;
  for (const std::string& key : keys) entry.add_mutations()->set_key(key);
  return HashChangedKeys(entry);
}

bool HasConflict(const std::vector<KeyHashes>& entries, const std::string& key) {
  const MemoryKeyValueStore store;
  const ConflictDetectingReader reader(store, entries);
  reader.Get(key);
  reader.Get("unchanged");
  return reader.has_conflict();
}

pb::SyncedIndexResponse MakeResponse(const ChangedKeyTable& table, uint64_t known_index,
                                     uint64_t index) {
  pb::SyncedIndexResponse response;
  response.set_generation(1);
  response.set_index(index);
  table.CopyEntries(known_index, response);
  return response;
}

TEST(ChangedKeysTest, AReadConflictsWithTheEntriesThatAnotherMemberReports) {
  ChangedKeyTable remote;
  remote.AddEntry(1, 5, HashKeys({"committed"}));
  remote.AddEntry(1, 6, HashKeys({"a", "b", "c", "d"}));
  remote.AddEntry(1, 7, HashKeys({}));
  remote.AddEntry(1, 8, HashKeys({"last"}));
  ChangedKeyTable local;
  local.AddEntries(MakeResponse(remote, /*known_index=*/4, /*index=*/8));
  EXPECT_EQ(local.GetKnownIndex(1, 4), 8);
  const std::vector<KeyHashes> entries =
      local.FindEntries(1, 5, 8).value_or(std::vector<KeyHashes>());
  for (const char* key : {"a", "b", "c", "d", "last"})
    EXPECT_TRUE(HasConflict(entries, key)) << key;
  EXPECT_FALSE(HasConflict(entries, "committed"));
}

TEST(ChangedKeysTest, AGapOrAnotherGenerationYieldsNoEntries) {
  ChangedKeyTable table;
  table.AddEntry(1, 5, HashKeys({"a"}));
  table.AddEntry(2, 6, HashKeys({"b"}));
  table.AddEntry(1, 7, HashKeys({"c"}));
  EXPECT_EQ(table.GetKnownIndex(1, 4), 5);
  EXPECT_FALSE(table.FindEntries(1, 4, 7).has_value());
  EXPECT_TRUE(MakeResponse(table, /*known_index=*/4, /*index=*/7).entries().empty());
}

TEST(ChangedKeysTest, AScanAlwaysConflicts) {
  const MemoryKeyValueStore store;
  const ConflictDetectingReader reader(store, {HashKeys({"a"})});
  reader.ScanPrefix("b", [](std::string_view, std::string_view) { return true; });
  EXPECT_TRUE(reader.has_conflict());
}

}  // namespace
}  // namespace stripeline::metalog
