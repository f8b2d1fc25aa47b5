#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "placement/random.h"
#include "planning/plan.h"
#include "repair/protection_group.h"
#include "topology/topology.h"

namespace stripeline {

// The objects in a data block, which count as equally long.
struct LiveObjects {
  uint32_t bytes = 0;
  uint32_t count = 0;
  float next_delete_day = 0;
  bool is_packed = false;
};

struct SampledPiece {
  uint32_t length = 0;
  NodeId node = kNoNode;  // kNoNode while the piece is lost.
  LiveObjects objects;    // Empty in a parity.
};

struct SampledStripe {
  std::array<SampledPiece, kStripePieceCount> pieces;
  int first_delete_day = -1;

  uint64_t SumDataBytes() const;
  uint64_t SumLiveBytes() const;
};

using SampledStripeId = uint32_t;

// Where the ID of a block of SampledCluster::MakeGroup() points to.
struct SampledBlockId {
  SampledStripeId stripe_id = 0;
  uint32_t piece_index = 0;

  static SampledBlockId FromBytes(std::string_view bytes);
};

struct RackSpace {
  double capacity_bytes = 0;
  double archived_bytes = 0;  // Data pieces, with their holes, and parities.
  double replicated_bytes = 0;

  double GetFreeBytes() const { return capacity_bytes - archived_bytes - replicated_bytes; }
  double GetFill() const { return (archived_bytes + replicated_bytes) / capacity_bytes; }
};

// The contents of a cluster over many days. Each of its stripes stands for `scale` real ones, and
// all byte counts but those of a stripe are real. A sample has too few pieces for the fill of a
// node, so the nodes of one rack count as equally full.
class SampledCluster {
 public:
  SampledCluster(double scale, double daily_delete_rate, uint64_t seed)
      : scale_(scale), daily_delete_rate_(daily_delete_rate), random_(seed) {}

  // `topology` extends the earlier one, and `capacities` has the bytes of each of its racks.
  void SetTopology(Topology topology, std::span<const double> capacities);
  // Brings the free space in topology() up to date.
  void UpdateNodeStates();
  // Returns topology() with every node's space multiplied by `factor`.
  Topology ScaleTopology(double factor) const;

  void AddReplicatedBytes(RackId rack, double bytes) { racks_[rack].replicated_bytes += bytes; }
  // Removes the same fraction in every rack.
  void RemoveReplicatedBytes(double bytes);

  // Returns the objects of a block that is archived today. Equal seeds give equal delete times.
  LiveObjects CreateObjects(uint32_t bytes, uint32_t count, uint64_t seed) const;
  // Stores the result of a kEncode plan.
  void AddStripe(const Plan& plan, std::span<const LiveObjects, kStripeBlockCount> objects);
  void AddStripe(const SampledStripe& stripe);
  void RemoveStripe(SampledStripeId id);
  const SampledPiece& GetPiece(SampledBlockId id) const {
    return stripes_.at(id.stripe_id).pieces.at(id.piece_index);
  }
  // Leaves the block without objects, and removes its stripe if no other has any.
  LiveObjects TakeObjects(SampledBlockId block_id);
  void MovePiece(SampledStripeId id, size_t piece_index, NodeId node);

  // Starts the next day and deletes its objects. Returns their bytes.
  double AdvanceDay();

  // Return what the metadata would hold. FillRecord() sets only the counts and times.
  ProtectionGroup MakeGroup(SampledStripeId id) const;
  static void FillRecord(const SampledStripe& stripe, proto::StripeRecord& record);
  int64_t GetUnixMilliseconds() const;

  double SumLiveArchivedBytes() const;
  RackSpace SumSpace() const;

  int day() const { return day_; }
  double scale() const { return scale_; }
  const Topology& topology() const { return topology_; }
  const std::vector<RackSpace>& racks() const { return racks_; }
  const std::map<SampledStripeId, SampledStripe>& stripes() const { return stripes_; }

 private:
  void CountPiece(const SampledPiece& piece, int sign);
  float DrawDeleteDelay(uint32_t object_count, SeededRandom& random) const;
  void SetNodeStates(double factor, Topology& topology) const;

  double scale_;
  double daily_delete_rate_;
  SeededRandom random_;
  int day_ = 0;
  Topology topology_;
  std::vector<RackSpace> racks_;
  std::map<SampledStripeId, SampledStripe> stripes_;
  SampledStripeId next_id_ = 0;
};

}  // namespace stripeline
