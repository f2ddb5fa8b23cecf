#include "cli/tenant/reader.h"

#include <unistd.h>

#include <chrono>
#include <thread>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/tenant/freshness_notice.h"
#include "gateway/tenant/limits.h"
#include "ledger/protocol.h"
#include "os/clock.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;
using node::tenant::kPromptStart;

constexpr const char* kAskedAt = "asked_at";  // Added to each page.
constexpr Nanos kLongestSearch = 120 * kSecond;
constexpr Nanos kRetryFor = 5 * kSecond;
constexpr Nanos kHastyWait = 3 * kSecond;
constexpr Nanos kPatientWait = 10 * kSecond;
constexpr std::chrono::milliseconds kRetryPause(200);
constexpr Nanos kLongestSilence = 1200 * kMillisecond;  // A gateway speaks at least twice a second.
constexpr Nanos kLateLine = 500 * kMillisecond;

Error read_error_of(const http::Response& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  const bool passing = response.status == 429 || response.status >= 500;
  const std::string fallback = fmt::format("the gateway answered with status {}", response.status);
  return {passing ? Code::kUnavailable : Code::kInvalid,
          body.is_object() ? body.value("error", fallback) : fallback};
}

// The JSON library reports a missing member by throwing, and the formatting library a failed write.
Status guarded(const std::function<Status()>& use) {
  try {
    return use();
  } catch (const Json::exception& error) {
    return fail(Code::kInvalid, "the gateway's answer is malformed: {}", error.what());
  } catch (const std::system_error& error) {
    return fail(Code::kIo, "{}", error.what());
  }
}

// `said_at` is the earliest that the gateway can have given the age, since an answer may wait on its way.
Nanos complete_at(const Json& answer, Nanos said_at) {
  const Json& age = answer.at("freshness").at("age_ms");
  return age.is_null() ? kLongAgo : said_at - age.get<Nanos>() * kMillisecond;
}

// Says when a follower should try the next gateway. One that is cut off from a ledger group, or whose lines
// come late, goes on speaking. The cause may as well be the chain's, so each move doubles the wait for the
// next. After a move from a gateway that was in touch with every group, it makes one quick round past those
// that are not.
class Patience {
 public:
  explicit Patience(size_t gateways) : gateways_(gateways) {}

  void begin_stream() { poor_since_ = kForever; }

  // A search that has no place yet starts again after a move, so its wait has no limit.
  bool runs_out(bool is_poor, bool in_touch, bool has_place, Nanos now) {
    if (!is_poor) *this = Patience(gateways_);
    if (!is_poor) return false;
    poor_since_ = std::min(poor_since_, now);
    if (in_touch) quick_moves_ = 0;
    if (quick_moves_ > 0 && has_place && now - poor_since_ >= kQuickWait) {
      --quick_moves_;
      return true;
    }
    if (has_place) wait_ = std::min(wait_, kLongestWait);
    if (now - poor_since_ < wait_) return false;
    wait_ *= 2;
    quick_moves_ = in_touch ? gateways_ - 1 : 0;
    return true;
  }

 private:
  static constexpr Nanos kQuickWait = 300 * kMillisecond;
  static constexpr Nanos kFirstWait = 5 * kSecond;
  static constexpr Nanos kLongestWait = 30 * kSecond;

  size_t gateways_;
  size_t quick_moves_ = 0;
  Nanos poor_since_ = kForever;
  Nanos wait_ = kFirstWait;
};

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
    if (given) fields[name] = *given;
  }
  return fields;
}

Result<ApiReader> ApiReader::open(const GatewayOptions& options) {
  auto client = options.connect();
  if (!client) return client.error();
  return ApiReader(std::move(*client));
}

ApiReader::ApiReader(std::unique_ptr<http::Client> client)
    : client_(std::move(client)), opened_at_(io::monotonic_now()) {}

std::string ApiReader::target_of(std::string_view path, const http::Fields& query) const {
  std::string target(path);
  const Nanos waited = age();
  for (auto [name, value] : query) {
    if (const auto ago = parse_duration(value);
        ago && (name == "since" || name == "until" || name == "waited"))
      value = fmt::format("{}us", (*ago + waited) / kMicrosecond);
    target += fmt::format("{}{}={}", target.size() == path.size() ? '?' : '&', name, http::escape(value));
  }
  return target;
}

Result<http::Response> ApiReader::ask(std::string_view path, const http::Fields& query, Nanos silence,
                                      const http::Client::LineHandler& on_line) {
  const auto target = [&] {
    ++failed_tries_;  // Until fetch() has its answer.
    return target_of(path, query);
  };
  return client_->stream_afresh(target, silence, on_line);
}

// Every gateway has had its full time, and they have been tried for long enough.
bool ApiReader::is_in_vain(const Error& error, size_t tries, Nanos began) const {
  return error.code != Code::kUnavailable ||
         (tries >= 2 * client_->servers() - 1 && io::monotonic_now() > began + kRetryFor);
}

// A gateway that is paused takes the request and says nothing. So while others are untried, each gets little
// time.
Result<std::string> ApiReader::fetch(std::string_view path, const http::Fields& query) {
  const Nanos began = io::monotonic_now();
  for (size_t tries = 1;; ++tries, std::this_thread::sleep_for(kRetryPause)) {
    const bool hasty = tries < client_->servers();
    auto response = ask(path, query, hasty ? kHastyWait : kPatientWait);
    if (response && response->status == 200) {
      --failed_tries_;
      return std::move(response->body);
    }
    Error error = response ? read_error_of(*response) : response.error();
    if (is_in_vain(error, tries, began)) return error;
  }
}

Result<Json> ApiReader::get(std::string_view path, const http::Fields& query) {
  const auto body = fetch(path, query);
  if (!body) return body.error();
  Json answer = Json::parse(*body, nullptr, false);
  if (!answer.contains("freshness"))
    return fail(Code::kInvalid, "the answer is not from a ChainWitness gateway");
  tell_gaps(answer);
  answer[kAskedAt] = client_->sent_at();
  return answer;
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
  Patience patience(client_->servers());
  bool tried = false;
  Nanos told_wait = 0;  // What the gateway is told of the time since the reader was opened.
  const auto target = [&] {
    if ((std::exchange(tried, true) || age() > kPromptStart) && query.contains("last"))
      query.try_emplace("waited", "0s");
    told_wait = query.contains("waited") ? age() : 0;
    return target_of(path, query);
  };
  // The request reached the gateway so late that it takes a late reader for a prompt one.
  const auto is_misled = [&](Nanos reached_at) {
    return query.contains("last") && told_wait <= kPromptStart && reached_at - opened_at_ > kPromptStart;
  };
  for (;; std::this_thread::sleep_for(kRetryPause)) {
    Nanos began = kForever;     // When the gateway began the stream, at the earliest.
    Nanos begun_by = kForever;  // And at the latest.
    bool misled = false;
    bool ended = false;   // With an error.
    bool leaves = false;  // Of its own accord.
    patience.begin_stream();
    Status used;
    const auto take = [&](const Json& line) -> Status {
      began = std::min(began, client_->sent_at());
      ended = line.contains("error");
      if (ended) return {};
      const Json& place = line.contains("status") ? line.at("status") : line;
      const Nanos now = io::monotonic_now();
      const Nanos elapsed = line.contains("status") ? place.at("elapsed_ms").get<Nanos>() * kMillisecond : 0;
      begun_by = std::min(begun_by, now - elapsed);
      misled = is_misled(line.contains("status") ? begun_by : client_->sent_at());
      if (misled) return {};
      if (place.contains("cursor")) {
        query["cursor"] = place.at("cursor");
        for (const char* name : {"last", "waited"}) query.erase(name);
      }
      if (line.contains("status")) {
        tell_gaps(place);
        // It has passed all gaps, so the next is news.
        if (!place.at("freshness").value("behind", true)) told_expiry_ = told_loss_ = false;
        began = std::min(began, now - elapsed);
        const Nanos complete = complete_at(place, began + elapsed);
        notice.complete_at(complete);
        // It leaves only at a status, whose cursor is just past all that was handed over.
        const bool is_poor = ledger::is_behind(complete, now) || now - (began + elapsed) > kLateLine;
        const bool in_touch = place.value("all_groups_answer", complete != kLongAgo);
        leaves = patience.runs_out(is_poor, in_touch, place.contains("cursor"), now);
      }
      return on_line(line);
    };
    const auto response = client_->stream_afresh(target, kLongestSilence, [&](std::string_view line) {
      used = guarded([&] { return take(Json::parse(line)); });
      if (used) used = flush_output();
      return used && !leaves && !misled;
    });
    if (!used) return used;
    if (leaves) client_->move_on();
    if (leaves || misled) continue;
    Error error = fail(Code::kUnavailable, "the gateway ended the stream");
    if (!response || response->status != 200) error = response ? read_error_of(*response) : response.error();
    if (ended) error = why_refused(path, query);
    if (error.code != Code::kUnavailable) return error;
    notice.cut_off(error.message);
  }
}

// A stream's last line does not say whether its cause will pass. A plain read's status does.
Error ApiReader::why_refused(std::string_view path, http::Fields query) {
  for (const char* name : {"follow", "last", "waited"}) query.erase(name);
  query["limit"] = "1";
  const auto response = ask(path, query, kLongestSilence);
  if (response && response->status != 200) return read_error_of(*response);
  return fail(Code::kUnavailable, "the gateway ended the stream");
}

Status ApiReader::download(std::string_view path, const http::Fields& query,
                           const std::function<Status()>& on_start,
                           const std::function<Status(std::string_view)>& on_line) {
  const Nanos began = io::monotonic_now();
  for (size_t tries = 1;; ++tries, std::this_thread::sleep_for(kRetryPause)) {
    // An export may be long in beginning, so a quick request finds a gateway that answers.
    if (const auto found = fetch(kQuickRequest); !found) return found.error();
    Status got = on_start();
    if (!got) return got;
    const auto response = ask(path, query, kLongestSearch,
                              [&](std::string_view line) { return static_cast<bool>(got = on_line(line)); });
    if (got && (!response || response->status != 200))
      got = response ? read_error_of(*response) : response.error();
    if (got || is_in_vain(got.error(), tries, began)) return got;
  }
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

Nanos ApiReader::age() const { return io::monotonic_now() - opened_at_; }

bool ApiReader::is_less_current(const Json& page, const Json& other) {
  return complete_at(page, page.at(kAskedAt)) < complete_at(other, other.at(kAskedAt));
}

// "None" needs the whole period to have been read, up to a moment ago.
void ApiReader::conclude(const Json& page, size_t count, std::string_view things) const {
  static_cast<void>(std::fflush(stdout));
  const Nanos complete = complete_at(page, page.at(kAskedAt));
  const Nanos now = io::monotonic_now();
  const bool whole = !ledger::is_behind(complete, now) && !told_expiry_ && !told_loss_;
  if (count == 0)
    fmt::print(stderr, "no {} match{}\n", things,
               whole ? "" : " among those that could be read, but some may be missing");
  fmt::print(stderr, "{}\n", describe_freshness(complete, now));
}

void ApiReader::tell_gaps(const Json& answer) {
  const auto tell = [](bool holds, bool& told, std::string_view note) {
    if (holds && !std::exchange(told, true)) fmt::print(stderr, "note: {}\n", note);
  };
  tell(answer.value("expired", false) || !answer.value("expired_chains", Json()).empty(), told_expiry_,
       "older history has expired under the operator's retention time");
  tell(answer.value("lost", false) || !answer.value("lost_chains", Json()).empty(), told_loss_,
       "the ledger was restored from a backup, and has lost verdicts that may have been of this time");
  tell(answer.contains("replaced_by") || !answer.value("replaced_chains", Json()).empty(), told_replacement_,
       "this chain was removed, and a new one has its name; read that with no --cursor or --chain-id");
}

bool stdout_takes_colour() { return isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr; }

}  // namespace cw::cli
