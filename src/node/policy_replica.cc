#include "node/policy_replica.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <string>

#include "coding/checksum.h"
#include "config/files.h"
#include "metadata/policy.h"
#include "node/disk_calls.h"

namespace stripeline {
namespace {

constexpr const char* kFileName = "policy";
constexpr uint64_t kMaxFileBytes = kGiB;
constexpr size_t kChecksumDigitCount = 8;
constexpr Duration kOfferInterval = 5s;

std::string AddChecksum(std::string_view bytes) {
  return absl::StrFormat("%08x%s", ComputeCrc32c(bytes), bytes);
}

// Returns no records if the file is absent or damaged; the other disks have theirs. Blocks.
absl::StatusOr<proto::PolicyFile> ReadRecords(const PieceStore& store) {
  const std::filesystem::path path = store.directory() / kFileName;
  const absl::StatusOr<std::string> contents = ReadWholeFile(path, kMaxFileBytes);
  if (absl::IsNotFound(contents.status())) return proto::PolicyFile();
  RETURN_IF_ERROR(contents.status());
  const std::string bytes = contents->substr(std::min(kChecksumDigitCount, contents->size()));
  if (proto::PolicyFile list; AddChecksum(bytes) == *contents && list.ParseFromString(bytes))
    return list;
  spdlog::warn("ignoring the damaged file {}", path.string());
  return proto::PolicyFile();
}

}  // namespace

void PolicyReplica::NoteHeartbeat(const proto::NodeHeartbeatResponse& response) {
  if (!response.has_policy_digest()) return;
  meta_digest_ = response.policy_digest();
  is_meta_incomplete_ = response.is_policy_incomplete();
  const std::string branch_id = meta_.known_mark().branch_id();
  if (std::exchange(branch_id_, branch_id) != branch_id) was_holder_before_recovery_ = false;
  is_holder_.reset();
  if (response.has_is_policy_holder()) is_holder_ = response.is_policy_holder();
  has_digest_.Set();
}

Task<void> PolicyReplica::RunForever() {
  while (true) {
    co_await has_digest_.Wait();
    has_digest_.Reset();
    co_await LoadFiles();
    if (meta_digest_ != digest_ &&
        (meta_digest_ != offered_digest_ || Clock::now() >= next_offer_time_)) {
      const absl::Status status = co_await Synchronize();
      if (!status.ok()) spdlog::warn("cannot exchange the policy: {}", status.ToString());
    }
    UpdateHolderState();
    co_await StoreFiles();
  }
}

void PolicyReplica::UpdateHolderState() {
  was_holder_before_recovery_ =
      is_meta_incomplete_ && (was_holder_before_recovery_ || !is_former_holder_);
  if (!is_holder_) return;
  // Agreement with metadata that lacks records proves nothing.
  const bool has_all_records =
      meta_digest_ == digest_ && (!is_meta_incomplete_ || was_holder_before_recovery_);
  is_former_holder_ = !*is_holder_ || (is_former_holder_ && !has_all_records);
  has_only_new_disks_ &= is_former_holder_ && *is_holder_;
}

void PolicyReplica::SetRecords(Records records) {
  records_.clear();
  digest_ = 0;
  // Only the latest share record counts.
  bool has_share_record = false;
  for (auto& [unix_ms, record] : records | std::views::reverse) {
    if (record.revoked_access_key().empty() && std::exchange(has_share_record, true)) continue;
    digest_ ^= record.signature();
    records_.emplace(unix_ms, std::move(record));
  }
}

Task<void> PolicyReplica::LoadFiles() {
  for (const IndexedDisk& disk : context_.disks.ListDisks()) {
    if (files_[disk.index].disk.lock() == disk.disk || !IsWorking(*disk.disk)) continue;
    const auto list = co_await RunOnStore(disk.disk, IoClass::kControl, &ReadRecords);
    if (!list.ok()) continue;
    DiskFile& file =
        files_[disk.index] = {.disk = disk.disk, .is_former_holder = list->is_former_holder()};
    is_former_holder_ |= file.is_former_holder;
    was_holder_before_recovery_ &= !file.is_former_holder;
    Records records = records_;
    for (const proto::PolicyRecord& record : list->records()) {
      file.digest ^= record.signature();
      records.emplace(record.unix_ms(), record);
    }
    SetRecords(std::move(records));
  }
}

Task<void> PolicyReplica::StoreFiles() {
  for (const IndexedDisk& disk : context_.disks.ListDisks()) {
    DiskFile& file = files_[disk.index];
    if (file.disk.lock() != disk.disk || !IsWorking(*disk.disk)) continue;
    if (file.digest != digest_ || file.is_former_holder != is_former_holder_) {
      proto::PolicyFile list;
      list.set_is_former_holder(is_former_holder_);
      for (const auto& [unix_ms, record] : records_) *list.add_records() = record;
      auto write = [contents = AddChecksum(list.SerializeAsString())](const PieceStore& store) {
        return WriteFileAtomically(store.directory() / kFileName, contents, FileAccess::kOwnerOnly);
      };
      if (!(co_await RunOnStore(disk.disk, IoClass::kControl, std::move(write))).ok()) continue;
      file.digest = digest_;
      file.is_former_holder = is_former_holder_;
    }
    const int64_t latest_unix_ms = records_.empty() ? 0 : records_.rbegin()->first;
    int64_t unix_ms = is_former_holder_ ? metadata::kFormerPolicyHolder : latest_unix_ms;
    if (has_only_new_disks_) unix_ms = metadata::kEmptyPolicyHolder;
    if (std::exchange(stored_unix_ms_, unix_ms) != unix_ms) on_stored_();
  }
}

Task<absl::Status> PolicyReplica::Synchronize() {
  CO_ASSIGN_OR_RETURN(uint64_t digest, co_await FetchRecords(records_));
  if (digest == digest_) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(digest, co_await OfferRecords());
  if (digest == digest_) co_return absl::OkStatus();
  // Other nodes have returned older records, or `meta` has refused some of these.
  CO_ASSIGN_OR_RETURN(digest, co_await FetchRecords({}));
  if (digest == digest_) co_return absl::OkStatus();
  offered_digest_ = digest;
  next_offer_time_ = Clock::now() + kOfferInterval;
  co_return absl::OkStatus();
}

// Replaces `records_` by `records` and those of `meta` that follow them. Drops none during a
// recovery, when a vote that the next recovery discards may be their only other copy.
Task<absl::StatusOr<uint64_t>> PolicyReplica::FetchRecords(Records records) {
  proto::ExchangePolicyRequest request;
  request.set_node_id(context_.node_id);
  while (true) {
    request.set_after_unix_ms(records.empty() ? 0 : records.rbegin()->first);
    CO_ASSIGN_OR_RETURN(const auto page, co_await meta_.Call(request));
    for (const proto::PolicyRecord& record : page.records()) records[record.unix_ms()] = record;
    if (page.records_size() == metadata::kPolicyPageSize) continue;
    if (page.is_recovering()) records.merge(records_);
    SetRecords(std::move(records));
    co_return page.policy_digest();
  }
}

// The latest records come first, because a recovery loses those.
Task<absl::StatusOr<uint64_t>> PolicyReplica::OfferRecords() {
  for (auto next = records_.rbegin();;) {
    proto::ExchangePolicyRequest request;
    request.set_node_id(context_.node_id);
    for (; next != records_.rend() && request.records_size() < metadata::kPolicyPageSize; ++next) {
      *request.add_records() = next->second;
    }
    CO_ASSIGN_OR_RETURN(const auto response, co_await meta_.Call(std::move(request)));
    if (next == records_.rend() || response.policy_digest() == digest_) {
      co_return response.policy_digest();
    }
  }
}

}  // namespace stripeline
