#include "monitoring/plan_drawing.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <vector>

#include "base/units.h"
#include "monitoring/html.h"
#include "planning/plan_flows.h"

namespace stripeline {
namespace {

constexpr int kNodeWidth = 124;
constexpr int kNodeHeight = 36;
constexpr int kColumnPitch = 200;
constexpr int kRowPitch = 62;
constexpr int kRackPadding = 24;
constexpr int kRackHeaderHeight = 30;
// How far an arrow between two nodes of one rack curves away from the column.
constexpr int kLoopOffset = 26;
constexpr std::array kChainColors = {"#2563eb", "#d9730d", "#15803d", "#9333ea"};
constexpr const char* kMoveColor = "#6b7280";

struct Position {
  int column = 0;
  int row = 0;

  int GetLeft() const { return kRackPadding + (column * kColumnPitch); }
  int GetTop() const { return kRackHeaderHeight + (row * kRowPitch); }
};

// Positions racks and nodes in order of first appearance.
struct Layout {
  std::vector<RackId> racks;
  std::vector<int> row_counts;
  std::map<NodeId, Position> positions;

  void AddNode(NodeId node, RackId rack) {
    if (positions.contains(node)) return;
    const auto column = static_cast<size_t>(std::ranges::find(racks, rack) - racks.begin());
    if (column == racks.size()) {
      racks.push_back(rack);
      row_counts.push_back(0);
    }
    positions[node] = {.column = static_cast<int>(column), .row = row_counts[column]++};
  }
};

Layout ComputeLayout(const Plan& plan, const std::vector<Flow>& flows, const Topology& topology) {
  Layout layout;
  const auto add_node = [&](NodeId node) { layout.AddNode(node, topology.rack_of(node)); };
  for (const PlanStep& step : plan.steps) add_node(step.node);
  for (const PlanOutput& output : plan.outputs) add_node(output.node);
  for (const Flow& flow : flows) {
    add_node(flow.source);
    add_node(flow.destination);
  }
  return layout;
}

std::string DescribeNode(const Plan& plan, NodeId node) {
  InputMask inputs = 0;
  bool has_step = false;
  for (const PlanStep& step : plan.steps) {
    if (step.node != node) continue;
    inputs |= step.GetFoldedInputs();
    has_step = true;
  }
  std::vector<std::string> roles;
  if (has_step)
    roles.push_back(inputs == 0 ? "relay" : absl::StrCat("folds ", std::popcount(inputs)));
  for (size_t row = 0; row < plan.outputs.size(); ++row) {
    if (plan.outputs[row].node == node) roles.push_back(absl::StrCat("parity ", row));
  }
  return roles.empty() ? "holder" : absl::StrJoin(roles, ", ");
}

// A chain starts at each step that receives no partial.
const char* ChooseColor(const Plan& plan, const Flow& flow) {
  if (flow.kind == FlowKind::kMove) return kMoveColor;
  const size_t chain_count =
      std::count_if(plan.steps.begin(), plan.steps.begin() + flow.step + 1,
                    [](const PlanStep& step) { return step.partials.empty(); });
  return kChainColors[(chain_count - 1) % kChainColors.size()];
}

std::string DrawFlow(const Flow& flow, const char* color, const Layout& layout) {
  const Position from = layout.positions.at(flow.source);
  const Position to = layout.positions.at(flow.destination);
  const int from_y = from.GetTop() + (kNodeHeight / 2);
  const int to_y = to.GetTop() + (kNodeHeight / 2);
  const int center_x = from.GetLeft() + (kNodeWidth / 2);
  std::string path;
  if (from.column == to.column && to.row == from.row + 1) {
    path = absl::StrFormat("M%d %d V%d", center_x, from.GetTop() + kNodeHeight, to.GetTop());
  } else if (from.column == to.column) {
    const int x = from.GetLeft();
    path = absl::StrFormat("M%d %d C%d %d %d %d %d %d", x, from_y, x - kLoopOffset, from_y,
                           x - kLoopOffset, to_y, x, to_y);
  } else {
    // Runs through the gaps between racks and between rows, so that it crosses no node.
    const int side = to.column > from.column ? 1 : -1;
    const int from_x = center_x + (side * kNodeWidth / 2);
    const int gap_x = center_x + (side * kColumnPitch / 2);
    const int to_bottom = to.GetTop() + kNodeHeight;
    const int gap_y = to_bottom + ((kRowPitch - kNodeHeight) * 2 / 3);
    path = absl::StrFormat("M%d %d H%d V%d H%d V%d", from_x, from_y, gap_x, gap_y,
                           to.GetLeft() + (kNodeWidth / 4), to_bottom);
  }
  const bool is_raw = flow.kind == FlowKind::kFeed || flow.kind == FlowKind::kMove;
  return absl::StrFormat(
      R"svg(<path class="flow" d="%s" stroke="%s" stroke-dasharray="%s" marker-end="url(#arrow)">)svg"
      "<title>%s</title></path>",
      path, color, is_raw ? "5 4" : "none", FormatByteSize(flow.bytes));
}

}  // namespace

std::string DrawPlan(const Plan& plan, const Topology& topology) {
  const std::vector<Flow> flows = ListFlows(plan);
  const Layout layout = ComputeLayout(plan, flows, topology);
  const int width = static_cast<int>(layout.racks.size()) * kColumnPitch;
  const int height =
      kRackHeaderHeight + (std::max(2, std::ranges::max(layout.row_counts)) * kRowPitch);
  std::string svg = absl::StrFormat(
      R"(<svg id="plan" role="img" viewBox="0 0 %d %d" width="%d"><defs><marker id="arrow" )"
      R"(viewBox="0 0 8 8" refX="8" refY="4" markerWidth="4" markerHeight="4" orient="auto">)"
      R"(<path d="M0 0L8 4L0 8z" fill="#374151"/></marker></defs>)",
      width, height, width);
  for (int column = 0; const RackId rack : layout.racks) {
    const int x = column++ * kColumnPitch;
    absl::StrAppendFormat(&svg,
                          R"(<rect class="rack" x="%d" width="%d" height="%d" rx="8"/>)"
                          R"(<text class="name" x="%d" y="20">rack %s</text>)",
                          x, kNodeWidth + (2 * kRackPadding), height,
                          x + kRackPadding + (kNodeWidth / 2),
                          EscapeHtml(topology.rack(rack).name));
  }
  for (const auto& [node, position] : layout.positions) {
    absl::StrAppendFormat(
        &svg,
        R"svg(<g transform="translate(%d %d)"><rect class="node" width="%d" height="%d" rx="5"/>)svg"
        R"(<text class="name" x="%d" y="15">%s</text><text x="%d" y="29">%s</text></g>)",
        position.GetLeft(), position.GetTop(), kNodeWidth, kNodeHeight, kNodeWidth / 2,
        EscapeHtml(topology.node(node).name), kNodeWidth / 2, DescribeNode(plan, node));
  }
  for (const Flow& flow : flows) svg += DrawFlow(flow, ChooseColor(plan, flow), layout);
  return svg + "</svg>";
}

}  // namespace stripeline
