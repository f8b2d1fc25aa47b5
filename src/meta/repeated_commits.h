#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/status.h"
#include "base/units.h"
#include "metadata/key_value.h"
#include "proto/meta.pb.h"

namespace stripeline {

// A gateway of version 0.1.0 cannot rewrite a block whose holder is down or has restarted, but
// repeats an Unavailable commit for 15 s, in which the holder can confirm its copy. It does so even
// after its client has left, so the repetition ends once another write has changed the key. One of
// 0.2.0 gets the refusal: it commits in groups, so its retries would stall other clients' writes.
class RepeatedCommitTable {
 public:
  // Returns Aborted if the target of `request` has changed since the request was first refused.
  absl::Status CheckRequest(const KeyValueReader& state, const proto::MetaRequest& request) const;

  // Returns the status to answer `request` with, whose transaction has ended with `status`.
  absl::Status RecordResult(const KeyValueReader& state, const proto::MetaRequest& request,
                            const absl::Status& status);

 private:
  struct Entry {
    uint32_t target_checksum = 0;
    TimePoint time;
  };

  absl::flat_hash_map<std::string, Entry> entries_;  // By request ID.
};

}  // namespace stripeline
