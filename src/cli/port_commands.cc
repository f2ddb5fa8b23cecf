#include <fmt/ranges.h>

#include "cli/chain_choice.h"
#include "cli/operator_commands.h"

namespace cw::cli {
namespace {

constexpr Nanos kPortWaitTimeout = 70 * kSecond;  // The gateway waits for a minute at most.

struct PortChoice {
  std::shared_ptr<ChainChoice> chain;
  Text id;
  Text server;

  explicit PortChoice(CLI::App& command)
      : chain(add_choice(command)),
        id(add_text(command, "PORT", "Your own name for the port")),
        server(add_text(command, "SERVER", "The server that has it, as `status` names that")) {}

  std::string path(std::string_view query = "") const {
    return chain->path(fmt::format("/ports/{}/{}{}", http::escape(*id), http::escape(*server), query));
  }
};

void add_port_put(CLI::App& command) {
  const PortChoice choice(command);
  const auto port = std::make_shared<pb::Port>();
  command.add_option("--interface", *port->mutable_interface(), "Its name on that server")
      ->required()
      ->check(utf8());
  add_list_option(command, "--mac", port->mutable_macs(), "An Ethernet address of its guest")->required();
  command
      .add_option("--host-mac", *port->mutable_host_mac(),
                  "The interface's own, if that shows none of the guest's")
      ->check(utf8());
  command.add_option("--set", *port->mutable_set(), "Its set, if the chain has several")->check(utf8());
  on_operator_run(command, [=](OperatorClient& client) {
    return client.change("PUT", choice.path(), fmt::format("the taps are ready for port '{}'", *choice.id),
                         port.get());
  });
}

void add_port_wait(CLI::App& command) {
  const PortChoice choice(command);
  const auto length = std::make_shared<std::string>("10s");
  command.add_option("--for", *length, "How long to wait, up to 60s; default 10s");
  const auto run = [=](OperatorClient& client) -> Result<int> {
    const auto info = client.ask<pb::PortInfo>("GET", choice.path("?wait=" + http::escape(*length)));
    if (!info) return info.error();
    client.print(*info, fmt::format("{}{}{}\n", info->state(), info->why().empty() ? "" : ": ", info->why()));
    return info->state() == "watched" ? 0 : 1;
  };
  on_operator_run(command, run, kPortWaitTimeout);
}

void add_port_list(CLI::App& command) {
  on_operator_run(command, [chain = add_choice(command)](OperatorClient& client) -> Result<int> {
    const auto list = client.ask<pb::PortList>("GET", chain->path("/ports"));
    if (!list) return list.error();
    std::vector<std::vector<std::string>> rows{{"PORT", "SERVER", "SET", "INTERFACE", "MAC", "STATE", "WHY"}};
    for (const pb::PortInfo& info : list->ports()) {
      const pb::Port& port = info.port();
      rows.push_back({port.id(), port.server(), port.set(), port.interface(),
                      fmt::format("{}", fmt::join(port.macs(), ",")), info.state(), info.why()});
    }
    client.print(*list, format_table(rows));
    return 0;
  });
}

}  // namespace

void add_port_commands(CLI::App& app) {
  CLI::App& port =
      *app.add_subcommand("port", "Say which guests' interfaces a chain has")->require_subcommand(1);
  add_port_put(*port.add_subcommand("put", "Add a port or change it, before its guest starts"));
  add_port_wait(*port.add_subcommand("wait", "Exit 0 once a port is watched, or 1 after a time"));
  add_port_list(*port.add_subcommand("list", "List a chain's ports, with their states"));
  CLI::App& remove = *port.add_subcommand("delete", "Delete a port, once its guest has left");
  on_operator_run(remove, [choice = PortChoice(remove)](OperatorClient& client) {
    return client.change("DELETE", choice.path(),
                         fmt::format("there is now no port '{}' on '{}'", *choice.id, *choice.server));
  });
}

}  // namespace cw::cli
