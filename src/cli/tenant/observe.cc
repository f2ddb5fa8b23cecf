#include <set>

#include "cli/commands.h"
#include "cli/tenant/commands.h"
#include "cli/tenant/reader.h"
#include "cli/tenant/verdict_printer.h"
#include "gateway/tenant/limits.h"
#include "ledger/protocol.h"
#include "os/clock.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

constexpr uint64_t kDefaultLastVerdicts = 20;

struct ObserveOptions {
  GatewayOptions gateway;
  QueryFlags flags;
  std::string chain;
  std::vector<std::string> outcomes;
  std::optional<uint64_t> last;
  bool all = false;
  bool follow = false;
  bool json = false;
};

class Observer {
 public:
  Observer(const ObserveOptions& options, ApiReader& api, std::string path, http::Fields query)
      : options_(options),
        api_(api),
        path_(std::move(path)),
        query_(std::move(query)),
        printer_(options.chain, {stdout_takes_colour(), options.follow}) {}

  Status run() {
    const auto given = [&](const char* name) { return query_.contains(name); };
    const bool one_connection =
        std::ranges::all_of(std::array{"src_ip", "src_port", "dest_ip", "dest_port", "proto"}, given);
    const bool looks_up =
        one_connection && !options_.follow && !given("flow") && !given("ip") && !given("port");
    path_ += looks_up ? "/connection" : "/verdicts";
    if (!looks_up &&
        std::ranges::any_of(std::array{"ip", "port", "src_ip", "src_port", "dest_ip", "dest_port", "proto"},
                            given)) {
      fmt::print(
          stderr,
          "note: a pooled connection shows here only where a finding names it; for the pool's verdicts, "
          "give both addresses, both ports and --proto, without --follow\n");
    }
    if (given("cursor")) {
      const std::string& cursor = query_.at("cursor");
      resumed_at_ = std::strtoull(cursor.substr(cursor.find('.') + 1).c_str(), nullptr, 10);
    }
    if (options_.last || !(options_.all || given("since") || given("cursor"))) {
      if (Status found = find_start(options_.last.value_or(kDefaultLastVerdicts)); !found) return found;
    }
    return options_.follow ? follow() : list();
  }

 private:
  // A follower that is answered late counts again, back from when it was run.
  Status find_start(uint64_t count) {
    http::Fields query = query_;
    Status found = start_at_last(query, count);
    if (!found || !options_.follow || api_.age() <= node::tenant::kPromptStart) return found;
    const auto place = place_when_run(query);
    if (!place) return place.error();
    query_["cursor"] = query["before"] = *place;
    return start_at_last(query, count);
  }

  // Pages backward to where the last `count` matches begin, so that they can be read forward and in order.
  Status start_at_last(http::Fields query, uint64_t count) {
    for (;;) {
      query["last"] = std::to_string(std::min<uint64_t>(count, ledger::kMaxReadVerdicts));
      const auto page = api_.get(path_, query);
      if (!page) return page.error();
      if (!newest_page_) {
        newest_page_ = *page;
        query_["cursor"] = page->value("cursor", "");
        if (!options_.follow) query_["before"] = query_["cursor"];
      }
      const size_t found = page->value("verdicts", Json()).size();
      if (found > 0) query_["cursor"] = page->value("start", "");
      count -= found;
      if (count == 0 || !page->contains("earlier")) return {};
      query["before"] = page->value("earlier", "");
    }
  }

  // The place before the first match since the command was run, or the end of the list.
  Result<std::string> place_when_run(http::Fields query) {
    query["since"] = fmt::format("{}ms", ledger::kBehindAfter / kMillisecond);
    query.erase("until");
    query["limit"] = "1";
    for (;;) {
      const auto page = api_.get(path_, query);
      if (!page) return page.error();
      query["cursor"] = page->value("start", page->value("cursor", ""));
      if (page->contains("start") || !page->value("more", false)) return query["cursor"];
    }
  }

  Status list() {
    query_["limit"] = std::to_string(ledger::kMaxReadVerdicts);
    const auto last = api_.get_all(path_, query_, [&](const Json& page) { return show_page(page); });
    for (const auto& [sequence, verdict] : std::exchange(findings_, {})) static_cast<void>(show(verdict));
    fmt::print("{}", printer_.finish());
    if (!last) return last.error();
    api_.conclude(newest_page_.value_or(*last), shown_, "verdicts");
    return {};
  }

  // A look-up's findings may lie outside its verdicts, and are shown among them in order. Each page has the
  // newest.
  Status show_page(const Json& page) {
    if (page.contains("findings")) {
      if (page.contains("note") && !std::exchange(looked_up_, true))
        fmt::print(stderr, "note: {}\n", page.at("note").get<std::string>());
      if (page.at("more_findings") && !std::exchange(told_of_more_, true))
        fmt::print(stderr, "note: it has earlier findings too; see them with --until\n");
      for (const Json& verdict : page.at("findings")) {
        if (verdict.at("sequence") >= resumed_at_ && is_new(verdict))
          findings_[verdict.at("sequence")] = verdict;
      }
    }
    for (const Json& verdict : page.at("verdicts")) {
      const uint64_t sequence = verdict.at("sequence");
      const bool repeats = findings_.erase(sequence) == 0 && page.contains("findings") && !is_new(verdict);
      for (; !findings_.empty() && findings_.begin()->first < sequence; findings_.erase(findings_.begin())) {
        if (Status shown = show(findings_.begin()->second); !shown) return shown;
      }
      if (repeats) continue;
      if (Status shown = show(verdict); !shown) return shown;
    }
    return {};
  }

  // A tampered verdict may come in several pages of a look-up.
  bool is_new(const Json& verdict) {
    return verdict.value("verdict", "") != "tampered" ||
           taken_.insert(verdict.at("sequence").get<uint64_t>()).second;
  }

  Status follow() {
    return api_.follow(path_, query_, [&](const Json& line) {
      if (!line.contains("status")) return show(line);
      fmt::print("{}", printer_.pass_time(io::monotonic_now()));
      return Status();
    });
  }

  Status show(const Json& object) {
    const auto verdict = verdict_from_json(object);
    if (!verdict) return verdict.error();
    ++shown_;
    if (!options_.json) {
      fmt::print("{}", printer_.add(*verdict, io::monotonic_now()));
      return {};
    }
    std::string line;
    append_json(line, options_.chain, *verdict,
                fmt::format(R"(,"sequence":{},"cursor":{})", object.at("sequence").dump(),
                            object.at("cursor").dump()));
    fmt::print("{}\n", line);
    return {};
  }

  const ObserveOptions& options_;
  ApiReader& api_;
  std::string path_;
  http::Fields query_;
  VerdictPrinter printer_;
  std::optional<Json> newest_page_;  // That fixed where a listing of the last verdicts ends.
  uint64_t resumed_at_ = 0;          // The sequence number in the user's cursor, which the gateway checks.
  uint64_t shown_ = 0;
  bool looked_up_ = false;
  bool told_of_more_ = false;
  std::set<uint64_t> taken_;
  std::map<uint64_t, Json> findings_;  // By sequence number. Not yet shown.
};

Result<int> observe(ObserveOptions& options) {
  auto api = ApiReader::open(options.gateway);
  if (!api) return api.error();
  http::Fields query = options.flags.fields();
  if (!options.outcomes.empty()) query["verdict"] = fmt::format("{}", fmt::join(options.outcomes, ","));
  const auto path = api->chain_path(options.chain, query);
  if (!path) return path.error();
  if (const Status done = Observer(options, *api, *path, query).run(); !done) return done.error();
  return 0;
}

}  // namespace

void add_observe(CLI::App& app) {
  const auto options = std::make_shared<ObserveOptions>();
  CLI::App& command = *app.add_subcommand("observe", "Show a chain's verdicts");
  command.add_option("CHAIN", options->chain, "The chain; may be left out if there is only one");
  command.add_flag("-f,--follow", options->follow, "Go on showing verdicts as they are saved");
  CLI::Option* last =
      command.add_option("--last", options->last, "Begin with the last N matches (default 20)")
          ->type_name("N")
          ->check(CLI::Range(int64_t{0}, INT64_MAX).description(""));
  command.add_flag("--all", options->all, "Begin with the first verdict")->excludes(last);
  options->flags.add(command, "--since", "Only blocks since then: 5m, or an RFC 3339 time")
      ->type_name("WHEN");
  options->flags.add(command, "--until", "Only blocks until then")->type_name("WHEN");
  options->flags.add(command, "--cursor", "Resume after the verdict that had this cursor");
  command.add_option("--verdict", options->outcomes, "Only these: clean, tampered, unverifiable")
      ->delimiter(',')
      ->allow_extra_args(false);
  options->flags.add(command, "--flow", "Only this flow");
  options->flags.add_addresses(command);
  command.add_flag("--json", options->json, "Print each verdict as one line of JSON");
  options->flags.add_chain_id(command);
  options->flags.add_tenant(command);
  options->gateway.add_to(command);
  on_run(command, [options] { return observe(*options); });
}

}  // namespace cw::cli
