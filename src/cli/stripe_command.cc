// `stripeline stripe list` and `stripeline stripe show`.

#include <absl/strings/str_format.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "base/units.h"
#include "cli/meta_connection.h"
#include "cli/metadata_output.h"

namespace stripeline {
namespace {

using nlohmann::json;

void PrintStripeRow(const json& stripe) {
  std::set<std::string> racks;
  int live_count = 0;
  size_t spare_count = 0;
  for (const json& piece : stripe["pieces"]) {
    racks.insert(piece.value("rack", ""));
    live_count += piece.value("state", "") == "live" ? 1 : 0;
    spare_count += piece["spares"].size();
  }
  absl::PrintF("%s  %10s  %10s  %6d  %5d  %6d\n", stripe["id"].get<std::string>(),
               FormatByteSize(stripe["data_bytes"]), FormatByteSize(stripe["deleted_bytes"]),
               live_count, racks.size(), spare_count);
}

// Prints each page as it arrives, so memory does not grow with the number of stripes.
Task<absl::Status> ListStripes(ClientContext& context, bool only_with_deleted) {
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  if (context.is_json) {
    absl::PrintF("{\"stripes\":[");
  } else {
    absl::PrintF("%-32s  %10s  %10s  PIECES  RACKS  SPARES\n", "STRIPE", "DATA", "DELETED");
  }
  const char* separator = "";
  proto::ListStripesRequest request;
  request.set_with_pieces(true);
  CO_RETURN_IF_ERROR(
      co_await connection.groups.VisitPages(request, [&](const proto::ListStripesResponse& page) {
        for (const proto::StripeDetail& detail : page.stripes()) {
          if (only_with_deleted && detail.stripe().deleted_bytes() == 0) continue;
          const json stripe = DescribeStripe(connection.cluster, detail);
          if (context.is_json) {
            absl::PrintF("%s%s", std::exchange(separator, ","),
                         stripe.dump(-1, ' ', false, json::error_handler_t::replace));
          } else {
            PrintStripeRow(stripe);
          }
        }
      }));
  if (context.is_json) absl::PrintF("]}\n");
  co_return absl::OkStatus();
}

void PrintStripe(const json& stripe) {
  absl::PrintF("Stripe %s: %s of data, %s of it deleted\n", stripe["id"].get<std::string>(),
               FormatByteSize(stripe["data_bytes"]), FormatByteSize(stripe["deleted_bytes"]));
  absl::PrintF("INDEX  KIND    %10s  STATE    %-10s  %-6s  FILE\n", "LENGTH", "NODE", "RACK");
  for (const json& piece : stripe["pieces"]) {
    const auto print_copy = [&](const json& copy) {
      absl::PrintF("%5d  %-6s  %10d  %-7s  %-10s  %-6s  %s\n", piece["index"].get<int>(),
                   piece["kind"].get<std::string>(), piece["length"].get<uint64_t>(),
                   copy.value("state", ""), copy.value("node", ""), copy.value("rack", ""),
                   copy.value("file", ""));
    };
    print_copy(piece);
    for (const json& spare : piece["spares"]) print_copy(spare);
  }
}

Task<absl::Status> ShowStripe(ClientContext& context, std::string hex_id) {
  CO_ASSIGN_OR_RETURN(const StripeId stripe_id, StripeId::FromHex(hex_id));
  MetaConnection connection(context);
  proto::LookupStripesRequest request;
  request.add_stripe_ids(stripe_id.ToBytes());
  CO_ASSIGN_OR_RETURN(const auto found, co_await connection.groups.Call(request));
  if (found.stripes().empty()) co_return absl::NotFoundError("no committed stripe " + hex_id);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  const json stripe = DescribeStripe(connection.cluster, found.stripes(0));
  if (context.is_json) {
    PrintJson(stripe);
  } else {
    PrintStripe(stripe);
  }
  co_return absl::OkStatus();
}

void DefineStripe(CLI::App& root) {
  CLI::App* stripe = root.add_subcommand("stripe", "Inspect committed stripes");
  stripe->require_subcommand(1);

  CLI::App* list = stripe->add_subcommand("list", "List the committed stripes");
  const CLI::Option* with_deleted =
      list->add_flag("--with-deleted")->description("Only stripes that hold deleted data");
  SetClientAction(*list, [with_deleted](ClientContext& context) {
    return ListStripes(context, with_deleted->count() > 0);
  });

  CLI::App* show = stripe->add_subcommand("show", "Show a stripe's pieces, nodes, racks and files");
  const CLI::Option* id = show->add_option("id", "The stripe's ID")->required();
  SetClientAction(
      *show, [id](ClientContext& context) { return ShowStripe(context, id->as<std::string>()); });
}

const CommandRegistration kStripe(DefineStripe);

}  // namespace
}  // namespace stripeline
