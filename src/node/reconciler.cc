#include "node/reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "node/file_adoption.h"

namespace stripeline {
namespace {

constexpr uint32_t kPageCopyCount = 1'000;

class ReconcilePass {
 public:
  ReconcilePass(NodeContext& context, MetaClient& meta)
      : context_(context), meta_(meta), incarnation_(context.incarnation) {}

  Task<absl::Status> Run(const std::function<void()>& on_reconciled) {
    // Listed before the index is read. A copy enters the index before its file is written, so a
    // listed file that the index lacks is garbage.
    CO_ASSIGN_OR_RETURN(listed_ids_, co_await disk_.Run(IoClass::kControl, [&] {
      return disk_.store().ListPieces();
    }));
    is_indexed_.assign(listed_ids_.size(), false);
    CO_RETURN_IF_ERROR(co_await CompareIndex());
    report_.set_finished(true);
    CO_RETURN_IF_ERROR(co_await SendReport());
    on_reconciled();
    CO_RETURN_IF_ERROR(co_await ReportUnknownFiles());
    spdlog::info("reconciled: piece_count={} missing_count={} unknown_count={}", listed_ids_.size(),
                 missing_count_, unknown_count_);
    co_return absl::OkStatus();
  }

 private:
  Task<absl::Status> CompareIndex() {
    proto::ListNodeCopiesRequest request;
    request.set_node_id(context_.node_id);
    request.set_limit(kPageCopyCount);
    do {
      CO_ASSIGN_OR_RETURN(const proto::ListCopiesResponse page, co_await meta_.Call(request));
      request.set_page_token(page.next_page_token());
      CO_RETURN_IF_ERROR(co_await disk_.Run(IoClass::kControl, [&] { return ComparePage(page); }));
      if (report_.missing_copy_ids_size() + report_.present_pending_copy_ids_size() > 0) {
        CO_RETURN_IF_ERROR(co_await SendReport());
      }
    } while (!request.page_token().empty());
    co_return absl::OkStatus();
  }

  absl::Status ComparePage(const proto::ListCopiesResponse& page) {
    for (const proto::CopyRecord& copy : page.copies()) {
      ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(copy.copy_id()));
      const auto listed = std::ranges::lower_bound(listed_ids_, copy_id);
      bool is_present = listed != listed_ids_.end() && *listed == copy_id;
      if (is_present) {
        is_indexed_[listed - listed_ids_.begin()] = true;
      } else {
        // It may have been written since the listing.
        ASSIGN_OR_RETURN(is_present, disk_.store().ContainsPiece(copy_id));
      }
      if (is_present && copy.state() == proto::COPY_PENDING) {
        // It may be visible before its writer has synced the directory.
        RETURN_IF_ERROR(disk_.store().SyncPieceEntry(copy_id));
        report_.add_present_pending_copy_ids(copy.copy_id());
      } else if (!is_present &&
                 (copy.state() == proto::COPY_LIVE || copy.state() == proto::COPY_SPARE)) {
        report_.add_missing_copy_ids(copy.copy_id());
        ++missing_count_;
      }
    }
    return absl::OkStatus();
  }

  Task<absl::Status> ReportUnknownFiles() {
    for (size_t index = 0; index < listed_ids_.size();) {
      std::vector<CopyId> copy_ids;
      for (; index < listed_ids_.size() && copy_ids.size() < kPageCopyCount; ++index) {
        if (!is_indexed_[index]) copy_ids.push_back(listed_ids_[index]);
      }
      if (copy_ids.empty()) break;
      unknown_count_ += copy_ids.size();
      CO_ASSIGN_OR_RETURN(const AdoptionResult adoption,
                          co_await AdoptFiles(context_, meta_, std::move(copy_ids)));
      if (!adoption.read_status.ok()) spdlog::warn("{}", adoption.read_status.ToString());
      for (const CopyId id : adoption.examined_ids) report_.add_unknown_copy_ids(id.ToBytes());
      CO_RETURN_IF_ERROR(co_await SendReport());
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> SendReport() {
    report_.set_node_id(context_.node_id);
    report_.set_incarnation(incarnation_);
    co_return (co_await meta_.Call(std::exchange(report_, {}))).status();
  }

  NodeContext& context_;
  Disk& disk_ = *context_.disks.ListDisks().front().disk;
  MetaClient& meta_;
  const uint64_t incarnation_;
  std::vector<CopyId> listed_ids_;  // Sorted.
  std::vector<bool> is_indexed_;    // Parallel to `listed_ids_`.
  proto::ReconcileNodeRequest report_;
  uint64_t missing_count_ = 0;
  uint64_t unknown_count_ = 0;
};

}  // namespace

Task<absl::Status> ReconcileWithMeta(NodeContext& context, MetaClient& meta,
                                     std::function<void()> on_reconciled) {
  ReconcilePass pass(context, meta);
  co_return AddContext(co_await pass.Run(on_reconciled), "reconcile");
}

}  // namespace stripeline
