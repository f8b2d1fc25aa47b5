#include "node/disk_identity.h"

#include <limits>

#include "config/files.h"
#include "config/toml_reader.h"

namespace stripeline {
namespace {

constexpr const char* kFileName = "identity";
constexpr int kFormatVersion = 1;

}  // namespace

absl::StatusOr<std::optional<DiskIdentity>> LoadDiskIdentity(
    const std::filesystem::path& directory) {
  const absl::StatusOr<TomlTable> table = TomlTable::Load(directory / kFileName);
  if (absl::IsNotFound(table.status())) return std::nullopt;
  RETURN_IF_ERROR(table.status());
  table->Get("format_version").AsInteger(kFormatVersion, kFormatVersion);
  const TomlValue cluster_id_text = table->Get("cluster_id");
  const absl::StatusOr<RawId> cluster_id = RawId::FromHex(cluster_id_text.AsString());
  if (!cluster_id.ok()) cluster_id_text.Fail(ToStd(cluster_id.status().message()));
  const int64_t node_id = table->Get("node_id").AsInteger(0, std::numeric_limits<NodeId>::max());
  RETURN_IF_ERROR(table->Finish());
  return DiskIdentity{.cluster_id = cluster_id->ToBytes(), .node_id = static_cast<NodeId>(node_id)};
}

absl::Status SaveDiskIdentity(const std::filesystem::path& directory,
                              const DiskIdentity& identity) {
  return WriteFileAtomically(
      directory / kFileName,
      absl::StrFormat("format_version = %d\ncluster_id = \"%s\"\nnode_id = %d\n", kFormatVersion,
                      EncodeHex(identity.cluster_id), identity.node_id));
}

}  // namespace stripeline
