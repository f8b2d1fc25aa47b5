# What the gateway assumes about S3

## Problem

The gateway had been tested with Debian's clients (botocore 1.29) and with ceph/s3-tests, which encodes Ceph's
behavior where it differs from AWS's. Nothing had been compared with S3 itself or with current SDKs.

## Sources

| Source | Used for |
|---|---|
| The S3 service model of botocore 1.43.107, with its documentation strings | Every header, query parameter and body element of the 25 supported operations |
| The responses of AWS recorded in `tests/aws/services/s3/*.snapshot.json` of localstack/localstack (March 2026) | Status codes, error codes and headers |
| aws CLI 2.36.47 and the JavaScript SDK v3, against a local cluster over HTTP and HTTPS | Uploads with trailers, multipart, copies, presigned URLs |
| ceph/s3-tests (October 2026) with botocore 1.43.107 | Regressions; 253 of 734 pass, as listed in docs/s3.md |

## Mismatches, all fixed

Each has a test in `test_s3_api.py`, `conditions_test.cc` or `target_test.cc`.

| The gateway | S3 | Effect |
|---|---|---|
| Refused `x-amz-object-annotation-directive` | Accepts it; the aws CLI sends it | `aws s3 mv` and `cp` of a small object between keys failed |
| Verified `x-amz-checksum-crc32` in a presigned URL | The JavaScript SDK signs the CRC of an empty body into each URL | Every such upload failed with `BadDigest` |
| Took only lower-case `x-amz-*` query parameters as headers | Published URLs carry `X-Amz-Checksum-Mode`, in the Go SDK's spelling | Such a GET got 501 |
| Ignored `If-*` on DeleteObjects, CreateMultipartUpload, UploadPart and bucket writes | Defines none there | A conditional request ran unconditionally; now 501 |
| Took an empty `<ETag>` in DeleteObjects as no condition | It is a condition | The object was deleted; now `PreconditionFailed` |
| Ignored `Tags`, `Bucket` and `Location` in CreateBucket | Obeys them | Silently dropped; now 501 |
| Obeyed a future `If-Modified-Since` | Ignores it | A client with a fast clock kept stale data |
| Ignored `x-amz-checksum-type` on completion | `InvalidRequest` if it differs (the model's text says `BadDigest`) | A requested check was skipped |
| Accepted CRC64NVME with `COMPOSITE` | `InvalidRequest` | |
| `partNumber=1` of a plain object: 200 | 206 with `Content-Range` | |
| `partNumber` past the end: 400 `InvalidPart` | 416 `InvalidPartNumber` | Three Ceph tests expect the old answer |
| Part copy past the end: 416 `InvalidRange` | 400 `InvalidArgument`, or `InvalidRequest` if it starts there | One Ceph test expects the old answer |
| No checksum for a range that covers the object | Returns it | |
| No `ChecksumAlgorithm` or `ChecksumType` in ListParts and ListMultipartUploads | Returns both | |
| Refused an empty `max-parts` or `part-number-marker` | Takes the default | |
| No `x-amz-bucket-region` in HeadBucket, no `Prefix` in ListBuckets; accepted `max-buckets=0` | Returns both; the minimum is 1 | |

Two more follow RFC 9110 and were not checked against AWS: `If-None-Match` compares weakly, and a 304 repeats
`Cache-Control` and `Expires`.

Reports differ on whether AWS verifies a checksum in the query: LocalStack's maintainers found that it does not
(localstack/localstack#12169), SeaweedFS's say that it does. So the gateway drops only the checksum of an empty body,
and verifies any other.

## Assumptions that hold

| Assumption | Checked by |
|---|---|
| Signature Version 4, in headers and in the query; `aws-chunked` with a checksum trailer | Both current SDKs; CRC32, CRC64NVME and SHA256 |
| A malformed, reversed or multiple `Range` is ignored; `bytes=-0` and a start past the end are 416 | Recorded responses |
| Dates compare in whole seconds, and an ETag without quotes matches | Recorded responses |
| `If-Match` on a write to an absent key is `NoSuchKey` | Recorded responses |
| Parts may have gaps but not be out of order; a part's checksum must use the upload's algorithm | Recorded responses |
| Listing order, paging, `encoding-type=url`, multipart ETags, the 5 MiB minimum | ceph/s3-tests only |
| Every other `x-amz-*` header and query parameter of the model is refused with 501, not ignored | A script over the model |

## Differences that stay

| The gateway | S3 | Why |
|---|---|---|
| Stores only the checksum that an upload asks for | Adds CRC64NVME to every object | It would cost each PUT another pass |
| Refuses the MD5, SHA512 and XXHASH checksum algorithms | Accepts them | No client tried uses them by default |
| Evaluates a conditional completion against the object at that moment | 409 if the key changed since the upload began | The result is still linearizable |
| Accepts `If-Match: *` on a PUT | 501 | It has the meaning that RFC 9110 gives it |
| Aborts an upload that is idle for seven days | Only with a lifecycle rule | See [safe defaults](safe-defaults.md) |

## Input files

Re-encodings and retypings of the example topology (26 variants; the same parser reads `stripeline.toml`) and of a
stripe list (40 variants) gave no crash and no silent misread. Each rejection names the file, line and cause.

## Wrong guess

A 501 for every unknown `x-amz-*` header looked safe and final. It is safe, but the list ages: one new default header
in the aws CLI broke copies. Try the current CLI before each release.

## A client that stops reading

Version 0.1.0 cut such a client off after 20 s, and with it some that read steadily at 16 KiB/s: a receiver reopens its window
in large steps, and until then the two look the same. So sent bytes are credited at `min_transfer_rate`, and a client that never
reads stays for 119 s. A smaller credit would cut slow viewers off again, and would protect nothing, because a client can hold
the same connection and buffers by reading 4 KiB/s.
