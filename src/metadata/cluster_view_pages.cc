#include "metadata/cluster_view_pages.h"

#include <algorithm>
#include <utility>

#include "metadata/reader.h"

namespace stripeline {
namespace {

template <typename Entry>
void KeepRange(google::protobuf::RepeatedPtrField<Entry>& entries, int begin, int end) {
  entries.DeleteSubrange(end, entries.size() - end);
  entries.DeleteSubrange(0, begin);
}

}  // namespace

void TrimToPage(proto::ClusterView& view, uint32_t first_node_id) {
  const int begin = static_cast<int>(std::min<uint32_t>(first_node_id, view.statuses_size()));
  int end = begin;
  for (size_t page_bytes = 0;
       end < view.statuses_size() && page_bytes < metadata::kMaxPageValueBytes; ++end) {
    page_bytes += view.statuses(end).ByteSizeLong();
    if (!view.nodes().empty()) page_bytes += view.nodes(end).ByteSizeLong();
  }
  view.set_next_node_id(end < view.statuses_size() ? end : 0);
  KeepRange(*view.mutable_statuses(), begin, end);
  if (!view.nodes().empty()) KeepRange(*view.mutable_nodes(), begin, end);
}

absl::Status AppendPage(proto::ClusterView page, proto::ClusterView& view) {
  const bool has_records = !view.nodes().empty();
  if (page.cluster().node_count() != view.cluster().node_count() ||
      page.cluster().rack_count() != view.cluster().rack_count() ||
      (has_records && page.nodes().empty())) {
    return absl::UnavailableError("the cluster's nodes or racks changed between two pages");
  }
  for (auto& status : *page.mutable_statuses()) *view.add_statuses() = std::move(status);
  if (has_records) {
    for (auto& node : *page.mutable_nodes()) *view.add_nodes() = std::move(node);
  }
  view.set_next_node_id(page.next_node_id());
  return absl::OkStatus();
}

}  // namespace stripeline
