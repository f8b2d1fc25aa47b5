#pragma once

#include "proto/job_profile.pb.h"

namespace stripeline {

// Turns `profile` into that of a job with `factor` times the bytes, in which everything takes
// `factor` times as long. Counts of attempts, and the wait of each rack's last attempt, stay.
void ScaleProfile(double factor, proto::JobProfile& profile);

}  // namespace stripeline
