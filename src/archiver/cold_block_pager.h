#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "proto/meta.pb.h"

namespace stripeline {

// Divides a listing of cold blocks into rounds of requests that can run at once. The requests of a
// round cover consecutive ranges of write sequences, each of about one page.
class ColdBlockPager {
 public:
  // Advances `request`, which must outlive the pager, as pages are accepted.
  explicit ColdBlockPager(proto::SelectColdBlocksRequest& request) : request_(request) {}

  std::vector<proto::SelectColdBlocksRequest> BeginRound();
  // Takes the pages of the round in order. Returns false for the last one to use; the next round
  // lists the ranges of any further ones again.
  bool AcceptPage(const proto::SelectColdBlocksResponse& page);

  bool is_finished() const { return is_finished_; }

 private:
  proto::SelectColdBlocksRequest& request_;
  uint64_t range_length_ = 0;  // The write sequences that are expected to fill most of a page.
  size_t remaining_page_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace stripeline
