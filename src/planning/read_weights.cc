#include "planning/read_weights.h"

#include "placement/random.h"

namespace stripeline {
namespace {

// A block without recorded reads may never be read. Only this fraction of the stripes spend a
// transfer on such a block; in the others its weight is too low to pay for one.
constexpr double kUnreadMoveFraction = 2.0 / 3;
constexpr double kLowUnreadWeight = 0.2;
// The most that being read more than the stripe's other blocks adds to a block's weight. It ranks
// the blocks even if a short history makes every read rate small.
constexpr double kReadRankWeight = 0.3;
// Reads that would take this fraction of the holder's rate add 1 to the weight.
constexpr double kNoticeableReadFraction = 0.002;

}  // namespace

ReadWeights::ReadWeights(const StripeProblem& problem) {
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    mean_read_rate_ += double{problem.block(input).read_rate} / kStripeBlockCount;
  }
  unread_weight_ = SeededRandom(problem.HashMembers()).DrawFraction() < kUnreadMoveFraction
                       ? 1
                       : kLowUnreadWeight;
}

double ReadWeights::GetWeight(const Block& block, double holder_rate) const {
  const double read_rate = block.read_rate;
  if (read_rate <= 0) return unread_weight_;
  return unread_weight_ + (kReadRankWeight * read_rate / (read_rate + mean_read_rate_)) +
         (read_rate / (kNoticeableReadFraction * holder_rate));
}

}  // namespace stripeline
