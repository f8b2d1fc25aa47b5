#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "monitoring/job_report.h"

namespace stripeline {

// The first row has the column titles.
struct ReportTable {
  std::string id;
  std::vector<std::vector<std::string>> rows;
};

// Returns a text such as "22.3s: 7.4 times the bound of 3.0s; the forecast was 3.4s".
std::string DescribeJobTime(const JobReport& report);

// Returns a text such as "lease: r2n1".
std::string DescribeCause(const TimeCause& cause);

// Returns a text such as "12% of r2.uplink.out (now 3%)".
std::string DescribeRequiredShare(const proto::RequiredShare& share);

// Returns what the command and the status page show. Tables without entries are left out.
std::vector<ReportTable> ListReportTables(const JobReport& report);

std::string FormatJobReport(const JobReport& report);
nlohmann::json ConvertToJson(const JobReport& report);
nlohmann::json ConvertToJson(const proto::RequiredShare& share);

}  // namespace stripeline
