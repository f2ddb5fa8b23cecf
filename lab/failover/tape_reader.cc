#include "lab/failover/tape_reader.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "base/verdict_text.h"
#include "os/clock.h"

namespace cw::lab {
namespace {

using nlohmann::json;

constexpr Nanos kSilence = 10 * kSecond;
constexpr Nanos kCompleteAfter = 100 * kMillisecond;  // The last packet has left the chain by then.

// The value of the next member that begins so, which is then cut from `rest` with all before it.
std::string_view next_value(std::string_view& rest, std::string_view start) {
  const size_t found = rest.find(start);
  if (found == std::string_view::npos) throw std::invalid_argument(fmt::format("no {}", start));
  rest.remove_prefix(found + start.size());
  return rest.substr(0,
                     std::ranges::find_if(rest, [](char c) { return c == '"' || c == ','; }) - rest.begin());
}

uint64_t next_number(std::string_view& rest, std::string_view start) {
  const std::string_view text = next_value(rest, start);
  uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

template <typename T>
T or_throw(Result<T> result) {
  if (!result) throw std::invalid_argument(result.error().message);
  return std::move(*result);
}

void read_in_full(std::string_view line, ListedVerdict& listed, VerdictList& list) {
  const Verdict verdict = or_throw(verdict_from_json(json::parse(line)));
  listed.state = verdict.outcome == Outcome::kTampered ? ListedVerdict::kTampered : ListedVerdict::kUnknown;
  for (const Finding& finding : verdict.findings) {
    list.totals.findings[{finding.kind, finding.where}] += finding.packets;
    if (finding.sequels > 0) list.sequels[{finding.kind, finding.where}] += finding.sequels;
  }
  if (!verdict.findings.empty()) list.findings[listed.digest] = format_findings(verdict.findings);
  if (listed.state == ListedVerdict::kUnknown) {
    listed.is_silent = verdict.reason == Reason::kFunctionSilent;
    list.unknown_packets[verdict.reason] += verdict.packets;
    list.findings[listed.digest] = fmt::format("{} at {}", name_of(verdict.reason), verdict.where);
  }
  list.open_ended |= verdict.open_ended;
}

}  // namespace

TapeReader::TapeReader(std::unique_ptr<http::Client> client, const ServerTapes& tapes, Times times)
    : client_(std::move(client)), times_(times) {
  for (const auto& [chain, truth] : tapes.truth) readings_.lists[chain] = {};
  thread_ = std::jthread([this] {
    pthread_setname_np(pthread_self(), "tape-reader");
    readings_.outcome = follow();
  });
}

TapeReadings TapeReader::finish() {
  thread_.join();
  return std::move(readings_);
}

Nanos TapeReader::now() const { return io::monotonic_now() - times_.zero; }

Status TapeReader::follow() {
  json body;
  for (const auto& [chain, list] : readings_.lists) body["chains"].push_back({{"name", chain}});
  Status outcome = fail(Code::kUnavailable, "a stream ended early");
  const auto on_line = [&](std::string_view line) {
    try {
      if (!line.starts_with(R"({"status")")) {
        hear_verdict(line);
        return true;
      }
      const bool complete = hear_status(line);
      if (!complete && now() < times_.give_up) return true;
      outcome = complete ? Status() : fail(Code::kUnavailable, "the verdicts never caught up");
    } catch (const std::exception& error) {
      outcome = fail(Code::kInvalid, "{} in {}", error.what(), line);
    }
    return false;
  };
  opened_ = now();
  const Result<http::Response> ended = client_->stream("/v1/follow", kSilence, on_line, body.dump());
  return ended ? outcome : ended.error();
}

// A reader counts the time that the line waited for it, as docs/reference/api.md tells it to.
bool TapeReader::hear_status(std::string_view line) {
  const json status = json::parse(line).at("status");
  const json& age = status.at("freshness").at("age_ms");
  const Nanos said = opened_ + status.at("elapsed_ms").get<Nanos>() * kMillisecond;
  const Nanos complete = age.is_null() ? kLongAgo : said - age.get<Nanos>() * kMillisecond;
  const bool behind = status.at("freshness").at("behind").get<bool>() || now() - complete > 2 * kSecond;

  std::vector<TapeReadings::Spell>& spells = readings_.behind;
  const bool was_behind = !spells.empty() && spells.back().to == kForever;
  if (behind && !was_behind) spells.push_back({now()});
  if (!behind && was_behind) spells.back().to = now();
  return !behind && complete > times_.traffic_end + kCompleteAfter;
}

void TapeReader::hear_verdict(std::string_view line) {
  std::string_view rest = line;
  const auto chain = readings_.lists.find(next_value(rest, R"("chain":")"));
  if (chain == readings_.lists.end()) throw std::invalid_argument("an unknown chain");
  VerdictList& list = chain->second;

  ListedVerdict listed{.flow =
                           static_cast<uint32_t>(or_throw(parse_flow(next_value(rest, R"("flow":")"))).flow)};
  listed.block = next_number(rest, R"("block":)");
  const uint64_t packets = next_number(rest, R"("packets":)");
  const size_t outcome_at = line.size() - rest.size();
  const bool clean = next_value(rest, R"("verdict":")") == "clean";
  const bool intact = !clean && rest.find(R"("contents":"intact")") != std::string_view::npos;
  next_value(rest, R"("first_time":")");
  const std::string_view times_onward = rest;
  const Nanos last = or_throw(parse_time(next_value(rest, R"("last_time":")"))) - kTapeWallOffset;
  const std::string_view times(times_onward.begin(), rest.begin() + rest.find('"'));
  list.totals.packets += listed.flow == kStrayFlow ? 0 : packets;
  const uint64_t policy_drops = next_number(rest, R"("policy_drops":)");
  list.totals.policy_drops += policy_drops;
  listed.has_policy_drops = policy_drops > 0;
  if (next_number(rest, R"("sequence":)") != list.verdicts.size())
    throw std::invalid_argument("a gap or repeat");
  const Nanos read = now();
  if (last >= times_.measured_from && last < times_.measured_to) readings_.delays.add(read - last);
  if (std::exchange(last_list_, &list) != &list || read > last_arrival_ + kMillisecond)
    readings_.arrivals[chain->first].push_back(last_arrival_ = read);

  // A stray's times rest on the verifier's estimate of a tap's clock, so they are not compared.
  const std::hash<std::string_view> hash;
  listed.block_digest = packets;
  if (listed.flow != kStrayFlow) listed.block_digest += hash({times_onward.begin(), rest.begin()});
  if (listed.flow != kStrayFlow) listed.extent_digest = packets + hash(times);
  listed.digest = hash({line.begin() + outcome_at, times_onward.begin()});
  listed.state = clean ? ListedVerdict::kClean : ListedVerdict::kIntact;
  if (!clean && !intact) read_in_full(line, listed, list);
  list.verdicts.push_back(listed);
}

}  // namespace cw::lab
