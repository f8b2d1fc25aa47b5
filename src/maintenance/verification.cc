#include "maintenance/verification.h"

#include <utility>

#include "base/units.h"
#include "maintenance/group_lookup.h"
#include "metadata/block_copies.h"
#include "metadata/copy_messages.h"

namespace stripeline {
namespace {

constexpr Duration kMinVerifyTimeout = 30s;
constexpr double kMinDiskRate = 1 * kMiB;
// Damaged chunks are read one at a time.
constexpr double kMinScanRate = 128 * kKiB;
constexpr size_t kReportBytes = 70;

}  // namespace

Task<absl::StatusOr<std::vector<ExpectedCopy>>> LookupExpectedCopies(
    MetaClient& meta, const proto::ListCopiesResponse& page) {
  std::vector<ExpectedCopy> copies;
  proto::LookupBlocksRequest request;
  for (std::string& block_id : ListBlockIds(page)) request.add_block_ids(std::move(block_id));
  if (request.block_ids().empty()) co_return copies;
  CO_ASSIGN_OR_RETURN(const auto found, co_await meta.Call(std::move(request)));
  absl::flat_hash_map<std::string, const proto::BlockRecord*> blocks;
  for (const proto::BlockRecord& block : found.blocks()) blocks[block.block_id()] = &block;
  for (const proto::CopyRecord& entry : page.copies()) {
    const auto block = blocks.find(entry.block_id());
    if (block == blocks.end()) continue;
    const proto::BlockCopy* copy = FindBlockCopy(*block->second, entry.node_id(), entry.copy_id());
    if (copy == nullptr || copy->state() == proto::COPY_DAMAGED) continue;
    copies.push_back(MakeExpectedCopy(*block->second, entry.copy_id()));
  }
  co_return copies;
}

proto::VerifyCopiesRequest MakeVerifyRequest(std::span<const ExpectedCopy> copies) {
  proto::VerifyCopiesRequest request;
  for (const ExpectedCopy& copy : copies) *request.add_copies() = copy.source;
  return request;
}

proto::VerifyCopiesRequest MakeScanRequest(const ExpectedCopy& copy) {
  proto::VerifyCopiesRequest request = MakeVerifyRequest({&copy, 1});
  request.set_list_intact_ranges(true);
  return request;
}

ByteRanges GetIntactRanges(const ExpectedCopy& copy, const proto::VerifyCopiesResponse& response) {
  const proto::VerifyCopiesResponse::Result& result = response.results(0);
  if (result.has_failure()) return DecodeRanges(result.intact_runs()).value_or(ByteRanges());
  ByteRanges ranges;
  if (result.report().fingerprint() == copy.fingerprint) {
    AppendRange(ranges, {.end = copy.source.length()});
  }
  return ranges;
}

Duration GetVerifyTimeout(const proto::VerifyCopiesRequest& request) {
  double bytes = 0;
  for (const auto& copy : request.copies()) bytes += static_cast<double>(copy.length());
  return kMinVerifyTimeout +
         FromSeconds(bytes / (request.list_intact_ranges() ? kMinScanRate : kMinDiskRate));
}

Task<absl::StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(ControlChannel& channel, NodeId node,
                                                               proto::VerifyCopiesRequest request) {
  const ControlOptions options{.expected_response_bytes = kReportBytes * request.copies_size(),
                               .timeout = GetVerifyTimeout(request)};
  return channel.Call<proto::VerifyCopiesResponse>(node, std::move(request), options);
}

absl::StatusOr<std::vector<BadCopy>> FindBadCopies(std::span<const ExpectedCopy> copies,
                                                   const proto::VerifyCopiesResponse& response) {
  if (std::cmp_not_equal(response.results_size(), copies.size())) {
    return absl::InternalError(absl::StrCat("VerifyCopies returned ", response.results_size(),
                                            " results for ", copies.size(), " copies"));
  }
  std::vector<BadCopy> bad_copies;
  for (int index = 0; index < response.results_size(); ++index) {
    const auto& result = response.results(index);
    const ExpectedCopy& expected = copies[index];
    if (result.failure().has_bad_copy_id()) {
      bad_copies.push_back({.source = expected.source, .cause = result.failure().message()});
    } else if (result.has_failure()) {
      return absl::UnavailableError("VerifyCopies: " + result.failure().message());
    } else if (result.report().fingerprint() != expected.fingerprint) {
      bad_copies.push_back({.source = expected.source, .cause = "fingerprint mismatch"});
    }
  }
  return bad_copies;
}

Task<absl::StatusOr<std::vector<proto::AddManifestRequest>>> LookupManifests(
    MetaClient& meta, std::span<const ExpectedCopy> copies) {
  absl::flat_hash_map<std::string, const proto::SourceCopy*> parities;  // By block ID.
  std::vector<std::string> block_ids;
  for (const ExpectedCopy& copy : copies) {
    parities[block_ids.emplace_back(copy.source.block_id())] = &copy.source;
  }
  CO_ASSIGN_OR_RETURN(const auto groups, co_await LookupBlockGroups(meta, std::move(block_ids)));
  std::vector<proto::AddManifestRequest> requests;
  for (const ProtectionGroup& group : groups) {
    for (const proto::BlockRecord& block : group.blocks) {
      if (!group.stripe || !parities.contains(block.block_id())) continue;
      proto::AddManifestRequest& request = requests.emplace_back();
      *request.mutable_copy() = *parities.at(block.block_id());
      *request.mutable_manifest() = MakeParityManifest(group, block);
    }
  }
  co_return requests;
}

Task<absl::StatusOr<std::vector<proto::AddManifestRequest>>> LookupMissingManifests(
    MetaClient& meta, std::span<const ExpectedCopy> copies,
    const proto::VerifyCopiesResponse& response) {
  std::vector<ExpectedCopy> parities;
  for (int index = 0; index < response.results_size(); ++index) {
    if (response.results(index).lacks_manifest()) parities.push_back(copies[index]);
  }
  co_return co_await LookupManifests(meta, parities);
}

Task<absl::Status> RemoveDeletedCopies(MetaClient& meta, NodeId node,
                                       std::vector<BadCopy>& copies) {
  if (copies.empty()) co_return absl::OkStatus();
  proto::LookupBlocksRequest request;
  for (const BadCopy& copy : copies) request.add_block_ids(copy.source.block_id());
  CO_ASSIGN_OR_RETURN(const auto found, co_await meta.Call(std::move(request)));
  std::erase_if(copies, [&](const BadCopy& copy) {
    return std::ranges::none_of(found.blocks(), [&](const proto::BlockRecord& block) {
      return FindBlockCopy(block, node, copy.source.copy_id()) != nullptr;
    });
  });
  co_return absl::OkStatus();
}

Task<absl::Status> ReportBadCopy(MetaClient& meta, NodeId node, std::string copy_id,
                                 std::string cause) {
  proto::ReportBadCopiesRequest request;
  *request.add_copies() = MakeCopyLocation(node, std::move(copy_id));
  request.set_cause(std::move(cause));
  co_return (co_await meta.Call(std::move(request))).status();
}

}  // namespace stripeline
