#include "metalog/etcd_log.h"

#include <absl/strings/strip.h>
#include <absl/synchronization/mutex.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <boost/asio/ip/address.hpp>
#include <utility>

#include "config/files.h"
#include "net/certificates.h"
#include "proto/etcd.pb.h"

namespace stripeline::metalog {
namespace {

namespace etcd = proto::etcd;

// etcd drops requests during its own election, so short timeouts with retries recover sooner.
constexpr Duration kCallTimeout = 500ms;
// An append gets additional time for its entry.
constexpr double kMinAppendBytesPerSecond = 8e6;
constexpr Duration kTailTimeout = 5s;
constexpr int kReconnectBackoffMs = 100;

void AddPut(etcd::TxnRequest& request, std::string key, std::string value) {
  etcd::PutRequest* put = request.add_success()->mutable_put();
  put->set_key(std::move(key));
  put->set_value(std::move(value));
}

}  // namespace

struct EtcdLog::Channel {
  // Blocks. The calling thread polls the connection itself, which saves a thread switch.
  template <typename Response, typename Request>
  absl::StatusOr<Response> Call(const std::string& method, const Request& request,
                                Duration timeout) const {
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + timeout);
    context.set_wait_for_ready(true);
    grpc::CompletionQueue queue;
    Response response;
    grpc::Status status;
    const auto call = grpc::TemplatedGenericStub<Request, Response>(channel).PrepareUnaryCall(
        &context, "/etcdserverpb.KV/" + method, request, &queue);
    call->StartCall();
    call->Finish(&response, &status, &response);
    void* tag = nullptr;
    bool is_ok = false;
    STRIPELINE_CHECK(queue.Next(&tag, &is_ok));
    if (status.ok()) return response;
    return absl::UnavailableError(absl::StrFormat("etcd %s: %s", method, status.error_message()));
  }

  std::shared_ptr<grpc::Channel> channel;
};

EtcdLog::EtcdLog(std::unique_ptr<Channel> channel, uint64_t generation, BlockingPool& pool)
    : channel_(std::move(channel)), prefix_(absl::StrCat(generation, "/")), pool_(pool) {}

EtcdLog::~EtcdLog() = default;

absl::StatusOr<std::unique_ptr<EtcdLog>> EtcdLog::Connect(const ClusterConfig& config,
                                                          const ProcessConfig& self,
                                                          const std::string& ip_address,
                                                          uint64_t generation, BlockingPool& pool) {
  // Debian builds Abseil with lock-order tracking, which gRPC's mutexes would pay for on each call.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  grpc::SslCredentialsOptions tls;
  ASSIGN_OR_RETURN(tls.pem_root_certs,
                   ReadWholeFile(config.GetCaCertificatePath(), kMaxPemFileBytes));
  ASSIGN_OR_RETURN(KeyPair identity, LoadKeyPair(config.GetCertificatePath(self.name),
                                                 config.GetPrivateKeyPath(self.name)));
  tls.pem_cert_chain = std::move(identity.certificate);
  tls.pem_private_key = std::move(identity.private_key);
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kReconnectBackoffMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectBackoffMs);
  // gRPC's resolver waits for a DNS server even if /etc/hosts has the name.
  Address target = self.address.WithPortOffset(kEtcdClientPortOffset);
  const std::string host = std::exchange(target.host, ip_address);
  // gRPC compares a certificate's IP address as text, so it must have the form of `ip_address`.
  // etcd refuses a server name with a final dot, which gRPC ignores in the certificate.
  boost::system::error_code error;
  asio::ip::make_address(host, error);
  if (error) arguments.SetSslTargetNameOverride(std::string(absl::StripSuffix(host, ".")));
  auto channel = std::make_unique<Channel>(
      grpc::CreateCustomChannel(target.ToString(), grpc::SslCredentials(tls), arguments));
  return std::unique_ptr<EtcdLog>(new EtcdLog(std::move(channel), generation, pool));
}

Task<absl::StatusOr<EtcdLog::Tail>> EtcdLog::ReadHead() { return ReadRange("", kCallTimeout); }

Task<absl::StatusOr<EtcdLog::Tail>> EtcdLog::ReadTail() {
  return ReadRange(GetPrefixEnd(prefix_), kTailTimeout);
}

Task<absl::StatusOr<EtcdLog::Tail>> EtcdLog::ReadRange(std::string range_end, Duration timeout) {
  etcd::RangeRequest request;
  request.set_key(MakeHeadKey());
  request.set_range_end(std::move(range_end));
  CO_ASSIGN_OR_RETURN(etcd::RangeResponse response, co_await pool_.Run([&] {
    return channel_->Call<etcd::RangeResponse>("Range", request, timeout);
  }));
  Tail tail;
  for (etcd::KeyValue& item : *response.mutable_kvs()) {
    if (item.key() != request.key()) {
      tail.entries.push_back(std::move(*item.mutable_value()));
    } else if (tail.head.ParseFromString(item.value())) {
      tail.revision = item.mod_revision();
    } else {
      co_return absl::DataLossError("malformed log head in etcd: key=" + item.key());
    }
  }
  co_return tail;
}

Task<absl::Status> EtcdLog::PingMember() {
  etcd::RangeRequest request;
  request.set_key(MakeHeadKey());
  request.set_serializable(true);
  co_return co_await pool_.Run(
      [&] { return channel_->Call<etcd::RangeResponse>("Range", request, kCallTimeout).status(); });
}

Task<absl::StatusOr<int64_t>> EtcdLog::Append(const Update& update) {
  const std::string head = update.head.SerializeAsString();
  etcd::TxnRequest request;
  etcd::Compare* compare = request.add_compare();
  compare->set_target(etcd::Compare::MOD);
  compare->set_key(MakeHeadKey());
  compare->set_mod_revision(update.expected_revision);
  AddPut(request, MakeHeadKey(), head);
  if (update.entry != nullptr) {
    AddPut(request, MakeEntryKey(update.head.position().index()), *update.entry);
  }
  etcd::DeleteRangeRequest* trim = request.add_success()->mutable_delete_range();
  trim->set_key(MakeEntryKey(update.trimmed_index));
  trim->set_range_end(MakeEntryKey(update.commit_index + 1));
  request.add_failure()->mutable_range()->set_key(MakeHeadKey());

  const Duration timeout = kCallTimeout + FromSeconds(static_cast<double>(request.ByteSizeLong()) /
                                                      kMinAppendBytesPerSecond);
  CO_ASSIGN_OR_RETURN(const etcd::TxnResponse response, co_await pool_.Run([&] {
    return channel_->Call<etcd::TxnResponse>("Txn", request, timeout);
  }));
  if (response.succeeded()) co_return response.header().revision();
  for (const etcd::ResponseOp& operation : response.responses()) {
    for (const etcd::KeyValue& item : operation.range().kvs()) {
      // An earlier attempt at the same update succeeded.
      if (item.value() == head) co_return item.mod_revision();
    }
  }
  co_return absl::AbortedError(absl::StrCat(
      "another writer changed the log head: expected_revision=", update.expected_revision));
}

Task<absl::Status> EtcdLog::Compact(int64_t revision) {
  etcd::CompactionRequest request;
  request.set_revision(revision);
  co_return co_await pool_.Run([&] {
    return channel_->Call<etcd::CompactionResponse>("Compact", request, kCallTimeout).status();
  });
}

}  // namespace stripeline::metalog
