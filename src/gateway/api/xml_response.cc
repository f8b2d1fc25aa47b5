#include "gateway/api/xml_response.h"

#include <string>
#include <utility>

#include "base/units.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kMaxBufferedXmlBytes = 512 * kKiB;

}  // namespace

Task<absl::Status> FlushXmlIfLarge(Call& call, XmlWriter& xml) {
  if (xml.size_bytes() < kMaxBufferedXmlBytes) co_return absl::OkStatus();
  std::string text = xml.TakeText();
  if (call.exchange.has_sent_response()) co_return co_await call.exchange.WriteBody(text);
  co_return co_await call.Send({.headers = {{"Content-Type", "application/xml"}},
                                .body = std::move(text),
                                .is_chunked = true});
}

Task<absl::Status> FinishXmlResponse(Call& call, XmlWriter& xml) {
  HttpResponse response = xml.Finish();
  if (!call.exchange.has_sent_response()) co_return co_await call.Send(std::move(response));
  CO_RETURN_IF_ERROR(co_await call.exchange.WriteBody(ToAbsl(response.body)));
  co_return co_await call.exchange.WriteBody("");
}

}  // namespace stripeline::gateway
