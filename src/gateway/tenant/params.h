#pragma once

#include <set>

#include "base/result.h"
#include "chain.pb.h"
#include "ledger/protocol.h"
#include "net/http.h"

namespace cw::node::tenant {

// Two restores of one backup may give out the same id, so cursors and incidents name a chain that was added
// after a restore with that restore's stamp too: "7", or "4000012-1799544000000000".
struct QualifiedId {
  ChainId id = 0;
  uint64_t incarnation = 0;

  static QualifiedId of(const pb::Chain& chain) { return {chain.id(), chain.incarnation()}; }
  static Result<QualifiedId> parse(std::string_view text);
  std::string format() const;

  bool operator==(const QualifiedId&) const = default;
};

// A place in one chain's list: the sequence number that comes next.
std::string format_cursor(QualifiedId chain, uint64_t sequence);
Result<uint64_t> parse_cursor(QualifiedId chain, std::string_view text);

Result<uint64_t> parse_count(std::string_view text, uint64_t least, uint64_t most);

bool has_period(const auto& filter) { return filter.has_since() || filter.has_until(); }

// For a stream that has read to the end: whatever is saved from then on follows a start that is past.
template <typename Filter>
Filter for_news(Filter filter, Nanos wall) {
  if (!filter.durations().has_since() && filter.since() > wall) return filter;
  filter.clear_since();
  filter.mutable_durations()->clear_since();
  return filter;
}

// Reads a query string. A parameter that is absent or wrong reads as empty, so check status() last.
class Params {
 public:
  // "since=5m" counts back from the runtime's present.
  Params(const http::Fields& query, const Runtime& runtime)
      : query_(query), now_(runtime.now()), wall_(runtime.wall()) {}

  // `parser` takes the text and returns a Result.
  template <typename Parser>
  auto get(std::string_view name, Parser parser) {
    std::optional<std::remove_cvref_t<decltype(*parser(name))>> value;
    known_.emplace(name);
    if (const auto found = query_.find(name); found != query_.end()) {
      auto parsed = parser(found->second);
      if (parsed) value = std::move(*parsed);
      if (!parsed) reject(fail(Code::kInvalid, "{}: {}", name, parsed.error().message));
    }
    return value;
  }

  std::optional<std::string> text(std::string_view name);
  std::optional<uint64_t> count(std::string_view name, uint64_t least, uint64_t most);
  bool flag(std::string_view name);
  std::optional<uint64_t> cursor(std::string_view name, QualifiedId chain);

  std::optional<pb::AddressFilter> address();

  // From the five parameters that name one, all of which must be there.
  Connection connection();

  // From `since` and `until`, each an RFC 3339 time or a duration before now.
  template <typename Filter>
  void period(Filter& filter) {
    const auto since = time("since");
    const auto until = time("until");
    if (since) filter.set_since(since->at);
    if (until) filter.set_until(until->at);
    if (since && since->is_duration) filter.mutable_durations()->set_since(now_ - (wall_ - since->at));
    if (until && until->is_duration) filter.mutable_durations()->set_until(now_ - (wall_ - until->at));
    if (since && until && since->is_duration == until->is_duration && since->at > until->at)
      reject(fail(Code::kInvalid, "the period ends before it begins"));
  }

  // From `verdict`, `since` and `until`.
  pb::VerdictFilter outcome_and_time();

  void reject(Error error);

  // The first error, or one that names a parameter which nothing has read.
  Status status() const;

 private:
  struct Time {
    Nanos at = 0;
    bool is_duration = false;
  };
  std::optional<Time> time(std::string_view name);

  const http::Fields& query_;
  Nanos now_;
  Nanos wall_;
  std::set<std::string, std::less<>> known_;
  Status status_;
};

}  // namespace cw::node::tenant
