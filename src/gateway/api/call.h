#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "client/access_keys.h"
#include "gateway/api/bucket_cache.h"
#include "gateway/http/exchange.h"
#include "gateway/s3/error.h"
#include "gateway/s3/signature.h"
#include "gateway/s3/target.h"
#include "gateway/storage/backend.h"
#include "metadata/bucket_settings.h"

namespace stripeline::gateway {

class FormBody;

// An authenticated S3 request in progress.
struct Call {
  HttpExchange& exchange;
  Backend& backend;
  BucketCache& buckets;
  std::string request_id;
  Target target;
  FieldMap headers;  // With those that a presigned URL carries in its query.
  std::shared_ptr<const proto::AccessKeyRecord> key;
  std::optional<SignatureChain> signatures;
  BucketCache::Pointer bucket;     // The target's, after LoadBucket. It gives the CORS headers.
  std::shared_ptr<FormBody> form;  // Only of a PostObject.
  std::string expiration;          // The x-amz-expiration of a successful response.
  bool is_anonymous = false;       // See gateway/api/public_access.h.
  bool is_metered = false;         // It counts in the usage of the target's bucket.
  int status_code = 0;             // Of the response, once it is sent.

  Task<absl::Status> Send(HttpResponse response);

  HttpResponse MakeErrorResponse(const S3Error& error) const;

  // Returns the S3 error for any outcome but OBJECT_OK.
  absl::Status CheckOutcome(proto::ObjectOutcome outcome) const;

  // Sends `request` to `meta` and turns an unsuccessful outcome into its S3 error.
  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> CallMeta(Request request) {
    CO_ASSIGN_OR_RETURN(auto response, co_await backend.meta().Call(std::move(request)));
    CO_RETURN_IF_ERROR(CheckOutcome(response.outcome()));
    co_return response;
  }

  // Returns a request that names the target's bucket and, if it has such fields, its key and the
  // access key of this call.
  template <typename Request>
  Request MakeRequest() const {
    Request request;
    request.set_bucket(target.bucket);
    if constexpr (requires { request.key(); }) request.set_key(target.key);
    if constexpr (requires { request.signer_access_key(); }) {
      request.set_signer_access_key(key->access_key());
    }
    return request;
  }

  // Returns AccessDenied unless `key` permits the bucket `name`.
  absl::Status CheckBucketAccess(const std::string& name) const;

  // Returns AccessDenied unless `key` has all of `required`.
  absl::Status CheckPermissions(Permissions required) const;

  // Returns NotImplemented during a rolling upgrade.
  absl::Status CheckClusterIsUpgraded() const;

  // These set `bucket` or return NoSuchBucket. The first takes a cached record, which is at most
  // BucketCache::kMaxAge old, and the second waits for a poll.
  Task<absl::Status> LoadBucket();
  Task<absl::Status> RefreshBucket();
  // Returns once this gateway uses a change of the target's bucket and, if that withdraws public
  // access, once every other does.
  Task<void> WaitForCaches(proto::BucketRecord before, proto::BucketRecord after);

  // Reads the target's bucket from the root, or returns NoSuchBucket.
  Task<absl::StatusOr<proto::BucketRecord>> ReadBucketRecord();

  // These change a setting of the target's bucket. See metadata/bucket_settings.h.
  template <typename Setting>
  Task<absl::Status> StoreSetting(const Setting& setting) {
    return ChangeSetting(metadata::MakeSettingRequest(target.bucket, setting));
  }
  template <typename Setting>
  Task<absl::Status> RemoveSetting() {
    return ChangeSetting(metadata::MakeRemovalRequest<Setting>(target.bucket));
  }
  Task<absl::Status> ChangeSetting(proto::PutBucketSettingRequest request);

  // Returns Cancelled if the client has closed or half-closed its connection.
  absl::Status CheckClientIsConnected() const;

  // Logs the deletion of `object_key` or, if that is empty, of the target's bucket. It precedes the
  // request, since the gateway may not survive until the response.
  void LogDeletion(absl::string_view object_key) const;
  // Logs that the last `count` logged deletions were refused or, after a timeout, are in doubt.
  void LogFailedDeletions(int count, const absl::Status& cause) const;

  // Returns the query parameter `name`, lowered to `maximum`, or `maximum` if it is absent or
  // empty.
  absl::StatusOr<uint32_t> GetLimitParameter(absl::string_view name, uint32_t maximum) const;

  // Returns the partNumber parameter, or 0 if it is absent.
  absl::StatusOr<uint32_t> GetPartNumber() const;

  // Returns the uploadId parameter in binary.
  absl::StatusOr<std::string> GetUploadId() const;
};

// Implements one S3 operation. It sends the response itself, or returns the error to send.
using Handler = Task<absl::Status> (*)(Call&);

}  // namespace stripeline::gateway
