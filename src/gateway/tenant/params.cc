#include "gateway/tenant/params.h"

#include <fmt/compile.h>

#include <charconv>

#include "base/text.h"
#include "base/verdict_text.h"
#include "ledger/zone.h"

namespace cw::node::tenant {
namespace {

Result<std::string> parse_address_bytes(std::string_view text) {
  const auto address = parse_ip(text);
  if (!address) return address.error();
  return std::string(address->bytes.begin(), address->bytes.begin() + (address->family == 4 ? 4 : 16));
}

Result<uint32_t> parse_outcomes(std::string_view text) {
  uint32_t outcomes = 0;
  for (const std::string_view name : split(text, ',')) {
    const auto outcome = parse_outcome(name);
    if (!outcome) return outcome.error();
    outcomes |= ledger::bit_of(*outcome);
  }
  return outcomes;
}

}  // namespace

Result<QualifiedId> QualifiedId::parse(std::string_view text) {
  const size_t dash = text.find('-');
  const auto id = parse_count(text.substr(0, dash), 1, UINT32_MAX);
  if (!id) return id.error();
  const auto stamp = dash == text.npos ? uint64_t{0} : parse_count(text.substr(dash + 1), 1, UINT64_MAX);
  if (!stamp) return stamp.error();
  return QualifiedId{static_cast<ChainId>(*id), *stamp};
}

std::string QualifiedId::format() const {
  return incarnation == 0 ? std::to_string(id) : fmt::format(FMT_COMPILE("{}-{}"), id, incarnation);
}

std::string format_cursor(QualifiedId chain, uint64_t sequence) {
  return fmt::format(FMT_COMPILE("{}.{}"), chain.format(), sequence);
}

Result<uint64_t> parse_cursor(QualifiedId chain, std::string_view text) {
  const std::string prefix = chain.format() + '.';
  if (text.starts_with(prefix)) {
    if (const auto sequence = parse_count(text.substr(prefix.size()), 0, INT64_MAX)) return sequence;
  }
  return fail(Code::kInvalid, "'{}' is not a cursor of this chain", text);
}

Result<uint64_t> parse_count(std::string_view text, uint64_t least, uint64_t most) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && value >= least && value <= most) return value;
  return fail(Code::kInvalid, "'{}' is not a whole number from {} to {}", text, least, most);
}

std::optional<std::string> Params::text(std::string_view name) {
  return get(name, [](std::string_view text) { return Result<std::string>(std::string(text)); });
}

std::optional<uint64_t> Params::count(std::string_view name, uint64_t least, uint64_t most) {
  return get(name, [&](std::string_view text) { return parse_count(text, least, most); });
}

bool Params::flag(std::string_view name) {
  const auto parse = [](std::string_view text) -> Result<bool> {
    if (text == "true" || text == "false") return text == "true";
    return fail(Code::kInvalid, "'{}' is neither true nor false", text);
  };
  return get(name, parse).value_or(false);
}

std::optional<Params::Time> Params::time(std::string_view name) {
  return get(name, [&](std::string_view text) -> Result<Time> {
    if (const auto ago = parse_duration(text)) return Time{wall_ - *ago, true};
    if (const auto moment = parse_time(text)) return Time{*moment};
    return fail(Code::kInvalid,
                "'{}' is neither a duration such as 5m nor a time such as 2027-01-05T11:00:00Z", text);
  });
}

std::optional<uint64_t> Params::cursor(std::string_view name, QualifiedId chain) {
  return get(name, [&](std::string_view text) { return parse_cursor(chain, text); });
}

std::optional<pb::AddressFilter> Params::address() {
  pb::AddressFilter filter;
  filter.set_ip(get("ip", parse_address_bytes).value_or(""));
  filter.set_src_ip(get("src_ip", parse_address_bytes).value_or(""));
  filter.set_dest_ip(get("dest_ip", parse_address_bytes).value_or(""));
  if (const auto port = get("port", parse_port)) filter.set_port(*port);
  if (const auto port = get("src_port", parse_port)) filter.set_src_port(*port);
  if (const auto port = get("dest_port", parse_port)) filter.set_dest_port(*port);
  if (const auto proto = get("proto", parse_proto)) filter.set_proto(*proto);
  if (filter.ByteSizeLong() == 0) return std::nullopt;
  return filter;
}

Connection Params::connection() {
  const auto src = get("src_ip", parse_ip);
  const auto dest = get("dest_ip", parse_ip);
  const auto src_port = get("src_port", parse_port);
  const auto dest_port = get("dest_port", parse_port);
  const auto proto = get("proto", parse_proto);
  if (!src || !dest || !src_port || !dest_port || !proto) {
    reject(fail(Code::kInvalid, "a connection needs src_ip, src_port, dest_ip, dest_port and proto"));
    return {};
  }
  if (src->family != dest->family) reject(fail(Code::kInvalid, "src_ip and dest_ip mix IPv4 and IPv6"));
  return {src->bytes, dest->bytes, *src_port, *dest_port, *proto, src->family};
}

pb::VerdictFilter Params::outcome_and_time() {
  pb::VerdictFilter filter;
  filter.set_outcomes(get("verdict", parse_outcomes).value_or(0));
  period(filter);
  return filter;
}

void Params::reject(Error error) {
  if (status_) status_ = std::move(error);
}

Status Params::status() const {
  for (const auto& [name, value] : query_) {
    if (!known_.contains(name)) {
      return fail(Code::kInvalid, "unknown parameter '{}'; this takes {}", name, fmt::join(known_, ", "));
    }
  }
  return status_;
}

}  // namespace cw::node::tenant
