#pragma once

// The intervals of a JobProfile. Times are seconds since the start of the job.

#include "proto/job_profile.pb.h"

namespace stripeline {

// Adds `amount` to `values[index]`, and grows `values` if needed.
template <typename Number>
void AddAtIndex(int index, double amount, google::protobuf::RepeatedField<Number>& values) {
  if (values.size() <= index) values.Resize(index + 1, 0);
  values[index] += static_cast<Number>(amount);
}

// Returns `values[index]`, or 0 beyond their end.
template <typename Number>
double GetAtIndex(int index, const google::protobuf::RepeatedField<Number>& values) {
  return index < values.size() ? values[index] : 0;
}

void AddStageTime(proto::JobStage stage, double start_s, double end_s, proto::JobProfile& profile);
void AddWaitTime(proto::AttemptWait wait, double start_s, double end_s, proto::JobProfile& profile);
void AddArchivedBytes(double bytes, double start_s, double end_s, proto::JobProfile& profile);

// Returns the sum of the intervals until `end_s`. The one that contains it counts in proportion.
proto::ProfileInterval SumIntervals(const proto::JobProfile& profile, double end_s);

// Returns when `fraction` of the archived bytes had been transferred.
double FindProgressTime(const proto::JobProfile& profile, double fraction);

}  // namespace stripeline
