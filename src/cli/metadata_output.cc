#include "cli/metadata_output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <utility>

#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"
#include "packing/block_origin.h"

namespace stripeline {
namespace {

using nlohmann::json;

json DescribePiece(const ClusterViewWatcher& cluster, const proto::BlockRecord& block) {
  json piece = {{"index", block.piece_index()},
                {"kind", block.piece_index() < kDataPieceCount ? "data" : "parity"},
                {"block", EncodeHex(block.block_id())},
                {"length", block.length()},
                {"crc32c", block.crc32c()},
                {"deleted", block.deleted()},
                {"bucket", block.bucket()},
                {"key", block.key()},
                {"spares", json::array()}};
  for (const proto::BlockCopy& copy : block.copies()) {
    json described =
        DescribeCopy(cluster, copy.node_id(), copy.disk_index(), copy.copy_id(), copy.state());
    if (copy.state() == proto::COPY_SPARE) {
      described["hot"] = copy.is_hot();
      piece["spares"].push_back(std::move(described));
    } else if (copy.state() == proto::COPY_LIVE || !piece.contains("copy")) {
      piece["copy"] = described["id"];
      described.erase("id");
      piece.update(described);
    }
  }
  return piece;
}

}  // namespace

// `meta` does not know a file's format. One of version 1 is recognized only on its own machine,
// and only if `is_disk_available`, since the lookup would hang with the disk.
std::string GetPieceFileName(const std::string& disk_path, bool is_disk_available,
                             const std::string& copy_id) {
  const std::string name = EncodeHex(copy_id);
  std::string version_1_path = absl::StrCat(disk_path, "/pieces/", name);
  std::error_code ignored;
  if (is_disk_available && std::filesystem::exists(version_1_path, ignored)) return version_1_path;
  return absl::StrCat(disk_path, "/pieces/", name.substr(0, 2), "/", name);
}

json DescribeDisks(const ClusterViewWatcher& cluster, NodeId node_id) {
  json disks = json::array();
  const proto::NodeRecord& node = cluster.node(node_id);
  const auto& loads = cluster.status(node_id).load().disks();
  for (int index = 0; index < node.disks_size(); ++index) {
    if (node.disks(index).mode() == proto::DISK_RETIRED) continue;
    const proto::DiskLoad& load =
        index < loads.size() ? loads[index] : proto::DiskLoad::default_instance();
    disks.push_back({{"index", index},
                     {"path", node.disks(index).path()},
                     {"state", GetDiskStateName(cluster, node_id, index)},
                     {"cause", load.cause()},
                     {"used_bytes", load.used_bytes()},
                     {"free_bytes", load.free_bytes()},
                     {"copy_count", load.copy_count()},
                     {"access_ms", load.access_seconds() * 1e3},
                     {"mbyte_s", load.bytes_per_second() / 1e6}});
  }
  for (const proto::ExpectedDisk& disk : node.expected_disks()) {
    disks.push_back({{"index", nullptr}, {"path", disk.path()}, {"state", "expected"}});
  }
  return disks;
}

json DescribeCopy(const ClusterViewWatcher& cluster, NodeId node_id, DiskIndex disk_index,
                  const std::string& copy_id, proto::CopyState state) {
  // A node may have registered after the view was fetched.
  const proto::NodeRecord& node = node_id < cluster.topology().node_count()
                                      ? cluster.node(node_id)
                                      : proto::NodeRecord::default_instance();
  const std::string disk_path = std::cmp_less(disk_index, node.disks_size())
                                    ? node.disks(static_cast<int>(disk_index)).path()
                                    : node.declaration().data_directory();
  return {
      {"id", EncodeHex(copy_id)},
      {"node", node.declaration().name()},
      {"rack", node.declaration().rack_name()},
      {"disk", disk_index},
      {"state", absl::AsciiStrToLower(absl::StripPrefix(proto::CopyState_Name(state), "COPY_"))},
      {"file",
       GetPieceFileName(disk_path,
                        !disk_path.empty() &&
                            !cluster.topology().node_state(node_id).unavailable_disks[disk_index],
                        copy_id)}};
}

json DescribeBlock(const ClusterViewWatcher& cluster, const proto::BlockRecord& block) {
  json copies = json::array();
  for (const proto::BlockCopy& copy : block.copies()) {
    copies.push_back(
        DescribeCopy(cluster, copy.node_id(), copy.disk_index(), copy.copy_id(), copy.state()));
  }
  return {{"id", EncodeHex(block.block_id())},
          {"length", block.length()},
          {"crc32c", block.crc32c()},
          {"stripe", IsStriped(block) ? json(EncodeHex(block.stripe_id())) : json()},
          {"index", IsStriped(block) ? json(block.piece_index()) : json()},
          {"deleted", block.deleted()},
          {"deleted_bytes", GetDeletedBytes(block)},
          {"original_id", EncodeHex(GetOriginalId(block))},
          {"trailer_length", block.trailer_length()},
          {"packed", block.is_packed()},
          {"open", block.is_open()},
          {"infrequent_access", block.is_infrequent_access()},
          {"bucket", block.bucket()},
          {"key", block.key()},
          {"copies", std::move(copies)}};
}

json DescribeStripe(const ClusterViewWatcher& cluster, const proto::StripeDetail& detail) {
  json pieces = json::array();
  for (const proto::BlockRecord& block : detail.pieces()) {
    pieces.push_back(DescribePiece(cluster, block));
  }
  const proto::StripeRecord& stripe = detail.stripe();
  return {{"id", EncodeHex(stripe.stripe_id())},
          {"job", EncodeHex(stripe.job_id())},
          {"committed_at_unix_ms", stripe.committed_at_unix_ms()},
          {"data_bytes", stripe.data_bytes()},
          {"deleted_bytes", stripe.deleted_bytes()},
          {"compacting", stripe.compacting()},
          {"pieces", std::move(pieces)}};
}

}  // namespace stripeline
