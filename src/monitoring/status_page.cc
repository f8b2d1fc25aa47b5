#include "monitoring/status_page.h"

#include <absl/strings/escaping.h>

#include <utility>

#include "base/constant_time.h"
#include "net/http_server.h"

namespace stripeline {
namespace {

Task<PageResponse> AnswerRequest(const PageRequest& request,
                                 const std::string& expected_authorization,
                                 const PageRenderer& render_page) {
  if (!EqualsInConstantTime(request.authorization, expected_authorization)) {
    co_return PageResponse{
        .status_code = 401,
        .body = "log in as admin with status_page_password of credentials.toml\n",
        .headers = {{"WWW-Authenticate", R"(Basic realm="Stripeline")"}}};
  }
  constexpr std::string_view kJobTarget = "/?job=";
  const bool has_job = request.target.starts_with(kJobTarget);
  if (request.target != "/" && !has_job) {
    co_return PageResponse{.status_code = 404, .body = "expected / or /?job=ID\n"};
  }
  std::string page = co_await render_page(has_job ? request.target.substr(kJobTarget.size()) : "");
  co_return PageResponse{
      .content_type = "text/html; charset=utf-8",
      .body = std::move(page),
      .headers = {{"Cache-Control", "no-store"},
                  {"Content-Security-Policy",
                   "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'"}}};
}

}  // namespace

absl::Status ServeStatusPage(const RoleContext& context, PageRenderer render_page) {
  const ClusterConfig& config = context.config;
  ASSIGN_OR_RETURN(const Credentials credentials, LoadCredentials(config));
  ASSIGN_OR_RETURN(TlsContext tls, LoadServerTls(config.GetCertificatePath(context.process.name),
                                                 config.GetPrivateKeyPath(context.process.name)));
  std::string authorization =
      "Basic " + absl::Base64Escape("admin:" + credentials.status_page_password);
  return ServePages(
      context.executor, context.process.address.WithPortOffset(kStatusPagePortOffset),
      std::move(tls),
      [authorization = std::move(authorization),
       render_page = std::move(render_page)](PageRequest request) -> Task<PageResponse> {
        co_return co_await AnswerRequest(request, authorization, render_page);
      });
}

}  // namespace stripeline
