#include "client/retained_objects.h"

#include <algorithm>
#include <bitset>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "metadata/slots.h"

namespace stripeline {
namespace {

// A request holds up the metadata writer for a few milliseconds.
constexpr size_t kObjectsPerRequest = 250;
constexpr uint32_t kEntriesPerPage = 2000;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kBusyTimeout = 60s;

using Slots = std::bitset<kSlotCount>;

enum class Action : uint8_t { kUndelete, kReplace, kPurge };

Slots DecodeSlots(const std::string& bytes) {
  if (bytes.empty()) return ~Slots();
  Slots slots;
  SlotSet(bytes).ForEach([&](SlotIndex slot) { slots.set(slot); });
  return slots;
}

// One pass over the retained objects of one group, for the keys of `slots`.
class GroupPass {
 public:
  GroupPass(MetaClient& meta, const RetainedSelection& selection, Action action,
            const RetainedObserver& observe, const Slots& slots)
      : meta_(meta), selection_(selection), action_(action), observe_(observe), slots_(slots) {}

  // Returns the slots that it has finished. One that moves, or has a busy key, needs another pass.
  Task<absl::StatusOr<Slots>> Run() {
    proto::ListRetainedObjectsRequest request;
    request.set_bucket(selection_.bucket);
    request.set_prefix(selection_.prefix);
    request.set_since_unix_ms(selection_.since_unix_ms);
    request.set_limit(kEntriesPerPage);
    do {
      CO_ASSIGN_OR_RETURN(const auto page, co_await meta_.Call(request));
      slots_ &= DecodeSlots(page.owned_slots());
      request.set_page_token(page.next_page_token());
      for (const RetainedEntry& entry : page.entries()) AddEntry(entry);
      if (request.page_token().empty()) FinishKey();
      while (!pending_.empty()) CO_RETURN_IF_ERROR(co_await SendPending());
    } while (!request.page_token().empty());
    co_return slots_ & ~busy_slots_;
  }

 private:
  struct Choice {
    RetainedEntry entry;
    bool has_older = false;
  };

  SlotIndex GetSlot(const RetainedEntry& entry) const {
    return GetKeySlot(selection_.bucket, entry.id().key());
  }

  void AddEntry(const RetainedEntry& entry) {
    if (action_ == Action::kPurge || (choice_ && choice_->entry.id().key() != entry.id().key())) {
      FinishKey();
    }
    if (!choice_ || action_ == Action::kUndelete) choice_ = Choice{entry, choice_.has_value()};
  }

  void FinishKey() {
    const std::optional<Choice> choice = std::exchange(choice_, std::nullopt);
    if (!choice || !slots_[GetSlot(choice->entry)]) return;
    const RetainedEntry& entry = choice->entry;
    if (action_ != Action::kPurge && entry.has_current_object()) {
      const int64_t removed_unix_ms = entry.current_removed_at_unix_ms();
      // An earlier run has undeleted the current object.
      if (removed_unix_ms != 0 && removed_unix_ms >= selection_.since_unix_ms &&
          (action_ == Action::kUndelete || removed_unix_ms <= entry.removed_at_unix_ms())) {
        return;
      }
      if (action_ == Action::kUndelete) return observe_(entry, RetainedResult::kKeyExists);
    }
    if (selection_.is_dry_run) return RecordOutcome(*choice, proto::RETAINED_OK);
    pending_.push_back(*choice);
  }

  template <typename Request>
  Task<absl::StatusOr<proto::RetainedObjectOutcomes>> Send(Request request) {
    request.set_bucket(selection_.bucket);
    for (size_t index = 0; index < std::min(pending_.size(), kObjectsPerRequest); ++index) {
      *request.add_objects() = pending_[index].entry.id();
    }
    return meta_.Call(std::move(request));
  }

  Task<absl::Status> SendPending() {
    proto::UndeleteObjectsRequest undelete;
    undelete.set_replaces_current(action_ == Action::kReplace);
    auto call = action_ == Action::kPurge ? Send(proto::PurgeRetainedObjectsRequest())
                                          : Send(std::move(undelete));
    CO_ASSIGN_OR_RETURN(const auto response, co_await std::move(call));
    for (const int outcome : response.outcomes()) {
      RecordOutcome(pending_.front(), outcome);
      pending_.pop_front();
    }
    co_return absl::OkStatus();
  }

  // An object that is not found has reached the end of its retention since it was listed.
  void RecordOutcome(const Choice& choice, int outcome) {
    using enum RetainedResult;
    if (outcome == proto::RETAINED_OK) {
      observe_(choice.entry, choice.has_older ? kDoneWithOlder : kDone);
    }
    if (outcome == proto::RETAINED_KEY_EXISTS) observe_(choice.entry, kKeyExists);
    if (outcome == proto::RETAINED_DUE_BY_RULE) observe_(choice.entry, kDueByRule);
    if (outcome == proto::RETAINED_KEY_BUSY) busy_slots_.set(GetSlot(choice.entry));
  }

  MetaClient& meta_;
  const RetainedSelection& selection_;
  const Action action_;
  const RetainedObserver& observe_;
  Slots slots_;
  Slots busy_slots_;
  std::optional<Choice> choice_;  // Among the entries of the current key so far.
  std::deque<Choice> pending_;
};

Task<absl::Status> RunPasses(MetaGroups& groups, RetainedSelection selection, Action action,
                             RetainedObserver observe) {
  Slots remaining = ~Slots();
  for (TimePoint deadline = Clock::now() + kBusyTimeout;; co_await Sleep(kRetryInterval)) {
    std::deque<GroupPass> passes;
    std::vector<Task<absl::StatusOr<Slots>>> runs;
    runs.reserve(groups.group_count());
    for (GroupId group = 0; group < groups.group_count(); ++group) {
      runs.push_back(
          passes.emplace_back(groups.group(group), selection, action, observe, remaining).Run());
    }
    for (const absl::StatusOr<Slots>& finished : co_await WhenAll(std::move(runs))) {
      CO_RETURN_IF_ERROR(finished.status());
      if (finished->any()) deadline = Clock::now() + kBusyTimeout;
      remaining &= ~*finished;
    }
    if (remaining.none()) co_return absl::OkStatus();
    if (Clock::now() < deadline) continue;
    co_return absl::UnavailableError(
        absl::StrCat("some keys are being copied or have no metadata group; repeat the command: "
                     "unfinished_slot_count=",
                     remaining.count()));
  }
}

}  // namespace

Task<absl::Status> UndeleteRetainedObjects(MetaGroups& groups, RetainedSelection selection,
                                           bool replaces_current, RetainedObserver observe) {
  return RunPasses(groups, std::move(selection),
                   replaces_current ? Action::kReplace : Action::kUndelete, std::move(observe));
}

Task<absl::Status> PurgeRetainedObjects(MetaGroups& groups, RetainedSelection selection,
                                        RetainedObserver observe) {
  return RunPasses(groups, std::move(selection), Action::kPurge, std::move(observe));
}

}  // namespace stripeline
