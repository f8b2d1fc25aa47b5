#include "monitoring/profile_timeline.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace stripeline {
namespace {

constexpr int kMaxIntervalCount = 64;
constexpr double kFirstIntervalSeconds = 1.0 / 16;

void AddInterval(const proto::ProfileInterval& interval, double weight,
                 proto::ProfileInterval& sum) {
  sum.set_archived_bytes(sum.archived_bytes() + (weight * interval.archived_bytes()));
  for (int stage = 0; stage < interval.stage_s_size(); ++stage) {
    AddAtIndex(stage, weight * interval.stage_s(stage), *sum.mutable_stage_s());
  }
  for (int wait = 0; wait < interval.wait_s_size(); ++wait) {
    AddAtIndex(wait, weight * interval.wait_s(wait), *sum.mutable_wait_s());
  }
}

void DoubleIntervalLength(proto::JobProfile& profile) {
  google::protobuf::RepeatedPtrField<proto::ProfileInterval> merged;
  for (int index = 0; index < profile.intervals_size(); ++index) {
    if (index % 2 == 0) merged.Add();
    AddInterval(profile.intervals(index), 1, merged[index / 2]);
  }
  *profile.mutable_intervals() = std::move(merged);
  profile.set_interval_length_s(2 * profile.interval_length_s());
}

// Calls `visit(interval, overlap_s)` for each interval that overlaps [start_s, end_s).
template <typename Visitor>
void VisitIntervals(double start_s, double end_s, proto::JobProfile& profile, Visitor visit) {
  start_s = std::max(start_s, 0.0);
  if (end_s <= start_s) return;
  if (profile.interval_length_s() <= 0) profile.set_interval_length_s(kFirstIntervalSeconds);
  while (end_s > kMaxIntervalCount * profile.interval_length_s()) DoubleIntervalLength(profile);
  const double length_s = profile.interval_length_s();
  for (auto index = static_cast<int>(start_s / length_s); index * length_s < end_s; ++index) {
    while (profile.intervals_size() <= index) profile.add_intervals();
    visit(*profile.mutable_intervals(index),
          std::min(end_s, (index + 1) * length_s) - std::max(start_s, index * length_s));
  }
}

// The last interval ends with the profile.
double GetIntervalLength(const proto::JobProfile& profile, int index) {
  return std::clamp(profile.recorded_s() - (index * profile.interval_length_s()),
                    std::numeric_limits<double>::min(), profile.interval_length_s());
}

}  // namespace

void AddStageTime(proto::JobStage stage, double start_s, double end_s, proto::JobProfile& profile) {
  VisitIntervals(start_s, end_s, profile, [&](proto::ProfileInterval& interval, double overlap_s) {
    AddAtIndex(stage, overlap_s, *interval.mutable_stage_s());
  });
}

void AddWaitTime(proto::AttemptWait wait, double start_s, double end_s,
                 proto::JobProfile& profile) {
  VisitIntervals(start_s, end_s, profile, [&](proto::ProfileInterval& interval, double overlap_s) {
    AddAtIndex(wait, overlap_s, *interval.mutable_wait_s());
  });
}

void AddArchivedBytes(double bytes, double start_s, double end_s, proto::JobProfile& profile) {
  VisitIntervals(start_s, end_s, profile, [&](proto::ProfileInterval& interval, double overlap_s) {
    interval.set_archived_bytes(interval.archived_bytes() +
                                (bytes * overlap_s / (end_s - start_s)));
  });
}

proto::ProfileInterval SumIntervals(const proto::JobProfile& profile, double end_s) {
  proto::ProfileInterval sum;
  for (int index = 0; index < profile.intervals_size(); ++index) {
    const double overlap_s = end_s - (index * profile.interval_length_s());
    if (overlap_s <= 0) break;
    AddInterval(profile.intervals(index),
                std::min(1.0, overlap_s / GetIntervalLength(profile, index)), sum);
  }
  return sum;
}

double FindProgressTime(const proto::JobProfile& profile, double fraction) {
  double remaining_bytes = fraction * SumIntervals(profile, profile.recorded_s()).archived_bytes();
  double time_s = 0;
  for (int index = 0; index < profile.intervals_size() && remaining_bytes > 0; ++index) {
    const double bytes = profile.intervals(index).archived_bytes();
    if (bytes <= 0) continue;
    time_s = (index * profile.interval_length_s()) +
             (std::min(1.0, remaining_bytes / bytes) * GetIntervalLength(profile, index));
    remaining_bytes -= bytes;
  }
  return time_s;
}

}  // namespace stripeline
