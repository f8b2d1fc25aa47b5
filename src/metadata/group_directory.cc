// The directory from which running processes learn of new groups. See client/group_discovery.h.

#include <bitset>

#include "base/version.h"
#include "metadata/handlers.h"

namespace stripeline::metadata {
namespace {

constexpr std::string_view kGroupDirectoryKey = "Mgroup_directory";

}  // namespace

absl::StatusOr<proto::GroupDirectory> GetGroupDirectory(
    const Reader& state, const proto::GetGroupDirectoryRequest& /*request*/) {
  return state.GetOrDefault<proto::GroupDirectory>(kGroupDirectoryKey);
}

absl::StatusOr<proto::MetaAck> PublishGroups(Transaction& state,
                                             const proto::PublishGroupsRequest& request) {
  auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  if (cluster.format_version() < kProtocolVersion) {
    return absl::FailedPreconditionError("new groups serve only once every process is upgraded");
  }
  std::bitset<kMaxGroupCount> has_member;
  GroupId group_count = std::max(cluster.group_count(), 1U);
  for (const proto::GroupDirectory::Member& member : request.directory().members()) {
    RETURN_IF_ERROR(CheckCount("group_id", member.group_id(), kMaxGroupCount - 1));
    has_member.set(member.group_id());
    group_count = std::max(group_count, member.group_id() + 1);
  }
  for (GroupId group = 0; group < group_count; ++group) {
    if (!has_member[group]) {
      return absl::FailedPreconditionError(
          absl::StrCat("the directory has no member with group_id=", group));
    }
    if (group != kRootGroup && !state.Contains(MakeKey(Table::kGroup, group))) {
      return absl::FailedPreconditionError(
          absl::StrCat("group ", group, " has never synced with the root"));
    }
  }
  cluster.set_group_count(group_count);
  state.Put(kClusterKey, cluster);
  state.Put(kGroupDirectoryKey, request.directory());
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
