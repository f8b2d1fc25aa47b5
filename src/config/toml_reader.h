#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "base/units.h"

namespace stripeline {

inline constexpr uint64_t kMaxTomlFileBytes = 16 * kMiB;

class TomlTable;
struct TomlDocument;  // The parsed file; defined in toml_reader.cc.

// One value of a TOML file. A conversion that fails records an error with the file, line and key
// in the reader and returns a placeholder, so callers read everything and then check
// TomlTable::Finish once.
class TomlValue {
 public:
  std::string AsString() const;
  bool AsBool() const;
  int64_t AsInteger(int64_t minimum, int64_t maximum) const;
  double AsNumber(double minimum, double maximum) const;
  uint64_t AsByteSize() const;  // 4096 or "4KiB"
  double AsRate() const;        // "10Gbit/s", in bytes per second
  double AsShare() const;       // 0.3 or "30%"
  Duration AsDuration() const;  // "6h"
  Duration AsPositiveDuration() const;
  // A string that must be one of `choices`.
  std::string AsChoice(const std::vector<std::string_view>& choices) const;
  std::vector<TomlValue> AsArray() const;
  TomlTable AsTable() const;

  // Records an error at this value.
  void Fail(std::string_view cause) const;

 private:
  friend class TomlTable;
  struct Session;

  TomlValue(std::shared_ptr<Session> session, const void* node, std::string path);

  template <typename Result>
  Result GetOrFail(absl::StatusOr<Result> result) const;

  std::shared_ptr<Session> session_;
  const void* node_;  // A toml::node, or null if the key is absent. Hides a slow header.
  std::string path_;
};

// A table of a TOML file, read strictly: a key that nobody asked for is an error.
//
//   ASSIGN_OR_RETURN(TomlTable root, TomlTable::Load(path));
//   name = root.Get("name").AsString();
//   if (auto value = root.Find("share")) share = value->AsShare();
//   RETURN_IF_ERROR(root.Finish());
class TomlTable {
 public:
  static absl::StatusOr<TomlTable> Load(const std::filesystem::path& path);
  // `source_name` stands for the file in error messages.
  static absl::StatusOr<TomlTable> Parse(std::string_view text, std::string_view source_name);

  // Returns a required key, recording an error if it is absent.
  TomlValue Get(std::string_view key) const;
  std::optional<TomlValue> Find(std::string_view key) const;
  // Return an empty table, or no tables, if `key` is absent.
  TomlTable GetTable(std::string_view key) const;
  std::vector<TomlTable> GetTables(std::string_view key) const;

  // Returns the table `key` with errors and unknown keys of its own, which this reader ignores.
  TomlTable DetachTable(std::string_view key) const;

  // Records an error at this table.
  void Fail(std::string_view cause) const { value_.Fail(cause); }

  // Returns the first unknown key, else the first recorded error, as "FILE:LINE: key: cause".
  absl::Status Finish() const;

 private:
  friend class TomlValue;
  explicit TomlTable(TomlValue value) : value_(std::move(value)) {}

  TomlValue Lookup(std::string_view key) const;

  TomlValue value_;
};

}  // namespace stripeline
