#include "ledger/filter.h"

#include <netinet/in.h>

namespace cw::ledger {
namespace {

bool is_address(const std::string& wanted, const std::array<uint8_t, 16>& address, size_t size) {
  return wanted.empty() || (wanted.size() == size && std::memcmp(wanted.data(), address.data(), size) == 0);
}

// IPv6 headers that may follow a fragment's own, and hide the protocol.
bool is_extension(const Connection& connection) {
  const uint8_t proto = connection.proto;
  return connection.family == 6 && (proto == IPPROTO_HOPOPTS || proto == IPPROTO_ROUTING ||
                                    proto == IPPROTO_FRAGMENT || proto == IPPROTO_DSTOPTS);
}

bool matches_ports(const pb::AddressFilter& filter, const Connection& connection) {
  const uint8_t proto = connection.proto;
  const bool has_ports = proto == IPPROTO_TCP || proto == IPPROTO_UDP || proto == IPPROTO_SCTP;
  if (has_ports && connection.src_port == 0 && connection.dest_port == 0) return true;
  return (!filter.has_port() || filter.port() == connection.src_port ||
          filter.port() == connection.dest_port) &&
         (!filter.has_src_port() || filter.src_port() == connection.src_port) &&
         (!filter.has_dest_port() || filter.dest_port() == connection.dest_port);
}

}  // namespace

bool matches(const pb::AddressFilter& filter, const Connection& connection) {
  const size_t size = connection.address_size();
  return (is_address(filter.ip(), connection.src, size) || is_address(filter.ip(), connection.dest, size)) &&
         is_address(filter.src_ip(), connection.src, size) &&
         is_address(filter.dest_ip(), connection.dest, size) &&
         (is_extension(connection) ||
          (matches_ports(filter, connection) && (!filter.has_proto() || filter.proto() == connection.proto)));
}

pb::AddressFilter filter_for(const Connection& connection) {
  pb::AddressFilter filter;
  filter.set_src_ip(connection.src.data(), connection.address_size());
  filter.set_dest_ip(connection.dest.data(), connection.address_size());
  filter.set_src_port(connection.src_port);
  filter.set_dest_port(connection.dest_port);
  filter.set_proto(connection.proto);
  return filter;
}

bool in_scope(const pb::VerdictFilter& filter, const Verdict& verdict) {
  if (filter.has_pools()) return verdict.flow == kPoolFlow || is_shared(verdict);
  if (!filter.has_flow()) return true;
  return verdict.log == filter.flow().log() && (verdict.flow == filter.flow().flow() || closes_log(verdict));
}

bool matches_outcome(const pb::VerdictFilter& filter, uint8_t outcomes) {
  return filter.outcomes() == 0 || (filter.outcomes() & outcomes) != 0;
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
