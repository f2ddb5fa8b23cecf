#include "base/printable.h"
#include "cli/operator_client.h"
#include "cli/operator_commands.h"

namespace cw::cli {
namespace {

Result<int> list_keys(OperatorClient& client, const Text& tenant) {
  const auto list = client.ask<pb::KeyList>("GET", for_tenant("/v1/keys", tenant));
  if (!list) return list.error();
  std::vector<std::vector<std::string>> rows{{"NAME", "SCOPE", "EXPIRES", "MADE BY"}};
  for (const pb::KeyList::Entry& key : list->keys())
    rows.push_back(
        {key.name(), key.scope(), key.expires() + (key.expired() ? " (expired)" : ""), key.made_by()});
  client.print(*list, format_table(rows));
  return 0;
}

Result<int> print_trail(OperatorClient& client, const Text& tenant, uint64_t after) {
  for (bool more = true; more;) {
    const auto page =
        client.ask<pb::AuditPage>("GET", for_tenant(fmt::format("/v1/audit?after={}", after), tenant));
    if (!page) return page.error();
    for (const pb::AuditEntry& entry : page->entries()) {
      if (entry.number() > after + 1)
        fmt::print(stderr, "any entries just before {} are gone\n", entry.number());
      client.print(entry, printable(fmt::format("{} {} {}: {} {}", entry.number(), entry.time(), entry.by(),
                                                entry.action(), entry.details())) +
                              '\n');
      after = entry.number();
    }
    more = page->more();
  }
  return 0;
}

}  // namespace

void add_key_commands(CLI::App& app) {
  CLI::App& key = *app.add_subcommand("key", "Manage named keys to the API")->require_subcommand(1);

  CLI::App& adding = *key.add_subcommand("add", "Make a key. Its token is printed this once");
  const Text name = add_text(adding, "NAME", "Whose it is, or what for");
  const Text scope = add_text(adding, "--scope", "read (the default), respond, chains or admin");
  const Text expires = add_text(adding, "--expires", "A duration, a time or never; 90d by default");
  on_operator_run(adding, [=, tenant = add_tenant_option(adding)](OperatorClient& client) -> Result<int> {
    pb::NewKey body;
    body.set_name(*name);
    body.set_scope(*scope);
    body.set_expires(*expires);
    const auto answer = client.ask<pb::ChangeAnswer>("POST", for_tenant("/v1/keys", tenant), &body);
    if (!answer) return answer.error();
    for (const pb::NewToken& made : answer->tokens()) client.print(*answer, made.token() + "\n");
    return 0;
  });

  CLI::App& listing = *key.add_subcommand("list", "List the keys");
  on_operator_run(listing, [tenant = add_tenant_option(listing)](OperatorClient& client) {
    return list_keys(client, tenant);
  });

  CLI::App& withdrawing = *key.add_subcommand("withdraw", "End a key");
  const Text ended = add_text(withdrawing, "NAME", "The key's name");
  on_operator_run(withdrawing, [=, tenant = add_tenant_option(withdrawing)](OperatorClient& client) {
    return client.change("DELETE", for_tenant("/v1/keys/" + http::escape(*ended), tenant),
                         fmt::format("withdrew key '{}'", *ended));
  });

  CLI::App& audit = *app.add_subcommand("audit", "Print who changed what, oldest first");
  const auto after = std::make_shared<uint64_t>();
  audit.add_option("--after", *after, "Only the entries after this number");
  on_operator_run(audit, [=, tenant = add_tenant_option(audit)](OperatorClient& client) {
    return print_trail(client, tenant, *after);
  });
}

}  // namespace cw::cli
