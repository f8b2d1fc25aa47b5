#include "pacing/flow_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

#include "placement/random.h"

namespace stripeline {
namespace {

constexpr auto kSegmentBytes = static_cast<uint64_t>(kSegmentPayloadBytes);
constexpr auto kHeaderBytes = static_cast<uint64_t>(kPacketHeaderBytes);
constexpr Duration kRunTime = 5s;

// A pacer with endless data on a FIFO path. Frames are counted when they leave the path, where a
// queue may have bunched them.
class PathModel {
 public:
  PathModel(double rate, Duration min_round_trip, bool has_min_rate = false)
      : cost_(GetFlowCost(uint64_t{1} << 30, ChooseFrameSegments(rate))), pacer_(cost_, now_) {
    if (has_min_rate) pacer_.EnableMinRate();
    sample_ = {.peer_window_bytes = uint64_t{1} << 30,
               .segment_bytes = kSegmentBytes,
               .header_bytes = kHeaderBytes,
               .min_round_trip = min_round_trip};
    pacer_.SetRate(rate, now_);
  }

  // `draw_delay` is added to each round trip and to each timer.
  void Run(const std::function<Duration()>& draw_delay, Duration run_time = kRunTime) {
    for (const TimePoint end = now_ + run_time; now_ < end;) {
      DeliverAcknowledgements();
      const FlowPacer::Decision decision = pacer_.Decide(sample_, uint64_t{1} << 20, now_);
      if (decision.write_bytes > 0 && yields_ && pacer_.GetYieldDeadline() > now_) {
        now_ = pacer_.GetYieldDeadline();
      } else if (decision.write_bytes > 0 && !(has_reads_ && decision.exceeds_base_window)) {
        Send(decision.write_bytes, queue_delay_ + draw_delay());
      } else {
        now_ = std::min(decision.retry_at, end) + draw_delay();
      }
    }
  }

  double GetPeakWindowBytes() const {
    double peak = 0;
    double sum = 0;
    auto oldest = frames_.begin();
    for (const Frame& frame : frames_) {
      sum += frame.wire_bytes;
      for (; oldest->leaves_at < frame.leaves_at - 1s; ++oldest) sum -= oldest->wire_bytes;
      peak = std::max(peak, sum);
    }
    return peak;
  }

  // Returns the most by which the bytes from any time on exceed `rate` until the catch-up
  // ends.
  double GetPeakFinalExcess(double rate) {
    const TimePoint end = std::max(pacer_.GetCatchUpEndTime(now_), frames_.back().leaves_at);
    double peak = 0;
    double sum = 0;
    for (const Frame& frame : std::views::reverse(frames_)) {
      sum += frame.wire_bytes;
      peak = std::max(peak, sum - (rate * ToSeconds(end - frame.leaves_at)));
    }
    return peak;
  }

  double GetMeanRate() const {
    return static_cast<double>(sample_.sent_bytes + sample_.sent_packet_count * kHeaderBytes) /
           ToSeconds(now_ - TimePoint());
  }

  const FlowCost& cost() const { return cost_; }
  FlowPacer& pacer() { return pacer_; }
  TransportSample& sample() { return sample_; }
  void set_acks_per_frame(uint64_t count) { acks_per_frame_ = count; }
  void set_queue_delay(Duration delay) { queue_delay_ = delay; }
  void set_yields(bool yields) { yields_ = yields; }
  void set_has_reads(bool has_reads) { has_reads_ = has_reads; }

 private:
  struct Frame {
    TimePoint leaves_at;
    uint64_t bytes;
    double wire_bytes;
  };

  void Send(uint64_t bytes, Duration delay) {
    pacer_.RecordWrite(sample_, bytes);
    const uint64_t packet_count = (bytes + kSegmentBytes - 1) / kSegmentBytes;
    sample_.unacknowledged_bytes += bytes;
    sample_.sent_bytes += bytes;
    sample_.sent_packet_count += packet_count;
    const TimePoint earliest = frames_.empty() ? now_ : frames_.back().leaves_at;
    frames_.push_back({std::max(earliest, now_ + sample_.min_round_trip + delay), bytes,
                       static_cast<double>(bytes + packet_count * kHeaderBytes)});
  }

  void DeliverAcknowledgements() {
    for (; acked_count_ < frames_.size() && frames_[acked_count_].leaves_at <= now_;
         ++acked_count_) {
      sample_.unacknowledged_bytes -= frames_[acked_count_].bytes;
      sample_.received_packet_count += acks_per_frame_;
    }
  }

  TimePoint now_;
  FlowCost cost_;
  FlowPacer pacer_;
  TransportSample sample_;
  std::vector<Frame> frames_;
  size_t acked_count_ = 0;
  uint64_t acks_per_frame_ = 1;
  bool yields_ = false;
  bool has_reads_ = false;
  Duration queue_delay_{};
};

Duration DrawNoDelay() { return {}; }

class FlowPacerRateTest : public testing::TestWithParam<double> {};
INSTANTIATE_TEST_SUITE_P(Rates, FlowPacerRateTest, testing::Values(5e4, 2e6, 4e7, 3.75e8));

TEST_P(FlowPacerRateTest, ReachesItsRate) {
  for (const Duration round_trip : {50us, 2000us}) {
    PathModel path(GetParam(), round_trip);
    path.Run(DrawNoDelay);
    EXPECT_NEAR(path.GetMeanRate() / GetParam(), 1, 0.01);
  }
}

TEST_P(FlowPacerRateTest, ReachesItsRateWhileAlwaysYielding) {
  PathModel path(GetParam(), 50us);
  path.set_yields(true);
  path.Run(DrawNoDelay);
  EXPECT_NEAR(path.GetMeanRate() / GetParam(), 1, 0.02);
}

TEST(FlowPacerTest, CanYieldForMostOfTheSlack) {
  PathModel path(1e6, 50us);
  path.Run(DrawNoDelay);
  EXPECT_GT(path.pacer().GetYieldDeadline(), TimePoint(kRunTime + (kPacingSlack / 2)));
}

TEST_P(FlowPacerRateTest, NoWindowExceedsTheRatePlusTheAllowance) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SeededRandom random(seed);
    PathModel path(GetParam(), 2ms, /*has_min_rate=*/seed >= 20);
    path.Run([&] {
      const bool is_stall = random.DrawFraction() < 100 / GetParam() + 0.0005;
      return FromSeconds(random.DrawFraction() * (is_stall ? 0.5 : 0.0002));
    });
    EXPECT_LE(path.GetPeakWindowBytes(), GetParam() + GetForwardAllowance(path.cost(), GetParam()));
  }
}

TEST_P(FlowPacerRateTest, KeepsItsMinimumRateBehindAStandingQueue) {
  PathModel path(GetParam(), 50us, /*has_min_rate=*/true);
  path.set_queue_delay(500ms);
  path.Run(DrawNoDelay);
  // The first of the five seconds detects the queue.
  EXPECT_GT(path.GetMeanRate(), 0.78 * FlowPacer::kMinRateFraction * GetParam());
  path.set_queue_delay({});
  for (int run = 0; run < 4; ++run) path.Run(DrawNoDelay);
  EXPECT_GT(path.GetMeanRate(), 0.8 * GetParam());
  EXPECT_LE(path.GetPeakWindowBytes(), GetParam() + GetForwardAllowance(path.cost(), GetParam()));
}

TEST_P(FlowPacerRateTest, GainsAMinimumRateWhileItRuns) {
  PathModel path(GetParam(), 50us);
  path.set_queue_delay(500ms);
  path.Run(DrawNoDelay);
  const double earlier_rate = path.GetMeanRate();
  EXPECT_LT(earlier_rate, 0.1 * GetParam());
  path.pacer().EnableMinRate();
  path.Run(DrawNoDelay);
  EXPECT_GT((2 * path.GetMeanRate()) - earlier_rate,
            0.78 * FlowPacer::kMinRateFraction * GetParam());
  EXPECT_LE(path.GetPeakWindowBytes(), GetParam() + GetForwardAllowance(path.cost(), GetParam()));
}

TEST_P(FlowPacerRateTest, KeepsItsWholeRateAfterASlowStart) {
  PathModel path(GetParam() / 10, 2ms, /*has_min_rate=*/true);
  path.Run(DrawNoDelay, 900ms);
  path.pacer().SetRate(GetParam(), TimePoint(900ms));
  path.Run(DrawNoDelay, 9100ms);
  EXPECT_GT(path.GetMeanRate(), 0.9 * GetParam());
}

TEST_P(FlowPacerRateTest, NoWindowExceedsTheGuaranteeWhileQueuesComeAndGo) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SeededRandom random(seed);
    PathModel path(GetParam(), 50us, /*has_min_rate=*/true);
    for (int phase = 0; phase < 12; ++phase) {
      path.set_queue_delay(FromSeconds(random.DrawFraction() * (phase % 2 == 0 ? 0.6 : 0.005)));
      path.Run([&] { return random.DrawFraction() < 0.002 ? Duration(80ms) : Duration(); },
               FromSeconds(3 * random.DrawFraction()));
    }
    EXPECT_LE(path.GetPeakWindowBytes(), GetParam() + GetForwardAllowance(path.cost(), GetParam()))
        << seed;
  }
}

// About three pauses of 80 ms in a second, like 64 KiB reads on a 5 Mbit/s link.
std::function<Duration()> MakeReadPauses(SeededRandom& random, double probability) {
  return [&random, probability] {
    return random.DrawFraction() < probability ? Duration(80ms) : Duration();
  };
}

// The parameters are the rate and the probability of a pause for each timer and frame.
class FlowPacerPauseTest : public testing::TestWithParam<std::pair<double, double>> {};
INSTANTIATE_TEST_SUITE_P(FrameSizes, FlowPacerPauseTest,
                         testing::Values(std::pair(6e4, 0.02), std::pair(5e5, 0.008),
                                         std::pair(1.5e7, 0.002)));

TEST_P(FlowPacerPauseTest, MakesUpForPausesWithinEveryWindow) {
  const auto [rate, pause_probability] = GetParam();
  constexpr uint64_t kSeedCount = 200;
  double rate_sum = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SeededRandom random(seed);
    PathModel path(rate, 50us, /*has_min_rate=*/seed % 2 == 1);
    path.Run(MakeReadPauses(random, pause_probability));
    const double allowance = GetForwardAllowance(path.cost(), rate);
    ASSERT_LE(path.GetPeakWindowBytes(), rate + allowance) << seed;
    ASSERT_LE(path.GetPeakFinalExcess(rate), allowance) << seed;
    ASSERT_LE(path.GetMeanRate(), rate) << seed;
    rate_sum += path.GetMeanRate();
  }
  // Without kCatchUpTime the means are 0.86 and 0.85 of the rate.
  EXPECT_GT(rate_sum / kSeedCount, 0.9 * rate);
}

TEST(FlowPacerTest, CatchesUpOnNothingThatAnEarlierRateForfeited) {
  PathModel path(6e4, 50us);
  path.sample().peer_window_bytes = 0;
  path.Run(DrawNoDelay);
  path.pacer().SetRate(3e4, TimePoint(kRunTime));
  path.sample().peer_window_bytes = uint64_t{1} << 30;
  path.Run(DrawNoDelay);
  EXPECT_LE(path.GetPeakFinalExcess(3e4), GetForwardAllowance(path.cost(), 3e4));
  EXPECT_LE(path.GetPeakWindowBytes(), 3e4 + GetForwardAllowance(path.cost(), 3e4));
}

TEST(FlowPacerTest, KeepsOneFrameInAQueueOfReads) {
  PathModel path(2e6, 50us);
  path.set_has_reads(true);
  path.Run([] { return 20ms; });
  EXPECT_LE(path.sample().unacknowledged_bytes, path.pacer().GetFrameBytes());
  EXPECT_LT(path.GetMeanRate(), 0.1 * 2e6);
}

TEST(FlowPacerTest, KeepsOneFrameInAShortLivedQueue) {
  PathModel path(2e6, 50us);
  path.Run(DrawNoDelay);
  path.set_queue_delay(12ms);
  path.Run(DrawNoDelay, 11ms);
  EXPECT_LE(path.sample().unacknowledged_bytes, path.pacer().GetFrameBytes());
}

TEST_P(FlowPacerRateTest, ReachesItsRateIfTheRoundTripRisesAfterItConnects) {
  for (const Duration delay : {2ms, 5ms, 12ms}) {
    PathModel path(GetParam(), 30us);
    path.set_queue_delay(delay);
    path.Run(DrawNoDelay);
    EXPECT_NEAR(path.GetMeanRate() / GetParam(), 1, 0.02) << delay;
    EXPECT_LE(path.GetPeakWindowBytes(), GetParam() + GetForwardAllowance(path.cost(), GetParam()));
  }
}

TEST_P(FlowPacerRateTest, ReachesItsRateWithJitterAndLateTimers) {
  SeededRandom random(1);
  PathModel path(GetParam(), 30us);
  path.Run([&] { return FromSeconds(0.006 * random.DrawFraction()); });
  EXPECT_NEAR(path.GetMeanRate() / GetParam(), 1, 0.03);
  EXPECT_LE(path.GetPeakWindowBytes(), GetParam() + GetForwardAllowance(path.cost(), GetParam()));
}

TEST(FlowPacerTest, ReachesItsRateIfTheRoundTripTriples) {
  PathModel path(3.75e8, 2ms);
  path.set_queue_delay(4ms);
  path.Run(DrawNoDelay);
  EXPECT_NEAR(path.GetMeanRate() / 3.75e8, 1, 0.01);
}

TEST(FlowPacerTest, WritesGrowFromOneRecordToAFrame) {
  PathModel path(3.75e8, 50us);
  EXPECT_EQ(path.pacer().GetBatchBytes(kMaxTlsRecordBytes), kMaxTlsRecordBytes);
  path.Run(DrawNoDelay);
  EXPECT_EQ(path.pacer().GetBatchBytes(kMaxTlsRecordBytes), path.pacer().GetFrameBytes());
  path.pacer().SetRate(1e5, TimePoint(1h));
  EXPECT_EQ(path.pacer().GetBatchBytes(kMaxTlsRecordBytes), kMaxTlsRecordBytes);
}

TEST(FlowPacerTest, PaysForRetransmissions) {
  PathModel path(1e5, 50us);
  path.sample().sent_bytes = 200'000;
  path.Run(DrawNoDelay);
  EXPECT_NEAR(path.GetMeanRate() / 1e5, 1, 0.01);
}

TEST(FlowPacerTest, SlowsDownWhenAcknowledgementsExceedTheirReserve) {
  PathModel path(1e5, 50us);
  path.set_acks_per_frame(4);
  path.Run(DrawNoDelay);
  EXPECT_LE(static_cast<double>(path.sample().received_packet_count * kHeaderBytes),
            1e5 * ToSeconds(kRunTime) * path.cost().reverse_ratio +
                GetReverseAllowance(path.cost(), 1e5) + 4 * kPacketHeaderBytes);
}

TEST(FlowPacerTest, ResumesAHeldFlowWithoutItsEarlierBalance) {
  const TransportSample sample = {.peer_window_bytes = uint64_t{1} << 20,
                                  .segment_bytes = kSegmentBytes,
                                  .header_bytes = kHeaderBytes};
  const TimePoint start;
  FlowPacer pacer(GetFlowCost(8192, 2), start);
  pacer.SetRate(100'000, start);
  pacer.SetRate(0, start + 1s);
  pacer.SetRate(1000, start + 5s);
  EXPECT_EQ(pacer.Decide(sample, 8192, start + 5s).write_bytes, 0);
  EXPECT_GT(pacer.Decide(sample, 8192, start + 9s).write_bytes, 0);
}

TEST(FlowPacerTest, PollsASlowReceiverRarelyAndNeverLetsItRunOutOfBytes) {
  constexpr double kRate = 100e6;
  constexpr double kBufferBytes = 1e6;
  for (const double consumed_bytes_per_s : {2e6, 10e6, 60e6}) {
    TimePoint now;
    FlowPacer pacer(GetFlowCost(uint64_t{1} << 30, kMaxFrameSegments), now);
    pacer.SetRate(kRate, now);
    TransportSample sample = {.segment_bytes = kSegmentBytes, .header_bytes = kHeaderBytes};
    double buffered_bytes = kBufferBytes / 2;
    int pause_count = 0;
    while (now < TimePoint(kRunTime)) {
      sample.peer_window_bytes = static_cast<uint64_t>(kBufferBytes - buffered_bytes);
      const FlowPacer::Decision decision = pacer.Decide(sample, uint64_t{1} << 20, now);
      if (decision.write_bytes > 0) {
        pacer.RecordWrite(sample, decision.write_bytes);
        buffered_bytes += static_cast<double>(decision.write_bytes);
        continue;
      }
      buffered_bytes -= consumed_bytes_per_s * ToSeconds(decision.retry_at - now);
      ASSERT_GT(buffered_bytes, 0) << "consumed_bytes_per_s=" << consumed_bytes_per_s;
      now = decision.retry_at;
      ++pause_count;
    }
    const double frame_count =
        consumed_bytes_per_s * ToSeconds(kRunTime) / static_cast<double>(pacer.GetFrameBytes());
    EXPECT_LT(pause_count, (2 * frame_count) + (kRunTime / 30ms));
  }
}

TEST(FlowPacerTest, SendsNothingWithoutARateOrIntoAClosedWindow) {
  PathModel held(0, 50us);
  EXPECT_EQ(held.pacer().GetConnectTime(TimePoint()), TimePoint::max());
  held.Run(DrawNoDelay);
  EXPECT_EQ(held.sample().sent_bytes, 0);

  PathModel blocked(1e6, 50us);
  blocked.sample().peer_window_bytes = 0;
  blocked.Run(DrawNoDelay);
  EXPECT_EQ(blocked.sample().sent_bytes, 0);
}

}  // namespace
}  // namespace stripeline
