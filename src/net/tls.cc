#include "net/tls.h"

#include <openssl/err.h>

#include <array>
#include <boost/asio/ssl/context.hpp>

#include "base/version.h"
#include "config/files.h"
#include "net/certificate_validity.h"
#include "net/certificates.h"
#include "net/tls_secrets.h"

namespace stripeline {
namespace {

namespace ssl = boost::asio::ssl;

absl::StatusOr<TlsContext> CreateContext(const KeyPair& identity) {
  auto context = std::make_shared<ssl::context>(ssl::context::tls);
  try {
    context->use_certificate_chain(boost::asio::buffer(identity.certificate));
    context->use_private_key(boost::asio::buffer(identity.private_key), ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return absl::InvalidArgumentError(error.what());
  }
  // OpenSSL has a slot for each key type, and has compared the two only if they share one.
  if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
    ERR_clear_error();
    return absl::InvalidArgumentError("the private key does not match the certificate");
  }
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_keylog_callback(context->native_handle(), StoreTrafficSecret);
  return context;
}

// The cluster CA issues no certificate in advance, so only a clock that is behind finds one not yet
// valid.
int AcceptBeforeStartTime(int is_valid, X509_STORE_CTX* verification) {
  if (X509_STORE_CTX_get_error(verification) != X509_V_ERR_CERT_NOT_YET_VALID) return is_valid;
  X509_STORE_CTX_set_error(verification, X509_V_OK);
  return 1;
}

// The ALPN list, highest version first. A name is "sl" and one byte, since handshakes count against
// the link caps.
constexpr std::array<uint8_t, 4> kProtocolNames = {3, 's', 'l', kProtocolVersion};

int SelectProtocol(SSL* /*connection*/, const uint8_t** selected, uint8_t* selected_size,
                   const uint8_t* offered, unsigned offered_size, void* /*argument*/) {
  const int result =
      SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size, kProtocolNames.data(),
                            kProtocolNames.size(), offered, offered_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

}  // namespace

uint32_t GetProtocolVersion(const ssl_st& connection) {
  const uint8_t* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(&connection, &name, &size);
  return size == 0 ? kPreviousProtocolVersion : name[size - 1];
}

absl::StatusOr<TlsContext> CreateMutualTls(const KeyPair& identity,
                                           const std::string& ca_certificate) {
  ASSIGN_OR_RETURN(TlsContext context, CreateContext(identity));
  boost::system::error_code error;
  if (context->add_certificate_authority(boost::asio::buffer(ca_certificate), error)) {
    return absl::InvalidArgumentError("invalid CA certificate: " + error.message());
  }
  SSL_CTX* handle = context->native_handle();
  SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     AcceptBeforeStartTime);
  SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(handle, "X25519");
  SSL_CTX_set1_sigalgs_list(handle, "ECDSA+SHA256");
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_alpn_protos(handle, kProtocolNames.data(), kProtocolNames.size());
  SSL_CTX_set_alpn_select_cb(handle, SelectProtocol, nullptr);
  SSL_CTX_set_mode(handle, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_clear_options(handle, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  return context;
}

absl::StatusOr<TlsContext> LoadMutualTls(const ClusterConfig& config, const std::string& identity) {
  ASSIGN_OR_RETURN(const std::string ca_certificate,
                   ReadWholeFile(config.GetCaCertificatePath(), kMaxPemFileBytes));
  RETURN_IF_ERROR(CheckCaNotAfter(config.GetCaCertificatePath(), ca_certificate));
  ASSIGN_OR_RETURN(const KeyPair key_pair, LoadKeyPair(config.GetCertificatePath(identity),
                                                       config.GetPrivateKeyPath(identity)));
  const auto refuse = [&](const std::string& cause) {
    return absl::FailedPreconditionError(absl::StrCat(config.GetCertificatePath(identity).string(),
                                                      cause, "; run `stripeline init` again"));
  };
  if (ReadPrivileges(key_pair.certificate) != ListPrivileges(config.FindProcess(identity))) {
    return refuse(" does not have the privileges of its role");
  }
  if (const std::string name = ReadCommonName(key_pair.certificate); name != identity) {
    return refuse(" is the certificate of " + name);
  }
  if (!IsCertificateSignedBy(key_pair.certificate, ca_certificate)) {
    return refuse(" is from another cluster's CA");
  }
  // Every peer would refuse it. Peers do not check not_before: see AcceptBeforeStartTime.
  if (const auto status = CheckNotAfter(config.GetCertificatePath(identity), key_pair.certificate);
      !status.ok()) {
    return absl::FailedPreconditionError(
        absl::StrCat(status.message(), "; correct the clock, or run `stripeline init` again"));
  }
  absl::StatusOr<TlsContext> context = CreateMutualTls(key_pair, ca_certificate);
  RETURN_IF_ERROR(AddContext(context.status(), config.GetCertificatePath(identity).string()));
  return context;
}

absl::StatusOr<TlsContext> LoadServerTls(const std::filesystem::path& certificate_path,
                                         const std::filesystem::path& private_key_path) {
  ASSIGN_OR_RETURN(const KeyPair key_pair, LoadKeyPair(certificate_path, private_key_path));
  absl::StatusOr<TlsContext> context = CreateContext(key_pair);
  RETURN_IF_ERROR(AddContext(context.status(), certificate_path.string()));
  // The first suite has the fastest code here. A client that prefers ChaCha20 lacks AES hardware.
  SSL_CTX* handle = (*context)->native_handle();
  SSL_CTX_set_ciphersuites(
      handle, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(handle, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  return context;
}

TlsContext CreateEphemeralTls(const std::vector<std::string>& privileges) {
  const KeyPair authority = CreateCertificateAuthority().value();
  const KeyPair identity =
      IssueCertificate(authority, kEphemeralIdentity, "127.0.0.1", privileges).value();
  return CreateMutualTls(identity, authority.certificate).value();
}

}  // namespace stripeline
