#include "gateway/storage/upload_expiry.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/meta_listings.h"
#include "gateway/s3/limits.h"
#include "net/async.h"

namespace stripeline::gateway {
namespace {

// Also the delay of the first scan, in which clients can resume after a long outage.
constexpr Duration kMaxScanInterval = 1h;
constexpr size_t kScansPerInterval = 3;

template <typename Request>
Request MakeUploadRequest(const std::string& bucket, const proto::UploadRecord& upload) {
  Request request;
  request.set_bucket(bucket);
  request.set_key(upload.key());
  request.set_upload_id(upload.upload_id());
  return request;
}

Task<absl::Status> AbortIfIdle(MetaGroups& meta, const std::string& bucket,
                               const proto::UploadRecord& upload, int64_t cutoff_unix_ms) {
  if (upload.created_at_unix_ms() >= cutoff_unix_ms) co_return absl::OkStatus();
  auto list = MakeUploadRequest<proto::ListPartsRequest>(bucket, upload);
  list.set_max_parts(kMaxPartCount);
  CO_ASSIGN_OR_RETURN(const auto listed, co_await meta.Call(std::move(list)));
  if (GetLastActivityUnixMs(listed) >= cutoff_unix_ms) co_return absl::OkStatus();
  auto abort = MakeUploadRequest<proto::AbortUploadRequest>(bucket, upload);
  abort.set_if_idle_since_unix_ms(cutoff_unix_ms);  // A part may have arrived since the listing.
  CO_ASSIGN_OR_RETURN(const auto aborted, co_await meta.Call(std::move(abort)));
  if (aborted.outcome() == proto::OBJECT_OK) {
    spdlog::info("aborted an expired upload: bucket={} key={:?} part_count={}", bucket,
                 upload.key(), listed.parts_size());
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ExpireUploadsOfBucket(MetaGroups& meta, GroupId group, const std::string& bucket,
                                         int64_t cutoff_unix_ms) {
  proto::ListUploadsRequest request;
  request.set_bucket(bucket);
  request.set_max_uploads(kMaxListEntryCount);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await meta.group(group).Call(request));
    for (const proto::UploadRecord& upload : page.uploads()) {
      CO_RETURN_IF_ERROR(co_await AbortIfIdle(meta, bucket, upload, cutoff_unix_ms));
    }
    if (!page.truncated()) co_return absl::OkStatus();
    request.set_after_key(page.next_after_key());
    request.set_after_upload_id(page.next_after_upload_id());
  }
}

Task<absl::Status> ExpireUploads(MetaGroups& meta, GroupId group, int64_t cutoff_unix_ms) {
  CO_ASSIGN_OR_RETURN(const auto listed, co_await FetchBuckets(meta.root()));
  for (const proto::BucketRecord& bucket : listed.buckets()) {
    CO_RETURN_IF_ERROR(co_await ExpireUploadsOfBucket(meta, group, bucket.name(), cutoff_unix_ms));
  }
  co_return absl::OkStatus();
}

}  // namespace

int64_t GetLastActivityUnixMs(const proto::ListPartsResponse& upload) {
  int64_t unix_ms = upload.upload().created_at_unix_ms();
  for (const proto::PartRecord& part : upload.parts()) {
    unix_ms = std::max(unix_ms, part.modified_at_unix_ms());
  }
  return unix_ms;
}

Task<void> ExpireUploadsForever(MetaGroups& meta, Duration expiry, size_t gateway_count) {
  while (true) {
    co_await Sleep(std::min(expiry, kMaxScanInterval));
    if (absl::Uniform<size_t>(absl::BitGen(), 0, gateway_count) >= kScansPerInterval) continue;
    for (GroupId group = 0; group < meta.group_count(); ++group) {
      const absl::Status status =
          co_await ExpireUploads(meta, group, GetUnixMilliseconds() - ToMilliseconds(expiry));
      if (status.ok()) continue;
      spdlog::warn("cannot expire uploads: group={}: {}", group, ToStd(status.message()));
    }
  }
}

}  // namespace stripeline::gateway
