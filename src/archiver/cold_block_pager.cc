#include "archiver/cold_block_pager.h"

#include <algorithm>

#include "base/scaling.h"

namespace stripeline {
namespace {

// A metadata server has as many threads for scans.
constexpr size_t kConcurrentPageCount = 4;
// Leaves room for a range that is denser than the one before.
constexpr double kPageFillFraction = 0.9;

}  // namespace

std::vector<proto::SelectColdBlocksRequest> ColdBlockPager::BeginRound() {
  range_length_ = std::max<uint64_t>(range_length_, request_.limit());
  // The last request is open-ended. Only its response tells whether the listing has ended.
  std::vector<proto::SelectColdBlocksRequest> requests = {request_};
  while (requests.size() < kConcurrentPageCount) {
    const uint64_t end = requests.back().after_write_sequence() + range_length_;
    if (end >= request_.through_write_sequence()) break;
    requests.back().set_through_write_sequence(end);
    requests.emplace_back(request_).set_after_write_sequence(end);
  }
  remaining_page_count_ = requests.size();
  return requests;
}

bool ColdBlockPager::AcceptPage(const proto::SelectColdBlocksResponse& page) {
  if (--remaining_page_count_ > 0 && page.finished()) {
    request_.set_after_write_sequence(request_.after_write_sequence() + range_length_);
    return true;
  }
  if (request_.through_write_sequence() == 0) {
    request_.set_through_write_sequence(page.last_write_sequence());
  }
  range_length_ = ScaleCount(page.next_after_write_sequence() - request_.after_write_sequence(),
                             kPageFillFraction);
  request_.set_after_write_sequence(page.next_after_write_sequence());
  is_finished_ = page.finished();
  return false;
}

}  // namespace stripeline
