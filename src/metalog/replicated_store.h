#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "metadata/key_value.h"
#include "metalog/read_snapshot.h"
#include "net/async.h"
#include "proto/meta.pb.h"

namespace stripeline {

struct RoleContext;
class RpcServer;

// Upper bound on the key and value bytes that one transaction writes. The largest valid request
// writes 7.5 MiB of blocks and releases an object record of 4 MiB. With the rest of its batch and
// of a fetch, it must fit in the 16 MiB of an etcd request and of an RPC.
inline constexpr std::size_t kMaxTransactionBytes = std::size_t{12} << 20;

// Reads and writes one transaction. Returning an error discards its writes. It must not block, and
// may be destroyed without having run.
using TransactionFunction = std::function<absl::Status(KeyValueTransaction&)>;

struct TransactionOptions {
  // Unless empty, first runs on another thread against a recent state, and its writes are
  // discarded. The keys that it reads then cost the transaction no database read on the event loop.
  TransactionFunction dry_run;
  // The transaction yields to others while several entries are in flight.
  bool is_bulk = false;
};

// Reads one state of the store, which is valid until the function finishes. It may pass the reader
// to another thread.
using ReadFunction = std::function<Task<void>(const KeyValueReader&)>;

// The member that accepts transactions, as last seen by this replica.
struct WriterInfo {
  std::string name;   // Name of the `[[metas]]` entry.
  uint64_t term = 0;  // Differs for each tenure of a writer; soft state is valid for one term.
  bool is_local = false;
};

// One replica of the metadata store: a RocksDB database that follows a log in etcd.
//
// Call from the role's event loop only. The store must outlive every pending call and snapshot.
class ReplicatedStore {
 public:
  virtual ~ReplicatedStore() = default;

  // Joins the cluster, supervises the etcd member and follows the log. Returns only on a fatal
  // error; the role must then exit.
  virtual Task<absl::Status> Run() = 0;

  // Runs `function` at most once, on the event loop, serialized with every other transaction and
  // observing all earlier ones. Concurrent transactions share a log entry. Returns the function's
  // status only after everything it read or wrote is synced on three voters, so errors and
  // read-only results are linearizable too. The function must not return these codes, which
  // describe the store:
  //   Unavailable       not applied: this replica is not the writer (see GetWriter), or its queue
  //                     is full. Retry, on the writer.
  //   DeadlineExceeded  unknown outcome: the writes may take effect, now or later.
  // A transaction that writes more than kMaxTransactionBytes fails with InvalidArgument.
  virtual Task<absl::Status> Execute(TransactionFunction function, TransactionOptions options) = 0;
  Task<absl::Status> Execute(TransactionFunction function) {
    return Execute(std::move(function), {});
  }

  // Returns a snapshot that contains every transaction acknowledged before the call and only
  // durable ones. Works on any replica; concurrent calls share one query of three voters. Returns
  // Unavailable within about two seconds if the replica has no quorum or is catching up.
  virtual Task<absl::StatusOr<ReadSnapshot>> GetLinearizableSnapshot() = 0;

  // Runs `read` once or more. The last run is linearizable, as on GetLinearizableSnapshot, but it
  // may precede the entries in flight if they change no key that it gets.
  virtual Task<absl::Status> RunLinearizableRead(ReadFunction read) {
    CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await GetLinearizableSnapshot());
    co_await read(*snapshot);
    co_return absl::OkStatus();
  }

  // Returns this replica's latest durable state without any communication. It may be arbitrarily
  // stale or empty: use it for hints and metrics only.
  virtual ReadSnapshot GetLocalSnapshot() = 0;

  // Returns the latest entry that this replica knows to be acknowledged. See metadata/history.h.
  virtual proto::HistoryMark GetHistoryMark() = 0;

  // On the writer: returns whether the metadata lacks the entry `mark`, which a client has seen. If
  // so, deletes have been frozen for that loss when it returns. Fails as Execute does.
  virtual Task<absl::StatusOr<bool>> FreezeIfLost(const proto::HistoryMark& mark) = 0;

  // Without a writer: keeps four voters from resuming from a log that lacks `mark`.
  virtual void NoteWitnessedMark(const proto::HistoryMark& mark) = 0;

  // Returns nullopt while no writer is known.
  virtual std::optional<WriterInfo> GetWriter() const = 0;

  // True while this replica has joined the cluster, has caught up and knows a writer.
  virtual bool IsReady() const = 0;
};

// Opens the replica of the `[[metas]]` entry that `context` names and registers the replica-to-
// replica methods on `server`, which must listen on that entry's port. Waits while the file
// system is full.
Task<absl::StatusOr<std::unique_ptr<ReplicatedStore>>> OpenReplicatedStore(RoleContext& context,
                                                                           RpcServer& server);

}  // namespace stripeline
