#pragma once

// The documents of ACLs and of a bucket's public access block. With one account, an ACL only says
// whether everyone may read.

#include <absl/strings/string_view.h>

#include "base/status.h"
#include "gateway/s3/xml_writer.h"
#include "proto/public_access.pb.h"

namespace stripeline::gateway {

inline constexpr const char* kAclHeader = "x-amz-acl";
inline constexpr const char* kPublicReadAcl = "public-read";

// Adds the one account that owns everything as the element `name`.
void AddAccountElement(absl::string_view name, XmlWriter& xml);

// Returns an error unless `acl` is public-read or means private.
absl::Status CheckCannedAcl(absl::string_view acl);
bool IsPrivateAcl(absl::string_view acl);

// Returns whether the ACL is public-read, or an error if it is neither that nor private.
absl::StatusOr<bool> ParseAclDocument(absl::string_view text);
HttpResponse FormatAclDocument(bool is_public);

absl::StatusOr<proto::PublicAccessBlock> ParseAccessBlockDocument(absl::string_view text);
HttpResponse FormatAccessBlockDocument(const proto::PublicAccessBlock& block);

}  // namespace stripeline::gateway
