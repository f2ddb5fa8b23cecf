#pragma once

#include <nlohmann/json.hpp>

#include "cli/gateway_options.h"

namespace cw::cli {

// Flags that become query parameters: --src-ip is src_ip.
class QueryFlags {
 public:
  CLI::Option* add(CLI::App& command, const std::string& flag, const std::string& help);
  void add_addresses(CLI::App& command);
  void add_chain_id(CLI::App& command);
  void add_tenant(CLI::App& command);

  // Those that were given. Durations in `since` and `until` become times, so that every page means the same.
  http::Fields fields() const;

 private:
  std::map<std::string, std::optional<std::string>> values_;
};

// Reads the tenant API, through whichever gateway answers. It tells the user on stderr whenever what it reads
// is behind, has expired or is of a chain that has been replaced.
class ApiReader {
 public:
  using Json = nlohmann::json;

  static Result<ApiReader> open(const GatewayOptions& options);

  // Tries again for a few seconds while the gateways or the ledger do not answer.
  Result<Json> get(std::string_view path, const http::Fields& query);

  // Gets pages until one has no `more`, and returns that one.
  Result<Json> get_all(std::string_view path, http::Fields query,
                       const std::function<Status(const Json&)>& on_page);

  // Hands over every line, statuses too. After a failure it resumes from the last line's cursor. Returns only
  // if the request is refused.
  Status follow(std::string_view path, http::Fields query, const std::function<Status(const Json&)>& on_line);

  // Hands over the lines of one answer, until it ends or `on_line` fails.
  Status download(std::string_view path, const http::Fields& query,
                  const std::function<Status(std::string_view)>& on_line);

  // The path of the named chain, or of the only one if `name` is empty, which it then fills in.
  Result<std::string> chain_path(std::string& name, const http::Fields& query);

  // Says how current a last page is by now.
  static void tell_freshness(const Json& page);

 private:
  explicit ApiReader(std::unique_ptr<http::Client> client) : client_(std::move(client)) {}

  void tell_expiry(const Json& answer);
  void tell_replacement(const Json& answer);

  std::unique_ptr<http::Client> client_;
  bool told_expiry_ = false;
  bool told_replacement_ = false;
};

bool stdout_takes_colour();

}  // namespace cw::cli
