// Runs TlsSocket against OpenSSL's own record layer, which earlier releases use.

#include "net/tls_socket.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <boost/asio/ssl/context.hpp>
#include <boost/asio/write.hpp>
#include <fstream>
#include <random>
#include <string>
#include <tuple>

#include "base/wire_cost.h"
#include "net/async.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

using testing::HasSubstr;

constexpr uint64_t kRecordsPerKey = 3;

class TlsSocketFixture : public testing::Test {
 protected:
  void Connect(TlsSocket::Side side, const TlsContext& tls, bool uses_fastest_library = true) {
    const auto acceptor = Listen(loop_.executor(), {.host = "127.0.0.1"})->front();
    peer_socket_.connect(acceptor->local_endpoint());
    peer_socket_.set_option(asio::ip::tcp::no_delay(true));
    peer_socket_.non_blocking(true);
    socket_ = std::make_unique<TlsSocket>(
        acceptor->accept(), tls, side,
        TlsRecords::Options{.max_records_per_key = kRecordsPerKey,
                            .library = uses_fastest_library ? AesGcm::GetFastestLibrary()
                                                            : AesGcm::Library::kOpenSsl});
    SSL_set_bio(peer(), BIO_new_socket(peer_socket_.native_handle(), BIO_NOCLOSE),
                BIO_new(BIO_s_mem()));
    (side == TlsSocket::Side::kClient ? SSL_set_accept_state : SSL_set_connect_state)(peer());
    SSL_set_msg_callback_arg(peer(), &received_key_update_count_);
    SSL_set_msg_callback(
        peer(), [](int is_write, int, int type, const void* message, size_t, SSL*, void* count) {
          *static_cast<int*>(count) += is_write == 0 && type == SSL3_RT_HANDSHAKE &&
                                       *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE;
        });
    for (bool is_finished = false; !is_finished;) {
      is_finished = socket_->AdvanceHandshake().value();
      Flush();
      is_finished &= SSL_do_handshake(peer()) == 1;
      SendRaw(TakePeerOutput());
    }
  }

  SSL* peer() { return peer_.get(); }

  std::string MakeBytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    // Trailing zeros must not be taken for padding.
    bytes.back() = 0;
    return bytes;
  }

  void Flush() {
    while (const size_t size = socket_->ciphertext().size()) socket_->SendCiphertext(size).value();
  }

  std::string TakePeerOutput() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(peer())), '\0');
    BIO_read(SSL_get_wbio(peer()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string EncryptOnPeer(std::string_view bytes) {
    EXPECT_EQ(SSL_write(peer(), bytes.data(), static_cast<int>(bytes.size())), bytes.size());
    return TakePeerOutput();
  }

  void SendRaw(std::string_view bytes) { asio::write(peer_socket_, asio::buffer(bytes)); }

  std::string ReadOnPeer() {
    std::string bytes(kMaxTlsRecordBytes, '\0');
    while (true) {
      const int count = SSL_read(peer(), bytes.data(), static_cast<int>(bytes.size()));
      if (count > 0) return bytes.substr(0, count);
      if (SSL_get_error(peer(), count) != SSL_ERROR_WANT_READ) return "an error";
    }
  }

  absl::StatusOr<std::string> Read(size_t size, size_t max_read_bytes = kMaxTlsRecordBytes) {
    std::string bytes(size, '\0');
    for (size_t offset = 0; offset < size;) {
      ASSIGN_OR_RETURN(
          const size_t count,
          socket_->ReadSome({&bytes[offset], std::min(size - offset, max_read_bytes)}));
      offset += count;
    }
    return bytes;
  }

  EventLoop loop_;
  TlsContext tls_ = CreateEphemeralTls();
  Socket peer_socket_{loop_.executor()};
  std::unique_ptr<SSL, void (*)(SSL*)> peer_{SSL_new(tls_->native_handle()), SSL_free};
  std::unique_ptr<TlsSocket> socket_;
  int received_key_update_count_ = 0;
  std::mt19937 random_{1};
};

class TlsSocketTest : public TlsSocketFixture,
                      public testing::WithParamInterface<std::tuple<TlsSocket::Side, bool>> {
 protected:
  void SetUp() override { Connect(std::get<0>(GetParam()), tls_, std::get<1>(GetParam())); }
};

TEST_P(TlsSocketTest, OpenSslReadsItsRecordsAcrossKeyUpdates) {
  const std::vector<size_t> sizes = {1, 15, 16, 17, 255, 767, 769, 4096, 16383, 16384};
  for (const size_t size : sizes) {
    const std::string bytes = MakeBytes(size);
    const size_t split = random_() % size;
    ASSERT_EQ(socket_->Encrypt(bytes.substr(0, split), bytes.substr(split)), absl::OkStatus());
    Flush();
    ASSERT_TRUE(ReadOnPeer() == bytes) << size;
  }
  EXPECT_EQ(received_key_update_count_, (sizes.size() - 1) / kRecordsPerKey);
}

TEST_P(TlsSocketTest, ReadsOpenSslRecordsIntoBuffersOfAnySize) {
  for (const size_t padded_size : {0, 512}) {
    SSL_set_block_padding(peer(), padded_size);
    for (const size_t size : {1, 16, 511, 4097, 16384, 20000}) {
      for (const size_t max_read_bytes : {7, 4096, 16384}) {
        const std::string bytes = MakeBytes(size);
        SendRaw(EncryptOnPeer(bytes));
        ASSERT_TRUE(Read(size, max_read_bytes).value() == bytes) << size << " " << max_read_bytes;
      }
    }
  }
}

TEST_P(TlsSocketTest, ReturnsNothingOfAnIncompleteRecord) {
  const std::string record = EncryptOnPeer("payload");
  std::array<char, 16> buffer{};
  for (const char byte : record) {
    ASSERT_EQ(socket_->ReadSome(buffer).value(), 0);
    EXPECT_TRUE(socket_->IsInputDrained());
    SendRaw({&byte, 1});
  }
  EXPECT_EQ(Read(3).value(), "pay");
  EXPECT_FALSE(socket_->IsInputDrained());
  EXPECT_EQ(Read(4).value(), "load");
}

TEST_P(TlsSocketTest, FollowsAndAnswersAKeyUpdate) {
  for (const int type : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer(), type), 1);
    SendRaw(EncryptOnPeer("request"));
    EXPECT_EQ(Read(7).value(), "request");
    ASSERT_EQ(socket_->Encrypt("response"), absl::OkStatus());
    Flush();
    EXPECT_EQ(ReadOnPeer(), "response");
    EXPECT_EQ(received_key_update_count_, type == SSL_KEY_UPDATE_REQUESTED);
  }
}

TEST_P(TlsSocketTest, AnAlteredRecordEndsTheConnection) {
  std::string record = EncryptOnPeer("first");
  record[kTlsHeaderBytes] ^= 1;
  SendRaw(record + EncryptOnPeer("later"));
  EXPECT_THAT(Read(5).status().ToString(), HasSubstr("failed authentication"));
  EXPECT_FALSE(Read(5).ok());
}

TEST_P(TlsSocketTest, RefusesARepeatedRecord) {
  const std::string record = EncryptOnPeer("first");
  SendRaw(record + record);
  EXPECT_EQ(Read(5).value(), "first");
  EXPECT_THAT(Read(5).status().ToString(), HasSubstr("failed authentication"));
}

TEST_P(TlsSocketTest, RefusesEndlessRecordsWithoutData) {
  for (int count = 0; count < 40; ++count) {
    ASSERT_EQ(SSL_key_update(peer(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    ASSERT_EQ(SSL_do_handshake(peer()), 1);
  }
  SendRaw(EncryptOnPeer("late"));
  EXPECT_THAT(Read(4).status().ToString(), HasSubstr("too many records without data"));
}

TEST_P(TlsSocketTest, ReportsAnAlert) {
  SSL_shutdown(peer());
  SendRaw(TakePeerOutput());
  EXPECT_THAT(Read(1).status().ToString(), HasSubstr("close notify"));
}

INSTANTIATE_TEST_SUITE_P(, TlsSocketTest,
                         testing::Combine(testing::Values(TlsSocket::Side::kClient,
                                                          TlsSocket::Side::kServer),
                                          testing::Bool()));

enum class HttpsClient : uint8_t { kDefault, kTls12, kAes256, kChaCha, kShortRecords };

class HttpsSocketTest : public TlsSocketFixture, public testing::WithParamInterface<HttpsClient> {};

TEST_P(HttpsSocketTest, ServesTheClientAndClosesCleanly) {
  const TemporaryDirectory directory;
  const KeyPair identity =
      IssueCertificate(CreateCertificateAuthority().value(), "gateway", "127.0.0.1", {}).value();
  std::ofstream(directory.path() / "certificate") << identity.certificate;
  std::ofstream(directory.path() / "key") << identity.private_key;
  asio::ssl::context client(asio::ssl::context::tls_client);
  peer_.reset(SSL_new(client.native_handle()));
  if (GetParam() == HttpsClient::kTls12) SSL_set_max_proto_version(peer(), TLS1_2_VERSION);
  if (GetParam() == HttpsClient::kAes256) SSL_set_ciphersuites(peer(), "TLS_AES_256_GCM_SHA384");
  if (GetParam() == HttpsClient::kChaCha)
    SSL_set_ciphersuites(peer(), "TLS_CHACHA20_POLY1305_SHA256");
  if (GetParam() == HttpsClient::kShortRecords) {
    SSL_set_tlsext_max_fragment_length(peer(), TLSEXT_max_fragment_length_512);
  }
  Connect(TlsSocket::Side::kServer,
          LoadServerTls(directory.path() / "certificate", directory.path() / "key").value());
  for (uint64_t count = 0; count < kRecordsPerKey; ++count) {
    const std::string bytes = MakeBytes(5000);
    SendRaw(EncryptOnPeer(bytes));
    ASSERT_TRUE(Read(bytes.size()).value() == bytes);
    ASSERT_EQ(socket_->Encrypt(bytes.substr(0, 100), bytes.substr(100)), absl::OkStatus());
    Flush();
    std::string response;
    while (response.size() < bytes.size()) response += ReadOnPeer();
    ASSERT_TRUE(response == bytes);
  }
  // Only TlsRecords updates its key.
  EXPECT_EQ(received_key_update_count_, GetParam() == HttpsClient::kDefault);
  EXPECT_EQ(SSL_SESSION_is_resumable(SSL_get0_session(peer())), 1);
  socket_->EncryptCloseNotify();
  Flush();
  ReadOnPeer();
  EXPECT_EQ(SSL_get_shutdown(peer()), SSL_RECEIVED_SHUTDOWN);
}

INSTANTIATE_TEST_SUITE_P(, HttpsSocketTest,
                         testing::Values(HttpsClient::kDefault, HttpsClient::kTls12,
                                         HttpsClient::kAes256, HttpsClient::kChaCha,
                                         HttpsClient::kShortRecords));

TEST(TlsRecordsTest, RefusesAHeaderOfAnotherTypeOrAnImpossibleLength) {
  EXPECT_EQ(TlsRecords::GetRecordSize("\x17\x03\x03\x00\x11").value(), 22);
  EXPECT_EQ(TlsRecords::GetRecordSize("\x17\x03\x03\x40\x11").value(), 16384 + 22);
  for (const char* header :
       {"\x17\x03\x03\x00\x10", "\x17\x03\x03\x40\x12", "\x15\x03\x03\x00\x20"}) {
    EXPECT_FALSE(TlsRecords::GetRecordSize(header).ok());
  }
}

}  // namespace
}  // namespace stripeline
