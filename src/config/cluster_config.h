#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"
#include "config/toml_reader.h"

namespace stripeline {

inline constexpr int kMetaVoterCount = 5;

enum class Role : uint8_t { kNode, kMeta, kGateway, kArchiver };

// Returns "node", "meta", "gateway" or "archiver".
std::string GetRoleName(Role role);

struct RackConfig {
  std::string name;
  double uplink_bytes_per_s = 0;
  std::optional<double> link_share;  // Overrides ClusterConfig::link_share for this rack's links.
};

// Returns `path` without "." and ".." components and without a trailing slash.
std::filesystem::path NormalizeDirectory(const std::filesystem::path& path);

// Returns whether `host` is "localhost" or a loopback address.
bool IsLoopbackHost(const std::string& host);

// One server process. Fields after `data_directory` apply to one role only.
struct ProcessConfig {
  Role role = Role::kNode;
  std::string name;
  Address address;
  std::filesystem::path data_directory;  // Absolute.

  std::string rack;                          // node
  std::vector<std::filesystem::path> disks;  // node; absolute; `data_directory` by default
  std::optional<double> disk_access_s;       // node; nominal, measured if absent
  std::optional<double> disk_bytes_per_s;    // node; set if `disk_access_s` is
  double link_bytes_per_s = 0;               // node
  std::optional<uint64_t> capacity_bytes;    // node; of each disk, or its file system's size
  double placement_weight = 1;               // node
  // node; for a second process lock, set if `data_directory` is a disk and so may fail
  std::optional<std::filesystem::path> lock_directory;

  bool is_voter = true;        // meta
  GroupId group = kRootGroup;  // meta
};

// A validated topology file, or the stripeline.toml that `stripeline init` makes from it.
struct ClusterConfig {
  std::filesystem::path path;       // Absolute; the file that was read.
  std::filesystem::path directory;  // Absolute; holds the file, certs/ and credentials.toml.

  // [cluster]
  std::string placement = "three-rack";
  bool is_placement_link_aware = true;
  int copysets_per_node = 4;
  std::optional<uint64_t> placement_seed;
  uint64_t max_block_size = 64 * kMiB;
  // If false, each object or part has blocks of its own, of up to `max_block_size`.
  bool pack_objects = true;
  bool is_test_stand_in = false;  // See failure_domains.h.

  // [archive]
  double link_share = 0.3;
  double repair_share = 0.2;
  // For data that lacks redundancy. A `repair_share` in the file sets both.
  double urgent_repair_share = 0.5;
  double disk_share = 0.5;
  int max_pieces_per_rack = 4;
  std::string stripe_policy = "locality";
  int concurrency_factor = 1;
  bool pacing = true;  // False breaks the cap; it exists to show that the lab detects that.

  std::vector<RackConfig> racks;
  std::vector<ProcessConfig> nodes;
  std::vector<ProcessConfig> metas;
  std::vector<ProcessConfig> gateways;
  std::vector<ProcessConfig> archivers;

  // Returns one of the tables that a role parses by itself: "node", "meta", "gateway",
  // "nightly" or "maintenance". It is empty if absent. Call Finish on it after reading.
  TomlTable GetSection(std::string_view name) const;

  // Return null if there is no such name.
  const RackConfig* FindRack(std::string_view name) const;
  const ProcessConfig* FindProcess(std::string_view name) const;
  std::vector<const ProcessConfig*> ListProcesses() const;

  // Metadata groups are numbered from 0, without gaps.
  GroupId GetMetaGroupCount() const;
  std::vector<ProcessConfig> ListMetas(GroupId group) const;
  // Returns the configuration without the other groups' metas, as src/metalog expects it.
  ClusterConfig SelectMetaGroup(GroupId group) const;

  std::filesystem::path GetCaCertificatePath() const { return directory / "certs/ca.crt"; }
  // `name` is a process name or kAdminIdentity. Certificates are valid for the process's host.
  std::filesystem::path GetCertificatePath(const std::string& name) const {
    return directory / "certs" / (name + ".crt");
  }
  std::filesystem::path GetPrivateKeyPath(const std::string& name) const {
    return directory / "certs" / (name + ".key");
  }
  std::filesystem::path GetCredentialsPath() const { return directory / "credentials.toml"; }

  std::optional<TomlTable> root;  // The parsed file, for GetSection.
};

// The certificate name that command-line clients use.
inline constexpr const char* kAdminIdentity = "admin";

// Errors name the file, line and cause.
absl::StatusOr<ClusterConfig> LoadClusterConfig(const std::filesystem::path& path);
absl::StatusOr<ClusterConfig> ParseClusterConfig(std::string_view text,
                                                 const std::filesystem::path& path);

// Secrets that only gateways and archivers need, kept apart from the configuration.
struct Credentials {
  std::string access_key;
  std::string secret_key;
  std::string status_page_password;
};

absl::StatusOr<Credentials> LoadCredentials(const ClusterConfig& config);

}  // namespace stripeline
