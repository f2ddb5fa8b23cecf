#include "base/verdict_text.h"

#include <fmt/color.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/permissions.h"
#include "base/text.h"

namespace cw {
namespace {

using nlohmann::json;

// In the order of their enums.
constexpr auto kOutcomes = std::to_array<std::string_view>({"clean", "tampered", "unverifiable"});
constexpr auto kKinds = std::to_array<std::string_view>({"drop", "modify", "inject", "reroute"});
constexpr auto kReasons = std::to_array<std::string_view>(
    {"none", "too_few_carriers", "timing_noise", "no_evidence", "tap_overflow", "tap_blind",
     "tagger_restarted", "settings_changed", "late_or_injected", "chain_removed", "identical_copies",
     "function_silent", "not_captured", "verdicts_lost", "unchecked_change", "misaddressed"});

constexpr std::string_view kNotIp = "non-IP";
constexpr size_t kLogDigits = 16;
constexpr size_t kFindingsOnALine = 3;

template <typename Enum>
Result<Enum> parse_name(std::span<const std::string_view> names, std::string_view text) {
  const auto found = std::ranges::find(names, text);
  if (found == names.end())
    return fail(Code::kInvalid, "'{}' is not one of {}", text, fmt::join(names, ", "));
  return static_cast<Enum>(found - names.begin());
}

bool parse_whole(std::string_view text, uint64_t& value, int base) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end();
}

// A gateway writes hundreds of thousands of verdicts a second, so their JSON is put together in place.
struct Quoted {
  std::string_view text;
};

struct Time {
  Nanos since_1970;
};

void append_part(std::string& out, std::string_view text) { out += text; }
void append_part(std::string& out, Time time) { append_time(out, time.since_1970); }

void append_part(std::string& out, uint64_t number) {
  const fmt::format_int digits(number);
  out.append(digits.data(), digits.size());
}

void append_part(std::string& out, const FlowName& name) {
  std::array<char, kLogDigits + 1> text;
  for (size_t i = 0; i < kLogDigits; ++i)
    text[kLogDigits - 1 - i] = "0123456789abcdef"[name.log >> (4 * i) & 15];
  text.back() = '-';
  out.append(text.data(), text.size());
  append_part(out, name.flow);
}

void append_part(std::string& out, Quoted quoted) {
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
  if (std::ranges::all_of(quoted.text, is_plain)) {
    out += '"';
    out += quoted.text;
    out += '"';
  } else {
    out += json(quoted.text).dump(-1, ' ', false, json::error_handler_t::replace);
  }
}

template <typename... Parts>
void append(std::string& out, const Parts&... parts) {
  (append_part(out, parts), ...);
}

void append_others(std::string& out, const std::vector<Alternative>& others) {
  out += R"(,"or":[)";
  for (const Alternative& other : others) {
    if (&other != others.data()) out += ',';
    append(out, R"({"kind":")", name_of(other.kind), R"(","where":)", Quoted{other.where}, "}");
  }
  out += ']';
}

// A ledger may hold a range that passes the ends of the block numbers.
uint64_t first_in_range(const Verdict& verdict) {
  return verdict.block - std::min<uint64_t>(verdict.blocks_before, verdict.block);
}

uint64_t last_in_range(const Verdict& verdict) {
  return std::max(verdict.block, verdict.block + verdict.blocks_after);
}

void append_outcome(std::string& out, const Verdict& verdict) {
  append(out, R"(,"verdict":")", name_of(verdict.outcome), R"(","range":[)", first_in_range(verdict));
  verdict.open_ended ? append(out, ",null]") : append(out, ",", last_in_range(verdict), "]");
  if (verdict.outcome == Outcome::kUnverifiable) {
    append(out, R"(,"reason":")", name_of(verdict.reason),
           verdict.intact ? R"(","contents":"intact")" : R"(","contents":"unknown")");
  }
  if (!verdict.where.empty() && verdict.outcome != Outcome::kTampered)
    append(out, R"(,"where":)", Quoted{verdict.where});
  append_json_members(out, verdict.findings);
}

// The JSON library reports a missing member by throwing, so the readers below do the same.
template <typename T>
T or_throw(Result<T> result) {
  if (!result) throw std::invalid_argument(result.error().message);
  return std::move(*result);
}

std::string text_at(const json& object, const char* name) { return object.at(name).get<std::string>(); }

std::optional<Connection> read_connection(const json& object) {
  if (!object.contains("proto")) return std::nullopt;
  Vlans vlans{};
  const json ids = object.value("vlan", json::array());
  for (size_t i = 0; i < ids.size(); ++i) vlans.at(i) = ids.at(i);
  if (text_at(object, "proto") == kNotIp) return Connection{.vlans = vlans};
  const IpAddress src = or_throw(parse_ip(text_at(object, "src_ip")));
  return Connection{.src = src.bytes,
                    .dest = or_throw(parse_ip(text_at(object, "dest_ip"))).bytes,
                    .src_port = object.at("src_port"),
                    .dest_port = object.at("dest_port"),
                    .proto = or_throw(parse_proto(text_at(object, "proto"))),
                    .family = src.family,
                    .vlans = vlans};
}

Kind kind_of(const json& object) { return or_throw(parse_name<Kind>(kKinds, text_at(object, "kind"))); }

Finding read_finding(const json& object) {
  Finding finding{kind_of(object), object.at("packets"), text_at(object, "where"), read_connection(object)};
  for (const json& other : object.value("or", json::array())) {
    finding.others.push_back({kind_of(other), text_at(other, "where")});
  }
  for (const json& name : object.value("explained_by", json::array()))
    finding.explained_by |= or_throw(parse_permission(name.get<std::string>()));
  finding.congestion = object.value("congestion", false);
  finding.switched = object.value("switched", false);
  finding.sequels = object.value("sequels", 0U);
  return finding;
}

void read_range(const json& range, Verdict& verdict) {
  verdict.open_ended = range.at(1).is_null();
  const uint64_t first = range.at(0);
  const uint64_t last = verdict.open_ended ? verdict.block : range.at(1).get<uint64_t>();
  if (first > verdict.block || last < verdict.block) throw std::invalid_argument("its range lacks its block");
  verdict.blocks_before = verdict.block - first;
  verdict.blocks_after = last - verdict.block;
}

// It wraps, since a ledger may hold any numbers.
Nanos moved(Nanos time, uint64_t microseconds) {
  return static_cast<Nanos>(time + microseconds * kMicrosecond);
}

Verdict read_verdict(const json& object) {
  const auto waits = object.value("waited_us", std::array<uint64_t, 2>{});
  const FlowName name = or_throw(parse_flow(text_at(object, "flow")));
  Verdict verdict{.log = name.log,
                  .flow = name.flow,
                  .block = object.at("block"),
                  .packets = object.at("packets"),
                  .first_time = moved(or_throw(parse_time(text_at(object, "first_time"))), waits[0]),
                  .last_time = moved(or_throw(parse_time(text_at(object, "last_time"))), waits[1]),
                  .waits = {waits[0], waits[1]},
                  .settings_version = object.at("settings_version"),
                  .policy_drops = object.at("policy_drops"),
                  .policy_sends = object.at("policy_sends"),
                  .policy_changes = object.value("policy_changes", 0U),
                  .trailers = object.value("trailers", 0U),
                  .link_talk = object.value("link_talk", 0U),
                  .outcome = or_throw(parse_outcome(text_at(object, "verdict"))),
                  .reason = or_throw(parse_name<Reason>(kReasons, object.value("reason", "none"))),
                  .intact = object.value("contents", "") == "intact",
                  .dates_unknown = object.value("dates_unknown", false),
                  .carried_by_neighbour = object.value("carried_by_neighbour", false),
                  .dropped_by = object.value("dropped_by", ""),
                  .where = object.value("where", ""),
                  .connection = read_connection(object)};
  read_range(object.at("range"), verdict);
  for (const json& finding : object.at("findings")) verdict.findings.push_back(read_finding(finding));
  return verdict;
}

std::string describe(const Verdict& verdict) {
  std::string text;
  if (verdict.outcome == Outcome::kTampered) text = " " + format_findings(verdict.findings);
  if (verdict.outcome == Outcome::kUnverifiable) {
    text = fmt::format(" {}{}{}, contents {}", name_of(verdict.reason), verdict.where.empty() ? "" : " at ",
                       verdict.where, verdict.intact ? "intact" : "unknown");
  }
  if (verdict.blocks_before != 0 || verdict.blocks_after != 0) {
    text += fmt::format(" [somewhere in blocks {} to {}]", first_in_range(verdict), last_in_range(verdict));
  }
  if (verdict.policy_drops != 0) {
    text += fmt::format(" [{} dropped by policy{}{}]", verdict.policy_drops,
                        verdict.dropped_by.empty() ? "" : " at ", verdict.dropped_by);
  }
  if (verdict.policy_sends != 0) text += fmt::format(" [{} sent by policy]", verdict.policy_sends);
  if (verdict.policy_changes != 0) text += fmt::format(" [{} changed by policy]", verdict.policy_changes);
  if (verdict.trailers != 0) text += fmt::format(" [{} given a trailer]", verdict.trailers);
  if (verdict.link_talk != 0) text += fmt::format(" [link talk: {}]", verdict.link_talk);
  if (verdict.dates_unknown) text += " [a clock went back, so its dates are unknown]";
  if (verdict.carried_by_neighbour) text += " [another chain carried its MAC]";
  if (verdict.connection && !verdict.mixed)
    text += fmt::format(" [flow is {}]", format_connection(*verdict.connection));
  return text;
}

}  // namespace

std::string format_flow(const FlowName& name) {
  std::string text;
  append(text, name);
  return text;
}

Result<FlowName> parse_flow(std::string_view text) {
  FlowName name;
  if (text.find('-') != kLogDigits || !parse_whole(text.substr(0, kLogDigits), name.log, 16) ||
      !parse_whole(text.substr(kLogDigits + 1), name.flow, 10)) {
    return fail(Code::kInvalid, "'{}' is not a flow's name, such as 00c0ffee00c0ffee-2", text);
  }
  return name;
}

std::string_view name_of(Outcome outcome) { return kOutcomes.at(static_cast<size_t>(outcome)); }
std::string_view name_of(Kind kind) { return kKinds.at(static_cast<size_t>(kind)); }
std::string_view name_of(Reason reason) {
  return kReasons.at(static_cast<size_t>(is_known(reason) ? reason : Reason::kNoEvidence));
}
bool is_known(Reason reason) { return static_cast<size_t>(reason) < kReasons.size(); }
Result<Outcome> parse_outcome(std::string_view text) { return parse_name<Outcome>(kOutcomes, text); }

void append_json_members(std::string& out, const Connection& connection) {
  if (const auto [outer, inner] = connection.vlans; outer != 0)
    inner == 0 ? append(out, R"(,"vlan":[)", outer, "]")
               : append(out, R"(,"vlan":[)", outer, ",", inner, "]");
  if (connection.family == 0) return append(out, R"(,"proto":")", kNotIp, "\"");
  append(out, R"(,"src_ip":")", format_ip({connection.src, connection.family}), R"(","src_port":)",
         connection.src_port, R"(,"dest_ip":")", format_ip({connection.dest, connection.family}),
         R"(","dest_port":)", connection.dest_port, R"(,"proto":")", format_proto(connection.proto), "\"");
}

void append_json_members(std::string& out, const std::vector<Finding>& findings) {
  out += R"(,"findings":[)";
  for (const Finding& finding : findings) {
    if (&finding != findings.data()) out += ',';
    append(out, R"({"kind":")", name_of(finding.kind), R"(","packets":)", finding.packets, R"(,"where":)",
           Quoted{finding.where});
    if (finding.sequels > 0) append(out, R"(,"sequels":)", finding.sequels);
    if (finding.connection) append_json_members(out, *finding.connection);
    if (finding.congestion) out += R"(,"congestion":true)";
    if (finding.switched) out += R"(,"switched":true)";
    if (!finding.others.empty()) append_others(out, finding.others);
    if (finding.explained_by != 0)
      append(out, R"(,"explained_by":)", json(permission_names(finding.explained_by)).dump());
    out += '}';
  }
  out += ']';
}

void append_json(std::string& out, std::string_view chain, const Verdict& verdict, std::string_view extra) {
  append(out, R"({"chain":)", Quoted{chain}, R"(,"flow":")", FlowName{verdict.log, verdict.flow},
         R"(","block":)", verdict.block, R"(,"packets":)", verdict.packets);
  append_outcome(out, verdict);
  if (verdict.carried_by_neighbour) out += R"(,"carried_by_neighbour":true)";
  if (verdict.connection && !verdict.mixed) append_json_members(out, *verdict.connection);
  append(out, R"(,"first_time":")", Time{moved(verdict.first_time, -verdict.waits.first)},
         R"(","last_time":")", Time{moved(verdict.last_time, -verdict.waits.last)}, R"(","policy_drops":)",
         verdict.policy_drops);
  if (verdict.dates_unknown) out += R"(,"dates_unknown":true)";
  if (!verdict.dropped_by.empty()) append(out, R"(,"dropped_by":)", Quoted{verdict.dropped_by});
  if (verdict.policy_changes != 0) append(out, R"(,"policy_changes":)", verdict.policy_changes);
  if (verdict.trailers != 0) append(out, R"(,"trailers":)", verdict.trailers);
  if (verdict.link_talk != 0) append(out, R"(,"link_talk":)", verdict.link_talk);
  if (verdict.waits != Waits())
    append(out, R"(,"waited_us":[)", verdict.waits.first, ",", verdict.waits.last, "]");
  append(out, R"(,"policy_sends":)", verdict.policy_sends, R"(,"settings_version":)",
         verdict.settings_version, extra, "}");
}

Result<Verdict> verdict_from_json(const json& object) {
  try {
    return read_verdict(object);
  } catch (const std::exception& error) {
    return fail(Code::kInvalid, "malformed verdict: {}", error.what());
  }
}

std::string format_findings(const std::vector<Finding>& findings) {
  std::string text;
  size_t shown = 0;
  unsigned kinds = 0;  // The first of each kind is always shown.
  for (const Finding& finding : findings) {
    const unsigned kind = 1U << static_cast<unsigned>(finding.kind);
    if (shown >= kFindingsOnALine && (kinds & kind) != 0) continue;
    kinds |= kind;
    ++shown;
    text += fmt::format("{}{} {} at {}", text.empty() ? "" : "; ", name_of(finding.kind),
                        uint64_t{finding.packets} + finding.sequels, finding.where);
    for (const Alternative& other : finding.others)
      text += fmt::format(" or {} at {}", name_of(other.kind), other.where);
    text += fmt::format(" ({})",
                        finding.connection ? format_connection(*finding.connection) : "other connections");
    if (finding.congestion) text += " [congestion]";
    if (finding.switched) text += " [switched]";
    if (finding.sequels > 0) text += fmt::format(" [{} may be part of a deed already told]", finding.sequels);
    if (finding.explained_by != 0)
      text +=
          fmt::format(" [allow {} would explain it]", fmt::join(permission_names(finding.explained_by), ","));
  }
  if (shown < findings.size()) text += fmt::format("; and {} more", findings.size() - shown);
  return text;
}

std::string format_line(std::string_view chain, const Verdict& verdict, bool colour, uint64_t earlier) {
  constexpr std::array kColours{fmt::terminal_color::green, fmt::terminal_color::red,
                                fmt::terminal_color::yellow};
  const fmt::text_style style =
      colour ? fg(kColours.at(static_cast<size_t>(verdict.outcome))) : fmt::text_style();
  const std::string blocks = earlier == 0
                                 ? fmt::format("block {}", verdict.block)
                                 : fmt::format("blocks {}-{}", verdict.block - earlier, verdict.block);
  return fmt::format(
      "{} {} {} {}{}, {} packet{}: {}{}", format_time(moved(verdict.last_time, -verdict.waits.last)), chain,
      format_flow({verdict.log, verdict.flow}), blocks, verdict.open_ended ? " on" : "", verdict.packets,
      verdict.packets == 1 ? "" : "s", fmt::styled(name_of(verdict.outcome), style), describe(verdict));
}

}  // namespace cw
