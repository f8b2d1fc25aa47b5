#include "monitoring/job_recorder.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <string>

#include "monitoring/profile_timeline.h"

namespace stripeline {
namespace {

constexpr size_t kMaxRankedCount = 8;
constexpr int kMaxShareSettingCount = 8;
constexpr size_t kMaxOtherShareCount = 16;
constexpr size_t kMaxFailureLength = 200;

// `ranking` holds the IDs with the highest values. The value of an ID never decreases.
void UpdateRanking(uint32_t id, double value, std::vector<std::pair<double, uint32_t>>& ranking) {
  if (ranking.size() == kMaxRankedCount && value <= ranking.back().first) return;
  std::erase_if(ranking, [id](const auto& entry) { return entry.second == id; });
  const std::pair entry(value, id);
  ranking.insert(std::ranges::upper_bound(ranking, entry, std::greater()), entry);
  if (ranking.size() > kMaxRankedCount) ranking.pop_back();
}

double SumWaits(const proto::NodeProfile& node) {
  return std::accumulate(node.wait_s().begin(), node.wait_s().end(), 0.0);
}

// Cuts `text` between UTF-8 sequences, since a protobuf string must be valid.
std::string TruncateText(const std::string& text) {
  size_t length = std::min(text.size(), kMaxFailureLength);
  while (length > 0 && length < text.size() && (text[length] & 0xC0) == 0x80) --length;
  return text.substr(0, length);
}

proto::ShareSetting ReadShares(const Topology& topology) {
  proto::ShareSetting setting;
  if (topology.node_count() == 0) return setting;
  std::map<double, int> uplink_counts;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    ++uplink_counts[topology.link_share(GetUplinkOut(rack))];
    ++uplink_counts[topology.link_share(GetUplinkIn(rack))];
  }
  const double common_share = std::ranges::max_element(uplink_counts, {}, [](const auto& entry) {
                                return std::pair(entry.second, entry.first);
                              })->first;
  setting.set_link_share(static_cast<float>(common_share));
  setting.set_disk_share(static_cast<float>(topology.link_share(GetDiskLink(0))));
  for (const LinkId link : topology.links()) {
    const double share = topology.link_share(link);
    if (GetLinkKind(link) == LinkKind::kDisk || share == common_share) continue;
    if (!IsUplink(link) &&
        share == topology.link_share(GetUplinkOut(topology.rack_of(GetLinkOwner(link))))) {
      continue;
    }
    if (setting.other_shares().size() == kMaxOtherShareCount) break;
    (*setting.mutable_other_shares())[topology.GetLinkName(link)] = static_cast<float>(share);
  }
  return setting;
}

bool HaveSameShares(const proto::ShareSetting& first, const proto::ShareSetting& second) {
  const auto get_others = [](const proto::ShareSetting& setting) {
    return std::map(setting.other_shares().begin(), setting.other_shares().end());
  };
  return first.link_share() == second.link_share() && first.disk_share() == second.disk_share() &&
         get_others(first) == get_others(second);
}

// Adds `spans`, which begin at `start_s`, and spreads `bytes` over the transfer.
void AddToTimeline(const std::vector<WaitSpan>& spans, double start_s, double bytes,
                   proto::JobProfile& profile) {
  const auto is_transfer = [](const WaitSpan& span) {
    return span.wait >= proto::WAIT_DISK ? span.wait <= proto::WAIT_UNREPORTED
                                         : span.wait == proto::WAIT_SENDING;
  };
  double transfer_s = 0;
  for (const WaitSpan& span : spans) transfer_s += is_transfer(span) ? ToSeconds(span.duration) : 0;
  for (const WaitSpan& span : spans) {
    const double end_s = start_s + ToSeconds(span.duration);
    AddWaitTime(span.wait, start_s, end_s, profile);
    if (is_transfer(span)) {
      AddArchivedBytes(bytes * ToSeconds(span.duration) / transfer_s, start_s, end_s, profile);
    }
    start_s = end_s;
  }
}

NodeId FindStalledEndpoint(const AttemptTimer& timer, const Topology& topology) {
  for (const AttemptTimer::TimedFlow& timed : timer.flows()) {
    if (timed.has_ended()) continue;
    for (const NodeId node : {timed.flow.source, timed.flow.destination}) {
      if (topology.node_state(node).is_stalled) return node;
    }
  }
  return kNoNode;
}

// Returns the wait and node with the longest sum of `spans`, which a stall may have split.
WaitSpan FindLongestWait(const std::vector<WaitSpan>& spans) {
  WaitSpan longest;
  for (const WaitSpan& span : spans) {
    WaitSpan sum{.wait = span.wait, .node = span.node};
    for (const WaitSpan& part : spans) {
      if (part.wait == span.wait && part.node == span.node) sum.duration += part.duration;
    }
    if (sum.duration > longest.duration) longest = sum;
  }
  return longest;
}

double GetSentFraction(const AttemptTimer& timer) {
  double fraction = 1;
  for (const AttemptTimer::TimedFlow& flow : timer.flows()) {
    if (!flow.has_ended()) fraction = std::min(fraction, flow.sent_bytes / flow.cost.wire_bytes);
  }
  return fraction;
}

}  // namespace

JobRecorder::JobRecorder(proto::JobProfile stored, TimePoint started_at, TimePoint now,
                         proto::JobStage gap_stage)
    : profile_(std::move(stored)), started_at_(started_at), stage_started_at_(now) {
  AddStageTime(gap_stage, profile_.recorded_s(), GetJobSeconds(now), profile_);
  for (const proto::NodeProfile& node : profile_.nodes()) {
    nodes_[node.node_id()] = node;
    UpdateRanking(node.node_id(), SumWaits(node), slowest_nodes_);
  }
}

void JobRecorder::SetStage(proto::JobStage stage, TimePoint now) {
  if (stage == stage_) return;
  AddStageTime(stage_, GetJobSeconds(stage_started_at_), GetJobSeconds(now), profile_);
  stage_ = stage;
  stage_started_at_ = now;
}

void JobRecorder::BeginBatch(const BatchEngine& engine, TimePoint now) {
  engine_ = &engine;
  const bool is_first_batch = link_times_.empty();
  ReadTopology(now);
  if (!is_first_batch) return;
  const auto restore = [this](const proto::LinkProfile& link) {
    if (link.name().empty() || link.link_id() >= link_times_.size()) return;
    link_times_[link.link_id()].busy_s = link.busy_s();
    link_times_[link.link_id()].customer_s = link.customer_s();
    link_times_[link.link_id()].share_weighted_s = link.share_weighted_s();
    link_times_[link.link_id()].payload_s = link.payload_s();
    if (!IsUplink(link.link_id()))
      UpdateRanking(link.link_id(), link.busy_s(), busiest_node_links_);
  };
  for (const proto::RackProfile& rack : profile_.racks()) {
    restore(rack.uplink_out());
    restore(rack.uplink_in());
  }
  std::ranges::for_each(profile_.node_links(), restore);
}

void JobRecorder::EndBatch() {
  ExportBatch(profile_);
  attempts_.clear();
  engine_ = nullptr;
}

void JobRecorder::RecordTopologyChange(TimePoint now) {
  // What was sent so far counts at the old caps.
  for (auto& [id, attempt] : attempts_) {
    attempt.timer.AdvanceTime(now);
    ChargeFlows(attempt, false);
  }
  ReadTopology(now);
}

void JobRecorder::RecordNodeStates(TimePoint now) {
  std::vector<NodeId> stalled_nodes;
  for (NodeId node = 0; node < topology().node_count(); ++node) {
    if (topology().node_state(node).is_stalled) stalled_nodes.push_back(node);
  }
  if (stalled_nodes == stalled_nodes_) return;
  stalled_nodes_ = std::move(stalled_nodes);
  for (auto& [id, attempt] : attempts_) UpdateStall(attempt, now);
}

void JobRecorder::UpdateStall(Attempt& attempt, TimePoint now) const {
  NodeId node = kNoNode;
  if (!stalled_nodes_.empty()) {
    node = FindStalledEndpoint(attempt.timer, topology());
    if (std::ranges::all_of(attempt.timer.flows(), &AttemptTimer::TimedFlow::has_ended)) {
      const auto found = std::ranges::find_if(attempt.piece_nodes, [this](NodeId piece_node) {
        return topology().node_state(piece_node).is_stalled;
      });
      if (found != attempt.piece_nodes.end()) node = *found;
    }
  }
  attempt.timer.SetStalledNode(node, now);
}

void JobRecorder::ReadTopology(TimePoint now) {
  link_times_.resize(std::max(link_times_.size(), topology().link_id_limit()));
  for (const LinkId link : topology().links()) {
    link_times_[link].cap = engine_->ledger().GetCap(link);
    link_times_[link].cap_budget = engine_->ledger().GetCapBudget(link);
    link_times_[link].share = topology().link_share(link);
  }
  for (RackId rack = profile_.racks_size(); rack < topology().rack_count(); ++rack) {
    profile_.add_racks()->set_name(topology().rack(rack).name);
  }
  proto::ShareSetting setting = ReadShares(topology());
  auto& settings = *profile_.mutable_shares();
  if (!settings.empty() && HaveSameShares(*settings.rbegin(), setting)) return;
  if (!settings.empty()) setting.set_from_s(static_cast<float>(GetJobSeconds(now)));
  if (settings.size() == kMaxShareSettingCount) settings.erase(settings.begin() + 1);
  settings.Add(std::move(setting));
}

void JobRecorder::RecordAdmission(const Admission& admission, TimePoint now) {
  Attempt attempt{.timer = AttemptTimer(admission.flows, now),
                  .charged_bytes = std::vector<double>(admission.flows.size())};
  for (const auto& input : admission.plan.inputs) attempt.block_bytes += input.length;
  if (topology().total_cap(LinkKind::kDisk) > 0) {
    attempt.disk_loads = ComputeLinkBytes(admission.plan, topology());
    std::erase_if(attempt.disk_loads,
                  [](const LinkBytes& load) { return GetLinkKind(load.link) != LinkKind::kDisk; });
  }
  for (const auto& kept : admission.plan.kept) attempt.piece_nodes.push_back(kept.node);
  for (const auto& step : admission.plan.steps) attempt.piece_nodes.push_back(step.node);
  UpdateStall(attempt, now);
  attempts_.emplace(admission.attempt, std::move(attempt));
}

void JobRecorder::RecordRateChange(const RateChange& change, TimePoint now) {
  const auto entry = attempts_.find(change.transfer);
  if (entry != attempts_.end()) entry->second.timer.ChangeRates(change.rates, now);
}

void JobRecorder::RecordFlowEnd(AttemptId id, size_t flow_index, TimePoint now) {
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  entry->second.timer.EndFlow(flow_index, now);
  UpdateStall(entry->second, now);
}

void JobRecorder::RecordRun(AttemptId id, const PlanResult& result, TimePoint now) {
  const auto entry = attempts_.find(id);
  if (entry != attempts_.end()) entry->second.timer.EndRun(result, now);
}

void JobRecorder::RecordCommit(AttemptId id, TimePoint now) {
  auto entry = attempts_.extract(id);
  if (entry.empty()) return;
  Attempt& attempt = entry.mapped();
  ChargeFlows(attempt, true);
  for (const auto& [link, bytes] : attempt.disk_loads) {
    const double disk_s = ChargeLink(link, static_cast<double>(bytes));
    if (disk_s <= attempt.limiting_s) continue;
    attempt.limiting_s = disk_s;
    attempt.limiting_link = link;
  }
  const std::vector<WaitSpan> spans = attempt.timer.ListSpans(now);
  AddToTimeline(spans, GetJobSeconds(attempt.timer.admitted_at()),
                static_cast<double>(attempt.block_bytes), profile_);
  for (const WaitSpan& span : spans) {
    if (span.node != kNoNode) AddNodeWait(span);
  }
  UpdateRacks(attempt, FindLongestWait(spans), now);
  profile_.set_committed_attempts(profile_.committed_attempts() + 1);
}

void JobRecorder::RecordAbort(AttemptId id, const AttemptFailure& failure, TimePoint now) {
  auto entry = attempts_.extract(id);
  if (entry.empty()) return;
  Attempt& attempt = entry.mapped();
  ChargeFlows(attempt, false);
  const WaitSpan span{proto::WAIT_ABORTED, now - attempt.timer.admitted_at(), failure.failed_node};
  AddToTimeline({span}, GetJobSeconds(attempt.timer.admitted_at()), 0, profile_);
  if (span.node < topology().node_count()) {
    proto::NodeProfile& node = AddNodeWait(span);
    node.set_aborted_attempts(node.aborted_attempts() + 1);
    node.set_last_failure(TruncateText(failure.cause));
  }
  double bytes = 0;
  for (const AttemptTimer::TimedFlow& timed : attempt.timer.flows()) {
    if (topology().rack_of(timed.flow.source) == topology().rack_of(timed.flow.destination))
      continue;
    bytes += static_cast<double>(timed.flow.bytes) * timed.sent_bytes / timed.cost.wire_bytes;
  }
  profile_.set_aborted_uplink_bytes(profile_.aborted_uplink_bytes() + bytes);
  profile_.set_aborted_attempts(profile_.aborted_attempts() + 1);
}

void JobRecorder::RecordDelete(RackId rack, TimePoint now) {
  if (std::cmp_greater_equal(rack, profile_.racks_size())) return;
  profile_.mutable_racks(static_cast<int>(rack))
      ->set_last_delete_s(static_cast<float>(GetJobSeconds(now)));
}

void JobRecorder::ChargeFlows(Attempt& attempt, bool is_committed) {
  for (size_t index = 0; const AttemptTimer::TimedFlow& timed : attempt.timer.flows()) {
    const double sent_bytes = is_committed ? timed.cost.wire_bytes : timed.sent_bytes;
    const double bytes = sent_bytes - std::exchange(attempt.charged_bytes[index++], sent_bytes);
    const double payload_bytes =
        static_cast<double>(timed.flow.bytes) * bytes / timed.cost.wire_bytes;
    topology().VisitPath(timed.flow.source, timed.flow.destination, [&](LinkId link) {
      LinkTime& time = link_times_[link];
      if (time.cap > 0) time.payload_s += payload_bytes / time.cap;
    });
    const FlowGrant grant{
        .source = timed.flow.source, .destination = timed.flow.destination, .cost = timed.cost};
    engine_->ledger().VisitCharges(grant, [&](LinkId link, double ratio, double /*allowance*/) {
      const double link_s = ChargeLink(link, ratio * bytes);
      if (link_s <= attempt.limiting_s) return;
      attempt.limiting_s = link_s;
      attempt.limiting_link = link;
    });
  }
}

double JobRecorder::ChargeLink(LinkId link, double bytes) {
  LinkTime& time = link_times_[link];
  const LinkLedger& ledger = engine_->ledger();
  if (time.cap_budget <= 0 || time.cap_budget == kUnlimitedRate) return 0;
  const double cap_s = bytes / time.cap_budget;
  const double budget = ledger.GetBudget(link);
  const double busy_s = ledger.GetCustomerLoad(link) > 0 && budget > 0
                            ? cap_s * std::max(1.0, ledger.GetCapBudget(link) / budget)
                            : cap_s;
  time.busy_s += busy_s;
  time.customer_s += busy_s - cap_s;
  time.share_weighted_s += busy_s * time.share;
  if (!IsUplink(link)) UpdateRanking(link, time.busy_s, busiest_node_links_);
  return busy_s;
}

proto::NodeProfile& JobRecorder::AddNodeWait(const WaitSpan& span) {
  proto::NodeProfile& node = nodes_[span.node];
  if (node.name().empty()) {
    node.set_node_id(span.node);
    node.set_name(topology().node(span.node).name);
  }
  proto::RackProfile& rack =
      *profile_.mutable_racks(static_cast<int>(topology().rack_of(span.node)));
  AddAtIndex(span.wait, ToSeconds(span.duration), *node.mutable_wait_s());
  AddAtIndex(span.wait, ToSeconds(span.duration), *rack.mutable_wait_s());
  UpdateRanking(span.node, SumWaits(node), slowest_nodes_);
  return node;
}

void JobRecorder::UpdateRacks(const Attempt& attempt, const WaitSpan& longest, TimePoint now) {
  std::string subject;
  if (longest.node != kNoNode) {
    subject = topology().node(longest.node).name;
  } else if (longest.wait <= proto::WAIT_GRANT && attempt.limiting_link != kNoLink) {
    subject = topology().GetLinkName(attempt.limiting_link);
  }
  double uplink_bytes = 0;
  for (const AttemptTimer::TimedFlow& timed : attempt.timer.flows()) {
    const RackId source = topology().rack_of(timed.flow.source);
    const RackId destination = topology().rack_of(timed.flow.destination);
    if (source != destination) uplink_bytes += static_cast<double>(timed.flow.bytes);
    const auto start_s = static_cast<float>(GetJobSeconds(std::min(timed.first_granted_at, now)));
    const auto end_s = static_cast<float>(GetJobSeconds(std::min(timed.ended_at, now)));
    for (const RackId id : {source, destination}) {
      proto::RackProfile& rack = *profile_.mutable_racks(static_cast<int>(id));
      if (rack.first_transfer_s() == 0 || start_s < rack.first_transfer_s()) {
        rack.set_first_transfer_s(start_s);
      }
      rack.set_last_commit_s(static_cast<float>(GetJobSeconds(now)));
      if (end_s <= rack.last_transfer_s()) continue;
      rack.set_last_transfer_s(end_s);
      rack.set_last_wait(longest.wait);
      rack.set_last_wait_s(static_cast<float>(ToSeconds(longest.duration)));
      rack.set_last_wait_subject(subject);
    }
  }
  profile_.set_committed_uplink_bytes(profile_.committed_uplink_bytes() + uplink_bytes);
}

void JobRecorder::ExportBatch(proto::JobProfile& profile) const {
  const auto export_link = [this](LinkId link, proto::LinkProfile& message) {
    const LinkUsage usage = engine_->GetLinkUsage(link);
    message.set_link_id(link);
    message.set_name(topology().GetLinkName(link));
    message.set_share(static_cast<float>(topology().link_share(link)));
    message.set_busy_s(link_times_[link].busy_s);
    message.set_customer_s(link_times_[link].customer_s);
    message.set_share_weighted_s(link_times_[link].share_weighted_s);
    message.set_payload_s(link_times_[link].payload_s);
    const bool has_backlog = !engine_->is_finished() && usage.budget > 0;
    message.set_backlog_s(has_backlog ? static_cast<float>(usage.remaining_bytes / usage.budget)
                                      : 0);
  };
  for (RackId id = 0; id < topology().rack_count(); ++id) {
    proto::RackProfile& rack = *profile.mutable_racks(static_cast<int>(id));
    export_link(GetUplinkOut(id), *rack.mutable_uplink_out());
    export_link(GetUplinkIn(id), *rack.mutable_uplink_in());
  }
  profile.clear_node_links();
  for (const auto& [busy_s, link] : busiest_node_links_)
    export_link(link, *profile.add_node_links());
  profile.clear_nodes();
  for (const auto& [wait_s, node] : slowest_nodes_) *profile.add_nodes() = nodes_.at(node);
  profile.set_backlog_bytes(engine_->GetProgress().remaining_bytes);
}

proto::JobProfile JobRecorder::GetProfile(TimePoint now) const {
  proto::JobProfile profile = profile_;
  AddStageTime(stage_, GetJobSeconds(stage_started_at_), GetJobSeconds(now), profile);
  profile.set_recorded_s(std::max(profile.recorded_s(), GetJobSeconds(now)));
  if (engine_ != nullptr) ExportBatch(profile);
  return profile;
}

proto::JobProfile JobRecorder::GetLiveProfile(TimePoint now) const {
  JobRecorder copy = *this;
  for (auto& [id, attempt] : copy.attempts_) {
    attempt.timer.AdvanceTime(now);
    copy.ChargeFlows(attempt, false);
    std::vector<WaitSpan> spans = attempt.timer.ListSpans(now);
    const NodeId stalled_node = FindStalledEndpoint(attempt.timer, topology());
    for (WaitSpan& span : spans) {
      if (span.wait == proto::WAIT_UNREPORTED && stalled_node != kNoNode) {
        span = {proto::WAIT_LEASE, span.duration, stalled_node};
      }
      if (span.node != kNoNode) copy.AddNodeWait(span);
    }
    AddToTimeline(spans, GetJobSeconds(attempt.timer.admitted_at()),
                  GetSentFraction(attempt.timer) * static_cast<double>(attempt.block_bytes),
                  copy.profile_);
  }
  return copy.GetProfile(now);
}

}  // namespace stripeline
