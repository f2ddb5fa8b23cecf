#include "ledger/filter.h"

namespace cw::ledger {
namespace {

bool is_address(const std::string& wanted, const std::array<uint8_t, 16>& address, size_t size) {
  return wanted.empty() || (wanted.size() == size && std::memcmp(wanted.data(), address.data(), size) == 0);
}

bool overlaps(const pb::VerdictFilter& filter, Nanos first, Nanos last) {
  return (!filter.has_since() || last >= filter.since()) && (!filter.has_until() || first <= filter.until());
}

}  // namespace

bool matches(const pb::AddressFilter& filter, const Connection& connection) {
  const size_t size = connection.address_size();
  return (is_address(filter.ip(), connection.src, size) || is_address(filter.ip(), connection.dest, size)) &&
         is_address(filter.src_ip(), connection.src, size) &&
         is_address(filter.dest_ip(), connection.dest, size) &&
         (!filter.has_port() || filter.port() == connection.src_port ||
          filter.port() == connection.dest_port) &&
         (!filter.has_src_port() || filter.src_port() == connection.src_port) &&
         (!filter.has_dest_port() || filter.dest_port() == connection.dest_port) &&
         (!filter.has_proto() || filter.proto() == connection.proto);
}

bool in_scope(const pb::VerdictFilter& filter, const Verdict& verdict) {
  if (filter.has_pools()) return verdict.flow == kPoolFlow;
  if (!filter.has_flow()) return true;
  return verdict.log == filter.flow().log() && (verdict.flow == filter.flow().flow() || closes_log(verdict));
}

bool matches_outcome_and_time(const pb::VerdictFilter& filter, const Verdict& verdict) {
  return (filter.outcomes() == 0 || (filter.outcomes() & bit_of(verdict.outcome)) != 0) &&
         overlaps(filter, verdict.first_time, verdict.last_time);
}

bool may_match_outcome_and_time(const pb::VerdictFilter& filter, const Zone& zone) {
  return (filter.outcomes() == 0 || (filter.outcomes() & zone.holds) != 0) &&
         overlaps(filter, zone.earliest, zone.latest);
}

bool has_nameless_finding(const Verdict& verdict) {
  return verdict.flow < kFirstOwnFlow &&
         std::ranges::any_of(verdict.findings, [](const Finding& finding) { return !finding.connection; });
}

bool matches_address(const pb::VerdictFilter& filter, const Verdict& verdict) {
  if (!filter.has_address() || closes_log(verdict)) return true;
  const auto named = [&](const auto& part) {
    return part.connection && matches(filter.address(), *part.connection);
  };
  return named(verdict) || has_nameless_finding(verdict) || std::ranges::any_of(verdict.findings, named);
}

}  // namespace cw::ledger
