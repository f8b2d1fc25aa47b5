#pragma once

// Steps shared by the transactions on objects, writes and multipart uploads.

#include <optional>
#include <string>
#include <string_view>

#include "metadata/releases.h"
#include "metadata/transaction.h"

namespace stripeline::metadata {

proto::ObjectChangeResponse MakeChangeResponse(const Transaction& state,
                                               proto::ObjectOutcome outcome);

// As MakeChangeResponse, for a request that stores an object in `bucket`.
proto::ObjectChangeResponse MakePublishResponse(Transaction& state, std::string_view bucket,
                                                proto::ObjectOutcome outcome);

// Returns InvalidArgument unless `key` has 1 to 1,024 bytes.
absl::Status CheckObjectKey(std::string_view key);

// Returns the stored form of the object's record. See metadata/object_codec.h.
std::optional<std::string> FindEncodedObject(const Reader& state, std::string_view bucket,
                                             std::string_view key);
std::optional<proto::ObjectRecord> FindObject(const Reader& state, std::string_view bucket,
                                              std::string_view key);

proto::ObjectOutcome CheckPrecondition(const proto::ObjectPrecondition& precondition,
                                       const std::optional<proto::ObjectRecord>& object);

// Returns OBJECT_OK, OBJECT_NO_SUCH_BUCKET or OBJECT_NO_SUCH_UPLOAD.
proto::ObjectOutcome CheckUploadExists(const Reader& state, std::string_view bucket,
                                       std::string_view key, std::string_view upload_id);

// Adds `object` to the counters of the group and of `bucket`, or with a `sign` of -1 subtracts it.
// Every transaction that stores or deletes an object's record must call it.
void CountObject(Transaction& state, std::string_view bucket, const proto::ObjectRecord& object,
                 int64_t sign);

// Store or delete the record of `object` with its counters and indexes. Its extents stay in use.
void InsertObject(Transaction& state, std::string_view bucket, proto::ObjectRecord object);
void EraseObject(Transaction& state, std::string_view bucket, const proto::ObjectRecord& object);

// Erases `object`. Retains it if `bucket` has a retention, and otherwise appends its extents to
// `released`.
void RemoveObject(Transaction& state, std::string_view bucket, const proto::ObjectRecord& object,
                  proto::RemovalCause cause, Extents& released);

// Removes `old_object`, and inserts `object` as modified now.
void ReplaceObject(Transaction& state, std::string_view bucket,
                   const std::optional<proto::ObjectRecord>& old_object, proto::ObjectRecord object,
                   Extents& released);

}  // namespace stripeline::metadata
