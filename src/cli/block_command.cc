// `stripeline block list`: a dump of the metadata, one record per line. It is read page by page,
// so it is a consistent snapshot only while the cluster is idle.

#include <absl/strings/str_format.h>

#include <nlohmann/json.hpp>

#include "cli/meta_connection.h"
#include "cli/metadata_output.h"
#include "client/meta_listings.h"
#include "metadata/block_copies.h"

namespace stripeline {
namespace {

using nlohmann::json;

void PrintRecord(const char* type, json record) {
  record["type"] = type;
  PrintJson(record);
}

json DescribeObject(const std::string& bucket, const proto::ObjectRecord& object) {
  json extents = json::array();
  for (const proto::Extent& extent : object.extents()) {
    extents.push_back({{"block", EncodeHex(extent.block_id())},
                       {"offset", extent.offset()},
                       {"length", extent.length()},
                       {"header_length", extent.header_length()}});
  }
  return {{"bucket", bucket},
          {"key", object.key()},
          {"size", object.size()},
          {"etag", object.etag()},
          {"extents", std::move(extents)}};
}

Task<absl::Status> DumpObjects(MetaGroups& meta) {
  CO_ASSIGN_OR_RETURN(const auto buckets, co_await FetchBuckets(meta.root()));
  for (const proto::BucketRecord& bucket : buckets.buckets()) {
    proto::DumpObjectsRequest request;
    request.set_bucket(bucket.name());
    CO_RETURN_IF_ERROR(co_await meta.VisitPages(request, [&](const auto& page) {
      for (const auto& object : page.objects()) {
        PrintRecord("object", DescribeObject(bucket.name(), object));
      }
    }));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> DumpStripes(MetaGroups& meta) {
  return meta.VisitPages(proto::ListStripesRequest(), [](const auto& page) {
    for (const proto::StripeDetail& detail : page.stripes()) {
      json blocks = json::array();
      for (const std::string& id : detail.stripe().block_ids()) blocks.push_back(EncodeHex(id));
      PrintRecord("stripe", {{"id", EncodeHex(detail.stripe().stripe_id())}, {"blocks", blocks}});
    }
  });
}

// Prints the node, and those of its copies that no block lists.
Task<absl::Status> DumpNode(MetaConnection& connection, NodeId node_id) {
  const proto::NodeDeclaration& node = connection.cluster.node(node_id).declaration();
  PrintRecord("node", {{"name", node.name()},
                       {"rack", node.rack_name()},
                       {"data_directory", node.data_directory()},
                       {"state", GetNodeStateName(connection.cluster, node_id)}});
  proto::ListNodeCopiesRequest request;
  request.set_node_id(node_id);
  return connection.groups.VisitPages(request, [&connection, node_id](const auto& page) {
    for (const proto::CopyRecord& copy : page.copies()) {
      if (BelongsToBlock(copy)) continue;
      PrintRecord("copy", DescribeCopy(connection.cluster, node_id, copy.disk_index(),
                                       copy.copy_id(), copy.state()));
    }
  });
}

void PrintBlockRow(const json& block) {
  std::string copies;
  for (const json& copy : block["copies"]) {
    absl::StrAppendFormat(&copies, " %s:%s", copy.value("node", ""), copy.value("state", ""));
  }
  absl::PrintF("%s  %10d  %-32s %s\n", block.value("id", ""), block["length"].get<uint64_t>(),
               block["stripe"].is_null() ? "-" : block.value("stripe", ""), copies);
}

Task<absl::Status> ListBlocks(ClientContext& context) {
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  if (context.is_json) {
    for (NodeId node_id = 0; node_id < connection.cluster.topology().node_count(); ++node_id) {
      CO_RETURN_IF_ERROR(co_await DumpNode(connection, node_id));
    }
    CO_RETURN_IF_ERROR(co_await DumpObjects(connection.groups));
    CO_RETURN_IF_ERROR(co_await DumpStripes(connection.groups));
  } else {
    absl::PrintF("%-32s  %10s  %-32s  COPIES\n", "BLOCK", "LENGTH", "STRIPE");
  }
  co_return co_await connection.groups.VisitPages(
      proto::ListBlocksRequest(), [&](const auto& page) {
        for (const proto::BlockRecord& block : page.blocks()) {
          if (context.is_json) {
            PrintRecord("block", DescribeBlock(connection.cluster, block));
          } else {
            PrintBlockRow(DescribeBlock(connection.cluster, block));
          }
        }
      });
}

void DefineBlock(CLI::App& root) {
  CLI::App* block = root.add_subcommand("block", "Inspect blocks");
  block->require_subcommand(1);
  SetClientAction(*block->add_subcommand("list",
                                         "List the blocks and their copies; with --json also the "
                                         "nodes, objects and stripes, one record per line"),
                  ListBlocks);
}

const CommandRegistration kBlock(DefineBlock);

}  // namespace
}  // namespace stripeline
