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

  // Those that were given.
  http::Fields fields() const;

 private:
  std::map<std::string, std::optional<std::string>> values_;
};

// Reads the tenant API, through whichever gateway answers. It alone tells the user, on stderr, whether what
// was read is all there is: it may be behind, have expired, have been lost or be of a chain that has been
// replaced.
//
// A duration in `since`, `until` or `waited` counts back from when the reader was opened, in every request.
// It is sent as a duration, since this machine's clock may be wrong.
class ApiReader {
 public:
  using Json = nlohmann::json;

  static Result<ApiReader> open(const GatewayOptions& options);

  // Each tries every gateway, and goes on for a few seconds, while they or the ledger do not answer.
  Result<std::string> fetch(std::string_view path, const http::Fields& query = {});
  Result<Json> get(std::string_view path, const http::Fields& query);

  // Gets pages until one has no `more`, and returns that one.
  Result<Json> get_all(std::string_view path, http::Fields query,
                       const std::function<Status(const Json&)>& on_page);

  // Hands over every line, statuses too. After a failure, or some time behind, it resumes on the next gateway
  // from the last line's cursor. Returns only if the request is refused.
  Status follow(std::string_view path, http::Fields query, const std::function<Status(const Json&)>& on_line);

  // Hands over the lines of one answer, until it ends or `on_line` fails. It tries as fetch() does, and each
  // try starts afresh.
  Status download(std::string_view path, const http::Fields& query, const std::function<Status()>& on_start,
                  const std::function<Status(std::string_view)>& on_line);

  // The path of the named chain, or of the only one if `name` is empty, which it then fills in.
  Result<std::string> chain_path(std::string& name, const http::Fields& query);

  Nanos age() const;  // Since it was opened.

  // While this stays the same, fetch() and get() have kept to one gateway.
  size_t failed_tries() const { return failed_tries_; }

  static bool is_less_current(const Json& page, const Json& other);

  // Ends a listing of so many `things`. `page` is the one that reached the newest of them.
  void conclude(const Json& page, size_t count, std::string_view things) const;

 private:
  explicit ApiReader(std::unique_ptr<http::Client> client);

  std::string target_of(std::string_view path, const http::Fields& query) const;
  Result<http::Response> ask(std::string_view path, const http::Fields& query, Nanos silence,
                             const http::Client::LineHandler& on_line = {});
  bool is_in_vain(const Error& error, size_t tries, Nanos began) const;
  Error why_refused(std::string_view path, http::Fields query);
  void tell_gaps(const Json& answer);

  std::unique_ptr<http::Client> client_;
  Nanos opened_at_;
  size_t failed_tries_ = 0;
  bool told_expiry_ = false;
  bool told_loss_ = false;
  bool told_replacement_ = false;
};

bool stdout_takes_colour();

}  // namespace cw::cli
