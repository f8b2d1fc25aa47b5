#include "monitoring/job_report_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/units.h"
#include "monitoring/profile_timeline.h"
#include "striping/block.h"

namespace stripeline {
namespace {

using nlohmann::json;

// Causes and waits below this fraction are listed only in JSON.
constexpr double kMinListedFraction = 0.01;
constexpr size_t kListedShareCount = 8;
constexpr int kListedNodeCount = 3;

std::string FormatSeconds(double seconds) { return FormatDuration(FromSeconds(seconds)); }

std::string FormatPercent(double part, double total) {
  return absl::StrFormat("%.0f%%", total > 0 ? 100 * part / total : 0);
}

template <typename Number>
double Sum(const google::protobuf::RepeatedField<Number>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

proto::ProfileInterval SumUntilProgress(const proto::JobProfile& profile, double fraction) {
  return SumIntervals(profile, FindProgressTime(profile, fraction));
}

std::map<std::string, float> SortOtherShares(const proto::ShareSetting& setting) {
  return {setting.other_shares().begin(), setting.other_shares().end()};
}

double GetCrossingsPerStripe(const JobReport& report) {
  return kStripeBlockCount * report.profile->committed_uplink_bytes() /
         std::max(SumIntervals(*report.profile, report.profile->recorded_s()).archived_bytes(),
                  1.0);
}

ReportTable MakeCauseTable(const JobReport& report) {
  ReportTable table{"limited-by", {{"Limited by", "Time", "Part", ""}}};
  for (const TimeCause& cause : report.limited_by) {
    if (cause.seconds < kMinListedFraction * report.elapsed_s) break;
    const std::string subjects = absl::StrJoin(cause.subjects, ", ");
    table.rows.push_back({cause.cause, FormatSeconds(cause.seconds),
                          FormatPercent(cause.seconds, report.elapsed_s),
                          subjects + (subjects.empty() ? "" : ": ") + cause.detail});
    if (cause.cause != "link-share") continue;
    const auto add_part = [&](const char* name, double seconds, const std::string& detail) {
      if (seconds < kMinListedFraction * report.elapsed_s) return;
      table.rows.push_back({name, FormatSeconds(seconds), FormatPercent(seconds, report.elapsed_s),
                            "above the bound: " + detail});
    };
    add_part(
        "  extra crossings", report.extra_payload_s,
        absl::StrFormat("%.2f crossings a stripe, and uneven load", GetCrossingsPerStripe(report)));
    add_part("  headers", report.overhead_s,
             "with acknowledgements, pacing and the control reserve");
  }
  return table;
}

ReportTable MakePhaseTable(const JobReport& report) {
  ReportTable table{"phases",
                    {{report.has_ended ? "Racks" : "Racks so far", "50%", "90%", "Last", ""}}};
  for (const PhaseTimes& phase : report.phases) {
    table.rows.push_back({absl::StrReplaceAll(phase.name, {{"_", " "}}), FormatSeconds(phase.p50_s),
                          FormatSeconds(phase.p90_s), FormatSeconds(phase.last_s),
                          phase.last_rack});
  }
  if (report.phases.empty()) return table;
  const auto format_time = [&](double fraction) {
    return FormatSeconds(FindProgressTime(*report.profile, fraction));
  };
  table.rows.push_back({"(bytes sent)", format_time(0.5), format_time(0.9), format_time(1), ""});
  return table;
}

ReportTable MakeWaitTable(const proto::JobProfile& profile) {
  ReportTable table{"waits", {{"Attempts", "Mean", "Part", "To 90%", ""}}};
  const proto::ProfileInterval total = SumIntervals(profile, profile.recorded_s());
  const proto::ProfileInterval early = SumUntilProgress(profile, 0.9);
  const auto count = static_cast<double>(profile.committed_attempts() + profile.aborted_attempts());
  for (int index = 0; index < std::min(total.wait_s_size(), proto::AttemptWait_ARRAYSIZE);
       ++index) {
    const auto wait = static_cast<proto::AttemptWait>(index);
    const double wait_s = total.wait_s(wait);
    if (wait_s <= kMinListedFraction * Sum(total.wait_s())) continue;
    table.rows.push_back(
        {GetWaitName(wait), absl::StrFormat("%.2fs", wait_s / std::max(count, 1.0)),
         FormatPercent(wait_s, Sum(total.wait_s())),
         FormatPercent(GetAtIndex(wait, early.wait_s()), Sum(early.wait_s())), DescribeWait(wait)});
  }
  return table;
}

ReportTable MakeLastRackTable(const JobReport& report) {
  ReportTable table{"last-racks", {{"Last racks", "Ended", "Uplink busy", "Its last stripe"}}};
  if (!report.has_ended) return table;
  for (const proto::RackProfile* rack : report.last_racks) {
    const std::string& subject = rack->last_wait_subject();
    table.rows.push_back(
        {rack->name(), FormatSeconds(rack->last_transfer_s()),
         FormatSeconds(std::max(rack->uplink_out().busy_s(), rack->uplink_in().busy_s())),
         absl::StrCat(FormatSeconds(rack->last_wait_s()), " ", DescribeWait(rack->last_wait()),
                      subject.empty() ? "" : ": ", subject)});
  }
  return table;
}

ReportTable MakeNodeTable(const proto::JobProfile& profile) {
  ReportTable table{"slow-nodes", {{"Slowest nodes", "Waits", "Mostly", "Aborts", ""}}};
  const double attempt_s = Sum(SumIntervals(profile, profile.recorded_s()).wait_s());
  for (int index = 0; index < std::min(profile.nodes_size(), kListedNodeCount); ++index) {
    const proto::NodeProfile& node = profile.nodes(index);
    if (Sum(node.wait_s()) <= kMinListedFraction * attempt_s && node.aborted_attempts() == 0)
      continue;
    const auto wait = std::ranges::max_element(node.wait_s()) - node.wait_s().begin();
    table.rows.push_back({node.name(), FormatSeconds(Sum(node.wait_s())),
                          GetWaitName(static_cast<proto::AttemptWait>(wait)),
                          absl::StrCat(node.aborted_attempts()), node.last_failure()});
  }
  return table;
}

ReportTable MakeTrafficTable(const proto::JobProfile& profile) {
  ReportTable table{"traffic", {{"Between racks", "Attempts", "Bytes"}}};
  if (profile.committed_attempts() + profile.aborted_attempts() == 0) return table;
  table.rows.push_back({"committed", absl::StrCat(profile.committed_attempts()),
                        FormatByteSize(profile.committed_uplink_bytes())});
  table.rows.push_back({"wasted", absl::StrCat(profile.aborted_attempts()),
                        FormatByteSize(profile.aborted_uplink_bytes())});
  return table;
}

ReportTable MakeShareTable(const proto::JobProfile& profile) {
  ReportTable table{"shares", {{"Shares from", "Links", "Disks", "Except"}}};
  for (const proto::ShareSetting& setting : profile.shares()) {
    std::vector<std::string> others;
    for (const auto& [link, share] : SortOtherShares(setting)) {
      others.push_back(absl::StrFormat("%s %g%%", link, 100 * share));
    }
    table.rows.push_back(
        {FormatSeconds(setting.from_s()), absl::StrFormat("%g%%", 100 * setting.link_share()),
         absl::StrFormat("%g%%", 100 * setting.disk_share()), absl::StrJoin(others, ", ")});
  }
  return table;
}

ReportTable MakeAdviceTable(const JobReport& report) {
  ReportTable table{"advice", {{"To meet the window"}}};
  for (const std::string& advice : report.advice) table.rows.push_back({advice});
  const size_t share_count = report.required_shares.size();
  for (size_t index = 0; index < std::min(share_count, kListedShareCount); ++index) {
    table.rows.push_back({"Allow " + DescribeRequiredShare(report.required_shares[index]) + "."});
  }
  if (share_count > kListedShareCount) {
    table.rows.push_back({absl::StrCat(share_count - kListedShareCount,
                                       " more links need a higher share; --json lists them.")});
  }
  return table;
}

std::string FormatTable(const ReportTable& table) {
  std::vector<size_t> widths(table.rows.front().size());
  for (const auto& row : table.rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : table.rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      absl::StrAppendFormat(&line, "%-*s  ", widths[column], row[column]);
    }
    absl::StrAppend(&text, absl::StripTrailingAsciiWhitespace(line), "\n");
  }
  return text;
}

json ConvertOptional(std::optional<double> value) { return value ? json(*value) : json(); }

template <typename Number>
json ConvertWaits(const google::protobuf::RepeatedField<Number>& wait_s) {
  json waits = json::object();
  for (int wait = 0; wait < proto::AttemptWait_ARRAYSIZE; ++wait) {
    waits[GetWaitName(static_cast<proto::AttemptWait>(wait))] = GetAtIndex(wait, wait_s);
  }
  return waits;
}

json ConvertStages(const proto::ProfileInterval& interval) {
  json stages = json::object();
  for (int stage = 0; stage < proto::JobStage_ARRAYSIZE; ++stage) {
    stages[GetStageName(static_cast<proto::JobStage>(stage))] =
        GetAtIndex(stage, interval.stage_s());
  }
  return stages;
}

json ConvertLink(const proto::LinkProfile& link) {
  return {{"link", link.name()},
          {"share", link.share()},
          {"busy_s", link.busy_s()},
          {"customer_s", link.customer_s()}};
}

json ConvertRack(const proto::RackProfile& rack) {
  const auto convert_time = [](float time_s) { return time_s > 0 ? json(time_s) : json(); };
  return {{"name", rack.name()},
          {"first_transfer_s", convert_time(rack.first_transfer_s())},
          {"last_transfer_s", convert_time(rack.last_transfer_s())},
          {"last_commit_s", convert_time(rack.last_commit_s())},
          {"last_delete_s", convert_time(rack.last_delete_s())},
          {"uplink_out", ConvertLink(rack.uplink_out())},
          {"uplink_in", ConvertLink(rack.uplink_in())},
          {"waits_s", ConvertWaits(rack.wait_s())},
          {"last_wait",
           {{"wait", GetWaitName(rack.last_wait())},
            {"seconds", rack.last_wait_s()},
            {"subject", rack.last_wait_subject()}}}};
}

template <typename Range, typename Converter>
json ConvertEach(const Range& entries, Converter convert) {
  json list = json::array();
  for (const auto& entry : entries) list.push_back(convert(entry));
  return list;
}

void AddProfileFields(const proto::JobProfile& profile, json& result) {
  const proto::ProfileInterval total = SumIntervals(profile, profile.recorded_s());
  result["stages_s"] = ConvertStages(total);
  result["waits_s"] = ConvertWaits(total.wait_s());
  result["waits_until_p90_s"] = ConvertWaits(SumUntilProgress(profile, 0.9).wait_s());
  result["bytes_sent"] = {{"p10_s", FindProgressTime(profile, 0.1)},
                          {"p50_s", FindProgressTime(profile, 0.5)},
                          {"p90_s", FindProgressTime(profile, 0.9)},
                          {"last_s", FindProgressTime(profile, 1)}};
  result["committed_attempts"] = profile.committed_attempts();
  result["aborted_attempts"] = profile.aborted_attempts();
  result["uplink_bytes"] = static_cast<uint64_t>(profile.committed_uplink_bytes());
  result["wasted_bytes"] = static_cast<uint64_t>(profile.aborted_uplink_bytes());
  result["racks"] = ConvertEach(profile.racks(), ConvertRack);
  result["node_links"] = ConvertEach(profile.node_links(), ConvertLink);
  result["nodes"] = ConvertEach(profile.nodes(), [](const proto::NodeProfile& node) {
    return json{{"name", node.name()},
                {"waits_s", ConvertWaits(node.wait_s())},
                {"aborted_attempts", node.aborted_attempts()},
                {"last_failure", node.last_failure()}};
  });
  result["shares"] = ConvertEach(profile.shares(), [](const proto::ShareSetting& setting) {
    return json{{"from_s", setting.from_s()},
                {"link_share", setting.link_share()},
                {"disk_share", setting.disk_share()},
                {"other_shares", SortOtherShares(setting)}};
  });
  result["interval_length_s"] = profile.interval_length_s();
  result["intervals"] =
      ConvertEach(profile.intervals(), [](const proto::ProfileInterval& interval) {
        return json{{"archived_bytes", static_cast<uint64_t>(interval.archived_bytes())},
                    {"stages_s", ConvertStages(interval)},
                    {"waits_s", ConvertWaits(interval.wait_s())}};
      });
}

}  // namespace

std::string DescribeJobTime(const JobReport& report) {
  std::string text = FormatSeconds(report.elapsed_s) + (report.has_ended ? "" : " so far");
  if (report.bound_s.value_or(0) > 0) {
    absl::StrAppend(&text,
                    report.has_ended
                        ? absl::StrFormat(", %.2f times", report.elapsed_s / *report.bound_s)
                        : ", against",
                    " the uplink bound of ", FormatSeconds(*report.bound_s));
  }
  if (report.disk_bound_s)
    absl::StrAppend(&text, "; disk bound ", FormatSeconds(*report.disk_bound_s));
  if (report.forecast_s) absl::StrAppend(&text, "; forecast ", FormatSeconds(*report.forecast_s));
  return text;
}

std::string DescribeCause(const TimeCause& cause) {
  return cause.subjects.empty() ? cause.cause : cause.cause + ": " + cause.subjects.front();
}

std::string DescribeRequiredShare(const proto::RequiredShare& share) {
  return absl::StrFormat("%.0f%% of %s (now %g%%)%s", 100 * share.required_share(), share.link(),
                         100 * share.current_share(),
                         share.required_share() > 1 ? ", which needs a faster link" : "");
}

std::vector<ReportTable> ListReportTables(const JobReport& report) {
  const proto::JobProfile& profile = *report.profile;
  std::vector<ReportTable> tables = {MakeAdviceTable(report),   MakeCauseTable(report),
                                     MakePhaseTable(report),    MakeWaitTable(profile),
                                     MakeLastRackTable(report), MakeNodeTable(profile),
                                     MakeTrafficTable(profile), MakeShareTable(profile)};
  std::erase_if(tables, [](const ReportTable& table) { return table.rows.size() == 1; });
  return tables;
}

std::string FormatJobReport(const JobReport& report) {
  std::string text = absl::StrFormat(
      "Job       %s, %s\nArchived  %s\nTime      %s\n", report.job_id, report.result,
      FormatByteSize(report.archived_bytes), DescribeJobTime(report));
  if (report.profile->intervals().empty()) {
    return text + "No times are recorded: an archiver before version 0.3.0 ran this job.\n";
  }
  for (const ReportTable& table : ListReportTables(report)) text += "\n" + FormatTable(table);
  return text;
}

json ConvertToJson(const JobReport& report) {
  json result = {
      {"job_id", report.job_id},
      {"result", report.result},
      {"elapsed_s", report.elapsed_s},
      {"archived_bytes", report.archived_bytes},
      {"bound_s", ConvertOptional(report.bound_s)},
      {"disk_bound_s", ConvertOptional(report.disk_bound_s)},
      {"forecast_s", ConvertOptional(report.forecast_s)},
      {"crossings_per_stripe", GetCrossingsPerStripe(report)},
      {"extra_crossings_s", report.extra_payload_s},
      {"headers_s", report.overhead_s},
      {"advice", report.advice},
      {"required_shares",
       ConvertEach(report.required_shares, [](const auto& share) { return ConvertToJson(share); })},
      {"last_racks",
       ConvertEach(report.last_racks, [](const auto* rack) { return rack->name(); })}};
  result["limited_by"] = ConvertEach(report.limited_by, [](const TimeCause& cause) {
    return json{{"cause", cause.cause},
                {"seconds", cause.seconds},
                {"subjects", cause.subjects},
                {"detail", cause.detail}};
  });
  result["phases"] = ConvertEach(report.phases, [](const PhaseTimes& phase) {
    return json{{"name", phase.name},
                {"p50_s", phase.p50_s},
                {"p90_s", phase.p90_s},
                {"last_s", phase.last_s},
                {"last_rack", phase.last_rack}};
  });
  AddProfileFields(*report.profile, result);
  return result;
}

json ConvertToJson(const proto::RequiredShare& share) {
  return {{"link", share.link()},
          {"current_share", share.current_share()},
          {"required_share", share.required_share()}};
}

}  // namespace stripeline
