#include "base/verdict_text.h"

#include <fmt/color.h>
#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/text.h"

namespace cw {
namespace {

using nlohmann::json;

// In the order of their enums.
constexpr auto kOutcomes = std::to_array<std::string_view>({"clean", "tampered", "unverifiable"});
constexpr auto kKinds = std::to_array<std::string_view>({"drop", "modify", "inject", "reroute"});
constexpr auto kReasons = std::to_array<std::string_view>(
    {"none", "too_few_carriers", "timing_noise", "no_evidence", "tap_overflow", "tap_blind",
     "tagger_restarted", "settings_changed", "late_or_injected", "chain_removed"});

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

std::string quote(std::string_view text) {
  return json(text).dump(-1, ' ', false, json::error_handler_t::replace);
}

void append_outcome(std::string& out, const Verdict& verdict) {
  const auto to = std::back_inserter(out);
  fmt::format_to(to, FMT_COMPILE(R"(,"verdict":"{}","range":[{},{}])"), name_of(verdict.outcome),
                 verdict.block, verdict.open_ended ? "null" : std::to_string(verdict.block));
  if (verdict.outcome == Outcome::kUnverifiable) {
    fmt::format_to(to, R"(,"reason":"{}","contents":"{}")", name_of(verdict.reason),
                   verdict.intact ? "intact" : "unknown");
  }
  if (!verdict.where.empty()) out += R"(,"where":)" + quote(verdict.where);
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
  if (text_at(object, "proto") == kNotIp) return Connection{};
  const IpAddress src = or_throw(parse_ip(text_at(object, "src_ip")));
  return Connection{.src = src.bytes,
                    .dest = or_throw(parse_ip(text_at(object, "dest_ip"))).bytes,
                    .src_port = object.at("src_port"),
                    .dest_port = object.at("dest_port"),
                    .proto = or_throw(parse_proto(text_at(object, "proto"))),
                    .family = src.family};
}

Verdict read_verdict(const json& object) {
  const FlowName name = or_throw(parse_flow(text_at(object, "flow")));
  Verdict verdict{.log = name.log,
                  .flow = name.flow,
                  .block = object.at("block"),
                  .packets = object.at("packets"),
                  .first_time = or_throw(parse_time(text_at(object, "first_time"))),
                  .last_time = or_throw(parse_time(text_at(object, "last_time"))),
                  .settings_version = object.at("settings_version"),
                  .policy_drops = object.at("policy_drops"),
                  .policy_sends = object.at("policy_sends"),
                  .outcome = or_throw(parse_outcome(text_at(object, "verdict"))),
                  .reason = or_throw(parse_name<Reason>(kReasons, object.value("reason", "none"))),
                  .intact = object.value("contents", "") == "intact",
                  .open_ended = object.at("range").at(1).is_null(),
                  .where = object.value("where", ""),
                  .connection = read_connection(object)};
  for (const json& finding : object.at("findings")) {
    verdict.findings.push_back({or_throw(parse_name<Kind>(kKinds, text_at(finding, "kind"))),
                                finding.at("packets"), text_at(finding, "where"), read_connection(finding)});
  }
  return verdict;
}

std::string describe(const Verdict& verdict) {
  std::string text;
  if (verdict.outcome == Outcome::kTampered) text = " " + format_findings(verdict.findings);
  if (verdict.outcome == Outcome::kUnverifiable) {
    text = fmt::format(" {}{}{}, contents {}", name_of(verdict.reason), verdict.where.empty() ? "" : " at ",
                       verdict.where, verdict.intact ? "intact" : "unknown");
  }
  if (verdict.policy_drops != 0) text += fmt::format(" [{} dropped by policy]", verdict.policy_drops);
  if (verdict.policy_sends != 0) text += fmt::format(" [{} sent by policy]", verdict.policy_sends);
  if (verdict.connection) text += fmt::format(" [flow is {}]", format_connection(*verdict.connection));
  return text;
}

}  // namespace

std::string format_flow(const FlowName& name) {
  return fmt::format(FMT_COMPILE("{:016x}-{}"), name.log, name.flow);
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
std::string_view name_of(Reason reason) { return kReasons.at(static_cast<size_t>(reason)); }
Result<Outcome> parse_outcome(std::string_view text) { return parse_name<Outcome>(kOutcomes, text); }

void append_json_members(std::string& out, const Connection& connection) {
  const auto to = std::back_inserter(out);
  if (connection.family == 0) {
    fmt::format_to(to, R"(,"proto":"{}")", kNotIp);
    return;
  }
  fmt::format_to(to, R"(,"src_ip":"{}","src_port":{},"dest_ip":"{}","dest_port":{},"proto":"{}")",
                 format_ip({connection.src, connection.family}), connection.src_port,
                 format_ip({connection.dest, connection.family}), connection.dest_port,
                 format_proto(connection.proto));
}

void append_json_members(std::string& out, const std::vector<Finding>& findings) {
  out += R"(,"findings":[)";
  for (const Finding& finding : findings) {
    if (&finding != findings.data()) out += ',';
    fmt::format_to(std::back_inserter(out), R"({{"kind":"{}","packets":{},"where":{})", name_of(finding.kind),
                   finding.packets, quote(finding.where));
    if (finding.connection) append_json_members(out, *finding.connection);
    out += '}';
  }
  out += ']';
}

void append_json(std::string& out, std::string_view chain, const Verdict& verdict, std::string_view extra) {
  out += fmt::format(FMT_COMPILE(R"({{"chain":{},"flow":"{}","block":{},"packets":{})"), quote(chain),
                     format_flow({verdict.log, verdict.flow}), verdict.block, verdict.packets);
  append_outcome(out, verdict);
  if (verdict.connection) append_json_members(out, *verdict.connection);
  out += fmt::format(FMT_COMPILE(R"(,"first_time":"{}","last_time":"{}","policy_drops":{},"policy_sends":{})"
                                 R"(,"settings_version":{}{}}})"),
                     format_time(verdict.first_time), format_time(verdict.last_time), verdict.policy_drops,
                     verdict.policy_sends, verdict.settings_version, extra);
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
  const size_t shown = std::min(findings.size(), kFindingsOnALine);
  for (const Finding& finding : std::span(findings).first(shown)) {
    text += fmt::format("{}{} {} at {} ({})", text.empty() ? "" : "; ", name_of(finding.kind),
                        finding.packets, finding.where,
                        finding.connection ? format_connection(*finding.connection) : "other connections");
  }
  if (shown < findings.size()) text += fmt::format("; and {} more", findings.size() - shown);
  return text;
}

std::string format_line(std::string_view chain, const Verdict& verdict, bool colour) {
  constexpr std::array kColours{fmt::terminal_color::green, fmt::terminal_color::red,
                                fmt::terminal_color::yellow};
  const fmt::text_style style =
      colour ? fg(kColours.at(static_cast<size_t>(verdict.outcome))) : fmt::text_style();
  return fmt::format("{} {} {} block {}{}, {} packet{}: {}{}", format_time(verdict.last_time), chain,
                     format_flow({verdict.log, verdict.flow}), verdict.block, verdict.open_ended ? " on" : "",
                     verdict.packets, verdict.packets == 1 ? "" : "s",
                     fmt::styled(name_of(verdict.outcome), style), describe(verdict));
}

}  // namespace cw
