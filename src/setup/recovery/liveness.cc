#include "setup/recovery/liveness.h"

#include <fmt/ranges.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <list>

#include "base/text.h"
#include "os/files.h"

namespace cw::node {
namespace {

using boost::asio::ip::tcp;

constexpr std::chrono::seconds kPatience{4};

}  // namespace

PortStates try_ports(const std::set<std::string>& addresses) {
  PortStates states;
  boost::asio::io_context context;
  tcp::resolver resolver(context);
  std::list<tcp::socket> sockets;
  for (const std::string& address : addresses) {
    PortState& state = states[address] = PortState::kSilent;
    const auto where = parse_host_port(address);
    boost::system::error_code unknown;
    const auto found = where ? resolver.resolve(where->host, std::to_string(where->port), {}, unknown)
                             : tcp::resolver::results_type();
    async_connect(sockets.emplace_back(context), found,
                  [&state](const boost::system::error_code& error, const tcp::endpoint&) {
                    if (!error) state = PortState::kOpen;
                    if (error == boost::asio::error::connection_refused) state = PortState::kClosed;
                  });
  }
  context.run_for(kPatience);
  return states;
}

Status check_ledgers_are_down(const Settings& settings, std::set<std::string> former,
                              const std::function<PortStates(const std::set<std::string>&)>& look) {
  std::set<std::string> addresses;
  for (const NodeSettings& node : settings.nodes) {
    if (node.role == Role::kLedger) addresses.insert(node.address(node.port));
  }
  size_t replicas = settings.replicas;
  if (const auto founders = io::read_words(settings.data.control())) {
    replicas = founders->size();
    former.insert(founders->begin(), founders->end());
    addresses.insert(former.begin(), former.end());
  }
  std::vector<std::string> running;
  std::vector<std::string> silent;  // A machine that only the settings have may be yet to come.
  for (const auto& [address, state] : look(addresses)) {
    if (state == PortState::kOpen) running.push_back(address);
    if (state == PortState::kSilent && former.contains(address)) silent.push_back(address);
  }
  if (running.size() + silent.size() <= replicas / 2) return {};
  if (running.size() > replicas / 2) {
    return fail(Code::kConflict, "ledger nodes still run at {}; stop every ledger node first",
                fmt::join(running, ", "));
  }
  return fail(Code::kConflict,
              "the cluster may still work, since nothing answers at {}; make sure that those "
              "ledger nodes are stopped or gone",
              fmt::join(silent, ", "));
}

}  // namespace cw::node
