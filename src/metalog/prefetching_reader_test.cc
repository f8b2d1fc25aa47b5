#include "metalog/prefetching_reader.h"

#include <gtest/gtest.h>

namespace stripeline::metalog {
namespace {

class PrefetchingReaderTest : public testing::Test {
 protected:
  void Apply(const WriteSet& writes) {
    for (const auto& [key, value] : writes)
      value ? database_.Put(key, *value) : database_.Delete(key);
    reader_.NoteApplied(writes, std::make_shared<MemoryKeyValueStore>(database_));
  }

  MemoryKeyValueStore database_;
  PrefetchingReader reader_{database_};
};

TEST_F(PrefetchingReaderTest, UsesOnlyThePrefetchedValuesThatNoEntryHasChanged) {
  Apply({{"kept", "old"}, {"overwritten", "old"}, {"deleted", "old"}, {"unread", "old"}});
  PrefetchingReader::Prefetch prefetch = reader_.CreatePrefetch();
  Apply({{"overwritten", "new"}});
  prefetch.Load([](KeyValueTransaction& transaction) {
    for (const char* key : {"kept", "overwritten", "deleted", "created"}) transaction.Get(key);
    transaction.Put("unread", "dry run");
    return absl::OkStatus();
  });
  Apply({{"deleted", std::nullopt}});
  Apply({{"created", "new"}});
  // Shows whether a read reaches the database.
  database_.Put("kept", "unannounced");

  reader_.SetPrefetch(&prefetch);
  EXPECT_EQ(reader_.Get("kept"), "old");
  EXPECT_EQ(reader_.Get("overwritten"), "new");
  EXPECT_EQ(reader_.Get("deleted"), std::nullopt);
  EXPECT_EQ(reader_.Get("created"), "new");
  EXPECT_EQ(reader_.Get("unread"), "old");
  reader_.SetPrefetch(nullptr);
  EXPECT_EQ(reader_.Get("kept"), "unannounced");
}

}  // namespace
}  // namespace stripeline::metalog
