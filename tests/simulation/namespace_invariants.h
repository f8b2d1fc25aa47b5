#pragma once

#include <map>
#include <string>
#include <vector>

#include "metadata/reader.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Holds empty objects under a few keys, and is deleted and created all the time.
inline constexpr const char* kScratchBucket = "scratch";

// Checks the operations on kScratchBucket that span metadata groups. Apart from
// CheckObjectsHaveBucket, the checks end with the first rollback.
class NamespaceInvariants {
 public:
  // For each key that has ever existed: how often it has been created or deleted, so odd if it
  // exists.
  using ChangeCounts = std::map<std::string, uint64_t>;

  explicit NamespaceInvariants(World& world) : world_(world) {}

  // The object with `etag` may be stored only while `source_key` has `source_etag`.
  void RecordCopy(const std::string& etag, const std::string& source_key,
                  const std::string& source_etag) {
    sources_[etag] = {.key = source_key, .etag = source_etag};
  }

  // `after` holds a transaction's writes on top of `before`.
  void CheckTransaction(const metadata::Reader& before, const BufferedTransaction& after);

  const ChangeCounts& change_counts() const { return change_counts_; }
  // `keys` are all pages of a listing that began at `initial_counts`.
  void CheckListing(const ChangeCounts& initial_counts, const std::vector<std::string>& keys);

  void CheckObjectsHaveBucket();

 private:
  struct Source {
    std::string key;
    std::string etag;
  };

  void CheckNewObject(const proto::ObjectRecord& object);
  bool HasObjects() const;

  World& world_;
  std::map<std::string, Source> sources_;  // By the copy's etag.
  ChangeCounts change_counts_;
};

}  // namespace stripeline::simulation
