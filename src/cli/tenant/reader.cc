#include "cli/tenant/reader.h"

#include <unistd.h>

#include <chrono>
#include <thread>

#include "base/text.h"
#include "cli/tenant/freshness_notice.h"
#include "io/clock.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

constexpr const char* kReadAt = "read_at";  // Added to each page.
constexpr Nanos kLongestSearch = 120 * kSecond;
constexpr Nanos kRetryFor = 5 * kSecond;
constexpr std::chrono::milliseconds kRetryPause(200);
constexpr Nanos kLongestSilence = 1200 * kMillisecond;  // A gateway speaks at least twice a second.

std::string target_of(std::string_view path, const http::Fields& query) {
  std::string target(path);
  for (const auto& [name, value] : query) {
    target += fmt::format("{}{}={}", target.size() == path.size() ? '?' : '&', name, http::escape(value));
  }
  return target;
}

Error refusal_of(const http::Response& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  const bool passing = response.status == 429 || response.status >= 500;
  const std::string fallback = fmt::format("the gateway answered with status {}", response.status);
  return {passing ? Code::kUnavailable : Code::kInvalid,
          body.is_object() ? body.value("error", fallback) : fallback};
}

// The JSON library reports a missing member by throwing.
Status guarded(const std::function<Status()>& use) {
  try {
    return use();
  } catch (const Json::exception& error) {
    return fail(Code::kInvalid, "the gateway's answer is malformed: {}", error.what());
  }
}

// `said_at` is when the gateway gave the age.
Nanos complete_at(const Json& answer, Nanos said_at) {
  const Json& age = answer.at("freshness").at("age_ms");
  return age.is_null() ? kLongAgo : said_at - age.get<Nanos>() * kMillisecond;
}

}  // namespace

CLI::Option* QueryFlags::add(CLI::App& command, const std::string& flag, const std::string& help) {
  std::string name = flag.substr(2);
  std::ranges::replace(name, '-', '_');
  return command.add_option(flag, values_[name], help);
}

void QueryFlags::add_addresses(CLI::App& command) {
  add(command, "--ip", "Only connections with this address at either end")->type_name("ADDRESS");
  add(command, "--port", "Only connections with this port at either end")->type_name("PORT");
  add(command, "--src-ip", "Only connections from this address")->type_name("ADDRESS");
  add(command, "--src-port", "Only connections from this port")->type_name("PORT");
  add(command, "--dest-ip", "Only connections to this address")->type_name("ADDRESS");
  add(command, "--dest-port", "Only connections to this port")->type_name("PORT");
  add(command, "--proto", "Only connections of this protocol, such as UDP");
}

void QueryFlags::add_chain_id(CLI::App& command) {
  add(command, "--chain-id", "An earlier chain of that name, by its id in `chainwitness chains`")
      ->type_name("ID");
}

void QueryFlags::add_tenant(CLI::App& command) {
  add(command, "--tenant", "Whose chains to read, with the operator's token")->type_name("NAME");
}

http::Fields QueryFlags::fields() const {
  http::Fields fields;
  for (const auto& [name, given] : values_) {
    if (!given) continue;
    std::string& value = fields[name] = *given;
    const auto ago = parse_duration(value);
    if (!ago || (name != "since" && name != "until")) continue;
    value = format_time(std::max<Nanos>(io::wall_now() - *ago, 0));
  }
  return fields;
}

Result<ApiReader> ApiReader::open(const GatewayOptions& options) {
  auto client = options.connect();
  if (!client) return client.error();
  return ApiReader(std::move(*client));
}

Result<Json> ApiReader::get(std::string_view path, const http::Fields& query) {
  for (const Nanos deadline = io::monotonic_now() + kRetryFor;; std::this_thread::sleep_for(kRetryPause)) {
    const auto response = client_->request("GET", target_of(path, query));
    const Nanos read_at = io::monotonic_now();
    if (response && response->status == 200) {
      Json answer = Json::parse(response->body, nullptr, false);
      if (!answer.contains("freshness"))
        return fail(Code::kInvalid, "the answer is not from a ChainWitness gateway");
      tell_expiry(answer);
      tell_replacement(answer);
      answer[kReadAt] = read_at;
      return answer;
    }
    Error error = response ? refusal_of(*response) : response.error();
    if (error.code != Code::kUnavailable || io::monotonic_now() > deadline) return error;
  }
}

Result<Json> ApiReader::get_all(std::string_view path, http::Fields query,
                                const std::function<Status(const Json&)>& on_page) {
  for (;;) {
    auto page = get(path, query);
    if (!page) return page;
    if (const Status used = guarded([&] { return on_page(*page); }); !used) return used.error();
    if (!page->value("more", false)) return page;
    query["cursor"] = page->value("cursor", "");
  }
}

Status ApiReader::follow(std::string_view path, http::Fields query,
                         const std::function<Status(const Json&)>& on_line) {
  query["follow"] = "true";
  FreshnessNotice notice;
  for (;; std::this_thread::sleep_for(kRetryPause)) {
    Nanos began = kForever;  // When the gateway began the stream, at the latest.
    Status used;
    const auto take = [&](const Json& line) -> Status {
      if (line.contains("error")) return {};  // The next request is refused with it, if it lasts.
      const Json& place = line.contains("status") ? line.at("status") : line;
      if (place.contains("cursor")) {
        query["cursor"] = place.at("cursor");
        query.erase("last");
      }
      if (line.contains("status")) {
        const Nanos elapsed = place.at("elapsed_ms").get<Nanos>() * kMillisecond;
        tell_expiry(place);
        tell_replacement(place);
        began = std::min(began, io::monotonic_now() - elapsed);
        notice.complete_at(complete_at(place, began + elapsed));
      }
      return on_line(line);
    };
    const auto response =
        client_->stream(target_of(path, query), kLongestSilence, [&](std::string_view line) {
          used = guarded([&] { return take(Json::parse(line)); });
          static_cast<void>(std::fflush(stdout));
          return static_cast<bool>(used);
        });
    if (!used) return used;
    Error error = fail(Code::kUnavailable, "the gateway ended the stream");
    if (!response || response->status != 200) error = response ? refusal_of(*response) : response.error();
    if (error.code != Code::kUnavailable) return error;
    notice.cut_off(error.message);
  }
}

Status ApiReader::download(std::string_view path, const http::Fields& query,
                           const std::function<Status(std::string_view)>& on_line) {
  Status used;
  const auto response = client_->stream(target_of(path, query), kLongestSearch, [&](std::string_view line) {
    return static_cast<bool>(used = on_line(line));
  });
  if (!used) return used;
  if (!response) return response.error();
  return response->status == 200 ? Status() : refusal_of(*response);
}

Result<std::string> ApiReader::chain_path(std::string& name, const http::Fields& query) {
  if (name.empty()) {
    http::Fields tenant;
    if (query.contains("tenant")) tenant.insert(*query.find("tenant"));
    std::vector<std::string> names;
    const auto listed = get_all("/v1/chains", tenant, [&](const Json& page) {
      for (const Json& chain : page.at("chains")) names.push_back(chain.at("name"));
      return Status();
    });
    if (!listed) return listed.error();
    if (names.empty()) return fail(Code::kNotFound, "this token reads no chains");
    if (const size_t count = names.size(); count > 1) {
      names.resize(std::min<size_t>(count, 10));
      return fail(Code::kInvalid, "name one of the {} chains, such as: {}", count, fmt::join(names, ", "));
    }
    name = names.front();
  }
  return "/v1/chains/" + http::escape(name);
}

void ApiReader::tell_freshness(const Json& page) {
  static_cast<void>(std::fflush(stdout));
  fmt::print(stderr, "{}\n", describe_freshness(complete_at(page, page.at(kReadAt)), io::monotonic_now()));
}

void ApiReader::tell_expiry(const Json& answer) {
  const bool expired = answer.value("expired", false) || !answer.value("expired_chains", Json()).empty();
  if (expired && !std::exchange(told_expiry_, true)) {
    fmt::print(stderr, "note: older history has expired under the operator's retention time\n");
  }
}

void ApiReader::tell_replacement(const Json& answer) {
  const bool replaced = answer.contains("replaced_by") || !answer.value("replaced_chains", Json()).empty();
  if (replaced && !std::exchange(told_replacement_, true)) {
    fmt::print(stderr,
               "note: this chain was removed, and a new one has its name; read that with no --cursor or "
               "--chain-id\n");
  }
}

bool stdout_takes_colour() { return isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr; }

}  // namespace cw::cli
