#include "benchmarks/metalog_benchmark/workload_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <random>

#include "benchmarks/metalog_benchmark/closed_loop.h"
#include "benchmarks/metalog_benchmark/records.h"
#include "metadata/keys.h"
#include "metalog/replicated_store.h"
#include "net/http_server.h"
#include "net/rpc.h"

namespace stripeline {
namespace {

constexpr int kWorkloadPortOffset = 1000;

using Text = absl::StatusOr<std::string>;

class Workload {
 public:
  explicit Workload(ReplicatedStore& store) : store_(store), random_(std::random_device()()) {}

  Task<PageResponse> ServePage(PageRequest request) {
    const Text text = co_await Dispatch(absl::StrSplit(request.target, '/', absl::SkipEmpty()));
    if (text.ok()) co_return PageResponse{.body = *text};
    int status_code = 500;
    if (absl::IsUnavailable(text.status())) status_code = 503;
    if (absl::IsDeadlineExceeded(text.status())) status_code = 504;
    co_return PageResponse{.status_code = status_code, .body = text.status().ToString()};
  }

 private:
  Task<Text> Dispatch(std::vector<std::string> path) {
    path.resize(4);
    if (path[0] == "append") co_return co_await Append(path[1], path[2]);
    if (path[0] == "get-in-transaction") co_return co_await GetInTransaction(path[1]);
    if (path[0] == "get") co_return co_await Get(path[1]);
    if (path[0] == "frozen") {
      CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
      co_return snapshot->Get(kDeletesFrozenKey).has_value() ? "1" : "0";
    }
    uint64_t client_count = 0;
    double seconds = 0;
    uint64_t record_count = 0;
    if (path[0] != "commit" || !absl::SimpleAtoi(path[1], &client_count) ||
        !absl::SimpleAtod(path[2], &seconds) || !absl::SimpleAtoi(path[3], &record_count) ||
        record_count == 0) {
      co_return absl::NotFoundError("unknown page: " + path[0]);
    }
    co_return co_await MeasureClosedLoop([&] { return Insert(record_count); }, client_count,
                                         seconds);
  }

  Task<Text> Append(std::string key, std::string text) {
    std::string value;
    CO_RETURN_IF_ERROR(co_await store_.Execute([&](KeyValueTransaction& transaction) {
      value = transaction.Get(key).value_or("") + text;
      transaction.Put(key, value);
      return absl::OkStatus();
    }));
    co_return value;
  }

  Task<Text> Get(std::string key) {
    std::string value;
    CO_RETURN_IF_ERROR(
        co_await store_.RunLinearizableRead([&](const KeyValueReader& state) -> Task<void> {
          value = state.Get(key).value_or("");
          co_return;
        }));
    co_return value;
  }

  Task<Text> GetInTransaction(std::string key) {
    std::string value;
    CO_RETURN_IF_ERROR(co_await store_.Execute([&](KeyValueTransaction& transaction) {
      value = transaction.Get(key).value_or("");
      return absl::OkStatus();
    }));
    co_return value;
  }

  Task<absl::Status> Insert(uint64_t record_count) {
    return store_.Execute([this, record_count](KeyValueTransaction& transaction) {
      for (uint64_t index = 0; index < record_count; ++index) {
        const proto::BlockRecord record = MakeBlockRecord(random_(), 0);
        std::string key = MakeKey(metadata::Table::kBlock, record.block_id());
        if (transaction.Get(key).has_value()) return absl::AlreadyExistsError("block ID");
        transaction.Put(std::move(key), record.SerializeAsString());
      }
      return absl::OkStatus();
    });
  }

  ReplicatedStore& store_;
  std::mt19937_64 random_;
};

}  // namespace

Task<absl::Status> RunWorkloadServer(RoleContext& context) {
  RpcServer server(context.executor, context.tls);
  CO_ASSIGN_OR_RETURN(const auto store, co_await OpenReplicatedStore(context, server));
  CO_RETURN_IF_ERROR(server.Listen(context.process.address).status());
  Workload workload(*store);
  CO_RETURN_IF_ERROR(ServePages(context.executor,
                                context.process.address.WithPortOffset(kWorkloadPortOffset),
                                nullptr, std::bind_front(&Workload::ServePage, &workload)));
  context.check_health = [&] {
    return store->IsReady() ? absl::OkStatus() : absl::UnavailableError("not ready");
  };
  co_return co_await store->Run();
}

}  // namespace stripeline
