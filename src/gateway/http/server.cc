#include "gateway/http/server.h"

#include <absl/strings/match.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/status.hpp>
#include <utility>

#include "gateway/http/client_stream.h"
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

// The size of a read into the input buffer, for a header and for a body in chunks.
constexpr size_t kHeaderReadBytes = 2 * kKiB;
constexpr size_t kChunkReadBytes = 64 * kKiB;
// TCP_NOTSENT_LOWAT. Without it, megabytes in the gateway's own send buffer count as transferred.
constexpr int kMaxUnsentBytes = 256 * kKiB;
// Closing a socket with unread input resets it, which can discard the response at the client. So
// input is discarded for this long first.
constexpr Duration kLingerTimeout = 2s;
// For the admission limit, a client counts as connected for this long after it was seen to be. That
// saves two system calls for a fast request.
constexpr Duration kAbandonCheckInterval = 10ms;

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

// One client connection.
class Connection final : public HttpExchange {
 public:
  Connection(ClientStream& stream, ConnectionTable::Entry& entry, const HttpLimits& limits,
             AdmissionQueue& admission)
      : stream_(stream), entry_(entry), limits_(limits), admission_(admission) {}

  Task<void> Run(const HttpHandler& handler) {
    while (co_await ReadHeader()) {
      co_await handler(*this);
      slot_.reset();
      entry_.MarkIdle();
      if (!has_sent_response_ || !keep_alive_ || unsent_bytes_ > 0 || has_open_chunks_) break;
    }
    if (has_sent_response_ && !parser_->is_done())
      co_await stream_.DiscardInput(Clock::now() + kLingerTimeout);
  }

  const HttpRequest& request() const override { return parser_->request(); }
  const FieldMap& trailer() const override { return parser_->trailer(); }
  bool IsAbandoned() override { return HasClientLeft(stream_.socket()); }
  bool has_sent_response() const override { return has_sent_response_; }
  uint64_t received_body_bytes() const override { return received_body_bytes_; }
  uint64_t sent_body_bytes() const override { return sent_body_bytes_; }

  std::string GetClientAddress() override {
    ErrorCode error;
    const auto endpoint = stream_.socket().remote_endpoint(error);
    return error ? "" : endpoint.address().to_string();
  }

  Task<absl::StatusOr<size_t>> ReadBody(std::span<char> buffer) override {
    CO_RETURN_IF_ERROR(co_await SendContinue());
    parser_->SetBodyBuffer(buffer);
    while (parser_->unfilled_bytes() > 0 && !parser_->is_done()) {
      const size_t previous_size = parser_->unfilled_bytes();
      const TimePoint start = StartTransfer();
      absl::Status status = ParseBufferedBody();
      if (status.ok() && !parser_->is_done() && parser_->unfilled_bytes() == previous_size) {
        status = co_await ReceiveBody(buffer.last(previous_size), start + allowance_.remaining());
      }
      received_body_bytes_ += previous_size - parser_->unfilled_bytes();
      allowance_.RecordReceived(previous_size - parser_->unfilled_bytes(), Clock::now() - start);
      CO_RETURN_IF_ERROR(FinishTransfer(status));
    }
    co_return buffer.size() - parser_->unfilled_bytes();
  }

  Task<absl::Status> SendResponse(HttpResponse response) override {
    if (slot_) admission_.RecordOutcome(IsAbandonedSinceAdmission());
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
  Task<bool> Admit(std::string access_key) override {
    entry_.MarkBusy(std::move(access_key));
    if (!entry_.IsAdmitted()) co_return false;
    admission_start_time_ = Clock::now();
    if (IsAbandoned()) {
      admission_.RecordOutcome(/*was_abandoned=*/true);
      co_return false;
    }
    if (co_await slot_.emplace(admission_).Acquire()) co_return !IsAbandonedSinceAdmission();
    slot_.reset();
    (co_await SendResponse(
         MakeErrorResponse(503, "SlowDown", "the gateway is overloaded; retry later")))
        .IgnoreError();
    co_return false;
  }

  bool IsAbandonedSinceAdmission() {
    return Clock::now() - admission_start_time_ >= kAbandonCheckInterval && IsAbandoned();
  }

  ErrorCode ParseBufferedInput() {
    ErrorCode error;
    if (input_.size() > 0) input_.consume(parser_->put(input_.data(), error));
    return error == http::error::need_more || error == http::error::need_buffer ? ErrorCode()
                                                                                : error;
  }

  absl::Status ParseBufferedBody() {
    parser_->eager(true);
    const ErrorCode error = ParseBufferedInput();
    return error ? absl::InvalidArgumentError(error.message()) : absl::OkStatus();
  }

  Task<absl::Status> FillInput(size_t max_bytes, TimePoint deadline) {
    const asio::mutable_buffer space =
        input_.prepare(std::min(max_bytes, input_.max_size() - input_.size()));
    if (space.size() == 0) co_return absl::InvalidArgumentError("a chunk header is too long");
    CO_ASSIGN_OR_RETURN(
        const size_t byte_count,
        co_await stream_.ReadSome({static_cast<char*>(space.data()), space.size()}, deadline));
    input_.commit(byte_count);
    co_return absl::OkStatus();
  }

  // A body of known length goes straight to `unfilled`, and the parser only counts it.
  Task<absl::Status> ReceiveBody(std::span<char> unfilled, TimePoint deadline) {
    if (parser_->chunked()) {
      CO_RETURN_IF_ERROR(co_await FillInput(kChunkReadBytes, deadline));
      co_return ParseBufferedBody();
    }
    const uint64_t max_bytes =
        std::min<uint64_t>(unfilled.size(), parser_->content_length_remaining().value());
    CO_ASSIGN_OR_RETURN(const size_t byte_count,
                        co_await stream_.ReadSome(unfilled.first(max_bytes), deadline));
    ErrorCode error;
    STRIPELINE_CHECK(parser_->put(asio::buffer(unfilled.data(), byte_count), error) == byte_count);
    co_return absl::OkStatus();
  }

  // Returns false if the connection has no further valid request.
  Task<bool> ReadHeader() {
    parser_.emplace();
    has_sent_response_ = keep_alive_ = expects_continue_ = false;
    received_body_bytes_ = sent_body_bytes_ = 0;
    allowance_ = TransferAllowance(limits_);
    const TimePoint deadline = Clock::now() + limits_.idle_timeout;
    ErrorCode error = ParseBufferedInput();
    while (!error && !parser_->is_header_done()) {
      if ((co_await FillInput(kHeaderReadBytes, deadline)).ok()) {
        error = ParseBufferedInput();
      } else if (parser_->got_some() && stream_.socket().is_open()) {
        error = http::error::partial_message;
      } else {
        co_return false;
      }
    }
    if (error) {
      co_await RejectHeader(error);
      co_return false;
    }
    keep_alive_ = parser_->keep_alive();
    expects_continue_ = absl::EqualsIgnoreCase(request().headers.Get("expect"), "100-continue");
    co_return true;
  }

  Task<void> RejectHeader(ErrorCode error) {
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
    std::string_view unsent_header = ToStd(header);
    std::string_view unsent_body = ToStd(body);
    while (!unsent_header.empty() || !unsent_body.empty() || stream_.HasUnsentBytes()) {
      const TimePoint start = StartTransfer();
      const size_t previous_size = unsent_body.size();
      const absl::StatusOr<size_t> byte_count =
          co_await stream_.WriteSome(unsent_header, unsent_body, start + allowance_.remaining());
      sent_body_bytes_ += previous_size - unsent_body.size();
      allowance_.RecordSent(byte_count.value_or(0), Clock::now() - start);
      CO_RETURN_IF_ERROR(FinishTransfer(byte_count.status()));
    }
    co_return absl::OkStatus();
  }

  TimePoint StartTransfer() {
    const TimePoint now = Clock::now();
    entry_.SetStallTime(now + allowance_.time_until_stalled());
    return now;
  }

  absl::Status FinishTransfer(const absl::Status& status) {
    entry_.SetStallTime(TimePoint::max());
    if (status.ok()) return status;
    keep_alive_ = false;
    return absl::CancelledError(absl::StrCat("client connection failed: ", status.message()));
  }

  ClientStream& stream_;
  ConnectionTable::Entry& entry_;
  const HttpLimits& limits_;
  AdmissionQueue& admission_;
  std::optional<AdmissionQueue::Slot> slot_;  // From the admission until the response starts.
  TimePoint admission_start_time_;
  beast::flat_buffer input_{2 * kChunkReadBytes};
  std::optional<RequestParser> parser_;
  TransferAllowance allowance_{limits_};
  uint64_t unsent_bytes_ = 0;
  uint64_t received_body_bytes_ = 0;
  uint64_t sent_body_bytes_ = 0;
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
  const auto stream = std::make_shared<ClientStream>(std::move(socket), tls_);
  const auto close = [executor = stream->socket().get_executor(), weak = std::weak_ptr(stream)] {
    asio::post(executor, [weak] {
      if (const auto evicted = weak.lock()) evicted->Close();
    });
  };
  ConnectionTable::Entry entry(
      connections_, close, [descriptor] { return IsSending(descriptor); },
      [descriptor] { return IsPeerSilent(descriptor); });
  if (!entry.IsAdmitted()) co_return;
  if ((co_await stream->RunHandshake(Clock::now() + limits_.idle_timeout)).ok()) {
    co_await Connection(*stream, entry, limits_, admission_).Run(handler_);
  }
}

}  // namespace stripeline::gateway
