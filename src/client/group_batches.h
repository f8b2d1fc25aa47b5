#pragma once

// Splits a batched request by the groups that own its items, and joins their responses.

#include <algorithm>
#include <climits>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "metadata/method_scope.h"
#include "metadata/methods.h"
#include "packing/block_origin.h"

namespace stripeline {

template <typename Request>
struct BatchPart {
  GroupId group = kRootGroup;
  Request request;
  std::vector<int> indexes;  // Of its items in the whole request's first list.
};

// Returns FailedPrecondition unless the owner of `id` is below `group_count`.
inline absl::StatusOr<GroupId> FindOwnerGroup(std::string_view id, GroupId group_count) {
  const GroupId group = group_count == 1 ? kRootGroup : GetOwnerGroup(id);
  if (group < group_count) return group;
  return absl::FailedPreconditionError(absl::StrCat("id=", EncodeHex(id),
                                                    " belongs to metadata group=", group,
                                                    ", which the configuration lacks"));
}

// Returns the parts in the order of their first items. Each keeps the request's other fields.
template <IdBatchRequest Request>
absl::StatusOr<std::vector<BatchPart<Request>>> SplitBatch(Request request, GroupId group_count) {
  auto lists = std::apply([](auto*... list) { return std::tuple(std::exchange(*list, {})...); },
                          GetIdLists(request));
  std::vector<BatchPart<Request>> parts;
  const auto split_list = [&]<size_t ListIndex>() -> absl::Status {
    for (int index = 0; auto& item : std::get<ListIndex>(lists)) {
      ASSIGN_OR_RETURN(const GroupId group, FindOwnerGroup(GetRoutingId(item), group_count));
      auto part = std::ranges::find(parts, group, &BatchPart<Request>::group);
      if (part == parts.end()) part = parts.insert(part, {.group = group, .request = request});
      *std::get<ListIndex>(GetIdLists(part->request))->Add() = std::move(item);
      if (ListIndex == 0) part->indexes.push_back(index++);
    }
    return absl::OkStatus();
  };
  absl::Status status;
  [&]<size_t... ListIndexes>(std::index_sequence<ListIndexes...>) {
    (status.Update(split_list.template operator()<ListIndexes>()), ...);
  }(std::make_index_sequence<std::tuple_size_v<decltype(lists)>>());
  RETURN_IF_ERROR(status);
  return parts;
}

// The list of a response that follows the order of its request.
inline auto& GetResults(proto::LookupBlocksResponse& response) {
  return *response.mutable_blocks();
}
inline auto& GetResults(proto::LookupStripesResponse& response) {
  return *response.mutable_stripes();
}
inline auto& GetResults(proto::LookupLiveRangesResponse& response) {
  return *response.mutable_blocks();
}
inline auto& GetResults(proto::GetReadRatesResponse& response) {
  return *response.mutable_bytes_per_second();
}
inline auto& GetResults(proto::AttemptResults& response) { return *response.mutable_results(); }

// Returns false if `result` is that of a later item than `id`, which the response has left out.
template <typename Result>
bool IsResultOf(const Result& result, std::string_view id) {
  if constexpr (std::same_as<Result, proto::BlockRecord>) {
    return result.block_id() == id || GetOriginalId(result) == id;
  } else if constexpr (std::same_as<Result, proto::StripeDetail>) {
    return result.stripe().stripe_id() == id;
  } else {
    return true;
  }
}

// Returns the first error of `responses`, which are those of `parts`, or the response to the whole
// request. It ends before the first item that a partial response has not reached.
template <typename Request, typename Response = MetaResponseOf<Request>>
absl::StatusOr<Response> JoinBatch(std::vector<BatchPart<Request>>& parts,
                                   std::vector<absl::StatusOr<Response>> responses) {
  for (const auto& response : responses) RETURN_IF_ERROR(response.status());
  if (responses.size() == 1) return std::move(responses.front());
  Response joined;
  if constexpr (requires { GetResults(joined); }) {
    std::vector<std::pair<int, decltype(&*GetResults(joined).begin())>> results;
    int end_index = INT_MAX;
    for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
      auto& part_results = GetResults(*responses[part_index]);
      auto result = part_results.begin();
      auto index = parts[part_index].indexes.begin();
      for (const auto& item : *std::get<0>(GetIdLists(parts[part_index].request))) {
        if (result == part_results.end()) {
          if constexpr (requires(Request request) { request.allows_partial(); }) {
            end_index = std::min(end_index, *index);
          }
          break;
        }
        if (IsResultOf(*result, GetRoutingId(item))) results.emplace_back(*index, &*result++);
        ++index;
      }
    }
    std::ranges::sort(results);
    for (const auto& [index, result] : results) {
      if (index < end_index) *GetResults(joined).Add() = std::move(*result);
    }
  } else {
    for (const auto& response : responses) joined.MergeFrom(*response);
  }
  return joined;
}

}  // namespace stripeline
