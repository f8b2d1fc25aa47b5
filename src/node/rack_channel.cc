#include "node/rack_channel.h"

#include <openssl/hmac.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <utility>

#include "net/resolver.h"
#include "net/socket.h"

namespace stripeline {
namespace {

// Ethernet, IPv6 and UDP.
constexpr size_t kDatagramHeaderBytes = 14 + 40 + 8;
// The sequence numbers of one incarnation.
constexpr unsigned kSequenceBits = 40;
// Bounds the time of one call to Receive. More than a default socket buffer holds.
constexpr int kMaxDatagramsPerCall = 512;

// Converts the kernel's receive timestamp, which is wall-clock time.
TimePoint GetArrivalTime(const cmsghdr& header) {
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(&header), sizeof(stamp));
  const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                       std::chrono::seconds(stamp.tv_sec) - std::chrono::nanoseconds(stamp.tv_nsec);
  return Clock::now() - std::max(age, Duration::zero());
}

}  // namespace

struct RackChannel::Datagram {
  boost::endian::little_uint64_buf_t sequence;
  boost::endian::little_uint32_buf_t value;
  boost::endian::little_uint64_buf_t tag;
};

absl::StatusOr<std::unique_ptr<RackChannel>> RackChannel::Open(const Address& address,
                                                               std::span<const Address> peers) {
  auto channel = std::make_unique<RackChannel>();
  channel->name_ = address.ToString();
  Udp::resolver resolver(channel->context_);
  Udp::endpoint local;
  try {
    const auto results =
        asio::ip::tcp::resolver(channel->context_).resolve(address.GetBindHost(), "0");
    const std::vector<Endpoint> resolved(results.begin(), results.end());
    local = {SelectListenEndpoints(channel->context_.get_executor(), resolved).front().address(),
             address.port};
    channel->socket_ = Udp::socket(channel->context_, local);
    channel->socket_.non_blocking(true);
  } catch (const boost::system::system_error& error) {
    return ToStatus(error.code(), "cannot bind UDP address " + address.ToString());
  }
  const int enabled = 1;
  if (setsockopt(channel->socket_.native_handle(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled,
                 sizeof(enabled)) != 0) {
    return MakeErrnoStatus("setsockopt SO_TIMESTAMPNS");
  }
  for (const Address& peer_address : peers) {
    Peer& peer = channel->peers_.emplace_back(Peer{.name = peer_address.ToString()});
    boost::system::error_code error;
    const auto endpoints =
        resolver.resolve(local.protocol(), peer_address.host, std::to_string(peer_address.port),
                         Udp::resolver::v4_mapped, error);
    if (error) {
      spdlog::warn("cannot resolve rack peer={}: {}", peer.name, error.message());
    } else {
      peer.endpoint = *endpoints.begin();
    }
  }
  return channel;
}

void RackChannel::SetPermit(Permit permit) {
  if (permit.key != permit_.key) {
    // Incarnations go back when the metadata is restored from a backup.
    for (Peer& peer : peers_) peer.last_sequence = 0;
    last_sequence_ = 0;
  }
  last_sequence_ = std::max(last_sequence_, permit.incarnation << kSequenceBits);
  permit_ = std::move(permit);
}

void RackChannel::Send(uint32_t value, std::span<const size_t> peer_indexes, TimePoint now) {
  while (!send_times_.empty() && send_times_.front() < now - 1s) send_times_.pop_front();
  const uint64_t max_count = permit_.bytes_per_s / (kDatagramHeaderBytes + sizeof(Datagram));
  if (peer_indexes.empty() || now >= permit_.expiry || send_times_.size() >= max_count) return;
  send_times_.push_back(now);
  Datagram datagram{};
  datagram.sequence = ++last_sequence_;
  datagram.value = value;
  datagram.tag = ComputeTag(datagram, name_);
  for (const size_t index : peer_indexes) {
    if (const auto& endpoint = peers_[index].endpoint) {
      boost::system::error_code ignored;
      socket_.send_to(asio::buffer(&datagram, sizeof(datagram)), *endpoint, 0, ignored);
    }
  }
}

std::vector<RackChannel::Message> RackChannel::Receive() {
  std::vector<Message> messages;
  for (int count = 0; count < kMaxDatagramsPerCall; ++count) {
    Datagram datagram{};
    Udp::endpoint source;
    iovec body{.iov_base = &datagram, .iov_len = sizeof(datagram)};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr header{.msg_name = source.data(),
                  .msg_namelen = static_cast<socklen_t>(source.capacity()),
                  .msg_iov = &body,
                  .msg_iovlen = 1,
                  .msg_control = control.data(),
                  .msg_controllen = control.size()};
    // With MSG_TRUNC the result is the length of the datagram, not of what was copied.
    const ssize_t length = recvmsg(socket_.native_handle(), &header, MSG_TRUNC);
    if (length < 0) break;
    const cmsghdr* timestamp = CMSG_FIRSTHDR(&header);
    if (length != sizeof(datagram) || timestamp == nullptr) continue;
    if (const std::optional<size_t> peer_index = AcceptDatagram(datagram, source)) {
      messages.push_back({.peer_index = *peer_index,
                          .value = datagram.value.value(),
                          .arrival_time = GetArrivalTime(*timestamp)});
    }
  }
  return messages;
}

// HMAC-SHA256, truncated to 64 bits.
uint64_t RackChannel::ComputeTag(const Datagram& datagram, const std::string& sender_name) const {
  const std::string text =
      absl::StrCat(sender_name, " ", datagram.sequence.value(), " ", datagram.value.value());
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  STRIPELINE_CHECK(HMAC(EVP_sha256(), permit_.key.data(), static_cast<int>(permit_.key.size()),
                        reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                        digest.data(), nullptr) != nullptr);
  return boost::endian::load_little_u64(digest.data());
}

std::optional<size_t> RackChannel::AcceptDatagram(const Datagram& datagram,
                                                  const Udp::endpoint& source) {
  const auto peer = std::ranges::find(peers_, std::optional(source), &Peer::endpoint);
  if (permit_.key.empty() || peer == peers_.end() ||
      datagram.sequence.value() <= peer->last_sequence ||
      datagram.tag.value() != ComputeTag(datagram, peer->name)) {
    return std::nullopt;
  }
  peer->last_sequence = datagram.sequence.value();
  return peer - peers_.begin();
}

}  // namespace stripeline
