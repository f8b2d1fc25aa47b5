#include "net/certificate_validity.h"

#include <absl/time/time.h>
#include <openssl/pem.h>

#include <ctime>
#include <memory>

#include "net/certificates.h"

namespace stripeline {
namespace {

std::string FormatUtcTime(absl::Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", time, absl::UTCTimeZone());
}

std::string FormatUtcTime(const ASN1_TIME* time) {
  std::tm fields{};
  if (ASN1_TIME_to_tm(time, &fields) != 1) return "invalid";
  return FormatUtcTime(absl::FromTM(fields, absl::UTCTimeZone()));
}

// `certificate` must be parsable.
absl::Status MakeValidityError(const std::filesystem::path& path, const std::string& certificate,
                               const char* cause) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(certificate.data(), static_cast<int>(certificate.size())), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> parsed(
      PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s %s by this machine's clock: common_name=\"%s\" not_before=%s not_after=%s now=%s",
      path.string(), cause, ReadCommonName(*parsed),
      FormatUtcTime(X509_get0_notBefore(parsed.get())),
      FormatUtcTime(X509_get0_notAfter(parsed.get())),
      FormatUtcTime(absl::FromTimeT(std::time(nullptr)))));
}

}  // namespace

absl::Status CheckNotAfter(const std::filesystem::path& path, const std::string& certificate) {
  if (!IsCertificateExpired(certificate)) return absl::OkStatus();
  return MakeValidityError(path, certificate, "has expired");
}

absl::Status CheckNotBefore(const std::filesystem::path& path, const std::string& certificate) {
  if (!IsCertificateNotYetValid(certificate)) return absl::OkStatus();
  return MakeValidityError(path, certificate, "is not yet valid");
}

absl::Status CheckChainValidity(const std::filesystem::path& path, const std::string& chain) {
  constexpr const char* kPemHeader = "-----BEGIN CERTIFICATE-----";
  for (size_t begin = chain.find(kPemHeader); begin != std::string::npos;) {
    const size_t end = chain.find(kPemHeader, begin + 1);
    const std::string certificate = chain.substr(begin, end - begin);
    RETURN_IF_ERROR(CheckNotAfter(path, certificate));
    RETURN_IF_ERROR(CheckNotBefore(path, certificate));
    begin = end;
  }
  return absl::OkStatus();
}

absl::Status CheckCaNotAfter(const std::filesystem::path& path, const std::string& certificate) {
  const absl::Status status = CheckNotAfter(path, certificate);
  if (status.ok()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("the cluster CA has expired: ", status.message(),
                   "; correct the clock, or delete that file, run `stripeline init` again and "
                   "redeploy every host"));
}

}  // namespace stripeline
