#pragma once

// The S3 operations, each a Handler. router.cc maps requests to them.

#include "gateway/api/call.h"

namespace stripeline::gateway {

// buckets.cc
Task<absl::Status> ListBuckets(Call& call);
Task<absl::Status> CreateBucket(Call& call);
Task<absl::Status> HeadBucket(Call& call);
Task<absl::Status> DeleteBucket(Call& call);

// fixed_settings.cc: settings that cannot be changed, but that clients read before they copy.
Task<absl::Status> GetBucketLocation(Call& call);
Task<absl::Status> GetBucketVersioning(Call& call);
Task<absl::Status> GetObjectTagging(Call& call);

// acls.cc
Task<absl::Status> GetBucketAcl(Call& call);
Task<absl::Status> PutBucketAcl(Call& call);
Task<absl::Status> GetObjectAcl(Call& call);
Task<absl::Status> PutObjectAcl(Call& call);

// bucket_access.cc
Task<absl::Status> GetBucketPolicy(Call& call);
Task<absl::Status> PutBucketPolicy(Call& call);
Task<absl::Status> DeleteBucketPolicy(Call& call);
Task<absl::Status> GetBucketPolicyStatus(Call& call);
Task<absl::Status> GetPublicAccessBlock(Call& call);
Task<absl::Status> PutPublicAccessBlock(Call& call);
Task<absl::Status> DeletePublicAccessBlock(Call& call);
Task<absl::Status> GetBucketCors(Call& call);
Task<absl::Status> PutBucketCors(Call& call);
Task<absl::Status> DeleteBucketCors(Call& call);
Task<absl::Status> GetBucketLifecycle(Call& call);
Task<absl::Status> PutBucketLifecycle(Call& call);
Task<absl::Status> DeleteBucketLifecycle(Call& call);
Task<absl::Status> AnswerPreflight(Call& call);

// form_uploads.cc
Task<absl::Status> PostObject(Call& call);

// listings.cc
Task<absl::Status> ListObjects(Call& call);
Task<absl::Status> ListObjectsV2(Call& call);
Task<absl::Status> ListObjectVersions(Call& call);
Task<absl::Status> ListMultipartUploads(Call& call);

// downloads.cc: both GET and HEAD.
Task<absl::Status> GetObject(Call& call);

// uploads.cc
Task<absl::Status> PutObject(Call& call);
Task<absl::Status> CopyObject(Call& call);
Task<absl::Status> UploadPart(Call& call);
Task<absl::Status> UploadPartCopy(Call& call);

// multipart.cc
Task<absl::Status> CreateMultipartUpload(Call& call);
Task<absl::Status> CompleteMultipartUpload(Call& call);
Task<absl::Status> AbortMultipartUpload(Call& call);
Task<absl::Status> ListParts(Call& call);

// deletions.cc
Task<absl::Status> DeleteObject(Call& call);
Task<absl::Status> DeleteObjects(Call& call);

}  // namespace stripeline::gateway
