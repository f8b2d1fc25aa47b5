#pragma once

#include <vector>

#include "base/status.h"
#include "sim/sampled_cluster.h"
#include "sim/uplink_budget.h"
#include "sim/workload.h"

namespace stripeline {

// Returns how long a night may last.
inline Duration GetWindow(const Scenario& scenario) {
  return std::min<Duration>(scenario.archive.window.value_or(24h), 24h);
}

// Uploads and nights in a timeline. Now and then a night runs in the flow model, on the cluster as
// it is. Its stripes and its speed stand for the nights that follow.
class ArchivalModel {
 public:
  // `contents` has the blocks of a sampled night. The references must outlive the model.
  ArchivalModel(const Scenario& scenario, PlacementOptions placement, EngineOptions engine,
                std::vector<BlockContents> contents, SampledCluster& cluster);

  // Places the replicas of `bytes`. Returns false if the cluster has no room for all of them.
  bool Upload(double bytes);

  struct Night {
    double required_s = 0;  // For all that was due.
    double archived_bytes = 0;
    bool is_window_met = true;
  };
  // Archives as much of `due_bytes` as the window allows. Returns the errors of ComputeForecast().
  absl::StatusOr<Night> RunNight(double due_bytes, UplinkBudget& budget);

  // Adds stripes as nights would have, without replicas or traffic. Returns false if they do not
  // fit.
  absl::StatusOr<bool> LoadArchivedBytes(double bytes);

  // Customer bytes per second by LinkId, as of the latest night in the flow model.
  const std::vector<double>& customer_rates() const { return customer_rates_; }
  int modelled_night_count() const { return modelled_night_count_; }

 private:
  bool IsSampleStale() const;
  // Leaves `admissions_` empty if no stripe fits.
  absl::Status SampleNight(double due_bytes);

  void AddStripes(double bytes, UplinkBudget* budget);

  const Scenario& scenario_;
  PlacementOptions placement_;
  EngineOptions engine_;
  std::vector<BlockContents> contents_;
  SampledCluster& cluster_;
  SeededRandom random_;

  // Of the latest night in the flow model.
  std::vector<Admission> admissions_;
  std::vector<RackSpace> sampled_racks_;
  std::vector<double> customer_rates_;
  bool is_small_night_ = false;
  int sampled_day_ = 0;
  double seconds_per_byte_ = 0;
  double archivable_fraction_ = 0;
  int modelled_night_count_ = 0;

  size_t added_stripe_count_ = 0;  // From `admissions_`, which are used again after the last.
  uint64_t object_seed_ = 0;       // Changes with each use of `admissions_`.
  double owed_bytes_ = 0;          // Archived, but less than a stripe of the sample.
};

}  // namespace stripeline
