#include "base/text.h"
#include "cli/operator_client.h"
#include "cli/operator_commands.h"

namespace cw::cli {
namespace {

// "admin:groups=security". A claim's name may be a URL.
Status add_grant(const std::string& text, pb::SignIn& settings) {
  const size_t colon = text.find(':');
  const size_t equals = text.find('=');
  if (equals == std::string::npos || colon > equals)
    return fail(Code::kInvalid, "'{}' is not a grant, such as read:groups=security", text);
  pb::SignIn::Grant& grant = *settings.add_grants();
  grant.set_scope(text.substr(0, colon));
  grant.set_claim(text.substr(colon + 1, equals - colon - 1));
  grant.set_value(text.substr(equals + 1));
  return {};
}

void add_set_command(CLI::App& sign_in) {
  CLI::App& set = *sign_in.add_subcommand("set", "Name the provider. This signs everybody out");
  const Text issuer = add_text(set, "ISSUER", "The provider's https URL");
  const Text id = add_text(set, "CLIENT_ID", "Under which the provider knows this page");
  const Text secret = add_text(set, "--secret-file", "A file of the client's secret, if it has one");
  const Text ca =
      add_text(set, "--provider-ca", "A PEM file of the provider's authority, unless it is public");
  const auto grants = std::make_shared<std::vector<std::string>>();
  set.add_option("--grant", *grants, "SCOPE:CLAIM=VALUE, such as read:groups=security")
      ->required()
      ->check(utf8());
  on_operator_run(set, [=, tenant = add_tenant_option(set)](OperatorClient& client) -> Result<int> {
    pb::SignIn body;
    body.set_issuer(*issuer);
    body.set_client_id(*id);
    if (Status read = read_text_file(*secret, *body.mutable_client_secret()); !read) return read.error();
    if (Status read = read_text_file(*ca, *body.mutable_ca()); !read) return read.error();
    for (const std::string& grant : *grants) {
      if (Status added = add_grant(grant, body); !added) return added.error();
    }
    return client.change("PUT", for_tenant("/v1/sign-in", tenant),
                         fmt::format("users now sign in at {}", *issuer), &body);
  });
}

}  // namespace

void add_sign_in_commands(CLI::App& app) {
  CLI::App& sign_in =
      *app.add_subcommand("sign-in", "Let a tenant's users sign in to the page by OpenID Connect")
           ->require_subcommand(1);
  add_set_command(sign_in);

  CLI::App& show = *sign_in.add_subcommand("show", "Print the provider and the grants");
  on_operator_run(show, [tenant = add_tenant_option(show)](OperatorClient& client) -> Result<int> {
    const auto settings = client.ask<pb::SignIn>("GET", for_tenant("/v1/sign-in", tenant));
    if (!settings) return settings.error();
    std::string text = settings->issuer().empty()
                           ? "there is no provider\n"
                           : fmt::format("{} {}\n", settings->issuer(), settings->client_id());
    for (const pb::SignIn::Grant& grant : settings->grants())
      text += fmt::format("{}:{}={}\n", grant.scope(), grant.claim(), grant.value());
    client.print(*settings, text);
    return 0;
  });

  CLI::App& remove = *sign_in.add_subcommand("remove", "Forget the provider. This signs everybody out");
  on_operator_run(remove, [tenant = add_tenant_option(remove)](OperatorClient& client) {
    return client.change("DELETE", for_tenant("/v1/sign-in", tenant), "there is now no provider");
  });
}

}  // namespace cw::cli
