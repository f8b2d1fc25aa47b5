#include "sim/sampled_cluster.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/clock.h"
#include "base/ids.h"
#include "sim/layout_summary.h"

namespace stripeline {
namespace {

// Bounds the time of deleting tiny objects. With this many, a block's holes hardly vary.
constexpr uint32_t kMaxObjectsPerBlock = 128;

// A time of 0 means "never" in a record.
int64_t ConvertToUnixMs(int day) { return (day + 1) * ToMilliseconds(24h); }

std::string MakeId(SampledStripeId stripe_id, uint32_t piece_index) {
  return RawId{.high = stripe_id, .low = piece_index}.ToBytes();
}

}  // namespace

uint64_t SampledStripe::SumDataBytes() const {
  uint64_t bytes = 0;
  for (size_t index = 0; index < kStripeBlockCount; ++index) bytes += pieces[index].length;
  return bytes;
}

uint64_t SampledStripe::SumLiveBytes() const {
  uint64_t bytes = 0;
  for (const SampledPiece& piece : pieces) bytes += piece.objects.bytes;
  return bytes;
}

SampledBlockId SampledBlockId::FromBytes(std::string_view bytes) {
  const RawId id = RawId::FromBytes(bytes).value();
  return {.stripe_id = static_cast<SampledStripeId>(id.high),
          .piece_index = static_cast<uint32_t>(id.low)};
}

void SampledCluster::SetTopology(Topology topology, std::span<const double> capacities) {
  topology_ = std::move(topology);
  racks_.resize(capacities.size());
  for (RackId rack = 0; rack < racks_.size(); ++rack)
    racks_[rack].capacity_bytes = capacities[rack];
  UpdateNodeStates();
}

void SampledCluster::UpdateNodeStates() { SetNodeStates(1, topology_); }

Topology SampledCluster::ScaleTopology(double factor) const {
  Topology topology = topology_;
  SetNodeStates(factor, topology);
  return topology;
}

void SampledCluster::SetNodeStates(double factor, Topology& topology) const {
  for (RackId rack = 0; rack < racks_.size(); ++rack) {
    const std::vector<NodeId>& nodes = topology.nodes_in_rack(rack);
    const auto get_part = [&](double bytes) {
      return static_cast<uint64_t>(factor * std::max(0.0, bytes) /
                                   static_cast<double>(nodes.size()));
    };
    const NodeState state{.capacity_bytes = get_part(racks_[rack].capacity_bytes),
                          .free_bytes = get_part(racks_[rack].GetFreeBytes())};
    for (const NodeId node : nodes) topology.SetNodeState(node, state);
  }
}

void SampledCluster::RemoveReplicatedBytes(double bytes) {
  const double factor = std::max(0.0, 1 - (bytes / std::max(1.0, SumSpace().replicated_bytes)));
  for (RackSpace& rack : racks_) rack.replicated_bytes *= factor;
}

float SampledCluster::DrawDeleteDelay(uint32_t object_count, SeededRandom& random) const {
  if (object_count == 0 || daily_delete_rate_ == 0) return std::numeric_limits<float>::infinity();
  return static_cast<float>(-std::log1p(-random.DrawFraction()) /
                            (daily_delete_rate_ * object_count));
}

LiveObjects SampledCluster::CreateObjects(uint32_t bytes, uint32_t count, uint64_t seed) const {
  SeededRandom random(seed);
  count = std::min({count, bytes, kMaxObjectsPerBlock});
  return {.bytes = bytes,
          .count = count,
          .next_delete_day = static_cast<float>(day_) + DrawDeleteDelay(count, random)};
}

void SampledCluster::CountPiece(const SampledPiece& piece, int sign) {
  if (piece.node == kNoNode) return;
  racks_[topology_.rack_of(piece.node)].archived_bytes += sign * scale_ * piece.length;
}

void SampledCluster::AddStripe(const Plan& plan,
                               std::span<const LiveObjects, kStripeBlockCount> objects) {
  SampledStripe stripe;
  const StripePieces pieces = GetPlannedPieces(plan);
  for (size_t index = 0; index < pieces.size(); ++index) {
    stripe.pieces[index] = {.length = static_cast<uint32_t>(pieces[index].length),
                            .node = pieces[index].node,
                            .objects = index < objects.size() ? objects[index] : LiveObjects()};
  }
  AddStripe(stripe);
}

void SampledCluster::AddStripe(const SampledStripe& stripe) {
  for (const SampledPiece& piece : stripe.pieces) CountPiece(piece, 1);
  stripes_.emplace(next_id_++, stripe);
}

void SampledCluster::RemoveStripe(SampledStripeId id) {
  for (const SampledPiece& piece : stripes_.at(id).pieces) CountPiece(piece, -1);
  stripes_.erase(id);
}

LiveObjects SampledCluster::TakeObjects(SampledBlockId block_id) {
  SampledStripe& stripe = stripes_.at(block_id.stripe_id);
  LiveObjects& source = stripe.pieces.at(block_id.piece_index).objects;
  const LiveObjects objects = std::exchange(source, {.is_packed = source.is_packed});
  if (stripe.SumLiveBytes() == 0) RemoveStripe(block_id.stripe_id);
  return objects;
}

void SampledCluster::MovePiece(SampledStripeId id, size_t piece_index, NodeId node) {
  SampledPiece& piece = stripes_.at(id).pieces.at(piece_index);
  CountPiece(piece, -1);
  piece.node = node;
  CountPiece(piece, 1);
}

double SampledCluster::AdvanceDay() {
  ++day_;
  double deleted_bytes = 0;
  std::vector<SampledStripeId> empty_ids;
  for (auto& [id, stripe] : stripes_) {
    for (SampledPiece& piece : stripe.pieces) {
      LiveObjects& objects = piece.objects;
      while (objects.count > 0 && objects.next_delete_day <= static_cast<float>(day_)) {
        const uint32_t bytes = objects.bytes / objects.count--;
        objects.bytes -= bytes;
        objects.next_delete_day += DrawDeleteDelay(objects.count, random_);
        deleted_bytes += bytes;
        if (stripe.first_delete_day < 0) stripe.first_delete_day = day_;
      }
    }
    if (stripe.SumLiveBytes() == 0) empty_ids.push_back(id);
  }
  for (const SampledStripeId id : empty_ids) RemoveStripe(id);
  return scale_ * deleted_bytes;
}

void SampledCluster::FillRecord(const SampledStripe& stripe, proto::StripeRecord& record) {
  record.set_data_bytes(stripe.SumDataBytes());
  record.set_deleted_bytes(record.data_bytes() - stripe.SumLiveBytes());
  record.clear_deleted_block_count();
  record.clear_deleted_block_bytes();
  for (const SampledPiece& piece : std::span(stripe.pieces).first(kStripeBlockCount)) {
    if (piece.objects.count > 0 || piece.objects.is_packed) continue;
    record.set_deleted_block_count(record.deleted_block_count() + 1);
    record.set_deleted_block_bytes(record.deleted_block_bytes() + piece.length);
  }
  record.set_parity_length(stripe.pieces.back().length);
  record.set_first_deleted_at_unix_ms(ConvertToUnixMs(stripe.first_delete_day));
}

ProtectionGroup SampledCluster::MakeGroup(SampledStripeId id) const {
  const SampledStripe& stripe = stripes_.at(id);
  ProtectionGroup group;
  proto::StripeRecord& record = group.stripe.emplace();
  record.set_stripe_id(MakeId(id, kStripePieceCount));
  FillRecord(stripe, record);
  for (uint32_t index = 0; index < kStripePieceCount; ++index) {
    const SampledPiece& piece = stripe.pieces[index];
    proto::BlockRecord& block = group.blocks.emplace_back();
    block.set_block_id(MakeId(id, index));
    record.add_block_ids(block.block_id());
    block.set_stripe_id(record.stripe_id());
    block.set_piece_index(index);
    block.set_length(piece.length);
    if (index < kStripeBlockCount) {
      block.set_is_packed(piece.objects.is_packed);
      block.set_deleted(piece.objects.count == 0);
      block.set_deleted_bytes(piece.length - piece.objects.bytes);
    }
    if (piece.node == kNoNode) continue;
    proto::BlockCopy& copy = *block.add_copies();
    copy.set_copy_id(block.block_id());
    copy.set_node_id(piece.node);
    copy.set_state(proto::COPY_LIVE);
  }
  return group;
}

int64_t SampledCluster::GetUnixMilliseconds() const { return ConvertToUnixMs(day_); }

double SampledCluster::SumLiveArchivedBytes() const {
  double bytes = 0;
  for (const auto& [id, stripe] : stripes_) bytes += static_cast<double>(stripe.SumLiveBytes());
  return scale_ * bytes;
}

RackSpace SampledCluster::SumSpace() const {
  RackSpace sum;
  for (const RackSpace& rack : racks_) {
    sum.capacity_bytes += rack.capacity_bytes;
    sum.archived_bytes += rack.archived_bytes;
    sum.replicated_bytes += rack.replicated_bytes;
  }
  return sum;
}

}  // namespace stripeline
