#include "gateway/storage/slice_reader.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/saturating.h"
#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"
#include "metadata/copy_messages.h"
#include "packing/block_origin.h"

namespace stripeline::gateway {
namespace {

// A request is late after this multiple of its estimate plus the margin.
constexpr int kLateFactor = 2;
constexpr Duration kLateMargin = 10ms;
// A copy that is cheaper than this is read without considering the stripe or a split.
constexpr Duration kSlowReadCost = 25ms;
// A slice is read in two halves if that costs less than this fraction of reading it whole.
constexpr double kMaxSplitCostFraction = 0.75;
// A decode also asks the block's own copy unless that costs this many times more. Its answer keeps
// the estimate of a slow link current, which otherwise decays until a read waits for that link.
constexpr int kMaxProbeCostFactor = 4;
// A decode around a late holder asks all other pieces, if it needs at most this much of each.
constexpr uint64_t kMaxSparePieceBytes = 64 * kKiB;
// A longer range is decoded on the thread pool, so that one stream uses several cores.
constexpr uint64_t kMinOffloadedDecodeBytes = 256 * kKiB;
// A damaged copy may still be intact in this range, so it is the last choice.
constexpr Duration kDamagedCopyCost = 3s;
// What asking another replica costs after a disk has declined.
constexpr Duration kRedirectCost = 1ms;
// A read that has waited this long, or whose copy costs this much, decodes whatever the limit.
constexpr Duration kMaxCostWithoutDecode = 1s;
constexpr Duration kMinRefreshInterval = 20ms;
constexpr Duration kMaxRefreshInterval = 1s;
constexpr Duration kDecodeLimitRetryDelay = 50ms;
// The read fails once this has passed and no request is pending that is still on time. Time in
// the queue for decode memory does not count.
constexpr Duration kReadTimeout = 15s;
// Nor does it fail within this time after the connection of a pending request delivered bytes.
constexpr Duration kProgressTimeout = 5s;
// A read that has waited this long for an equal one shares its timeout, and does not repeat it.
constexpr Duration kMinSharedErrorWait = kReadTimeout / 2;
// A request whose connection delivers nothing for this long is hedged whatever the limit.
constexpr Duration kMaxSilence = 1s;
// A read that lacks a hedge permit tries again after this fraction of its age.
constexpr int kPermitRetryDivisor = 8;
constexpr Duration kMinPermitRetryDelay = 2ms;
constexpr Duration kMaxPermitRetryDelay = 250ms;
// A request with a permit that completes its read within this time earns the limiter's credits.
constexpr Duration kMaxFastHedgeTime = 500ms;

// Returns the length up to the middle chunk boundary within the range, if there is one.
std::optional<uint64_t> FindChunkSplit(uint64_t offset, uint64_t length) {
  const uint64_t first_chunk = offset / kChunkBytes;
  const uint64_t end_chunk = (offset + length + kChunkBytes - 1) / kChunkBytes;
  if (end_chunk - first_chunk < 2) return std::nullopt;
  return ((first_chunk + end_chunk) / 2 * kChunkBytes) - offset;
}

ByteBuffer JoinBuffers(const ByteBuffer& head, const ByteBuffer& tail) {
  ByteBuffer joined = ByteBuffer::Allocate(head.size() + tail.size());
  std::ranges::copy(tail.view(), std::ranges::copy(head.view(), joined.data()).out);
  return joined;
}

// A request that could be sent to one copy of a piece.
struct Source {
  const proto::BlockRecord* piece = nullptr;
  const proto::BlockCopy* copy = nullptr;
  ReadEstimate estimate;
  // How much longer the next best copy would take, or 0 if this one must not decline.
  Duration max_wait{};
};

// The requests that would complete the read: one to a copy of the block, or some to other pieces.
struct Alternative {
  std::vector<Source> sources;
  Duration cost{};  // The sum over `sources`, since decoding takes link time from other reads.
  bool is_decode = false;
};

// Ten pieces of a stripe.
struct DecodeSources {
  std::vector<int> indexes;
  std::vector<ByteBuffer> buffers;
};

// Shared with the requests that are still pending after the read has returned.
class SliceRead : public std::enable_shared_from_this<SliceRead> {
 public:
  SliceRead(Backend& backend, std::shared_ptr<BlockLocation> location, uint64_t offset,
            uint64_t length, InFlightLimiter::Permit read_ahead_permit)
      : backend_(backend),
        location_(std::move(location)),
        offset_(offset),
        length_(length),
        read_ahead_permit_(std::move(read_ahead_permit)) {}

  Task<absl::StatusOr<ByteBuffer>> Run() {
    while (true) {
      if (const auto own = received_.find(block().block_id()); own != received_.end()) {
        co_return std::move(own->second);
      }
      if (const auto sources = ListDecodeSources()) co_return co_await Decode(*sources);
      if (is_block_deleted_) co_return absl::NotFoundError(DescribeRead() + ": block is deleted");
      if (location_->is_speculative && absl::IsNotFound(last_error_)) co_return last_error_;
      const TimePoint now = Clock::now();
      TimePoint wake_time = GetLateTime();
      if (wake_time <= now) {
        ExtendDeadline();
        ReleaseSilentPermits(now);
        if (!is_queued_ && now > deadline_) co_return MakeTimeoutError();
        if (NeedsShorterRange(now)) co_return absl::DataLossError(DescribeRead());
        wake_time = std::min(StartAlternative(now), now + kMaxRefreshInterval);
      }
      if (wake_time > now) co_await changed_.WaitUntil(wake_time);
    }
  }

  // Frees the buffers, because a request to a stalled node outlives the read by seconds.
  void Release() {
    is_released_ = true;
    read_ahead_permit_.reset();
    // A hedge that lost to an earlier request still occupies the link, so its permit lasts until it
    // is answered. Any other pending request was overtaken, and so waits for its own node.
    for (auto& [copy_id, request] : requests_) {
      if (request.start_time <= winner_start_time_) request.hedge_permit.reset();
    }
    if (is_winner_fast_hedge_) backend_.hedge_limiter().RecordFastCompletion(Clock::now());
    ReleaseDecodeMemory();
  }

 private:
  struct Request {
    std::string block_id;
    NodeId node = 0;
    TimePoint start_time;
    TimePoint late_time;
    InFlightLimiter::Permit hedge_permit;
    bool is_retry = false;
    bool is_pending = true;
  };

  // When a pending request stops counting: once it is late, or once its connection is silent.
  enum class Expiry : uint8_t { kLate, kSilent };

  TimePoint GetExpiryTime(const Request& request, Expiry expiry) const {
    if (expiry == Expiry::kLate) return request.late_time;
    return std::max(request.start_time, backend_.nodes().GetReceiveTime(request.node)) +
           kMaxSilence;
  }

  // Retries do not count, so that a read of unreadable data ends although its nodes are sending.
  void ExtendDeadline() {
    for (const auto& [copy_id, request] : requests_) {
      if (!request.is_pending || request.is_retry) continue;
      deadline_ =
          std::max(deadline_, backend_.nodes().GetReceiveTime(request.node) + kProgressTimeout);
    }
  }

  // Requests to stalled or failed nodes take no link time, and must not hold up other reads.
  void ReleaseSilentPermits(TimePoint now) {
    if (std::max(start_time_ + kMaxSilence, GetLateTime(Expiry::kSilent)) <= now) {
      read_ahead_permit_.reset();
    }
    for (auto& [copy_id, request] : requests_) {
      if (GetExpiryTime(request, Expiry::kSilent) <= now) request.hedge_permit.reset();
    }
  }

  const proto::BlockRecord& block() const { return location_->block; }

  std::string DescribeRead() const {
    return absl::StrCat("ReadSlice: block_id=", EncodeHex(block().block_id()), " offset=", offset_,
                        " length=", length_);
  }

  // A copy refuses a whole range for one corrupt chunk, and may still serve parts of it.
  bool NeedsShorterRange(TimePoint now) const {
    return has_corrupt_source_ && FindChunkSplit(offset_, length_) && !ChooseCopy(block(), now) &&
           (block().stripe_id().empty() || (location_->stripe && !PlanDecode(now)));
  }

  absl::Status MakeTimeoutError() const {
    return absl::UnavailableError(absl::StrCat(
        DescribeRead(), ": neither a copy nor ten pieces are readable: ", last_error_.message()));
  }

  // Pieces that end before the range does count as zero-padded.
  uint64_t GetLengthIn(const proto::BlockRecord& piece) const {
    return ClipRangeLength(offset_, length_, piece.length());
  }

  std::vector<const proto::BlockRecord*> ListOtherPieces() const {
    std::vector<const proto::BlockRecord*> pieces;
    if (!location_->stripe) return pieces;
    for (const proto::BlockRecord& piece : location_->stripe->pieces()) {
      if (piece.block_id() != block().block_id()) pieces.push_back(&piece);
    }
    return pieces;
  }

  bool HasBytesOf(const proto::BlockRecord& piece) const {
    return GetLengthIn(piece) == 0 || received_.contains(piece.block_id());
  }

  // Returns until when the bytes of `piece` are present or on time.
  TimePoint GetLateTimeOf(const proto::BlockRecord& piece, Expiry expiry = Expiry::kLate) const {
    if (HasBytesOf(piece)) return TimePoint::max();
    TimePoint late_time;
    for (const auto& [copy_id, request] : requests_) {
      if (request.is_pending && request.block_id == piece.block_id()) {
        late_time = std::max(late_time, GetExpiryTime(request, expiry));
      }
    }
    return late_time;
  }

  // Returns until when the pending requests are expected to complete the read.
  TimePoint GetLateTime(Expiry expiry = Expiry::kLate) const {
    std::vector<TimePoint> piece_times;
    for (const auto* piece : ListOtherPieces())
      piece_times.push_back(GetLateTimeOf(*piece, expiry));
    if (piece_times.size() < kDataPieceCount) return GetLateTimeOf(block(), expiry);
    std::ranges::sort(piece_times, std::greater<>());
    return std::max(GetLateTimeOf(block(), expiry), piece_times[kDataPieceCount - 1]);
  }

  std::optional<DecodeSources> ListDecodeSources() const {
    DecodeSources sources;
    for (const proto::BlockRecord* piece : ListOtherPieces()) {
      if (sources.indexes.size() == kDataPieceCount || !HasBytesOf(*piece)) continue;
      sources.indexes.push_back(static_cast<int>(piece->piece_index()));
      sources.buffers.push_back(GetLengthIn(*piece) == 0 ? ByteBuffer()
                                                         : received_.at(piece->block_id()));
    }
    if (sources.indexes.size() < kDataPieceCount) return std::nullopt;
    return sources;
  }

  Task<absl::StatusOr<ByteBuffer>> Decode(const DecodeSources& sources) {
    backend_.metrics().decoded_reads.Increment();
    const std::vector<std::string_view> views(sources.buffers.begin(), sources.buffers.end());
    const auto decode = [&, index = static_cast<int>(block().piece_index())] {
      return DecodePiece(sources.indexes, views, index, length_);
    };
    if (length_ < kMinOffloadedDecodeBytes) co_return decode();
    co_return co_await backend_.compute_pool().Run(decode);
  }

  // Returns the cheapest copy of `piece` that has not been asked yet.
  std::optional<Source> ChooseCopy(const proto::BlockRecord& piece, TimePoint now) const {
    std::optional<Source> best;
    std::optional<Duration> second_cost;
    for (const proto::BlockCopy& copy : piece.copies()) {
      if (requests_.contains(copy.copy_id()) || !backend_.cluster().IsNodeKnown(copy.node_id()))
        continue;
      ReadEstimate estimate = backend_.copy_reader().EstimateRead(copy, GetLengthIn(piece), now);
      if (backend_.read_options().random_replica_choice) {
        estimate.cost = (RawId::Generate().low % 1000) * 1ns;
      }
      if (copy.state() == proto::COPY_DAMAGED) estimate.cost += kDamagedCopyCost;
      if (best) {
        const Duration higher_cost = std::max(estimate.cost, best->estimate.cost);
        second_cost = std::min(second_cost.value_or(higher_cost), higher_cost);
      }
      if (!best || estimate.cost < best->estimate.cost) best = Source{&piece, &copy, estimate};
    }
    if (second_cost && backend_.read_options().redirect_reads &&
        !declined_copy_ids_.contains(best->copy->copy_id())) {
      best->max_wait = *second_cost - best->estimate.cost + kRedirectCost;
    }
    return best;
  }

  // Where one holder is late, one of ten others often is too.
  bool NeedsSparePieces() const {
    return length_ <= kMaxSparePieceBytes && GetLateTimeOf(block()) != TimePoint();
  }

  std::optional<Alternative> PlanDecode(TimePoint now) const {
    std::vector<Source> sources;
    size_t covered_count = 0;
    for (const proto::BlockRecord* piece : ListOtherPieces()) {
      if (GetLateTimeOf(*piece) > now) {
        ++covered_count;
      } else if (const std::optional<Source> source = ChooseCopy(*piece, now)) {
        sources.push_back(*source);
      }
    }
    if (covered_count + sources.size() < kDataPieceCount) return std::nullopt;
    std::ranges::sort(sources, {}, [](const Source& source) { return source.estimate.cost; });
    const size_t needed_count = kDataPieceCount - covered_count;
    Alternative decode{.is_decode = true};
    for (const Source& source : sources) {
      const bool is_spare = decode.sources.size() >= needed_count;
      if (is_spare && (!NeedsSparePieces() || source.estimate.cost > kSlowReadCost)) break;
      decode.sources.push_back(source);
      if (!is_spare) decode.cost += source.estimate.cost;
    }
    return decode;
  }

  // Returns whether a copy of the block itself is still expected to answer soon.
  bool IsDecodeOptional(const std::optional<Source>& direct, TimePoint now) const {
    if (direct && direct->estimate.cost < kMaxCostWithoutDecode) return true;
    return GetLateTimeOf(block()) != TimePoint() && now - start_time_ < kMaxCostWithoutDecode;
  }

  std::optional<Alternative> ChooseAlternative(TimePoint now) const {
    const std::optional<Source> direct = ChooseCopy(block(), now);
    const bool may_decode =
        decode_memory_ || !IsDecodeOptional(direct, now) || backend_.decode_limiter().CanDecode();
    std::optional<Alternative> decode = may_decode ? PlanDecode(now) : std::nullopt;
    if (!direct) return decode;
    if (!decode || decode->cost >= direct->estimate.cost) {
      return Alternative{.sources = {*direct}, .cost = direct->estimate.cost};
    }
    if (direct->estimate.cost < kMaxProbeCostFactor * decode->cost) {
      decode->sources.push_back(*direct);
    }
    return decode;
  }

  // Returns whether a decode needs a piece whose copies are all down or have failed in this read.
  bool IsDecodeSpeculative() const {
    const auto is_readable = [&](const proto::BlockCopy& copy) {
      return backend_.cluster().CanRead(copy) && !failed_copy_ids_.contains(copy.copy_id());
    };
    return std::ranges::count_if(ListOtherPieces(), [&](const proto::BlockRecord* piece) {
             return HasBytesOf(*piece) || std::ranges::any_of(piece->copies(), is_readable);
           }) < kDataPieceCount;
  }

  // Speculative decodes run one at a time, so that reads of an unreadable stripe leave the budget
  // to the others. Returns whether this read may hold decode memory.
  bool AdmitDecode() {
    if (speculation_permit_ || !IsDecodeSpeculative()) return true;
    speculation_permit_ = backend_.speculative_decode_lock().TryAcquire();
    return speculation_permit_.has_value();
  }

  uint64_t GetDecodeBytes() const { return kStripePieceCount * length_; }

  // The decode budget has room for only half the window of one stream, so it borrows.
  std::optional<Semaphore::Permit> TryAcquireDecodeMemory() {
    auto memory = backend_.decode_budget().TryAcquire(GetDecodeBytes());
    return memory ? std::move(memory) : backend_.transfer_budget().TryAcquire(GetDecodeBytes());
  }

  // Reads get decode memory in the order of their arrival.
  static Task<void> AwaitDecodeMemory(std::shared_ptr<SliceRead> self) {
    const TimePoint queue_time = Clock::now();
    Semaphore::Permit memory =
        co_await self->backend_.decode_budget().Acquire(self->GetDecodeBytes());
    self->is_queued_ = false;
    const TimePoint now = Clock::now();
    self->deadline_ += now - queue_time;
    if (self->is_released_ || self->GetLateTime() > now) co_return;
    self->decode_memory_ = std::move(memory);
    self->changed_.NotifyAll();
  }

  void ReleaseDecodeMemory() {
    received_.clear();
    decode_memory_.reset();
    speculation_permit_.reset();
  }

  // Returns whether the read can complete without `alternative`, from nodes that are sending. They
  // may be late only because the gateway's link is saturated, which further requests make worse.
  // No read waits for a permit beyond kReadTimeout.
  bool NeedsHedgePermit(const Alternative& alternative, bool is_hedge, TimePoint now) const {
    if (now - start_time_ >= kReadTimeout) return false;
    if (is_hedge) return GetLateTime(Expiry::kSilent) > now;
    if (!alternative.is_decode) return false;
    const std::optional<Source> direct = ChooseCopy(block(), now);
    return direct && failed_copy_ids_.empty() && direct->copy->state() != proto::COPY_DAMAGED &&
           backend_.cluster().CanRead(*direct->copy) &&
           backend_.nodes().GetReceiveTime(direct->copy->node_id()) + kMaxSilence > now;
  }

  // Sends more requests if they are due, and returns when to decide again.
  TimePoint StartAlternative(TimePoint now) {
    if (decode_memory_ && !AdmitDecode()) ReleaseDecodeMemory();
    std::optional<Alternative> alternative = ChooseAlternative(now);
    const bool is_hedge =
        std::ranges::any_of(requests_, [](const auto& entry) { return entry.second.is_pending; });
    if (!alternative && !is_hedge) ReleaseDecodeMemory();
    if (!alternative && location_->stripe && IsDecodeOptional(std::nullopt, now) &&
        !backend_.decode_limiter().CanDecode()) {
      return now + kDecodeLimitRetryDelay;
    }
    const bool lacks_stripe = !block().stripe_id().empty() && !location_->stripe;
    // A late holder casts no doubt on the block's record, so the first lookup skips that.
    const bool is_first_hedge = is_hedge && lacks_stripe && refresh_interval_ == Duration::zero();
    if (!alternative) return StartRefresh(now, /*with_block=*/!is_first_hedge);
    if (lacks_stripe && alternative->cost > kSlowReadCost) {
      StartRefresh(now, /*with_block=*/false);
      if (now < refresh_late_time_) return refresh_late_time_;
    }
    const TimePoint due_time = start_time_ + alternative->cost;
    if (is_hedge && now < due_time) return due_time;
    const bool needs_permit = NeedsHedgePermit(*alternative, is_hedge, now);
    if (needs_permit && !is_hedge_admitted_) {
      is_hedge_admitted_ = backend_.hedge_limiter().TryAdmit(now);
    }
    if (needs_permit && !is_hedge_admitted_) {
      const Duration age = now - start_time_;
      if (!is_hedge && age >= kMaxCostWithoutDecode) {
        const Source direct = ChooseCopy(block(), now).value();
        StartRequest(direct, now, /*with_permit=*/false);
        // The copy is known to be slow, so the read keeps asking for a permit to decode.
        if (backend_.read_options().hedging) requests_.at(direct.copy->copy_id()).late_time = now;
      }
      return now +
             std::clamp(age / kPermitRetryDivisor, kMinPermitRetryDelay, kMaxPermitRetryDelay);
    }
    if (alternative->is_decode && !decode_memory_) {
      const std::optional<Source> direct = ChooseCopy(block(), now);
      const bool is_admitted = AdmitDecode();
      if (is_admitted) decode_memory_ = TryAcquireDecodeMemory();
      if (decode_memory_) {
        if (IsDecodeOptional(direct, now)) backend_.decode_limiter().RecordDecode();
      } else if (direct && backend_.cluster().CanRead(*direct->copy)) {
        speculation_permit_.reset();
        alternative->sources = {*direct};
      } else if (!is_admitted) {
        return std::min(StartRefresh(now, /*with_block=*/true), now + kDecodeLimitRetryDelay);
      } else {
        if (!std::exchange(is_queued_, true)) {
          Spawn(backend_.executor(), AwaitDecodeMemory(shared_from_this()));
        }
        return TimePoint::max();
      }
    }
    if (is_hedge) backend_.metrics().hedged_reads.Increment();
    for (const Source& source : alternative->sources) {
      StartRequest(source, now,
                   /*with_permit=*/needs_permit && (is_hedge || alternative->sources.size() > 1));
    }
    return now;
  }

  void StartRequest(const Source& source, TimePoint now, bool with_permit) {
    const std::string& block_id = source.piece->block_id();
    const Duration late_delay = (kLateFactor * source.estimate.transfer_time) + kLateMargin;
    const TimePoint late_time =
        now + (backend_.read_options().hedging ? std::min(late_delay, kReadTimeout) : kReadTimeout);
    requests_[source.copy->copy_id()] = {
        .block_id = block_id,
        .node = source.copy->node_id(),
        .start_time = now,
        .late_time = late_time,
        .hedge_permit =
            with_permit ? backend_.hedge_limiter().Acquire(GetLengthIn(*source.piece)) : nullptr,
        .is_retry = is_retrying_};
    Spawn(backend_.executor(),
          AwaitRequest(shared_from_this(), source.copy->copy_id(),
                       backend_.copy_reader().StartRead(
                           block_id, *source.copy, offset_, GetLengthIn(*source.piece), late_delay,
                           source.max_wait, /*should_spread=*/source.piece != &block())));
  }

  // A copy that only a hint or an earlier record lists was deleted on purpose.
  void ReportAbsentCopy(const std::string& copy_id, const Request& request,
                        const absl::Status& cause) {
    const bool is_listed =
        request.block_id != block().block_id() ||
        std::ranges::count(block().copies(), copy_id, &proto::BlockCopy::copy_id) > 0;
    if (location_->is_speculative || !is_listed) return;
    if (backend_.foreign_block_cache().EraseIfOlder(GetOriginalId(block()), start_time_ - 1s))
      return;
    backend_.reporter().RecordBadCopy(MakeCopyLocation(request.node, copy_id), cause);
  }

  static Task<void> AwaitRequest(std::shared_ptr<SliceRead> self, std::string copy_id,
                                 Task<absl::StatusOr<PieceBytes>> read) {
    absl::StatusOr<PieceBytes> result = co_await std::move(read);
    Request& request = self->requests_.at(copy_id);
    const bool had_permit = std::exchange(request.hedge_permit, nullptr) != nullptr;
    if (absl::IsNotFound(result.status()))
      self->ReportAbsentCopy(copy_id, request, result.status());
    if (self->is_released_) co_return;
    request.is_pending = false;
    if (!result.ok()) {
      self->last_error_ = result.status();
      self->failed_copy_ids_.insert(copy_id);
      self->has_corrupt_source_ |= absl::IsDataLoss(result.status());
    } else if (result->bytes) {
      self->failed_copy_ids_.erase(copy_id);
      self->winner_start_time_ = request.start_time;
      self->is_winner_fast_hedge_ =
          had_permit && Clock::now() - request.start_time < kMaxFastHedgeTime;
      if (self->decode_memory_ || request.block_id == self->block().block_id()) {
        self->received_.try_emplace(request.block_id, *std::move(result->bytes));
      }
    } else if (self->declined_copy_ids_.insert(copy_id).second) {
      // It remains a choice, at the cost that it has reported.
      self->backend_.metrics().redirected_reads.Increment();
      self->requests_.erase(copy_id);
    }
    self->changed_.NotifyAll();
  }

  // Looks the location up in the background, with backoff. Returns when it may do so again.
  TimePoint StartRefresh(TimePoint now, bool with_block) {
    if (is_refreshing_) return TimePoint::max();
    if (now < next_refresh_time_) return next_refresh_time_;
    is_refreshing_ = true;
    refresh_late_time_ = now + kSlowReadCost;
    Spawn(backend_.executor(), [self = shared_from_this(), with_block]() -> Task<void> {
      const absl::Status status = co_await self->RefreshLocation(with_block);
      if (!status.ok()) self->last_error_ = status;
      self->is_refreshing_ = false;
      self->refresh_late_time_ = {};
      self->next_refresh_time_ = Clock::now() + self->refresh_interval_;
      self->refresh_interval_ =
          std::clamp(2 * self->refresh_interval_, kMinRefreshInterval, kMaxRefreshInterval);
      self->changed_.NotifyAll();
    });
    return TimePoint::max();
  }

  Task<absl::Status> RefreshLocation(bool with_block) {
    BlockLocation fresh{.block = block(),
                        .is_cached = location_->is_cached,
                        .is_committed = location_->is_committed};
    if (with_block && fresh.is_committed) {
      proto::LookupBlocksRequest request;
      request.add_block_ids(block().block_id());
      CO_ASSIGN_OR_RETURN(const auto found, co_await backend_.meta().Call(std::move(request)));
      is_block_deleted_ = found.blocks().empty();
      if (is_block_deleted_) co_return absl::OkStatus();
      fresh.block = found.blocks(0);
    }
    if (!fresh.block.stripe_id().empty()) {
      proto::LookupStripesRequest request;
      request.add_stripe_ids(fresh.block.stripe_id());
      CO_ASSIGN_OR_RETURN(const auto found, co_await backend_.meta().Call(std::move(request)));
      if (!found.stripes().empty()) fresh.stripe = found.stripes(0);
    }
    fresh.is_speculative = location_->is_speculative;
    *location_ = std::move(fresh);
    // Failed copies get another try, since nodes come back.
    if (with_block) {
      is_retrying_ |=
          absl::erase_if(requests_, [](auto& entry) { return !entry.second.is_pending; }) > 0;
    }
    co_return absl::OkStatus();
  }

  Backend& backend_;
  const std::shared_ptr<BlockLocation> location_;
  const uint64_t offset_;
  const uint64_t length_;
  InFlightLimiter::Permit read_ahead_permit_;
  const TimePoint start_time_ = Clock::now();
  TimePoint deadline_ = start_time_ + kReadTimeout;
  TimePoint winner_start_time_ = TimePoint::max();  // Of the request that last returned bytes.

  absl::flat_hash_map<std::string, Request> requests_;     // By copy ID.
  absl::flat_hash_map<std::string, ByteBuffer> received_;  // By block ID.
  absl::flat_hash_set<std::string> declined_copy_ids_;
  absl::flat_hash_set<std::string> failed_copy_ids_;
  std::optional<Semaphore::Permit> decode_memory_;
  std::optional<Semaphore::Permit> speculation_permit_;
  absl::Status last_error_ = absl::UnavailableError("no holder has answered");
  Condition changed_;
  bool is_queued_ = false;  // For decode memory.
  bool is_released_ = false;
  bool has_corrupt_source_ = false;
  bool is_winner_fast_hedge_ = false;
  bool is_retrying_ = false;
  bool is_hedge_admitted_ = false;  // Its further hedges do not wait for capacity.

  bool is_refreshing_ = false;
  bool is_block_deleted_ = false;
  TimePoint refresh_late_time_;
  TimePoint next_refresh_time_;
  Duration refresh_interval_{};
};

// Returns whether two racks would deliver one half each much sooner than one delivers the whole.
bool ShouldSplit(Backend& backend, const proto::BlockRecord& block, uint64_t length) {
  if (block.copies_size() < 2) return false;
  const TimePoint now = Clock::now();
  Duration whole_cost = Duration::max();
  std::vector<std::pair<Duration, RackId>> halves;
  for (const proto::BlockCopy& copy : block.copies()) {
    if (copy.state() == proto::COPY_DAMAGED || !backend.cluster().IsNodeKnown(copy.node_id()))
      continue;
    whole_cost = std::min(whole_cost, backend.copy_reader().EstimateRead(copy, length, now).cost);
    if (whole_cost <= kSlowReadCost) return false;
    halves.emplace_back(backend.copy_reader().EstimateRead(copy, length / 2, now).cost,
                        backend.cluster().topology().rack_of(copy.node_id()));
  }
  std::ranges::sort(halves);
  return std::ranges::any_of(halves, [&](const auto& half) {
    return half.second != halves.front().second && half.first < kMaxSplitCostFraction * whole_cost;
  });
}

Task<absl::StatusOr<ByteBuffer>> ReadWhole(Backend& backend,
                                           std::shared_ptr<BlockLocation> location, uint64_t offset,
                                           uint64_t length,
                                           InFlightLimiter::Permit permit = nullptr) {
  backend.decode_limiter().RecordRead();
  const auto read =
      std::make_shared<SliceRead>(backend, location, offset, length, std::move(permit));
  absl::StatusOr<ByteBuffer> bytes = co_await read->Run();
  read->Release();
  const std::optional<uint64_t> split = FindChunkSplit(offset, length);
  if (!absl::IsDataLoss(bytes.status()) || !split) co_return bytes;
  CO_ASSIGN_OR_RETURN(const ByteBuffer head, co_await ReadWhole(backend, location, offset, *split));
  CO_ASSIGN_OR_RETURN(const ByteBuffer tail,
                      co_await ReadWhole(backend, location, offset + *split, length - *split));
  co_return JoinBuffers(head, tail);
}

// The second half chooses its copy when the first is already pending, and so avoids that rack.
Task<absl::StatusOr<ByteBuffer>> ReadHalves(Backend& backend,
                                            std::shared_ptr<BlockLocation> location,
                                            uint64_t offset, uint64_t length,
                                            InFlightLimiter::Permit permit) {
  const uint64_t first_length = length / 2;
  std::vector<Task<absl::StatusOr<ByteBuffer>>> reads;
  reads.push_back(ReadWhole(backend, location, offset, first_length, permit));
  reads.push_back(ReadWhole(backend, location, offset + first_length, length - first_length,
                            std::move(permit)));
  auto halves = co_await WhenAll(std::move(reads));
  CO_RETURN_IF_ERROR(halves[0].status());
  CO_RETURN_IF_ERROR(halves[1].status());
  backend.metrics().split_reads.Increment();
  co_return JoinBuffers(*halves[0], *halves[1]);
}

Task<absl::StatusOr<ByteBuffer>> ReadFromNodes(Backend& backend,
                                               std::shared_ptr<BlockLocation> location,
                                               uint64_t offset, uint64_t length,
                                               InFlightLimiter::Permit permit) {
  if (length >= 2 * kChunkBytes && ShouldSplit(backend, location->block, length)) {
    return ReadHalves(backend, std::move(location), offset, length, std::move(permit));
  }
  return ReadWhole(backend, std::move(location), offset, length, std::move(permit));
}

Task<absl::StatusOr<ByteBuffer>> ReadThroughCache(Backend& backend,
                                                  std::shared_ptr<BlockLocation> location,
                                                  uint64_t offset, uint64_t length,
                                                  InFlightLimiter::Permit permit) {
  const std::string block_id = location->block.block_id();
  if (auto cached = backend.slice_cache().Find(block_id, offset, length))
    co_return *std::move(cached);
  const ReadCoalescer::Range range(block_id, offset, length);
  const auto waiter = backend.read_coalescer().JoinRead(range, backend.executor());
  if (waiter != nullptr) {
    permit.reset();  // Waiting takes no link time.
    const TimePoint start_time = Clock::now();
    co_await waiter->finished.Wait();
    // An error after a short wait may predate this read.
    if (waiter->bytes.ok() || (absl::IsUnavailable(waiter->bytes.status()) &&
                               Clock::now() - start_time > kMinSharedErrorWait))
      co_return std::move(waiter->bytes);
  }
  absl::StatusOr<ByteBuffer> bytes =
      co_await ReadFromNodes(backend, std::move(location), offset, length, std::move(permit));
  if (bytes.ok()) backend.slice_cache().Insert(block_id, offset, *bytes);
  if (waiter == nullptr) backend.read_coalescer().FinishRead(range, bytes);
  co_return bytes;
}

}  // namespace

std::shared_ptr<BlockLocation> LocateUncommittedBlock(const proto::WrittenBlock& written) {
  auto location = std::make_shared<BlockLocation>();
  location->is_committed = false;
  location->block.set_block_id(written.block_id());
  location->block.set_length(written.length());
  for (const proto::SyncedCopy& copy : written.copies()) {
    SetBlockCopy(location->block, copy, proto::COPY_LIVE);
  }
  return location;
}

Task<absl::StatusOr<ByteBuffer>> ReadSlice(Backend& backend,
                                           std::shared_ptr<BlockLocation> location, uint64_t offset,
                                           uint64_t length,
                                           InFlightLimiter::Permit read_ahead_permit) {
  const auto read = location->is_cached ? ReadThroughCache : ReadFromNodes;
  co_return co_await read(backend, std::move(location), offset, length,
                          std::move(read_ahead_permit));
}

}  // namespace stripeline::gateway
