#include "config/toml_reader.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_join.h>
#include <toml++/toml.h>

#include <algorithm>

#include "base/units.h"
#include "config/files.h"

namespace stripeline {

struct TomlDocument {
  std::string source_name;
  toml::table root;
};

// The progress of reading one table and everything below it.
struct TomlValue::Session {
  std::shared_ptr<const TomlDocument> document;
  absl::flat_hash_set<const toml::node*> requested;
  absl::flat_hash_set<const toml::node*> opened;  // Tables and arrays whose contents were read.
  absl::Status error;
};

namespace {

// Returns the node as a `Value` container or wrapper, or null if it is absent or of another type.
template <typename Value>
auto CastNode(const void* node) {
  return node == nullptr ? nullptr : static_cast<const toml::node*>(node)->as<Value>();
}

std::optional<double> GetNumber(const void* node) {
  if (const auto* integer = CastNode<int64_t>(node)) return static_cast<double>(integer->get());
  if (const auto* real = CastNode<double>(node)) return real->get();
  return std::nullopt;
}

// Returns a string as it is and a number as text, for the unit parsers.
std::string GetQuantityText(const void* node) {
  if (const auto* text = CastNode<std::string>(node)) return text->get();
  const std::optional<double> number = GetNumber(node);
  return number ? absl::StrFormat("%.15g", *number) : "";
}

std::string JoinPath(const std::string& parent, std::string_view key) {
  return parent.empty() ? std::string(key) : absl::StrCat(parent, ".", ToAbsl(key));
}

absl::Status MakeError(const TomlDocument& document, const void* node, const std::string& path,
                       std::string_view cause) {
  const uint32_t line =
      node == nullptr ? 0 : static_cast<const toml::node*>(node)->source().begin.line;
  return absl::InvalidArgumentError(absl::StrCat(document.source_name,
                                                 line == 0 ? "" : absl::StrCat(":", line), ": ",
                                                 path, path.empty() ? "" : ": ", ToAbsl(cause)));
}

}  // namespace

TomlValue::TomlValue(std::shared_ptr<Session> session, const void* node, std::string path)
    : session_(std::move(session)), node_(node), path_(std::move(path)) {}

void TomlValue::Fail(std::string_view cause) const {
  session_->error.Update(MakeError(*session_->document, node_, path_, cause));
}

template <typename Result>
Result TomlValue::GetOrFail(absl::StatusOr<Result> result) const {
  if (!result.ok()) Fail(ToStd(result.status().message()));
  return result.value_or(Result{});
}

std::string TomlValue::AsString() const {
  if (const auto* text = CastNode<std::string>(node_)) return text->get();
  Fail("expected a string in quotes");
  return "";
}

bool TomlValue::AsBool() const {
  if (const auto* flag = CastNode<bool>(node_)) return flag->get();
  Fail("expected true or false");
  return false;
}

int64_t TomlValue::AsInteger(int64_t minimum, int64_t maximum) const {
  const auto* integer = CastNode<int64_t>(node_);
  if (integer != nullptr && integer->get() >= minimum && integer->get() <= maximum) {
    return integer->get();
  }
  Fail(absl::StrCat("expected an integer from ", minimum, " to ", maximum));
  return minimum;
}

double TomlValue::AsNumber(double minimum, double maximum) const {
  const std::optional<double> number = GetNumber(node_);
  if (number && *number >= minimum && *number <= maximum) return *number;
  Fail(absl::StrCat("expected a number from ", minimum, " to ", maximum));
  return minimum;
}

uint64_t TomlValue::AsByteSize() const { return GetOrFail(ParseByteSize(GetQuantityText(node_))); }
double TomlValue::AsRate() const { return GetOrFail(ParseRate(GetQuantityText(node_))); }
double TomlValue::AsShare() const { return GetOrFail(ParseShare(GetQuantityText(node_))); }
Duration TomlValue::AsDuration() const { return GetOrFail(ParseDuration(GetQuantityText(node_))); }

Duration TomlValue::AsPositiveDuration() const {
  const Duration duration = AsDuration();
  if (duration <= Duration::zero()) Fail("expected a duration above zero");
  return duration;
}

std::string TomlValue::AsChoice(const std::vector<std::string_view>& choices) const {
  std::string text = AsString();
  if (std::ranges::find(choices, text) != choices.end()) return text;
  Fail(absl::StrFormat("unknown value \"%s\": expected one of %s", text,
                       absl::StrJoin(choices, ", ", absl::StreamFormatter())));
  return std::string(choices.front());
}

std::vector<TomlValue> TomlValue::AsArray() const {
  std::vector<TomlValue> elements;
  const toml::array* array = CastNode<toml::array>(node_);
  if (array == nullptr) {
    Fail("expected an array, or tables written as [[name]]");
    return elements;
  }
  session_->opened.insert(array);
  for (const toml::node& element : *array) elements.push_back(TomlValue(session_, &element, path_));
  return elements;
}

TomlTable TomlValue::AsTable() const {
  if (const toml::table* table = CastNode<toml::table>(node_)) {
    session_->opened.insert(table);
  } else if (node_ != nullptr) {
    Fail("expected a table");
  }
  return TomlTable(*this);
}

absl::StatusOr<TomlTable> TomlTable::Load(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxTomlFileBytes));
  return Parse(text, path.string());
}

absl::StatusOr<TomlTable> TomlTable::Parse(std::string_view text, std::string_view source_name) {
  auto document = std::make_shared<TomlDocument>();
  document->source_name = source_name;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s:%d: %s", source_name, error.source().begin.line, error.description()));
  }
  auto session = std::make_shared<TomlValue::Session>();
  session->document = document;
  return TomlValue(std::move(session), &document->root, "").AsTable();
}

TomlValue TomlTable::Lookup(std::string_view key) const {
  const toml::table* table = CastNode<toml::table>(value_.node_);
  const toml::node* node = table == nullptr ? nullptr : table->get(key);
  value_.session_->requested.insert(node);
  return {value_.session_, node, JoinPath(value_.path_, key)};
}

TomlValue TomlTable::Get(std::string_view key) const {
  TomlValue value = Lookup(key);
  if (value.node_ == nullptr) Fail(absl::StrFormat("missing key \"%s\"", key));
  return value;
}

std::optional<TomlValue> TomlTable::Find(std::string_view key) const {
  TomlValue value = Lookup(key);
  return value.node_ == nullptr ? std::nullopt : std::optional(std::move(value));
}

TomlTable TomlTable::GetTable(std::string_view key) const { return Lookup(key).AsTable(); }

std::vector<TomlTable> TomlTable::GetTables(std::string_view key) const {
  std::vector<TomlTable> tables;
  if (const auto array = Find(key)) {
    for (const TomlValue& element : array->AsArray()) tables.push_back(element.AsTable());
  }
  return tables;
}

TomlTable TomlTable::DetachTable(std::string_view key) const {
  TomlValue value = Lookup(key);
  value.session_ = std::make_shared<TomlValue::Session>();
  value.session_->document = value_.session_->document;
  return value.AsTable();
}

absl::Status TomlTable::Finish() const {
  const TomlValue::Session& session = *value_.session_;
  std::vector<std::pair<const toml::node*, std::string>> pending = {
      {static_cast<const toml::node*>(value_.node_), value_.path_}};
  for (size_t index = 0; index < pending.size(); ++index) {
    const auto [node, path] = pending[index];
    if (!session.opened.contains(node)) continue;
    if (const toml::array* array = node->as_array()) {
      for (const toml::node& element : *array) pending.emplace_back(&element, path);
      continue;
    }
    for (const auto& [key, child] : *node->as_table()) {
      if (!session.requested.contains(&child)) {
        return MakeError(*session.document, &child, JoinPath(path, key.str()), "unknown key");
      }
      pending.emplace_back(&child, JoinPath(path, key.str()));
    }
  }
  return session.error;
}

}  // namespace stripeline
