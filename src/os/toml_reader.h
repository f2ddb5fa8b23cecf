#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace cw::io {

// Reads one table of a TOML file strictly. Getters give nothing for a key that is absent or wrong, and the
// file remembers the first fault, so read every key and then call finish() once.
class TomlReader {
 public:
  static Result<TomlReader> open(const std::filesystem::path& path);
  static Result<TomlReader> parse(std::string_view text, const std::string& file_name);

  std::optional<std::string> text(std::string_view key);
  std::optional<bool> flag(std::string_view key);
  std::optional<int64_t> integer(std::string_view key, int64_t least, int64_t most);
  std::optional<double> number(std::string_view key, double least, double most);
  std::optional<Nanos> duration(std::string_view key);  // Such as "3ms".
  std::vector<std::string> texts(std::string_view key);
  std::optional<TomlReader> table(std::string_view key);
  std::vector<TomlReader> tables(std::string_view key);  // [[key]]

  // As text(), but absence is a fault.
  std::string required_text(std::string_view key);

  // Records a fault at the line of `key`, or of this table if it has no such key.
  void reject(std::string_view key, std::string_view why);

  // "file:line: why", for the line of this table. It records nothing.
  Error error(std::string_view why) const;

  // For the whole file: a key that no getter asked for, or else the first fault, as "file:line: cause".
  Status finish() const;

 private:
  struct File;
  struct Table;

  TomlReader(std::shared_ptr<File> file, Table* table) : file_(std::move(file)), table_(table) {}

  std::shared_ptr<File> file_;
  Table* table_;
};

}  // namespace cw::io
