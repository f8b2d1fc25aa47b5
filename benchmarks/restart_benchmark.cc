// Prepares the measurement of a node's restart: gives the first node of each of three racks of a
// running cluster --pieces tiny blocks, with real records in `meta`. The files are written directly
// and not synced, since S3 would take an hour. Then time the restart, which includes the reconcile:
//
//   stripeline cluster down --dir DIR --only r0n0
//   time stripeline cluster up --dir DIR --only r0n0

#include <fcntl.h>

#include <CLI/CLI.hpp>

#include "client/meta_client.h"
#include "coding/fingerprint.h"
#include "net/async.h"
#include "store/piece_reader.h"

namespace stripeline {
namespace {

constexpr int kBlocksPerObject = 500;
constexpr int kReplicaCount = 3;
constexpr const char* kBucket = "restart-benchmark";
constexpr std::string_view kPayload = "payload";

absl::Status WritePieceFile(const proto::NodeRecord& node, const PieceInfo& info) {
  const std::filesystem::path directory = node.declaration().data_directory();
  const std::string name = info.copy_id.ToHex();
  const std::filesystem::path subdirectory = directory / "pieces" / name.substr(0, 2);
  RETURN_IF_ERROR(MakeDirectory(subdirectory));
  ASSIGN_OR_RETURN(const File file, File::Open(subdirectory / name, O_WRONLY | O_CREAT));
  std::string contents = EncodePieceHeader(info.copy_id, info.block_id);
  AppendCells(info.block_id, 0, kPayload, contents);
  return file.WriteAt(0, contents);
}

Task<absl::Status> WriteObject(MetaClient& meta, std::vector<proto::NodeRecord> nodes) {
  const WriteId write_id = WriteId::Generate();
  proto::OpenWriteRequest open;
  open.set_write_id(write_id.ToBytes());
  proto::CommitWriteRequest commit;
  commit.set_write_id(write_id.ToBytes());
  commit.set_bucket(kBucket);
  commit.set_key(write_id.ToHex());
  for (int index = 0; index < kBlocksPerObject; ++index) {
    PieceInfo info{.block_id = BlockId::Generate(), .length = kPayload.size()};
    proto::WrittenBlock& block = *commit.add_blocks();
    block.set_block_id(info.block_id.ToBytes());
    block.set_length(info.length);
    block.set_crc32c(ComputeCrc32c(kPayload));
    block.set_fingerprint(ComputeFingerprint(kPayload));
    for (const proto::NodeRecord& node : nodes) {
      info.copy_id = CopyId::Generate();
      CO_RETURN_IF_ERROR(WritePieceFile(node, info));
      proto::CopyLocation& location = *open.add_copies();
      location.set_copy_id(info.copy_id.ToBytes());
      location.set_node_id(node.node_id());
      proto::SyncedCopy& copy = *block.add_copies();
      copy.set_copy_id(location.copy_id());
      copy.set_node_id(node.node_id());
      copy.set_incarnation(node.incarnation());
    }
  }
  CO_RETURN_IF_ERROR((co_await meta.Call(open)).status());
  co_return (co_await meta.Call(commit)).status();
}

Task<absl::Status> LoadPieces(const ClusterConfig& config, int piece_count) {
  CO_ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  MetaClient meta(co_await asio::this_coro::executor, tls, config);
  CO_ASSIGN_OR_RETURN(const auto view, co_await meta.Call(proto::GetClusterViewRequest()));
  std::vector<proto::NodeRecord> nodes(view.nodes().begin(), view.nodes().end());
  std::ranges::sort(nodes, {}, [](const auto& node) {
    return std::pair(node.declaration().rack_name(), node.declaration().name());
  });
  // Repair would move replicas that share one rack.
  const auto duplicates = std::ranges::unique(
      nodes, {}, [](const auto& node) { return node.declaration().rack_name(); });
  nodes.erase(duplicates.begin(), duplicates.end());
  if (nodes.size() < kReplicaCount) co_return absl::FailedPreconditionError("too few racks");
  nodes.resize(kReplicaCount);
  proto::CreateBucketRequest create;
  create.set_bucket(kBucket);
  CO_RETURN_IF_ERROR((co_await meta.Call(create)).status());
  for (int loaded = 0; loaded < piece_count; loaded += kBlocksPerObject) {
    CO_RETURN_IF_ERROR(co_await WriteObject(meta, nodes));
  }
  co_return absl::OkStatus();
}

}  // namespace
}  // namespace stripeline

int main(int argument_count, char** arguments) {
  std::filesystem::path config_path;
  int piece_count = 500'000;
  CLI::App app("Loads pieces for the measurement of a node's restart");
  app.add_option("--config", config_path, "The cluster's stripeline.toml")->required();
  app.add_option("--pieces", piece_count, "Pieces per node")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  const stripeline::ClusterConfig config = stripeline::LoadClusterConfig(config_path).value();
  const absl::Status status =
      stripeline::EventLoop().Run(stripeline::LoadPieces(config, piece_count));
  absl::PrintF("%s\n", status.ToString());
  return status.ok() ? 0 : 1;
}
