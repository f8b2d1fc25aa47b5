#pragma once

#include <absl/strings/str_cat.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "gateway/http/message.h"

namespace stripeline::gateway {

// Writes a response document in order. Element names must outlive the writer.
class XmlWriter {
 public:
  explicit XmlWriter(absl::string_view root_name);

  void Open(absl::string_view name, absl::string_view attributes = "");
  void Close();
  // Adds an element with the escaped `text`.
  void Add(absl::string_view name, const absl::AlphaNum& text);
  void AddBool(absl::string_view name, bool value) { Add(name, value ? "true" : "false"); }

  // Closes all open elements.
  HttpResponse Finish(int status_code = 200);

 private:
  std::string text_;
  std::vector<absl::string_view> open_names_;
};

// Accepts an empty body, or one that only names a region: a cluster serves every region.
absl::Status ValidateCreateBucketDocument(absl::string_view text);

struct ObjectToDelete {
  std::string key;
  std::string version_id;
  std::optional<std::string> etag;  // A precondition.
};

struct DeleteDocument {
  std::vector<ObjectToDelete> objects;
  bool is_quiet = false;
};

absl::StatusOr<DeleteDocument> ParseDeleteDocument(absl::string_view text);

struct CompletedPart {
  uint32_t part_number = 0;
  std::string etag;    // Without quotes.
  FieldMap checksums;  // By header name.
};

// Parses the body of CompleteMultipartUpload. The result is non-empty and strictly ascending.
absl::StatusOr<std::vector<CompletedPart>> ParseCompleteDocument(absl::string_view text);

}  // namespace stripeline::gateway
