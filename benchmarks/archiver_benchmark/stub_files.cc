#include "benchmarks/archiver_benchmark/stub_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/random/random.h>

#include <algorithm>
#include <utility>

#include "metadata/copy_digest.h"
#include "proto/node.pb.h"

namespace stripeline::benchmarks {
namespace {

constexpr uint32_t kCopiesPerPage = 1000;

// The block of each orphan, by copy ID.
using Orphans = std::shared_ptr<absl::flat_hash_map<std::string, std::string>>;

Task<absl::StatusOr<CopyDigests>> FetchDigests(MetaClient& meta, NodeId node) {
  proto::GetCopyDigestsRequest request;
  request.set_node_id(node);
  CO_ASSIGN_OR_RETURN(auto response, co_await meta.Call(request));
  co_return std::move(*response.mutable_digests());
}

Task<absl::StatusOr<proto::GetFileDigestsResponse>> GetFileDigests(MetaClient& meta, NodeId node,
                                                                   bool has_orphans) {
  proto::GetFileDigestsResponse response;
  if (has_orphans) co_return response;
  CO_ASSIGN_OR_RETURN(*response.mutable_digests(), co_await FetchDigests(meta, node));
  co_return response;
}

Task<absl::StatusOr<proto::ListPiecesResponse>> ListPieces(MetaClient& meta, NodeId node,
                                                           double orphan_fraction, Orphans orphans,
                                                           proto::ListPiecesRequest request) {
  proto::ListNodeCopiesRequest listing;
  listing.set_node_id(node);
  listing.set_page_token(request.start_after_copy_id());
  listing.set_end_token(request.end_token());
  proto::ListPiecesResponse response;
  CO_RETURN_IF_ERROR(co_await meta.VisitPages(listing, [&](const proto::ListCopiesResponse& page) {
    for (const proto::CopyRecord& copy : page.copies()) {
      const CopyId id = *CopyId::FromBytes(copy.copy_id());
      if (static_cast<double>(id.low()) * 0x1p-64 < orphan_fraction) {
        response.add_copy_ids(CopyId(id.high(), 0).ToBytes());
        (*orphans)[*response.copy_ids().rbegin()] = copy.block_id();
      }
      response.add_copy_ids(copy.copy_id());
    }
  }));
  co_return response;
}

Task<absl::StatusOr<proto::AdoptFilesResponse>> AdoptFiles(MetaClient& meta, NodeId node,
                                                           uint64_t incarnation, Orphans orphans,
                                                           proto::AdoptFilesRequest request) {
  proto::OfferFilesRequest offer;
  offer.set_node_id(node);
  offer.set_incarnation(incarnation);
  proto::AdoptFilesResponse response;
  for (const std::string& copy_id : request.copy_ids()) {
    proto::AdoptFilesResponse::File& file = *response.add_files();
    file.set_copy_id(copy_id);
    file.set_block_id(orphans->at(copy_id));
    proto::VerifiedCopy& offered = *offer.add_files();
    offered.set_copy_id(copy_id);
    offered.set_block_id(file.block_id());
  }
  CO_RETURN_IF_ERROR((co_await meta.Call(std::move(offer))).status());
  co_return response;
}

}  // namespace

void RegisterFileMethods(RpcServer& server, MetaClient& meta, NodeId node, uint64_t incarnation,
                         double orphan_fraction) {
  server.Register<proto::GetFileDigestsRequest>(
      [=, &meta](proto::GetFileDigestsRequest /*request*/) {
        return GetFileDigests(meta, node, orphan_fraction > 0);
      });
  const auto orphans = std::make_shared<Orphans::element_type>();
  server.Register<proto::ListPiecesRequest>(
      std::bind_front(ListPieces, std::ref(meta), node, orphan_fraction, orphans));
  server.Register<proto::AdoptFilesRequest>(
      std::bind_front(AdoptFiles, std::ref(meta), node, incarnation, orphans));
}

Task<absl::Status> ReadDifferingCopies(MetaClient& meta, NodeId node, int differing_count) {
  CO_ASSIGN_OR_RETURN(const CopyDigests digests, co_await FetchDigests(meta, node));
  CopyPrefixSet prefixes = FindDifferingPrefixes(digests, digests, /*compares_lengths=*/true);
  while (std::cmp_less(prefixes.count(), differing_count)) {
    prefixes.set(absl::Uniform<size_t>(absl::BitGen(), 0, kCopyPrefixCount));
  }
  for (const CopyIdRange& range : ListPrefixRanges(prefixes, kCopyPrefixCount)) {
    proto::ListNodeCopiesRequest listing;
    listing.set_node_id(node);
    listing.set_limit(kCopiesPerPage);
    listing.set_page_token(range.page_token);
    listing.set_end_token(range.end_token);
    CO_RETURN_IF_ERROR(co_await meta.VisitPages(listing, [](const auto& /*page*/) {}));
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline::benchmarks
