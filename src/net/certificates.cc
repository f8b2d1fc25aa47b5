#include "net/certificates.h"

#include <absl/strings/str_join.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <memory>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "config/files.h"
#include "net/privileges.h"

namespace stripeline {
namespace {

constexpr int kValidityDays = 3650;
// Certificates start at the Unix epoch, so that a host whose clock was reset accepts them.
constexpr time_t kValidFromUnixSeconds = 0;

template <auto FreeFunction>
struct Deleter {
  void operator()(auto* object) const { FreeFunction(object); }
};

using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Extension = std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>>;
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using ExtensionList = std::vector<std::pair<int, std::string>>;

absl::Status MakeOpenSslError(const std::string& operation) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return absl::InternalError(absl::StrCat(operation, ": ", reason ? reason : "unknown error"));
}

Bio OpenText(const std::string& text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// Returns null if `text` is not a PEM certificate.
Certificate ParseCertificate(const std::string& text) {
  return Certificate(PEM_read_bio_X509(OpenText(text).get(), nullptr, nullptr, nullptr));
}

// Returns null if `text` is not a PEM private key.
Key ParsePrivateKey(const std::string& text) {
  return Key(PEM_read_bio_PrivateKey(OpenText(text).get(), nullptr, nullptr, nullptr));
}

// S3 clients remove the final dot of a name before they compare it.
std::vector<std::string> ListHostForms(const std::string& host) {
  if (!host.ends_with('.')) return {host};
  return {host, host.substr(0, host.size() - 1)};
}

std::string GetText(const Bio& bio) {
  BUF_MEM* memory = nullptr;
  BIO_get_mem_ptr(bio.get(), &memory);
  return {memory->data, memory->length};
}

// Signs with `issuer_key`, or self-signs if `issuer` is null.
absl::StatusOr<KeyPair> CreateKeyPair(const std::string& name, const ExtensionList& extensions,
                                      X509* issuer, EVP_PKEY* issuer_key) {
  const Key key(EVP_EC_gen("P-256"));
  const Certificate owner(X509_new());
  X509* certificate = owner.get();
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  bool is_ok =
      key && X509_set_version(certificate, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), RawId::Generate().low) &&
      ASN1_TIME_set(X509_getm_notBefore(certificate), kValidFromUnixSeconds) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
      X509_set_pubkey(certificate, key.get());
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const Extension extension(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    is_ok = is_ok && extension && X509_add_ext(certificate, extension.get(), -1);
  }
  const Bio certificate_text(BIO_new(BIO_s_mem()));
  const Bio key_text(BIO_new(BIO_s_mem()));
  is_ok =
      is_ok && X509_sign(certificate, issuer_key, EVP_sha256()) &&
      PEM_write_bio_X509(certificate_text.get(), certificate) &&
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  if (!is_ok) return MakeOpenSslError("cannot create the certificate of " + name);
  return KeyPair{.certificate = GetText(certificate_text), .private_key = GetText(key_text)};
}

}  // namespace

absl::StatusOr<KeyPair> LoadKeyPair(const std::filesystem::path& certificate_path,
                                    const std::filesystem::path& private_key_path) {
  KeyPair key_pair;
  ASSIGN_OR_RETURN(key_pair.certificate, ReadWholeFile(certificate_path, kMaxPemFileBytes));
  ASSIGN_OR_RETURN(key_pair.private_key, ReadWholeFile(private_key_path, kMaxPemFileBytes));
  return key_pair;
}

absl::StatusOr<KeyPair> CreateCertificateAuthority() {
  return CreateKeyPair("Stripeline CA",
                       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                        {NID_key_usage, "critical,keyCertSign"},
                        {NID_subject_key_identifier, "hash"}},
                       nullptr, nullptr);
}

absl::StatusOr<KeyPair> IssueCertificate(const KeyPair& authority, const std::string& name,
                                         const std::string& host,
                                         const std::vector<std::string>& privileges) {
  const Certificate issuer = ParseCertificate(authority.certificate);
  const Key issuer_key = ParsePrivateKey(authority.private_key);
  if (!issuer || !issuer_key) return MakeOpenSslError("cannot read the cluster CA");
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  std::string alternative_names =
      (error ? "DNS:" : "IP:") + absl::StrJoin(ListHostForms(host), ",DNS:");
  for (const std::string& privilege : privileges) alternative_names += ",DNS:" + privilege;
  return CreateKeyPair(name,
                       {{NID_subject_alt_name, alternative_names},
                        {NID_ext_key_usage, "serverAuth,clientAuth"},
                        {NID_authority_key_identifier, "keyid"}},
                       issuer.get(), issuer_key.get());
}

bool IsCertificateValidFor(const std::string& certificate, const std::string& host) {
  const Certificate parsed = ParseCertificate(certificate);
  return parsed && std::ranges::all_of(ListHostForms(host), [&](const std::string& form) {
           return X509_check_ip_asc(parsed.get(), form.c_str(), 0) == 1 ||
                  X509_check_host(parsed.get(), form.data(), form.size(), 0, nullptr) == 1;
         });
}

bool HasMatchingKey(const KeyPair& key_pair) {
  const Certificate certificate = ParseCertificate(key_pair.certificate);
  const Key key = ParsePrivateKey(key_pair.private_key);
  const bool is_matching =
      certificate && key && X509_check_private_key(certificate.get(), key.get()) == 1;
  ERR_clear_error();
  return is_matching;
}

bool IsCertificateSignedBy(const std::string& certificate, const std::string& ca_certificate) {
  const Certificate parsed = ParseCertificate(certificate);
  const Certificate issuer = ParseCertificate(ca_certificate);
  return parsed && issuer && X509_verify(parsed.get(), X509_get0_pubkey(issuer.get())) == 1;
}

bool IsCertificateExpired(const std::string& certificate) {
  const Certificate parsed = ParseCertificate(certificate);
  return parsed && X509_cmp_current_time(X509_get0_notAfter(parsed.get())) < 0;
}

bool IsCertificateNotYetValid(const std::string& certificate) {
  const Certificate parsed = ParseCertificate(certificate);
  return parsed && X509_cmp_current_time(X509_get0_notBefore(parsed.get())) > 0;
}

std::string ReadCommonName(const std::string& certificate) {
  const Certificate parsed = ParseCertificate(certificate);
  return parsed ? ReadCommonName(*parsed) : "";
}

std::string ReadCommonName(const X509& certificate) {
  std::array<char, ub_common_name + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName, name.data(),
                            name.size());
  return name.data();
}

std::vector<std::string> ReadPrivileges(const std::string& certificate) {
  std::vector<std::string> privileges;
  for (const char* privilege : {kControlPrivilege, kEtcdPrivilege}) {
    if (IsCertificateValidFor(certificate, privilege)) privileges.emplace_back(privilege);
  }
  return privileges;
}

}  // namespace stripeline
