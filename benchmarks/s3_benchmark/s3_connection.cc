#include "benchmarks/s3_benchmark/s3_connection.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/read.hpp>
#include <limits>
#include <optional>
#include <stdexcept>

#include "gateway/http/date.h"
#include "gateway/s3/signature.h"

namespace stripeline {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr size_t kBufferBytes = 256 * kKiB;

}  // namespace

struct S3Connection::State {
  std::string FormatHeader(const S3Request& request) {
    constexpr absl::string_view kSignedHeaders = "host;x-amz-content-sha256;x-amz-date";
    const std::string timestamp = gateway::FormatCompactDate(absl::Now());
    const std::string new_scope =
        timestamp.substr(0, timestamp.find('T')) + "/us-east-1/s3/aws4_request";
    if (scope != new_scope) {
      scope = new_scope;
      signing_key = gateway::DeriveSigningKey(credentials.secret_key, scope);
    }
    const auto format_fields = [&](absl::string_view line_end) {
      return absl::StrCat("host:", host, line_end, "x-amz-content-sha256:UNSIGNED-PAYLOAD",
                          line_end, "x-amz-date:", timestamp, line_end);
    };
    const std::string signature =
        gateway::SignatureChain(signing_key, scope, timestamp)
            .SignRequest(absl::StrCat(request.method, "\n", request.path, "\n", request.query, "\n",
                                      format_fields("\n"), "\n", kSignedHeaders,
                                      "\nUNSIGNED-PAYLOAD"));
    return absl::StrCat(request.method, " ", request.path, request.query.empty() ? "" : "?",
                        request.query, " HTTP/1.1\r\n", format_fields("\r\n"),
                        request.range.empty() ? "" : "Range: " + request.range + "\r\n",
                        "Content-Length: ", request.body_size,
                        "\r\nAuthorization: AWS4-HMAC-SHA256 Credential=", credentials.access_key,
                        "/", scope, ", SignedHeaders=", kSignedHeaders, ", Signature=", signature,
                        "\r\n\r\n");
  }

  void Exchange(auto& stream, const S3Request& request) {
    asio::write(stream, asio::buffer(FormatHeader(request)));
    for (uint64_t offset = 0; offset < request.body_size;) {
      const std::string_view part = request.get_body(offset).substr(0, request.body_size - offset);
      offset += asio::write(stream, asio::buffer(part));
    }
    http::response_parser<http::buffer_body> parser;
    parser.body_limit(std::numeric_limits<uint64_t>::max());
    http::read_header(stream, input, parser);
    const bool is_success =
        http::to_status_class(parser.get().result()) == http::status_class::successful;
    std::string_view part;
    while (!parser.is_done()) {
      parser.get().body() = {.data = body.data(), .size = body.size()};
      boost::system::error_code error;
      http::read(stream, input, parser, error);
      if (error && error != http::error::need_buffer) throw boost::system::system_error(error);
      part = {body.data(), body.size() - parser.get().body().size};
      if (is_success) request.on_response_body(part);
    }
    if (is_success) return;
    throw std::runtime_error(absl::StrCat(request.method, " ", request.path, ": status=",
                                          parser.get().result_int(), " ", ToAbsl(part)));
  }

  std::string host;
  Credentials credentials;
  std::string scope;
  std::string signing_key;
  asio::io_context context;
  asio::ip::tcp::socket socket{context};
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls;
  boost::beast::flat_buffer input;
  std::string body = std::string(kBufferBytes, '\0');
};

S3Connection::S3Connection(const Address& address, const Credentials& credentials, bool is_https)
    : state_(std::make_unique<State>(address.ToString(), credentials)) {
  asio::ip::tcp::resolver resolver(state_->context);
  asio::connect(state_->socket, resolver.resolve(address.host, std::to_string(address.port)));
  state_->socket.set_option(asio::ip::tcp::no_delay(true));
  state_->input.reserve(kBufferBytes);
  if (!is_https) return;
  static asio::ssl::context tls_context(asio::ssl::context::tls_client);
  state_->tls.emplace(state_->socket, tls_context).handshake(asio::ssl::stream_base::client);
}

S3Connection::~S3Connection() = default;

void S3Connection::Send(const S3Request& request) {
  if (state_->tls) return state_->Exchange(*state_->tls, request);
  state_->Exchange(state_->socket, request);
}

}  // namespace stripeline
