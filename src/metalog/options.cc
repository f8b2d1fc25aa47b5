#include "metalog/options.h"

namespace stripeline {

absl::StatusOr<MetalogOptions> ParseMetalogOptions(const ClusterConfig& config) {
  MetalogOptions options;
  const TomlTable section = config.GetSection("meta");
  if (auto value = section.Find("log_retention")) options.log_retention_bytes = value->AsByteSize();
  if (auto value = section.Find("cache_size")) options.cache_size_bytes = value->AsByteSize();
  if (auto value = section.Find("absent_voter_timeout")) {
    options.absent_voter_timeout = value->AsDuration();
  }
  if (auto value = section.Find("require_all_voters")) options.require_all_voters = value->AsBool();
  if (auto value = section.Find("quarantine")) options.quarantine_duration = value->AsDuration();
  if (auto value = section.Find("etcd_program")) options.etcd_program = value->AsString();
  RETURN_IF_ERROR(section.Finish());
  return options;
}

}  // namespace stripeline
