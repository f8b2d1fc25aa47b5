#include "benchmarks/flow_benchmark/servers.h"

#include <openssl/ssl.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>

#include "node/node_server.h"

namespace stripeline {
namespace {

using Session = std::unique_ptr<SSL, void (*)(SSL*)>;

Session CreateSession(const TlsContext& tls, Socket& socket) {
  Session session(SSL_new(tls->native_handle()), SSL_free);
  SSL_set_fd(session.get(), socket.native_handle());
  SSL_set_read_ahead(session.get(), 1);
  SSL_set_default_read_buffer_len(session.get(), 64 * kKiB);
  return session;
}

asio::ip::tcp::endpoint GetArchivalEndpoint(const Address& address) {
  return {asio::ip::make_address(address.host), address.WithPortOffset(kArchivalPortOffset).port};
}

}  // namespace

void ServeNode(const TlsContext& tls, const Address& address,
               const std::filesystem::path& directory) {
  EventLoop loop;
  DiskSet disks(Disk::Open(directory, {}).value());
  prometheus::Registry registry;
  NodeContext context({loop.executor(), loop.executor()}, tls, {}, disks, registry);
  NodeServer server(context);
  STRIPELINE_CHECK(server.Start(address).ok());
  while (true) {
    server.tasks().ApplyRenewal(kBenchmarkLease, Clock::now(), 1h);
    loop.Run(Sleep(1min));
  }
}

void ServeBareRelay(const TlsContext& tls, const Address& address, const Address& next) {
  asio::io_context io;
  Acceptor acceptor(io, GetArchivalEndpoint(address));
  while (true) {
    Socket upstream = acceptor.accept();
    Socket downstream(io);
    downstream.connect(GetArchivalEndpoint(next));
    STRIPELINE_CHECK(ConfigureSocket(downstream.native_handle(), {}).ok());
    char marker = 0;
    upstream.read_some(asio::buffer(&marker, 1));
    downstream.write_some(asio::buffer(&marker, 1));
    const Session input = CreateSession(tls, upstream);
    const Session output = CreateSession(tls, downstream);
    STRIPELINE_CHECK(SSL_accept(input.get()) == 1 && SSL_connect(output.get()) == 1);
    // OpenSSL's own buffering turns several records into one send().
    BIO* buffered =
        BIO_push(BIO_new(BIO_f_buffer()), BIO_new_socket(downstream.native_handle(), BIO_NOCLOSE));
    BIO_set_write_buffer_size(buffered, 256 * kKiB);
    SSL_set0_wbio(output.get(), buffered);
    std::array<char, kMaxTlsRecordBytes> record{};
    FlowHeader header{};
    STRIPELINE_CHECK(SSL_read(input.get(), &header, sizeof(header)) == sizeof(header));
    STRIPELINE_CHECK(SSL_write(output.get(), &header, sizeof(header)) == sizeof(header));
    for (uint64_t copied_bytes = 0; copied_bytes < header.payload_bytes.value();) {
      const int size = SSL_read(input.get(), record.data(), record.size());
      STRIPELINE_CHECK(size > 0 && SSL_write(output.get(), record.data(), size) == size);
      copied_bytes += size;
    }
    STRIPELINE_CHECK(BIO_flush(buffered) == 1);
  }
}

}  // namespace stripeline
