#include "cli/cluster_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "cli/prometheus_targets.h"
#include "cli/role_sections.h"
#include "config/failure_domains.h"
#include "config/files.h"
#include "config/voter_hosts.h"
#include "net/certificate_validity.h"
#include "net/certificates.h"
#include "net/privileges.h"
#include "net/process_lock.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

constexpr size_t kAccessKeyLength = 20;

absl::Status WriteKeyPair(const ClusterConfig& config, const std::string& name,
                          const KeyPair& key_pair) {
  // The certificate comes last: its presence means that the pair is complete.
  RETURN_IF_ERROR(WriteFileAtomically(config.GetPrivateKeyPath(name), key_pair.private_key,
                                      FileAccess::kOwnerOnly));
  return WriteFileAtomically(config.GetCertificatePath(name), key_pair.certificate);
}

absl::StatusOr<KeyPair> LoadOrCreateAuthority(const ClusterConfig& config) {
  if (fs::exists(config.GetCaCertificatePath())) {
    return LoadKeyPair(config.GetCaCertificatePath(), config.GetPrivateKeyPath("ca"));
  }
  ASSIGN_OR_RETURN(KeyPair authority, CreateCertificateAuthority());
  RETURN_IF_ERROR(WriteKeyPair(config, "ca", authority));
  return authority;
}

absl::Status CheckAuthorityKey(const ClusterConfig& config, const KeyPair& authority) {
  if (HasMatchingKey(authority)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      config.GetPrivateKeyPath("ca").string(), " is not the key of ",
      config.GetCaCertificatePath().string(),
      "; restore both from a backup, or delete that certificate, run `stripeline init` again and "
      "redeploy every host"));
}

// Keeps an unexpired certificate from `authority` that has its key and the name, host and
// privileges of `process`, which is null for the admin.
absl::Status WriteCertificate(const ClusterConfig& config, const KeyPair& authority,
                              const ProcessConfig* process) {
  const std::string name = process != nullptr ? process->name : kAdminIdentity;
  const std::string host = process != nullptr ? process->address.host : "localhost";
  const std::vector<std::string> privileges = ListPrivileges(process);
  const auto existing = ReadWholeFile(config.GetCertificatePath(name), kMaxPemFileBytes);
  const auto key = ReadWholeFile(config.GetPrivateKeyPath(name), kMaxPemFileBytes);
  // A key that exists but is unreadable, such as one of another user, may be correct.
  const bool has_key =
      key.ok() ? existing.ok() && HasMatchingKey({.certificate = *existing, .private_key = *key})
               : fs::exists(config.GetPrivateKeyPath(name));
  if (existing.ok() && has_key && IsCertificateSignedBy(*existing, authority.certificate) &&
      !IsCertificateExpired(*existing) && IsCertificateValidFor(*existing, host) &&
      ReadCommonName(*existing) == name && ReadPrivileges(*existing) == privileges) {
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(CheckAuthorityKey(config, authority));
  ASSIGN_OR_RETURN(const KeyPair key_pair, IssueCertificate(authority, name, host, privileges));
  return WriteKeyPair(config, name, key_pair);
}

absl::Status WriteCredentials(const ClusterConfig& config) {
  if (fs::exists(config.GetCredentialsPath())) return absl::OkStatus();
  const Credentials credentials = GenerateCredentials();
  return WriteFileAtomically(
      config.GetCredentialsPath(),
      absl::StrFormat("access_key = \"%s\"\nsecret_key = \"%s\"\nstatus_page_password = \"%s\"\n",
                      credentials.access_key, credentials.secret_key,
                      credentials.status_page_password),
      FileAccess::kOwnerOnly);
}

std::string FormatShellExport(const char* name, const std::string& value) {
  return absl::StrCat("export ", name, "='", absl::StrReplaceAll(value, {{"'", "'\\''"}}), "'\n");
}

nlohmann::json DescribeProcess(const ProcessConfig& process) {
  nlohmann::json description = {{"name", process.name},
                                {"role", GetRoleName(process.role)},
                                {"rack", nullptr},
                                {"pid", nullptr},
                                {"host", process.address.host},
                                {"port", process.address.port},
                                {"data_directory", process.data_directory.string()}};
  if (process.role == Role::kNode) description["rack"] = process.rack;
  if (process.role == Role::kMeta) description["group"] = process.group;
  for (const fs::path& disk : process.disks) description["disks"].push_back(disk.string());
  if (const auto pid = FindKnownProcess(process)) description["pid"] = *pid;
  return description;
}

}  // namespace

Credentials GenerateCredentials() {
  const auto generate_secret = [] { return RawId::Generate().ToHex(); };
  return {.access_key = absl::AsciiStrToUpper(generate_secret().substr(0, kAccessKeyLength)),
          .secret_key = generate_secret(),
          .status_page_password = generate_secret()};
}

absl::Status WriteCertificates(const ClusterConfig& config) {
  RETURN_IF_ERROR(CreateDirectories(config.GetCaCertificatePath().parent_path()));
  ASSIGN_OR_RETURN(const KeyPair authority, LoadOrCreateAuthority(config));
  // A new CA has to reach every host and S3 client, so replacing it is left to the operator.
  RETURN_IF_ERROR(CheckCaNotAfter(config.GetCaCertificatePath(), authority.certificate));
  for (const ProcessConfig* process : config.ListProcesses()) {
    RETURN_IF_ERROR(WriteCertificate(config, authority, process));
  }
  return WriteCertificate(config, authority, nullptr);
}

absl::StatusOr<ClusterConfig> InitializeCluster(const std::string& topology_text,
                                                const fs::path& topology_path,
                                                const fs::path& directory) {
  // Parse under the topology's own name first, so that errors point at the file the user wrote.
  ASSIGN_OR_RETURN(const ClusterConfig topology, ParseClusterConfig(topology_text, topology_path));
  RETURN_IF_ERROR(ValidateRoleSections(topology));
  RETURN_IF_ERROR(CheckFailureDomains(topology));

  const fs::path config_path = directory / kConfigFileName;
  ASSIGN_OR_RETURN(ClusterConfig config, ParseClusterConfig(topology_text, config_path));
  const absl::StatusOr<std::string> previous_text = ReadWholeFile(config_path, kMaxTomlFileBytes);
  RETURN_IF_ERROR(CheckNewVoterHosts(
      config,
      ParseClusterConfig(previous_text.value_or(""), config_path).value_or(ClusterConfig())));
  RETURN_IF_ERROR(WriteCertificates(config));
  // `cluster up` needs the CA's key only to issue a certificate, but `init` always checks it.
  ASSIGN_OR_RETURN(const KeyPair authority, LoadOrCreateAuthority(config));
  RETURN_IF_ERROR(CheckAuthorityKey(config, authority));
  RETURN_IF_ERROR(WriteCredentials(config));
  RETURN_IF_ERROR(WritePrometheusTargets(config));
  RETURN_IF_ERROR(WriteFileAtomically(config_path, topology_text));
  return config;
}

absl::StatusOr<nlohmann::json> WriteClusterSummary(const ClusterConfig& config) {
  ASSIGN_OR_RETURN(const Credentials credentials, LoadCredentials(config));
  ASSIGN_OR_RETURN(const S3Endpoint endpoint, GetS3Endpoint(config));
  const std::string config_path = config.directory / kConfigFileName;
  nlohmann::json summary = {{"endpoint", endpoint.url},
                            {"access_key", credentials.access_key},
                            {"secret_key", credentials.secret_key},
                            {"config", config_path}};
  std::string ca_export;
  if (endpoint.uses_cluster_ca) {
    summary["ca_bundle"] = config.GetCaCertificatePath().string();
    ca_export = FormatShellExport("AWS_CA_BUNDLE", config.GetCaCertificatePath());
  }
  for (const ProcessConfig* process : config.ListProcesses()) {
    summary["processes"].push_back(DescribeProcess(*process));
  }
  RETURN_IF_ERROR(WriteFileAtomically(
      config.directory / "cluster.json",
      summary.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n",
      FileAccess::kOwnerOnly));
  RETURN_IF_ERROR(WriteFileAtomically(
      config.directory / "env",
      absl::StrCat(FormatShellExport("STRIPELINE_CONFIG", config_path),
                   FormatShellExport("AWS_ENDPOINT_URL", endpoint.url), ca_export,
                   FormatShellExport("AWS_ACCESS_KEY_ID", credentials.access_key),
                   FormatShellExport("AWS_SECRET_ACCESS_KEY", credentials.secret_key),
                   FormatShellExport("AWS_DEFAULT_REGION", "us-east-1"),
                   FormatShellExport("AWS_EC2_METADATA_DISABLED", "true")),
      FileAccess::kOwnerOnly));
  return summary;
}

absl::Status ExportHostFiles(const ClusterConfig& config, const std::string& host,
                             const fs::path& output_directory) {
  ASSIGN_OR_RETURN(const std::vector<fs::path> gateway_paths, ListGatewayFiles(config));
  std::vector<fs::path> paths;
  for (const ProcessConfig* process : config.ListProcesses()) {
    if (process->address.host != host) continue;
    paths.push_back(config.GetCertificatePath(process->name));
    paths.push_back(config.GetPrivateKeyPath(process->name));
    if (process->role == Role::kGateway || process->role == Role::kArchiver) {
      paths.push_back(config.GetCredentialsPath());
    }
    if (process->role == Role::kGateway) {
      paths.insert(paths.end(), gateway_paths.begin(), gateway_paths.end());
    }
  }
  if (paths.empty()) return absl::NotFoundError(absl::StrCat("no process has host=", host));
  paths.push_back(config.GetCaCertificatePath());
  paths.push_back(config.directory / kConfigFileName);

  for (const fs::path& path : paths) {
    const fs::path target = output_directory / path.lexically_relative(config.directory);
    ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(path, kMaxTomlFileBytes));
    RETURN_IF_ERROR(CreateDirectories(target.parent_path()));
    RETURN_IF_ERROR(WriteFileAtomically(target, contents, FileAccess::kOwnerOnly));
  }
  return absl::OkStatus();
}

}  // namespace stripeline
