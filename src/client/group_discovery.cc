#include "client/group_discovery.h"

namespace stripeline {

Task<absl::Status> PublishGroups(MetaClient& root, const ClusterConfig& config) {
  proto::PublishGroupsRequest request;
  for (const ProcessConfig& meta : config.metas) {
    proto::GroupDirectory::Member& member = *request.mutable_directory()->add_members();
    member.set_name(meta.name);
    member.set_host(meta.address.host);
    member.set_port(meta.address.port);
    member.set_group_id(meta.group);
    member.set_is_voter(meta.is_voter);
  }
  co_return (co_await root.Call(std::move(request))).status();
}

Task<absl::StatusOr<std::vector<ProcessConfig>>> FetchPublishedMetas(MetaClient& root,
                                                                     GroupId first_group,
                                                                     Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto directory,
                      co_await root.Call(proto::GetGroupDirectoryRequest(), timeout));
  std::vector<ProcessConfig> metas;
  for (const proto::GroupDirectory::Member& member : directory.members()) {
    if (member.group_id() < first_group) continue;
    metas.push_back({.role = Role::kMeta,
                     .name = member.name(),
                     .address = {.host = member.host(),
                                 .port = static_cast<uint16_t>(member.port()),
                                 .name = member.name()},
                     .is_voter = member.is_voter(),
                     .group = member.group_id()});
  }
  co_return metas;
}

Task<absl::Status> AddPublishedGroups(MetaClient& root, ClusterConfig& config) {
  CO_ASSIGN_OR_RETURN(const std::vector<ProcessConfig> metas,
                      co_await FetchPublishedMetas(root, config.GetMetaGroupCount()));
  config.metas.insert(config.metas.end(), metas.begin(), metas.end());
  co_return absl::OkStatus();
}

}  // namespace stripeline
