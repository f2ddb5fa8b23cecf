#include "os/toml_reader.h"

#include <toml++/toml.h>

#include <algorithm>
#include <deque>
#include <set>

#include "base/text.h"
#include "os/files.h"

namespace cw::io {

namespace {

constexpr size_t kMostKeyParts = 16;

// Where the string that begins at `start` ends.
size_t end_of_string(std::string_view text, size_t start) {
  const char quote = text[start];
  const std::string three(3, quote);
  const std::string_view closing =
      std::string_view(three).substr(0, text.substr(start).starts_with(three) ? 3 : 1);
  size_t at = start + closing.size();
  while (at < text.size() && !text.substr(at).starts_with(closing))
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  return closing.size() == 1 ? at : std::min(text.find_first_not_of(quote, at), text.size()) - 1;
}

// toml++ recurses once for each part of a dotted key, with no limit. Returns where a key has too many.
std::optional<size_t> find_deep_key(std::string_view text) {
  size_t parts = 1;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '"' || text[at] == '\'') {
      at = end_of_string(text, at);
    } else if (text[at] == '#') {
      at = std::min(text.find('\n', at), text.size()) - 1;
    } else if (text[at] == '=' || text[at] == ',' || text[at] == '\n') {
      parts = 1;
    } else if (text[at] == '.' && ++parts > kMostKeyParts) {
      return at;
    }
  }
  return std::nullopt;
}

}  // namespace

struct TomlReader::Table {
  const toml::table* values = nullptr;
  std::set<std::string, std::less<>> asked;

  const toml::node* ask(std::string_view key) {
    asked.emplace(key);
    return values->get(key);
  }
};

struct TomlReader::File {
  std::string name;
  toml::table root;
  std::deque<Table> tables;
  std::optional<Error> fault;

  Table* enter(const toml::table& values) { return &tables.emplace_back(Table{&values}); }

  Error error_at(const toml::source_region& place, std::string_view cause) const {
    return fail(Code::kInvalid, "{}:{}: {}", name, place.begin.line, cause);
  }
};

Result<TomlReader> TomlReader::open(const std::filesystem::path& path) {
  const auto text = read_file(path);
  return text ? parse(*text, path.string()) : text.error();
}

Result<TomlReader> TomlReader::parse(std::string_view text, const std::string& file_name) {
  auto file = std::make_shared<File>(File{file_name});
  if (text.find('\0') != std::string_view::npos) {
    return fail(Code::kInvalid, "{} is not UTF-8 text, as TOML must be; save it as UTF-8", file_name);
  }
  if (const std::optional<size_t> at = find_deep_key(text)) {
    return fail(Code::kInvalid, "{}:{}: a key may have {} parts at most", file_name,
                1 + std::ranges::count(text.substr(0, *at), '\n'), kMostKeyParts);
  }
  try {
    file->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return file->error_at(error.source(), error.description());
  }
  Table* root = file->enter(file->root);
  return TomlReader(std::move(file), root);
}

void TomlReader::reject(std::string_view key, std::string_view why) {
  if (file_->fault) return;
  const toml::node* value = table_->values->get(key);
  file_->fault = file_->error_at(value ? value->source() : table_->values->source(),
                                 key.empty() ? std::string(why) : fmt::format("{}: {}", key, why));
}

std::optional<std::string> TomlReader::text(std::string_view key) {
  const toml::node* value = table_->ask(key);
  if (value && !value->is_string()) reject(key, "expected text in quotes");
  return value ? value->value_exact<std::string>() : std::nullopt;
}

std::string TomlReader::required_text(std::string_view key) {
  if (!table_->ask(key)) reject(key, "is missing");
  return text(key).value_or("");
}

std::optional<bool> TomlReader::flag(std::string_view key) {
  const toml::node* value = table_->ask(key);
  if (value && !value->is_boolean()) reject(key, "expected true or false");
  return value ? value->value_exact<bool>() : std::nullopt;
}

std::optional<int64_t> TomlReader::integer(std::string_view key, int64_t least, int64_t most) {
  const toml::node* value = table_->ask(key);
  if (!value) return std::nullopt;
  const std::optional<int64_t> given = value->value_exact<int64_t>();
  if (given && *given >= least && *given <= most) return given;
  reject(key, fmt::format("expected a whole number from {} to {}", least, most));
  return std::nullopt;
}

std::optional<double> TomlReader::number(std::string_view key, double least, double most) {
  const toml::node* value = table_->ask(key);
  if (!value) return std::nullopt;
  const std::optional<double> given = value->value<double>();
  if (value->is_number() && given && *given >= least && *given <= most) return given;
  reject(key, fmt::format("expected a number from {} to {}", least, most));
  return std::nullopt;
}

std::optional<Nanos> TomlReader::duration(std::string_view key) {
  const toml::node* value = table_->ask(key);
  if (!value) return std::nullopt;
  const Result<Nanos> given = value->is_string()
                                  ? parse_duration(value->ref<std::string>())
                                  : fail(Code::kInvalid, "expected a duration in quotes, such as \"3ms\"");
  if (given) return *given;
  reject(key, given.error().message);
  return std::nullopt;
}

std::vector<std::string> TomlReader::texts(std::string_view key) {
  const toml::node* value = table_->ask(key);
  const toml::array* list = value ? value->as_array() : nullptr;
  std::vector<std::string> all;
  if (list && (list->empty() || list->is_homogeneous(toml::node_type::string))) {
    for (const toml::node& member : *list) all.push_back(member.ref<std::string>());
  } else if (value) {
    reject(key, R"(expected a list such as ["a", "b"])");
  }
  return all;
}

std::optional<TomlReader> TomlReader::table(std::string_view key) {
  const toml::node* value = table_->ask(key);
  if (value && value->is_table()) return TomlReader(file_, file_->enter(*value->as_table()));
  if (value) reject(key, fmt::format("expected a table, written [{}]", key));
  return std::nullopt;
}

std::vector<TomlReader> TomlReader::tables(std::string_view key) {
  const toml::node* value = table_->ask(key);
  const toml::array* list = value ? value->as_array() : nullptr;
  std::vector<TomlReader> all;
  if (list && (list->empty() || list->is_array_of_tables())) {
    for (const toml::node& member : *list) all.push_back({file_, file_->enter(*member.as_table())});
  } else if (value) {
    reject(key, fmt::format("expected tables, each written [[{}]]", key));
  }
  return all;
}

Error TomlReader::error(std::string_view why) const { return file_->error_at(table_->values->source(), why); }

Status TomlReader::finish() const {
  for (const Table& table : file_->tables) {
    for (const auto& [key, value] : *table.values) {
      if (table.asked.contains(key.str())) continue;
      return file_->error_at(key.source(), fmt::format("unknown key \"{}\"; the keys here are {}", key.str(),
                                                       fmt::join(table.asked, ", ")));
    }
  }
  return file_->fault ? *file_->fault : Status();
}

}  // namespace cw::io
