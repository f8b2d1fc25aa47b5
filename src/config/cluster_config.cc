#include "config/cluster_config.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <limits>
#include <set>

#include "base/ids.h"
#include "config/files.h"

namespace stripeline {
namespace {

// The `init` of 0.2.1 could write `test_stand_in` in a comment with this prefix.
constexpr const char* kSettingPrefix = "\n#hidden-from-0.1.0: ";

constexpr size_t kMaxNameLength = 63;
constexpr size_t kMaxHostLength = 253;
constexpr int kReplicaCount = 3;
constexpr uint64_t kMinBlockSizeLimit = 4 * kKiB;
constexpr uint64_t kMaxBlockSizeLimit = kGiB;
constexpr std::array kRoleSections = {"node", "meta", "gateway", "nightly", "maintenance"};

bool IsIdentifier(const std::string& text, size_t max_length, std::string_view punctuation) {
  return !text.empty() && text.size() <= max_length && std::ranges::all_of(text, [&](char letter) {
    return absl::ascii_isalnum(letter) || punctuation.find(letter) != std::string_view::npos;
  });
}

// Names become file names and parts of link names such as "r17.uplink.out".
std::string ReadName(const TomlValue& value) {
  std::string name = value.AsString();
  if (!IsIdentifier(name, kMaxNameLength, "-_") || name.starts_with('-')) {
    value.Fail(absl::StrCat("invalid name \"", name, "\": expected 1 to ", kMaxNameLength,
                            " letters, digits, '-' or '_'"));
  }
  return name;
}

void ReadClusterTable(const TomlTable& table, ClusterConfig& config) {
  if (auto value = table.Find("placement")) {
    config.placement = value->AsChoice({"three-rack", "two-rack", "copyset", "any-node"});
  }
  if (auto value = table.Find("copysets_per_node")) {
    config.copysets_per_node = static_cast<int>(value->AsInteger(1, 1000));
  }
  if (auto value = table.Find("link_aware")) config.is_placement_link_aware = value->AsBool();
  if (auto value = table.Find("placement_seed")) {
    config.placement_seed = value->AsInteger(0, std::numeric_limits<int64_t>::max());
  }
  if (auto value = table.Find("test_stand_in")) config.is_test_stand_in = value->AsBool();
  if (auto value = table.Find("pack_objects")) config.pack_objects = value->AsBool();
  if (auto value = table.Find("max_block_size")) {
    config.max_block_size = value->AsByteSize();
    if (config.max_block_size < kMinBlockSizeLimit || config.max_block_size > kMaxBlockSizeLimit) {
      value->Fail("expected a size from 4KiB to 1GiB");
    }
  }
}

void ReadArchiveTable(const TomlTable& table, ClusterConfig& config) {
  if (auto value = table.Find("link_share")) config.link_share = value->AsShare();
  if (auto value = table.Find("repair_share")) {
    config.urgent_repair_share = config.repair_share = value->AsShare();
  }
  if (auto value = table.Find("disk_share")) config.disk_share = value->AsShare();
  if (auto value = table.Find("max_pieces_per_rack")) {
    config.max_pieces_per_rack = static_cast<int>(value->AsInteger(1, 4));
  }
  if (auto value = table.Find("stripe_policy")) {
    config.stripe_policy = value->AsChoice({"locality", "sequential", "random"});
  }
  if (auto value = table.Find("concurrency_factor")) {
    config.concurrency_factor = static_cast<int>(value->AsInteger(1, 16));
  }
  if (auto value = table.Find("pacing")) config.pacing = value->AsBool();
}

void ReadRacks(const TomlTable& root, ClusterConfig& config) {
  for (const TomlTable& table : root.GetTables("racks")) {
    RackConfig rack{.name = ReadName(table.Get("name")),
                    .uplink_bytes_per_s = table.Get("uplink").AsRate()};
    if (auto value = table.Find("link_share")) rack.link_share = value->AsShare();
    if (config.FindRack(rack.name) != nullptr) {
      table.Fail(absl::StrCat("duplicate rack \"", rack.name, "\""));
    }
    config.racks.push_back(std::move(rack));
  }
}

// Reads the process tables and rejects two processes that share a name, a port or a directory.
class ProcessReader {
 public:
  explicit ProcessReader(const ClusterConfig& config) : config_(config) {}

  std::vector<ProcessConfig> ReadProcesses(const TomlTable& root, Role role) {
    std::vector<ProcessConfig> processes;
    for (const TomlTable& table : root.GetTables(GetRoleName(role) + "s")) {
      ProcessConfig process = ReadCommonKeys(table, role);
      if (role == Role::kNode) ReadNodeKeys(table, process);
      if ((role == Role::kArchiver || role == Role::kMeta) && table.Find("rack"))
        ReadRackKey(table, process);
      if (role == Role::kMeta) {
        if (auto value = table.Find("voter")) process.is_voter = value->AsBool();
        if (auto value = table.Find("group"))
          process.group = value->AsInteger(0, kMaxGroupCount - 1);
      }
      ClaimResources(table, process);
      processes.push_back(std::move(process));
    }
    return processes;
  }

 private:
  ProcessConfig ReadCommonKeys(const TomlTable& table, Role role) const {
    ProcessConfig process{.role = role, .name = ReadName(table.Get("name"))};
    process.address.name = process.name;
    const TomlValue host = table.Get("host");
    process.address.host = host.AsString();
    if (!IsIdentifier(process.address.host, kMaxHostLength, "-_.:")) {
      host.Fail(absl::StrCat("invalid host \"", process.address.host,
                             "\": expected a host name or an IP address"));
    }
    process.address.port = table.Get("port").AsInteger(1, 65536 - kPortsPerProcess);
    const auto directory = table.Find("data_directory");
    process.data_directory =
        (config_.directory / (directory ? directory->AsString() : process.name)).lexically_normal();
    return process;
  }

  void ReadRackKey(const TomlTable& table, ProcessConfig& process) const {
    const TomlValue rack = table.Get("rack");
    process.rack = rack.AsString();
    if (config_.FindRack(process.rack) == nullptr) {
      rack.Fail(absl::StrCat("unknown rack \"", process.rack, "\" for ", GetRoleName(process.role),
                             " \"", process.name, "\""));
    }
  }

  void ReadNodeKeys(const TomlTable& table, ProcessConfig& node) const {
    ReadRackKey(table, node);
    node.link_bytes_per_s = table.Get("link").AsRate();
    if (auto value = table.Find("capacity")) node.capacity_bytes = value->AsByteSize();
    if (auto value = table.Find("placement_weight")) {
      node.placement_weight = value->AsNumber(0, 1e9);
    }
    ReadDiskKeys(table, node);
  }

  void ReadDiskKeys(const TomlTable& table, ProcessConfig& node) const {
    if (table.Find("disk_access_ms") || table.Find("disk_mbyte_s")) {
      node.disk_access_s = table.Get("disk_access_ms").AsNumber(0, 1000) / 1e3;
      node.disk_bytes_per_s = table.Get("disk_mbyte_s").AsNumber(0.1, 1e6) * 1e6;
    }
    const std::optional<TomlValue> disks = table.Find("disks");
    if (!disks) {
      node.disks = {NormalizeDirectory(node.data_directory)};
      node.lock_directory = config_.directory / "node.locks" / node.name;
      return;
    }
    if (table.Find("data_directory")) disks->Fail("expected either disks or data_directory");
    for (const TomlValue& value : disks->AsArray()) {
      if (value.AsString().empty()) value.Fail("expected a directory");
      const auto path = NormalizeDirectory(config_.directory / value.AsString());
      if (std::ranges::find(node.disks, path) != node.disks.end()) {
        value.Fail(absl::StrCat("duplicate disk \"", path.string(), "\""));
      }
      node.disks.push_back(path);
    }
    if (node.disks.empty() || node.disks.size() > kMaxDisksPerNode) {
      disks->Fail(absl::StrCat("expected 1 to ", kMaxDisksPerNode, " disks"));
    }
  }

  void ClaimResources(const TomlTable& table, const ProcessConfig& process) {
    if (!names_.insert(process.name).second) {
      table.Fail(absl::StrCat("the name \"", process.name, "\" is reserved or already in use"));
    }
    const auto claim = [&](const std::string& resource) {
      const auto [entry, is_new] = owners_.emplace(resource, process.name);
      if (!is_new) {
        table.Fail(absl::StrCat(process.name, " and ", entry->second, " both use ", resource,
                                " (each process needs its own directory and ", kPortsPerProcess,
                                " consecutive ports)"));
      }
    };
    for (int offset = 0; offset < kPortsPerProcess; ++offset) {
      claim(process.address.WithPortOffset(offset).ToString());
    }
    std::set<std::filesystem::path> directories(process.disks.begin(), process.disks.end());
    directories.insert(NormalizeDirectory(process.data_directory));
    for (const std::filesystem::path& directory : directories) {
      claim(absl::StrCat(process.address.host, ":", (directory / "").string()));
    }
  }

  const ClusterConfig& config_;
  absl::flat_hash_set<std::string> names_ = {kAdminIdentity, "ca", "certs", "env", "logs"};
  absl::flat_hash_map<std::string, std::string> owners_;
};

void CheckProcessCounts(const TomlTable& root, const ClusterConfig& config) {
  const GroupId group_count = config.GetMetaGroupCount();
  for (GroupId group = 0; group < group_count; ++group) {
    const auto voter_count =
        std::ranges::count_if(config.ListMetas(group), &ProcessConfig::is_voter);
    if (voter_count == kMetaVoterCount) continue;
    root.Fail(absl::StrCat("expected ", kMetaVoterCount, " voting [[metas]]",
                           group_count > 1 ? absl::StrCat(" with group = ", group) : "", ", found ",
                           voter_count));
  }
  if (config.nodes.size() < kReplicaCount) {
    root.Fail(absl::StrCat("expected at least ", kReplicaCount, " [[nodes]], found ",
                           config.nodes.size()));
  }
  if (config.gateways.empty()) root.Fail("expected at least one [[gateways]] table");
  if (config.archivers.empty()) root.Fail("expected at least one [[archivers]] table");
}

absl::StatusOr<ClusterConfig> ReadClusterConfig(const TomlTable& root,
                                                const std::filesystem::path& path) {
  ClusterConfig config;
  config.path = std::filesystem::absolute(path);
  config.directory = std::filesystem::absolute(path).lexically_normal().parent_path();
  ReadClusterTable(root.GetTable("cluster"), config);
  ReadArchiveTable(root.GetTable("archive"), config);
  ReadRacks(root, config);
  ProcessReader reader(config);
  config.nodes = reader.ReadProcesses(root, Role::kNode);
  config.metas = reader.ReadProcesses(root, Role::kMeta);
  config.gateways = reader.ReadProcesses(root, Role::kGateway);
  config.archivers = reader.ReadProcesses(root, Role::kArchiver);
  CheckProcessCounts(root, config);
  for (const char* section : kRoleSections) root.DetachTable(section);
  RETURN_IF_ERROR(root.Finish());
  config.root = root;
  return config;
}

}  // namespace

std::string GetRoleName(Role role) {
  static constexpr std::array kNames = {"node", "meta", "gateway", "archiver"};
  return kNames.at(static_cast<size_t>(role));
}

std::filesystem::path NormalizeDirectory(const std::filesystem::path& path) {
  return (path / "").lexically_normal().parent_path();
}

bool IsLoopbackHost(const std::string& host) {
  boost::system::error_code error;
  return host == "localhost" || boost::asio::ip::make_address(host, error).is_loopback();
}

TomlTable ClusterConfig::GetSection(std::string_view name) const {
  return (root ? *root : *TomlTable::Parse("", "defaults")).DetachTable(name);
}

const RackConfig* ClusterConfig::FindRack(std::string_view name) const {
  const auto rack = std::ranges::find(racks, name, &RackConfig::name);
  return rack == racks.end() ? nullptr : &*rack;
}

const ProcessConfig* ClusterConfig::FindProcess(std::string_view name) const {
  const std::vector<const ProcessConfig*> processes = ListProcesses();
  const auto process = std::ranges::find(processes, name, &ProcessConfig::name);
  return process == processes.end() ? nullptr : *process;
}

std::vector<const ProcessConfig*> ClusterConfig::ListProcesses() const {
  std::vector<const ProcessConfig*> processes;
  for (const auto* group : {&metas, &nodes, &gateways, &archivers}) {
    for (const ProcessConfig& process : *group) processes.push_back(&process);
  }
  return processes;
}

GroupId ClusterConfig::GetMetaGroupCount() const {
  return metas.empty() ? 1 : std::ranges::max_element(metas, {}, &ProcessConfig::group)->group + 1;
}

std::vector<ProcessConfig> ClusterConfig::ListMetas(GroupId group) const {
  std::vector<ProcessConfig> members = metas;
  std::erase_if(members, [group](const ProcessConfig& meta) { return meta.group != group; });
  return members;
}

ClusterConfig ClusterConfig::SelectMetaGroup(GroupId group) const {
  ClusterConfig config = *this;
  config.metas = ListMetas(group);
  return config;
}

absl::StatusOr<ClusterConfig> LoadClusterConfig(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxTomlFileBytes));
  return ParseClusterConfig(text, path);
}

absl::StatusOr<ClusterConfig> ParseClusterConfig(std::string_view text,
                                                 const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(
      const TomlTable root,
      TomlTable::Parse(absl::StrReplaceAll(ToAbsl(text), {{kSettingPrefix, "\n"}}), path.string()));
  return ReadClusterConfig(root, path);
}

absl::StatusOr<Credentials> LoadCredentials(const ClusterConfig& config) {
  constexpr size_t kMinSecretLength = 16;
  ASSIGN_OR_RETURN(const TomlTable root, TomlTable::Load(config.GetCredentialsPath()));
  const auto read_secret = [&](std::string_view key) {
    const TomlValue value = root.Get(key);
    std::string secret = value.AsString();
    if (secret.size() < kMinSecretLength) {
      value.Fail(absl::StrCat("expected at least ", kMinSecretLength, " characters"));
    }
    return secret;
  };
  Credentials credentials{.access_key = read_secret("access_key"),
                          .secret_key = read_secret("secret_key"),
                          .status_page_password = read_secret("status_page_password")};
  RETURN_IF_ERROR(root.Finish());
  return credentials;
}

}  // namespace stripeline
