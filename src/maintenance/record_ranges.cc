#include "maintenance/record_ranges.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace stripeline {
namespace {

using Listing = proto::SkipPageRequest;
using Position = proto::FsckProgress::RecordPosition;

constexpr uint32_t kEndOfListings = Listing::OBJECTS + 1;
// Customers' listings share the threads of the metadata replicas.
constexpr size_t kConcurrentRangeCount = 12;

// Each takes a replica about as long: a stripe needs 14 random reads, and an object up to two.
uint32_t GetRangeSize(uint32_t listing) {
  if (listing == Listing::BLOCKS) return 10'000;
  return listing == Listing::STRIPES ? 250 : 2'000;
}

class RangeRunner {
 public:
  RangeRunner(FsckContext& context, GroupId group, const std::set<std::string>& buckets,
              RangeCheck check)
      : context_(context),
        group_(group),
        buckets_(buckets),
        check_(std::move(check)),
        next_(context.progress.record_positions[group]) {}

  Task<absl::Status> Run() {
    std::vector<Task<void>> workers(kConcurrentRangeCount);
    std::ranges::generate(workers, [this] { return RunWorker(); });
    co_await WhenAll(std::move(workers));
    co_return status_;
  }

 private:
  struct Part {
    RecordRange range;
    Position end;
    FsckReport findings;
    bool is_checked = false;
  };

  Position GetNextListing(const Position& position) const {
    Position next;
    const auto bucket = buckets_.upper_bound(position.bucket());
    if (position.listing() == Listing::BLOCKS) {
      next.set_listing(Listing::STRIPES);
    } else if (position.listing() == Listing::OBJECTS && SupportsParallelScans(context_.cluster)) {
      next.set_listing(Listing::RETAINED_OBJECTS);
      next.set_bucket(position.bucket());
    } else if (bucket == buckets_.end()) {
      next.set_listing(kEndOfListings);
    } else {
      next.set_listing(Listing::OBJECTS);
      next.set_bucket(*bucket);
    }
    return next;
  }

  // Returns null at the end.
  Task<absl::StatusOr<Part*>> StartPart() {
    const Semaphore::Permit turn = co_await split_lock_.Acquire();
    if (!status_.ok() || next_.listing() == kEndOfListings) co_return nullptr;
    RecordRange range{.begin = next_};
    if (SupportsParallelScans(context_.cluster)) {
      proto::SkipPageRequest request;
      request.set_listing(static_cast<Listing::Listing>(next_.listing()));
      request.set_bucket(next_.bucket());
      request.set_page_token(next_.page_token());
      request.set_limit(GetRangeSize(next_.listing()));
      CO_ASSIGN_OR_RETURN(const auto page, co_await context_.meta.group(group_).Call(request));
      range.end_token = page.next_page_token();
    }
    next_.set_page_token(range.end_token);
    if (range.end_token.empty()) next_ = GetNextListing(next_);
    co_return &parts_.emplace_back(Part{.range = std::move(range), .end = next_});
  }

  Task<void> RunWorker() {
    while (true) {
      const absl::StatusOr<Part*> part = co_await StartPart();
      status_.Update(part.status());
      if (!part.ok() || *part == nullptr) co_return;
      const absl::Status status = co_await check_((*part)->range, (*part)->findings);
      status_.Update(status);
      (*part)->is_checked = status.ok();
      for (; !parts_.empty() && parts_.front().is_checked; parts_.pop_front()) {
        context_.report.AddPart(parts_.front().findings);
        context_.progress.findings.AddPart(parts_.front().findings);
        context_.progress.record_positions[group_] = parts_.front().end;
      }
    }
  }

  FsckContext& context_;
  const GroupId group_;
  const std::set<std::string>& buckets_;
  const RangeCheck check_;
  Position next_;
  Semaphore split_lock_{1};
  std::deque<Part> parts_;  // Started, and not yet in the progress.
  absl::Status status_;
};

}  // namespace

Task<absl::Status> CheckRecordRanges(FsckContext& context, GroupId group,
                                     const std::set<std::string>& buckets, RangeCheck check) {
  RangeRunner runner(context, group, buckets, std::move(check));
  co_return co_await runner.Run();
}

}  // namespace stripeline
