#pragma once

// What the parsers of XML request bodies share. Their errors are MalformedXML.

#include <absl/strings/string_view.h>

#include <initializer_list>
#include <pugixml.hpp>
#include <string>

#include "base/status.h"

namespace stripeline::gateway {

// Loads `text` into `document`, and returns its element `root_name`.
absl::StatusOr<pugi::xml_node> ParseRoot(pugi::xml_document& document, absl::string_view text,
                                         const char* root_name);

// Refuses a field of `element` that is repeated or contains elements: it would be read only in
// part.
absl::Status CheckFields(const pugi::xml_node& element);

// Refuses a child element that is not one of `names`.
absl::Status CheckChildNames(const pugi::xml_node& element,
                             std::initializer_list<absl::string_view> names);

std::string GetText(const pugi::xml_node& element);
// Returns an empty string if `parent` has no child `name`.
std::string GetChildText(const pugi::xml_node& parent, const char* name);

}  // namespace stripeline::gateway
