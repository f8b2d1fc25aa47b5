#include "gateway/http/server.h"

#include <absl/strings/match.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <utility>

#include "gateway/http/connection_backlog.h"
#include "gateway/http/date.h"
#include "gateway/http/request_parser.h"
#include "gateway/http/transfer_allowance.h"
#include "net/tcp_activity.h"

namespace stripeline::gateway {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using ErrorCode = boost::system::error_code;

// Beast reads at most this much at a time, and only if the buffer already has the capacity.
constexpr size_t kReadBufferBytes = 64 * kKiB;
// The client's progress is checked after each write of this size.
constexpr size_t kMaxWriteBytes = 256 * kKiB;
// TCP_NOTSENT_LOWAT. Without it, megabytes in the gateway's own send buffer count as transferred.
constexpr int kMaxUnsentBytes = 256 * kKiB;
// Closing a socket with unread input resets it, which can discard the response at the client. So
// input is discarded for this long first.
constexpr Duration kLingerTimeout = 2s;

auto CaptureError(ErrorCode& error) { return asio::redirect_error(asio::use_awaitable, error); }

std::string FormatHeader(const HttpResponse& response, bool keep_alive, bool accepts_chunks) {
  const auto status = static_cast<http::status>(response.status_code);
  std::string header =
      absl::StrCat("HTTP/1.1 ", response.status_code, " ",
                   std::string(http::obsolete_reason(status)), "\r\nServer: Stripeline\r\nDate: ",
                   FormatHttpDate(absl::FromUnixMillis(GetUnixMilliseconds())), "\r\n");
  for (const auto& [name, value] : response.headers) {
    // A response-* parameter, or metadata stored by 0.2.0 or earlier, can have control characters.
    std::string valid_value = value;
    std::ranges::replace_if(valid_value, IsInvalidInHeaderValue, ' ');
    absl::StrAppend(&header, name, ": ", valid_value, "\r\n");
  }
  if (response.is_chunked) {
    if (accepts_chunks) header += "Transfer-Encoding: chunked\r\n";
  } else if (status != http::status::no_content && status != http::status::not_modified) {
    absl::StrAppend(&header,
                    "Content-Length: ", response.content_length.value_or(response.body.size()),
                    "\r\n");
  }
  absl::StrAppend(&header, "Connection: ", keep_alive ? "keep-alive" : "close", "\r\n\r\n");
  return header;
}

HttpResponse MakeErrorResponse(int status_code, const char* code, const std::string& message) {
  return {.status_code = status_code,
          .headers = {{"Content-Type", "application/xml"}},
          .body = absl::StrCat("<Error><Code>", code, "</Code><Message>", message,
                               "</Message></Error>")};
}

// A client that has only closed its sending side looks the same, and gets no response either.
bool HasClientLeft(Socket& socket) { return gateway::HasClientLeft(socket.native_handle()); }

// One client connection. `Stream` is a plain or a TLS stream.
template <typename Stream>
class Connection final : public HttpExchange {
 public:
  Connection(Stream& stream, ConnectionTable::Entry& entry, const HttpLimits& limits,
             AdmissionQueue& admission)
      : stream_(stream), entry_(entry), limits_(limits), admission_(admission) {}

  Task<void> Run(const HttpHandler& handler) {
    while (co_await ReadHeader()) {
      co_await handler(*this);
      slot_.reset();
      entry_.MarkIdle();
      if (!has_sent_response_ || !keep_alive_ || unsent_bytes_ > 0 || has_open_chunks_) break;
    }
    if (has_sent_response_ && !parser_->is_done()) co_await DiscardInput();
  }

  const HttpRequest& request() const override { return parser_->request(); }
  const FieldMap& trailer() const override { return parser_->trailer(); }
  bool IsAbandoned() override { return HasClientLeft(GetTcpStream().socket()); }
  bool has_sent_response() const override { return has_sent_response_; }

  Task<absl::StatusOr<size_t>> ReadBody(std::span<char> buffer) override {
    CO_RETURN_IF_ERROR(co_await SendContinue());
    if (!parser_->is_done()) input_.reserve(kReadBufferBytes);
    parser_->SetBodyBuffer(buffer);
    while (parser_->unfilled_bytes() > 0 && !parser_->is_done()) {
      const size_t previous_size = parser_->unfilled_bytes();
      const TimePoint start = StartTransfer();
      ErrorCode error;
      ParseBufferedInput(error);
      if (!error && !parser_->is_done() && parser_->unfilled_bytes() == previous_size) {
        co_await http::async_read_some(stream_, input_, *parser_, CaptureError(error));
      }
      if (error == http::error::need_buffer) error = {};
      allowance_.RecordReceived(previous_size - parser_->unfilled_bytes(), Clock::now() - start);
      CO_RETURN_IF_ERROR(FinishTransfer(error));
    }
    co_return buffer.size() - parser_->unfilled_bytes();
  }

  Task<absl::Status> SendResponse(HttpResponse response) override {
    if (slot_) admission_.RecordOutcome(IsAbandoned());
    slot_.reset();
    // botocore misparses the next response unless an empty body also gets its 100 Continue.
    if (parser_->is_done()) CO_RETURN_IF_ERROR(co_await SendContinue());
    has_sent_response_ = true;
    keep_alive_ = keep_alive_ && parser_->is_done();
    // Without chunks, the end of the connection ends the body.
    if (response.is_chunked && !request().accepts_chunks) keep_alive_ = false;
    const std::string header = FormatHeader(response, keep_alive_, request().accepts_chunks);
    if (request().method == "HEAD") co_return co_await Write(header, {});
    has_open_chunks_ = response.is_chunked;
    if (has_open_chunks_) co_return co_await Write(header, FormatChunk(ToAbsl(response.body)));
    unsent_bytes_ = response.content_length.value_or(response.body.size()) - response.body.size();
    co_return co_await Write(header, ToAbsl(response.body));
  }

  Task<absl::Status> WriteBody(absl::string_view bytes) override {
    if (has_open_chunks_) return WriteChunk(bytes);
    STRIPELINE_CHECK(bytes.size() <= unsent_bytes_);
    unsent_bytes_ -= bytes.size();
    return Write({}, bytes);
  }

 private:
  beast::tcp_stream& GetTcpStream() { return beast::get_lowest_layer(stream_); }

  Task<bool> Admit(std::string access_key) override {
    entry_.MarkBusy(std::move(access_key));
    if (!entry_.IsAdmitted()) co_return false;
    if (IsAbandoned()) {
      admission_.RecordOutcome(/*was_abandoned=*/true);
      co_return false;
    }
    if (co_await slot_.emplace(admission_).Acquire()) co_return !IsAbandoned();
    slot_.reset();
    (co_await SendResponse(
         MakeErrorResponse(503, "SlowDown", "the gateway is overloaded; retry later")))
        .IgnoreError();
    co_return false;
  }

  // The parser is eager only here. In a read it would wait for further chunks, under the deadline
  // of the first.
  void ParseBufferedInput(ErrorCode& error) {
    if (input_.size() == 0) return;
    parser_->eager(true);
    input_.consume(parser_->put(input_.data(), error));
    parser_->eager(false);
    if (error == http::error::need_more) error = {};
  }

  // Returns false if the connection has no further valid request.
  Task<bool> ReadHeader() {
    parser_.emplace();
    has_sent_response_ = keep_alive_ = expects_continue_ = false;
    allowance_ = TransferAllowance(limits_);
    GetTcpStream().expires_after(limits_.idle_timeout);
    ErrorCode error;
    co_await http::async_read_header(stream_, input_, *parser_, CaptureError(error));
    if (error) {
      co_await RejectHeader(error);
      co_return false;
    }
    keep_alive_ = parser_->keep_alive();
    expects_continue_ = absl::EqualsIgnoreCase(request().headers.Get("expect"), "100-continue");
    co_return true;
  }

  // Answers a malformed header. A client that has gone or timed out gets no response.
  Task<void> RejectHeader(ErrorCode error) {
    const ErrorCode end_of_stream = http::error::end_of_stream;
    if (error.category() != end_of_stream.category() || error == end_of_stream) co_return;
    const bool is_too_large = error == http::error::header_limit;
    HttpResponse response =
        MakeErrorResponse(400, is_too_large ? "RequestHeaderSectionTooLarge" : "BadRequest",
                          absl::StrCat("invalid HTTP header: ", error.message(),
                                       " (max_header_bytes=", kMaxHeaderBytes, ")"));
    (co_await SendResponse(std::move(response))).IgnoreError();
  }

  std::string FormatChunk(absl::string_view bytes) const {
    if (!request().accepts_chunks) return std::string(bytes);
    return absl::StrCat(absl::Hex(bytes.size()), "\r\n", bytes, "\r\n");
  }

  Task<absl::Status> WriteChunk(absl::string_view bytes) {
    has_open_chunks_ = !bytes.empty();
    co_return co_await Write({}, FormatChunk(bytes));
  }

  Task<absl::Status> SendContinue() {
    if (!std::exchange(expects_continue_, false)) co_return absl::OkStatus();
    co_return co_await Write("HTTP/1.1 100 Continue\r\n\r\n", {});
  }

  Task<absl::Status> Write(absl::string_view header, absl::string_view body) {
    while (!header.empty() || !body.empty()) {
      std::array buffers = {asio::buffer(header.data(), header.size()),
                            asio::buffer(body.data(), std::min(body.size(), kMaxWriteBytes))};
      // Beast's TLS stream writes nothing if the first buffer is empty and the second is large.
      if (header.empty()) std::swap(buffers[0], buffers[1]);
      const TimePoint start = StartTransfer();
      ErrorCode error;
      const size_t byte_count = co_await stream_.async_write_some(buffers, CaptureError(error));
      allowance_.RecordSent(byte_count, Clock::now() - start);
      CO_RETURN_IF_ERROR(FinishTransfer(error));
      const size_t header_byte_count = std::min(byte_count, header.size());
      header.remove_prefix(header_byte_count);
      body.remove_prefix(byte_count - header_byte_count);
    }
    co_return absl::OkStatus();
  }

  TimePoint StartTransfer() {
    const TimePoint now = Clock::now();
    GetTcpStream().expires_at(now + allowance_.remaining());
    entry_.SetStallTime(now + allowance_.time_until_stalled());
    return now;
  }

  absl::Status FinishTransfer(const ErrorCode& error) {
    entry_.SetStallTime(TimePoint::max());
    if (!error) return absl::OkStatus();
    keep_alive_ = false;
    return absl::CancelledError(absl::StrCat("client connection failed: ", error.message()));
  }

  Task<void> DiscardInput() {
    ErrorCode error;
    GetTcpStream().socket().shutdown(Socket::shutdown_send, error);
    GetTcpStream().expires_after(kLingerTimeout);
    input_.clear();
    while (!error) {
      co_await GetTcpStream().async_read_some(input_.prepare(kMaxHeaderBytes), CaptureError(error));
    }
  }

  Stream& stream_;
  ConnectionTable::Entry& entry_;
  const HttpLimits& limits_;
  AdmissionQueue& admission_;
  std::optional<AdmissionQueue::Slot> slot_;  // From the admission until the response starts.
  beast::flat_buffer input_{2 * kReadBufferBytes};
  std::optional<RequestParser> parser_;
  TransferAllowance allowance_{limits_};
  uint64_t unsent_bytes_ = 0;
  bool expects_continue_ = false;
  bool has_sent_response_ = false;
  bool has_open_chunks_ = false;
  bool keep_alive_ = false;
};

}  // namespace

HttpServer::HttpServer(HttpLimits limits, ConnectionTable& connections, TlsContext tls,
                       HttpHandler handler)
    : limits_(limits),
      tls_(std::move(tls)),
      handler_(std::move(handler)),
      connections_(connections),
      admission_(limits.max_connections) {}

Task<void> HttpServer::Serve(Socket socket) {
  if (tls_ != nullptr && HasClientLeft(socket)) co_return;
  if (setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes,
                 sizeof(kMaxUnsentBytes)) != 0) {
    co_return;
  }
  const int descriptor = socket.native_handle();
  const auto shared_stream = std::make_shared<beast::tcp_stream>(std::move(socket));
  beast::tcp_stream& stream = *shared_stream;
  const auto close = [executor = stream.get_executor(), weak = std::weak_ptr(shared_stream)] {
    asio::post(executor, [weak] {
      if (const auto evicted = weak.lock()) evicted->close();
    });
  };
  ConnectionTable::Entry entry(
      connections_, close, [descriptor] { return IsSending(descriptor); },
      [descriptor] { return IsPeerSilent(descriptor); });
  if (!entry.IsAdmitted()) co_return;
  if (tls_ == nullptr) {
    co_await Connection(stream, entry, limits_, admission_).Run(handler_);
    co_return;
  }
  beast::ssl_stream<beast::tcp_stream&> tls_stream(stream, *tls_);
  stream.expires_after(limits_.idle_timeout);
  ErrorCode error;
  co_await tls_stream.async_handshake(asio::ssl::stream_base::server, CaptureError(error));
  if (!error) co_await Connection(tls_stream, entry, limits_, admission_).Run(handler_);
}

}  // namespace stripeline::gateway
