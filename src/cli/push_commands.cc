#include <fmt/ranges.h>

#include "cli/operator_client.h"
#include "cli/operator_commands.h"

namespace cw::cli {
namespace {

// Whose destinations a command is about.
class DestinationOwner {
 public:
  explicit DestinationOwner(CLI::App& command) : tenant_(add_tenant_option(command)) {
    command
        .add_flag("--all-tenants", *is_provider_,
                  "For the operator: its own, which get every tenant's incidents")
        ->excludes("--tenant");
  }

  std::string path(const std::string& rest = "") const {
    return *is_provider_ ? "destinations" + rest : for_tenant("/v1/destinations" + rest, tenant_);
  }

 private:
  Text tenant_;
  std::shared_ptr<bool> is_provider_ = std::make_shared<bool>();
};

Result<int> list(OperatorClient& client, const DestinationOwner& owner) {
  const auto list = client.ask<pb::DestinationList>("GET", owner.path());
  if (!list) return list.error();
  std::vector<std::vector<std::string>> rows{{"NAME", "URL", "SEVERITY", "LAST DELIVERY", "STATE"}};
  for (const pb::DestinationList::Entry& entry : list->destinations()) {
    rows.push_back({entry.name(), entry.url(), entry.severity(),
                    entry.delivered_at().empty() ? "none" : entry.delivered_at(),
                    entry.error().empty() ? "ok" : "failing: " + entry.error()});
  }
  const std::string allowed = fmt::to_string(fmt::join(list->allowed(), " "));
  client.print(*list, fmt::format("{}The operator allows: {}\n", format_table(rows),
                                  allowed.empty() ? "nothing" : allowed));
  return 0;
}

Result<int> add(OperatorClient& client, const DestinationOwner& owner, pb::NewDestination body,
                const std::string& ca) {
  if (Status read = read_text_file(ca, *body.mutable_ca()); !read) return read.error();
  const auto answer = client.ask<pb::ChangeAnswer>("POST", owner.path(), &body);
  if (!answer) return answer.error();
  client.print(*answer, answer->has_secret() ? answer->secret() + "\n"
                                             : fmt::format("added destination '{}'\n", body.name()));
  return 0;
}

void add_allow_command(CLI::App& push) {
  CLI::App& allow =
      *push.add_subcommand("allow", "For the operator: set the receivers that a tenant may name");
  const Text tenant = add_text(allow, "TENANT", "The tenant's name");
  const auto receivers = std::make_shared<std::vector<std::string>>();
  allow
      .add_option(
          "RECEIVER", *receivers,
          "A name, *.domain, *, address or prefix, with an optional :port. The list replaces the last")
      ->check(utf8());
  on_operator_run(allow, [=](OperatorClient& client) {
    pb::AllowedReceivers body;
    body.mutable_allowed()->Assign(receivers->begin(), receivers->end());
    const std::string all = receivers->empty() ? "nothing" : fmt::to_string(fmt::join(*receivers, " "));
    return client.change("PUT", fmt::format("tenants/{}/push", http::escape(*tenant)),
                         fmt::format("tenant '{}' may push to: {}", *tenant, all), &body);
  });
}

}  // namespace

void add_push_commands(CLI::App& app) {
  CLI::App& push =
      *app.add_subcommand("push", "Have incidents sent to a webhook or to syslog")->require_subcommand(1);

  CLI::App& adding =
      *push.add_subcommand("add", "Add a destination. A webhook's secret is printed this once");
  const Text name = add_text(adding, "NAME", "The destination's name");
  const Text url = add_text(adding, "URL", "https://host[:port]/path or syslog+tls://host[:port]");
  const Text severity =
      add_text(adding, "--severity", "The least to send: minor, info (the default), warning or critical");
  const Text ca =
      add_text(adding, "--receiver-ca", "A PEM file of the receiver's authority, unless it is public");
  on_operator_run(adding, [=, owner = DestinationOwner(adding)](OperatorClient& client) {
    pb::NewDestination body;
    body.set_name(*name);
    body.set_url(*url);
    body.set_severity(*severity);
    return add(client, owner, std::move(body), *ca);
  });

  CLI::App& listing = *push.add_subcommand("list", "List the destinations, and why any is failing");
  on_operator_run(
      listing, [owner = DestinationOwner(listing)](OperatorClient& client) { return list(client, owner); });

  CLI::App& removing = *push.add_subcommand("remove", "Remove a destination");
  const Text removed = add_text(removing, "NAME", "The destination's name");
  on_operator_run(removing, [=, owner = DestinationOwner(removing)](OperatorClient& client) {
    return client.change("DELETE", owner.path("/" + http::escape(*removed)),
                         fmt::format("removed destination '{}'", *removed));
  });

  add_allow_command(push);
}

}  // namespace cw::cli
