#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>
#include <set>
#include <unordered_set>

#include "base/printable.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/tenant/commands.h"
#include "cli/tenant/reader.h"
#include "gateway/tenant/limits.h"
#include "ledger/protocol.h"
#include "os/clock.h"
#include "os/files.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;

constexpr const char* kDefaultLast = "20";
constexpr Nanos kRepeatAfter = 30 * kSecond;  // A line for an incident that only grows.
constexpr size_t kMaxRemembered = 10'000;
constexpr int kLookAtPipeMs = 10;
constexpr int kLooksOfAListing = 100;  // Its reader may be waiting for it to end.

struct IncidentsOptions {
  GatewayOptions gateway;
  QueryFlags flags;
  std::string cursor_file;
  bool all = false;
  bool unacknowledged = false;
  bool follow = false;
  bool json = false;
};

std::string text_at(const Json& object, const char* name) { return object.at(name).get<std::string>(); }

// What an incident says happened and where, without how much.
std::set<Json> gist_of(const Json& incident) {
  std::set<Json> gist{incident.at("type"), incident.at("severity"), incident.value("where", Json()),
                      incident.value("contents", Json())};
  for (const Json& finding : incident.value("findings", Json::array()))
    gist.insert(Json::array({finding.at("kind"), finding.at("where"), finding.value("or", Json())}));
  return gist;
}

// The feed sends an incident again whenever it grows. JSON has every update. Lines have each that changes its
// gist, another now and then, and the last.
class IncidentPrinter {
 public:
  explicit IncidentPrinter(bool json) : json_(json) {}

  void add(const Json& incident) {
    if (is_repeat(incident)) return;
    if (json_) return fmt::print("{}\n", printable(incident.dump()));
    if (seen_.size() >= kMaxRemembered) finish();
    const auto [entry, is_new] = seen_.try_emplace(text_at(incident, "id"));
    Seen& seen = entry->second;
    seen.unshown = incident;
    if (is_new || seen.gist != gist_of(incident)) show(seen);
  }

  void pass_time() {
    now_ = io::monotonic_now();
    std::erase_if(seen_,
                  [&](const auto& entry) { return is_due(entry.second) && entry.second.unshown.is_null(); });
    for (auto& [id, seen] : seen_) {
      if (is_due(seen)) show(seen);
    }
  }

  void show_all() {
    for (auto& [id, seen] : seen_) {
      if (!seen.unshown.is_null()) show(seen);
    }
  }

  void finish() {
    show_all();
    seen_.clear();
  }

 private:
  struct Seen {
    std::set<Json> gist;
    Json unshown;
    Nanos shown_at = 0;
  };

  // A stream resumes from its last status, and so sends again what came after that.
  bool is_repeat(const Json& incident) {
    const auto [text, is_new] = lately_.insert(incident.dump());
    if (!is_new) return true;
    oldest_first_.push_back(&*text);
    if (oldest_first_.size() <= kMaxRemembered) return false;
    lately_.erase(lately_.find(*oldest_first_.front()));
    oldest_first_.pop_front();
    return false;
  }

  bool is_due(const Seen& seen) const { return now_ - seen.shown_at >= kRepeatAfter; }

  void show(Seen& seen) const {
    const Json incident = std::exchange(seen.unshown, {});
    seen.gist = gist_of(incident);
    seen.shown_at = now_;
    const std::string owner = incident.contains("tenant") ? text_at(incident, "tenant") + "/" : "";
    const std::string note =
        incident.contains("acknowledged")
            ? fmt::format(", acknowledged{}: {}", describe_covered(incident["acknowledged"]),
                          incident["acknowledged"].at("note").dump())
            : "";
    const std::string line =
        fmt::format("{} {}{} {}: {} [{}, id {}{}]", text_at(incident, "last_time"), owner,
                    text_at(incident, "chain"), text_at(incident, "type"), text_at(incident, "summary"),
                    text_at(incident, "severity"), text_at(incident, "id"), note);
    fmt::print("{}\n", printable(line));
  }

  bool json_;
  Nanos now_ = io::monotonic_now();
  std::map<std::string, Seen> seen_;
  std::unordered_set<std::string> lately_;
  std::deque<const std::string*> oldest_first_;
};

// What sits in a pipe or a socket is lost with its reader. Returns false if that has gone and left some. A
// pipe then keeps it, and a socket is emptied and has an error.
bool wait_until_output_is_taken(bool follow) {
  struct stat file{};
  if (fstat(STDOUT_FILENO, &file) != 0) return true;
  const bool is_socket = S_ISSOCK(file.st_mode);
  if (!is_socket && !S_ISFIFO(file.st_mode)) return true;
  const auto has_error = [](int wait_ms) {
    pollfd output{.fd = STDOUT_FILENO};
    return poll(&output, 1, wait_ms) > 0 && (output.revents & POLLERR) != 0;
  };
  const auto has_unread = [&] {
    int unread = 0;
    return ioctl(STDOUT_FILENO, is_socket ? SIOCOUTQ : FIONREAD, &unread) == 0 && unread > 0;
  };
  for (int looks = 0; looks < kLooksOfAListing && has_unread(); looks += follow ? 0 : 1) {
    if (has_error(kLookAtPipeMs) && has_unread()) return false;
  }
  return !is_socket || !has_error(0);
}

// Keeps a reader's place between runs. With no path it keeps nothing.
class CursorFile {
 public:
  CursorFile(std::string path, bool follow) : path_(std::move(path)), follow_(follow) {}

  bool is_kept() const { return !path_.empty(); }

  // Makes `query` begin at the saved place, if there is one. A duration says only where the first run begins.
  Status resume(http::Fields& query) {
    if (path_.empty()) return {};
    auto text = io::read_trimmed(path_);
    if (!text) return text.error().code == Code::kNotFound ? Status() : text.error();
    query["cursor"] = saved_ = std::move(*text);
    query.erase("last");
    if (counts_back(query)) query.erase("since");
    return {};
  }

  // Until there is a place, a file beside it says when the first run began. So if that one ends
  // before a gateway has answered, the next run still reaches back that far.
  Status keep_start(http::Fields& query) const {
    if (path_.empty() || !(query.contains("last") || counts_back(query))) return {};
    const auto text = io::read_trimmed(start_path());
    if (!text && text.error().code != Code::kNotFound) return text.error();
    if (!text) return io::write_file(start_path(), format_time(io::wall_now()) + '\n');
    const auto start = parse_time(*text);
    if (!start) return fail(Code::kInvalid, "{}: {}", start_path(), start.error().message);
    const Nanos waited = std::max<Nanos>(io::wall_now() - *start, 0) + (follow_ ? 0 : ledger::kBehindAfter);
    if (counts_back(query))
      query["since"] = fmt::format("{}ms", (*parse_duration(query["since"]) + waited) / kMillisecond);
    if (query.contains("last")) query["waited"] = fmt::format("{}ms", waited / kMillisecond);
    return {};
  }

  // The output goes first, so that a crash may repeat an incident but never loses one.
  Status save(const std::string& cursor, IncidentPrinter& printer) {
    if (path_.empty() || cursor == saved_) return {};
    printer.show_all();
    if (!flush_output() || !wait_until_output_is_taken(follow_))
      return fail(Code::kIo, "cannot write the output, so {} stays as it was", path_);
    Status written = io::write_file(path_, cursor + '\n');
    std::error_code ignored;
    if (written && std::exchange(saved_, cursor).empty()) std::filesystem::remove(start_path(), ignored);
    return written;
  }

 private:
  static bool counts_back(const http::Fields& query) {
    return query.contains("since") && parse_duration(query.at("since"));
  }

  std::string start_path() const { return path_ + ".start"; }

  std::string path_;
  bool follow_;
  std::string saved_;
};

Status follow(ApiReader& api, const http::Fields& query, IncidentPrinter& printer, CursorFile& place) {
  return api.follow("/v1/incidents", query, [&](const Json& line) {
    if (!line.contains("status")) {
      printer.add(line);
      return Status();
    }
    const Json& status = line.at("status");
    printer.pass_time();
    return status.contains("cursor") ? place.save(text_at(status, "cursor"), printer) : Status();
  });
}

bool has_age(const Json& page) { return !page.value("/freshness/age_ms"_json_pointer, Json()).is_null(); }

// Adds earlier incidents to `page` until it has `wanted`, or all are searched. Returns false if a group is
// silent, so that its part stays unsearched.
Result<bool> page_back(ApiReader& api, http::Fields query, size_t wanted, Json& page) {
  Json& found = page["incidents"];
  if (found.size() >= wanted || !page.contains("earlier")) return true;
  http::Fields onward = query;
  for (std::string before = page.value("earlier", ""); found.size() < wanted && !before.empty();) {
    query["before"] = before;
    query["last"] = std::to_string(std::min<size_t>(wanted - found.size(), ledger::kMaxReadIncidents));
    auto earlier = api.get("/v1/incidents", query);
    if (!earlier) return earlier.error();
    found.insert(found.begin(), (*earlier)["incidents"].begin(), (*earlier)["incidents"].end());
    before = earlier->value("earlier", "");
    if (before == query["before"]) return false;
  }

  // One that has grown meanwhile has moved past the first page.
  onward.erase("last");
  onward["cursor"] = page.value("cursor", "");
  std::set<Json> ids;
  for (const Json& one : found) ids.insert(one.value("id", Json()));
  const auto moved = api.get_all("/v1/incidents", onward, [&](const Json& later) {
    for (const Json& one : later.at("incidents")) {
      if (ids.insert(one.value("id", Json())).second) found.push_back(one);
    }
    return Status();
  });
  return moved ? Result<bool>(true) : moved.error();
}

// The incidents of the time that was waited. They are read backward, since only that shows a silent group: a
// chain that was never heard of leaves the age unknown too. Clears `whole` if some may be missing.
Result<Json> get_waited_for(ApiReader& api, http::Fields query, const std::string& waited, const Json& newest,
                            bool& whole) {
  const size_t failed_tries = api.failed_tries();
  const auto since = parse_time(std::exchange(query["since"], waited));  // A duration reaches further back.
  query["last"] = std::to_string(ledger::kMaxReadIncidents);
  auto page = api.get("/v1/incidents", query);
  if (!page) return page;
  const auto searched = page_back(api, query, SIZE_MAX, *page);
  if (!searched) return searched.error();
  // Another gateway may stop the feed sooner, before a chain that it has not heard of.
  const bool may_differ = has_age(newest) || api.failed_tries() != failed_tries;
  if (!*searched || (may_differ && !has_age(*page))) whole = false;
  Json found = std::move((*page)["incidents"]);
  std::erase_if(found.get_ref<Json::array_t&>(), [&](const Json& one) {
    const auto time = parse_time(one.value("last_time", ""));
    return since && time && *time < *since;
  });
  return found;
}

// Gets those since the first run began, and as many more as were asked for. Returns the first page, with all
// of them in it, and with no cursor if that may be past one of the former.
Result<Json> get_last(ApiReader& api, http::Fields query, const CursorFile& place) {
  std::string waited;
  if (const auto given = query.extract("waited")) waited = given.mapped();  // Only a stream may have it.
  auto newest = api.get("/v1/incidents", query);
  if (!newest) return newest;
  if (waited.empty() && place.is_kept() && api.age() > node::tenant::kPromptStart)
    waited = fmt::format("{}ms", ledger::kBehindAfter / kMillisecond);
  bool whole = true;
  Result<Json> recent = Json::array();
  if (!waited.empty()) recent = get_waited_for(api, query, waited, *newest, whole);
  if (!recent) return recent;
  const size_t last = std::stoul(query.at("last"));  // The gateway has found it to be a number.
  const auto searched = page_back(api, query, last + recent->size(), *newest);
  if (!searched) return searched.error();

  // Pages go by the order of saving, so older incidents that were saved late may have taken their room.
  Json& found = (*newest)["incidents"];
  std::set<Json> ids;
  for (const Json& one : found) ids.insert(one.value("id", Json()));
  for (const Json& one : *recent) {
    if (!ids.contains(one.value("id", Json()))) found.push_back(one);
  }
  std::ranges::stable_sort(found.get_ref<Json::array_t&>(), {},
                           [](const Json& one) { return one.value("last_time", ""); });
  if (whole && *searched) return newest;
  (*newest)["freshness"]["age_ms"] = nullptr;
  if (!waited.empty()) newest->erase("cursor");
  return newest;
}

Status list(ApiReader& api, const http::Fields& query, IncidentPrinter& printer, CursorFile& place) {
  size_t count = 0;
  const auto show = [&](const Json& page) {
    for (const Json& incident : page.at("incidents")) printer.add(incident);
    count += page.at("incidents").size();
    return Status();
  };
  const bool backward = query.contains("last");
  const auto newest = backward ? get_last(api, query, place) : api.get_all("/v1/incidents", query, show);
  if (newest && backward) static_cast<void>(show(*newest));
  printer.finish();
  if (!newest) return newest.error();
  api.conclude(*newest, count, "incidents");
  const std::string cursor = newest->value("cursor", "");
  if (cursor.empty()) {
    fmt::print(stderr, "note: no place is saved yet, so the next run begins where this one did\n");
    return {};
  }
  fmt::print(stderr, "resume with --cursor {}\n", cursor);
  return place.save(cursor, printer);
}

Result<int> list_incidents(const IncidentsOptions& options) {
  auto api = ApiReader::open(options.gateway);
  if (!api) return api.error();
  http::Fields query = options.flags.fields();
  if (options.unacknowledged) query["unacknowledged"] = "true";
  CursorFile place(options.cursor_file, options.follow);
  if (Status resumed = place.resume(query); !resumed) return resumed.error();
  if (!options.all && !query.contains("since") && !query.contains("cursor"))
    query.try_emplace("last", kDefaultLast);
  if (Status kept = place.keep_start(query); !kept) return kept.error();
  query["limit"] = std::to_string(ledger::kMaxReadIncidents);
  IncidentPrinter printer(options.json);
  const Status done =
      options.follow ? follow(*api, query, printer, place) : list(*api, query, printer, place);
  if (!done) return done.error();
  return 0;
}

}  // namespace

void add_incidents(CLI::App& app) {
  const auto options = std::make_shared<IncidentsOptions>();
  CLI::App& command =
      *app.add_subcommand("incidents", "Show tampering, lost coverage and changes of settings");
  command.add_flag("-f,--follow", options->follow, "Go on showing incidents as they happen");
  CLI::Option* last =
      options->flags.add(command, "--last", "Begin with the last N (default 20)")->type_name("N");
  command.add_flag("--all", options->all, "Begin with the first incident")->excludes(last);
  options->flags.add(command, "--since", "Only incidents since then: 5m, or an RFC 3339 time")
      ->type_name("WHEN");
  CLI::Option* cursor = options->flags.add(command, "--cursor", "Resume from where an earlier run ended");
  command
      .add_option("--cursor-file", options->cursor_file,
                  "Keep the place in this file, and resume from it if it exists")
      ->type_name("FILE")
      ->excludes(cursor);
  options->flags.add(command, "--chain", "Only this chain")->type_name("NAME");
  options->flags.add(command, "--type",
                     "Only these, with commas: tampering, drop, congestion, blackout, coverage_lost, "
                     "all_blocked, switched, stalled, settings_changed");
  options->flags
      .add(command, "--min-drop-rate",
           "Leave out drops while a chain loses less than this share, such as 0.001")
      ->type_name("RATE");
  options->flags.add(command, "--severity", "Only those of at least this: minor, info, warning or critical");
  command.add_flag("--unacknowledged", options->unacknowledged, "Leave out those that are acknowledged");
  command.add_flag("--json", options->json, "Print each incident as one line of JSON");
  options->flags.add_chain_id(command);
  options->flags.add_tenant(command);
  options->gateway.add_to(command);
  on_run(command, [options] { return list_incidents(*options); });
}

}  // namespace cw::cli
