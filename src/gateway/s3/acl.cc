#include "gateway/s3/acl.h"

#include <absl/algorithm/container.h>

#include <array>
#include <string>

#include "gateway/s3/error.h"
#include "gateway/s3/xml_document.h"
#include "gateway/s3/xml_writer.h"

namespace stripeline::gateway {
namespace {

constexpr absl::string_view kAccountName = "stripeline";
constexpr absl::string_view kEveryoneUri = "http://acs.amazonaws.com/groups/global/AllUsers";

constexpr auto kUnsupportedAcls = std::to_array<absl::string_view>(
    {"authenticated-read", "aws-exec-read", "log-delivery-write", "public-read-write"});

void OpenGrantee(absl::string_view type, XmlWriter& xml) {
  xml.Open("Grant");
  xml.Open("Grantee",
           absl::StrCat(R"(xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=")", type,
                        R"(")"));
}

void CloseGrantee(absl::string_view permission, XmlWriter& xml) {
  xml.Close();
  xml.Add("Permission", permission);
  xml.Close();
}

absl::StatusOr<bool> ReadFlag(const pugi::xml_node& root, const char* name) {
  const std::string text =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(GetChildText(root, name)));
  if (text == "true" || text == "false" || !root.child(name)) return text == "true";
  return MakeS3Error(kMalformedXml, absl::StrCat(name, " must be true or false"));
}

void AddAccountFields(XmlWriter& xml) {
  xml.Add("ID", kAccountName);
  xml.Add("DisplayName", kAccountName);
}

}  // namespace

// With one account, these mean the same.
bool IsPrivateAcl(absl::string_view acl) {
  return acl == "private" || acl == "bucket-owner-full-control" || acl == "bucket-owner-read";
}

absl::Status CheckCannedAcl(absl::string_view acl) {
  if (IsPrivateAcl(acl) || acl == kPublicReadAcl) return absl::OkStatus();
  const bool is_defined = absl::c_linear_search(kUnsupportedAcls, acl);
  return MakeS3Error(is_defined ? kNotImplemented : kInvalidArgument,
                     "the ACL must be private or public-read: " + QuoteForError(acl));
}

void AddAccountElement(absl::string_view name, XmlWriter& xml) {
  xml.Open(name);
  AddAccountFields(xml);
  xml.Close();
}

absl::StatusOr<bool> ParseAclDocument(absl::string_view text) {
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const pugi::xml_node root, ParseRoot(document, text, "AccessControlPolicy"));
  RETURN_IF_ERROR(CheckChildNames(root, {"Owner", "AccessControlList"}));
  const pugi::xml_node grants = root.child("AccessControlList");
  RETURN_IF_ERROR(CheckChildNames(grants, {"Grant"}));
  bool is_public = false;
  for (const pugi::xml_node& grant : grants.children("Grant")) {
    const pugi::xml_node grantee = grant.child("Grantee");
    if (GetChildText(grantee, "ID") == kAccountName) continue;  // It keeps full control.
    if (grantee.child("ID") || grantee.child("EmailAddress")) {
      return MakeS3Error(grantee.child("ID") ? kInvalidArgument : kUnresolvableGrant,
                         absl::StrCat("the only account has the ID ", kAccountName));
    }
    if (GetChildText(grantee, "URI") != kEveryoneUri ||
        GetChildText(grant, "Permission") != "READ") {
      return MakeS3Error(kNotImplemented,
                         "an ACL can grant only READ to AllUsers, apart from the owner's grants");
    }
    is_public = true;
  }
  return is_public;
}

HttpResponse FormatAclDocument(bool is_public) {
  XmlWriter xml("AccessControlPolicy");
  AddAccountElement("Owner", xml);
  xml.Open("AccessControlList");
  if (is_public) {
    OpenGrantee("Group", xml);
    xml.Add("URI", kEveryoneUri);
    CloseGrantee("READ", xml);
  }
  OpenGrantee("CanonicalUser", xml);
  AddAccountFields(xml);
  CloseGrantee("FULL_CONTROL", xml);
  return xml.Finish();
}

absl::StatusOr<proto::PublicAccessBlock> ParseAccessBlockDocument(absl::string_view text) {
  pugi::xml_document document;
  ASSIGN_OR_RETURN(const pugi::xml_node root,
                   ParseRoot(document, text, "PublicAccessBlockConfiguration"));
  RETURN_IF_ERROR(CheckFields(root));
  RETURN_IF_ERROR(CheckChildNames(
      root, {"BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"}));
  ASSIGN_OR_RETURN(const bool blocks_acls, ReadFlag(root, "BlockPublicAcls"));
  ASSIGN_OR_RETURN(const bool ignores_acls, ReadFlag(root, "IgnorePublicAcls"));
  ASSIGN_OR_RETURN(const bool blocks_policy, ReadFlag(root, "BlockPublicPolicy"));
  ASSIGN_OR_RETURN(const bool ignores_policy, ReadFlag(root, "RestrictPublicBuckets"));
  proto::PublicAccessBlock block;
  block.set_block_public_acls(blocks_acls);
  block.set_ignore_public_acls(ignores_acls);
  block.set_block_public_policy(blocks_policy);
  block.set_restrict_public_buckets(ignores_policy);
  return block;
}

HttpResponse FormatAccessBlockDocument(const proto::PublicAccessBlock& block) {
  XmlWriter xml("PublicAccessBlockConfiguration");
  xml.AddBool("BlockPublicAcls", block.block_public_acls());
  xml.AddBool("IgnorePublicAcls", block.ignore_public_acls());
  xml.AddBool("BlockPublicPolicy", block.block_public_policy());
  xml.AddBool("RestrictPublicBuckets", block.restrict_public_buckets());
  return xml.Finish();
}

}  // namespace stripeline::gateway
