#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <set>

#include "setup/settings.h"

// Whether the cluster that a restore would end may still be saving verdicts. It asks no gateway and needs no
// token, since either may fail while the ledgers work.
namespace cw::node {

enum class PortState : uint8_t { kOpen, kClosed, kSilent };

// By "host:port". It connects to all at once, and waits a few seconds at most.
using PortStates = std::map<std::string, PortState>;
PortStates try_ports(const std::set<std::string>& addresses);

// The same, once the hosts are resolved. A port is closed if it refuses at each address to which there is a
// route.
using Endpoints = std::map<std::string, std::vector<boost::asio::ip::tcp::endpoint>>;
PortStates try_endpoints(const Endpoints& endpoints);

// Fails unless too few of the cluster's ledger nodes may be running to make a majority. Only a closed port
// shows that one is not. `former` are the addresses that the restore's sources know. In a new folder, which
// may be a drill beside the real cluster, only those count that the settings have too.
Status check_ledgers_are_down(
    const Settings& settings, std::set<std::string> former,
    const std::function<PortStates(const std::set<std::string>&)>& look = try_ports);

}  // namespace cw::node
