#include <fmt/ranges.h>

#include "base/permissions.h"
#include "base/text.h"
#include "cli/chain_choice.h"
#include "cli/operator_commands.h"
#include "cli/spec_file.h"
#include "control/chain_settings.h"
#include "control/instances.h"
#include "setup/chain_file.h"
#include "survey.pb.h"

namespace cw::cli {
namespace {

struct NewChain {
  pb::ChainSpec spec;
  uint32_t vni = 0;
  std::vector<std::string> functions;
  std::vector<std::string> may_drop;
  std::vector<std::string> may_send;
  std::vector<std::string> routed;
  std::vector<std::string> switched;
  std::vector<std::string> allow;
  std::vector<std::string> enters;
  std::vector<std::string> leaves;
  std::string flows = "auto";
  std::optional<std::string> max_delay;
  std::optional<uint32_t> mac_bits;
  std::string carries = "all";
  bool no_link_talk = false;
};

Result<pb::FunctionSpec*> function_named(pb::ChainSpec& spec, std::string_view name) {
  const auto function = std::ranges::find(*spec.mutable_functions(), name, &pb::FunctionSpec::name);
  if (function == spec.mutable_functions()->end())
    return fail(Code::kInvalid, "no --function is named '{}'", name);
  return &*function;
}

Status add_points(const NewChain& flags, pb::ChainSpec& spec) {
  for (const auto* texts : {&flags.enters, &flags.leaves}) {
    for (const std::string& text : *texts) {
      const size_t equals = text.rfind('=');
      if (equals == std::string::npos)
        return fail(Code::kInvalid, "--enters and --leaves take NAME=POINT, not '{}'", text);
      const Result<pb::FunctionSpec*> function = function_named(spec, text.substr(0, equals));
      if (!function) return function.error();
      *(texts == &flags.enters ? (*function)->add_enters() : (*function)->add_leaves()) =
          text.substr(equals + 1);
    }
  }
  return {};
}

Status add_functions(const NewChain& flags, pb::ChainSpec& spec) {
  for (const std::string& text : flags.functions) {
    const size_t equals = text.rfind('=');
    if (equals == std::string::npos)
      return fail(Code::kInvalid, "--function takes NAME=WITNESS,ADDRESS, not '{}'", text);
    const size_t comma = std::min(text.find(',', equals), text.size());
    pb::FunctionSpec& function = *spec.add_functions();
    function.set_name(text.substr(0, equals));
    function.set_witness(text.substr(equals + 1, comma - equals - 1));
    if (comma < text.size()) function.set_address(text.substr(comma + 1));
    function.set_may_drop(std::ranges::count(flags.may_drop, function.name()) > 0);
    function.set_may_send(std::ranges::count(flags.may_send, function.name()) > 0);
    function.set_routed(std::ranges::count(flags.routed, function.name()) > 0);
    function.set_switched(std::ranges::count(flags.switched, function.name()) > 0);
  }
  for (const auto* names : {&flags.may_drop, &flags.may_send, &flags.routed, &flags.switched}) {
    for (const std::string& name : *names) {
      if (const auto function = function_named(spec, name); !function) return function.error();
    }
  }
  for (const std::string& text : flags.allow) {
    const Result<Grant> grant = parse_grant(text);
    if (!grant) return grant.error();
    const Result<pb::FunctionSpec*> function = function_named(spec, grant->function);
    if (!function) return function.error();
    (*function)->mutable_allow()->Add(grant->allow.begin(), grant->allow.end());
  }
  return add_points(flags, spec);
}

Result<pb::ChainSpec> spec_from(const NewChain& flags) {
  pb::ChainSpec spec = flags.spec;
  spec.set_vni(flags.vni);
  const auto flows = control::parse_policy(flags.flows);
  if (!flows) return flows.error();
  spec.set_flows(*flows);
  const auto carries = control::parse_carries(flags.carries);
  if (!carries) return carries.error();
  spec.set_carries(*carries);
  if (flags.max_delay) {
    const auto delay = parse_duration(*flags.max_delay);
    if (!delay) return delay.error();
    control::set_max_delay(spec, *delay);
  }
  if (flags.no_link_talk) spec.set_link_talk(false);
  if (flags.mac_bits) spec.set_mac_bits(*flags.mac_bits);
  if (const Status added = add_functions(flags, spec); !added) return added.error();
  return spec;
}

const CLI::Option* add_wait(CLI::App& command) {
  return command.add_flag("--wait")->description(
      "Exit 1 unless a new chain's taps are ready for its packets within 6 s");
}

void add_add(CLI::App& command) {
  const auto flags = std::make_shared<NewChain>();
  pb::ChainSpec& spec = flags->spec;
  command.add_option("CHAIN", *spec.mutable_name(), "The chain's name")->required()->check(utf8());
  command.add_option("--tenant", *spec.mutable_tenant(), "Its tenant")->required()->check(utf8());
  command.add_option("--vni", flags->vni, "The VXLAN network id of its packets")->required();
  command.add_option("--tagger", *spec.mutable_tagger(), "The node at its entry")->required()->check(utf8());
  command.add_option("--exit", *spec.mutable_exit(), "The node at its exit")->required()->check(utf8());
  command.add_option("--egress", *spec.mutable_egress_address(), "HOST:PORT to which the exit sends")
      ->check(utf8());
  add_list_option(command, "--tagger-at", spec.mutable_tagger_at(),
                  "A point such as eth0:rx:4789, which puts the tagger in the kernel");
  add_list_option(command, "--exit-at", spec.mutable_exit_at(),
                  "The same for the exit, as \"eth0:rx:4789 from 10.0.0.4 to 10.0.0.5\"");
  command.add_option("--enters", flags->enters, "NAME=POINT where packets enter a function, as fw=fw0:tx")
      ->allow_extra_args(false)
      ->check(utf8());
  command.add_option("--leaves", flags->leaves, "NAME=POINT where they leave it")
      ->allow_extra_args(false)
      ->check(utf8());
  command.add_option("--function", flags->functions, "NAME=WITNESS,HOST:PORT for each function, in order")
      ->allow_extra_args(false)
      ->check(utf8());
  command.add_option("--may-drop", flags->may_drop, "A function that may drop packets")
      ->allow_extra_args(false);
  command.add_option("--may-send", flags->may_send, "A function that may send packets of its own")
      ->allow_extra_args(false);
  command
      .add_option(
          "--allow", flags->allow,
          "NAME=WHAT[,WHAT]: a function may do nat, normalize, reject, link_talk, trailer, retag or flush; "
          "with a selector, as in \"send tcp port 443\", also drop or send")
      ->allow_extra_args(false);
  command.add_option("--routed", flags->routed, "A function that packets reach through a router")
      ->allow_extra_args(false);
  command.add_flag_callback(
      "--exit-routed", [&spec] { spec.set_exit_routed(true); }, "Packets reach the exit through a router");
  command.add_option("--switched", flags->switched, "A function behind a switch that has rules of its own")
      ->allow_extra_args(false);
  command.add_flag_callback(
      "--exit-switched", [&spec] { spec.set_exit_switched(true); }, "The exit is behind such a switch");
  command.add_flag_callback(
      "--staged", [&spec] { spec.set_staged(true); },
      "Only the operator sees it, until it is added without this");
  command.add_flag_callback(
      "--new-fragment-ids", [&spec] { spec.set_new_fragment_ids(true); },
      "Any hop may give IPv6 fragments another id");
  command.add_flag_callback(
      "--new-dscp", [&spec] { spec.set_new_dscp(true); }, "Any link may set another DSCP");
  command.add_flag_callback(
      "--new-padding", [&spec] { spec.set_new_padding(true); },
      "Any link may change a short frame's padding");
  add_list_option(command, "--select", spec.mutable_select(),
                  "Only these packets are the chain's, as \"vlan 7\"");
  command.add_option("--flows", flags->flows, "auto (the default), connection or chain");
  command.add_option("--max-delay", flags->max_delay, "The longest that a packet is held; default 3ms");
  command.add_option("--carries", flags->carries,
                     "Whose MACs its packets may be held for: all (the default), own or none");
  command.add_flag("--no-link-talk", flags->no_link_talk,
                   "Check the links' own frames, such as IGMP and LLDP, like any others");
  command.add_option("--mac-bits", flags->mac_bits,
                     "An altered block passes with odds of 2^-this; default 32");
  on_operator_run(command, [flags, wait = add_wait(command)](OperatorClient& client) -> Result<int> {
    const auto chain = spec_from(*flags);
    if (!chain) return chain.error();
    pb::ApplySpecs specs;
    *specs.add_chains() = *chain;
    specs.set_only_new(true);
    specs.set_wait(bool(*wait));
    return client.change("POST", "apply", fmt::format("added chain '{}'", chain->name()), &specs);
  });
}

std::vector<std::string> row_for(const pb::ChainInfo& chain) {
  const pb::ChainSpec& spec = chain.spec();
  std::vector<std::string> path;
  for (int stage = 0; stage <= spec.functions_size() + 1; ++stage) {
    std::vector<std::string> nodes;
    std::ranges::transform(control::instances_at(spec, stage), std::back_inserter(nodes),
                           &pb::InstanceSpec::node);
    const bool is_end = stage == 0 || stage > spec.functions_size();
    path.push_back(
        fmt::format("{}{}", is_end ? "" : spec.functions(stage - 1).name() + "@", fmt::join(nodes, "|")));
  }
  if (chain.closing()) path.back() += " (closing)";
  if (!chain.waiting_for().empty())
    path.back() += fmt::format(" (waits for {})", fmt::join(chain.waiting_for(), ", "));
  const std::string owner = chain.removed()            ? "(removed)"
                            : chain.verifier().empty() ? "(none)"
                                                       : chain.verifier();
  return {spec.tenant(),
          spec.name(),
          std::to_string(spec.vni()),
          chain.full_version(),
          owner,
          std::to_string(chain.group()),
          fmt::format("{}", fmt::join(path, " > "))};
}

void add_list(CLI::App& command) {
  const auto tenant = add_tenant_option(command, "Only this tenant's");
  const CLI::Option* removed = command.add_flag("--removed")->description("Include removed chains");
  const CLI::Option* toml =
      command.add_flag("--toml")->description("Print a file that `chain apply` takes")->excludes("--removed");
  on_operator_run(command, [=](OperatorClient& client) -> Result<int> {
    pb::ChainList all;
    do {
      const auto page = client.ask<pb::ChainList>(
          "GET",
          for_tenant(fmt::format("chains?after={}&removed={}", all.next(), removed->count() > 0), tenant));
      if (!page) return page.error();
      all.mutable_chains()->MergeFrom(page->chains());
      all.set_next(page->next());
    } while (all.next() != 0);

    std::vector<std::vector<std::string>> rows{
        {"TENANT", "CHAIN", "VNI", "VERSION", "VERIFIER", "GROUP", "PATH"}};
    pb::ApplySpecs specs;
    for (const pb::ChainInfo& chain : all.chains()) {
      rows.push_back(row_for(chain));
      *specs.add_chains() = chain.spec();
    }
    client.print(all, *toml ? node::write_specs(specs) : format_table(rows));
    return 0;
  });
}

std::string describe(const pb::ChainCheck& check) {
  std::vector<std::vector<std::string>> rows{{"AT", "POINT", "PACKETS"}};
  for (const pb::ChainCheck::Point& point : check.points())
    rows.push_back({point.where(), point.point(), std::to_string(point.packets())});
  std::string text = check.points().empty() ? "" : format_table(rows) + "\n";
  for (const pb::ChainCheck::Problem& problem : check.problems()) {
    text += fmt::format("{}: {}\n", problem.where(), problem.what());
    for (const std::string& line : problem.lines()) text += fmt::format("    {}\n", line);
  }
  return check.problems().empty() ? text + "no mistake was seen\n" : text;
}

void add_check(CLI::App& command) {
  const auto choice = add_choice(command);
  const auto length = std::make_shared<std::string>("3s");
  command.add_option("--for", *length, "How long to watch, from 1s to 20s; default 3s");
  const auto run = [=](OperatorClient& client) -> Result<int> {
    const auto check = client.ask<pb::ChainCheck>("GET", choice->path("/check?for=" + http::escape(*length)));
    if (!check) return check.error();
    client.print(*check, describe(*check));
    return check->problems().empty() ? 0 : 1;
  };
  on_operator_run(command, run, 40 * kSecond);
}

void add_remove(CLI::App& command) {
  const auto choice = add_choice(command);
  const auto file = add_file_instead(command, "CHAIN");
  command.get_option("--tenant")->excludes("--file");
  on_operator_run(command, [=](OperatorClient& client) {
    if (*file) return remove_listed(client, **file, Listed::kChains);
    return client.change("DELETE", choice->path(), fmt::format("removed chain '{}'", choice->name));
  });
}

void add_insert_function(CLI::App& command) {
  const auto chain = add_choice(command);
  const auto function = std::make_shared<pb::FunctionSpec>();
  const auto before = std::make_shared<std::string>();
  command.add_option("FUNCTION", *function->mutable_name(), "The function's name")->required()->check(utf8());
  command.add_option("--witness", *function->mutable_witness(), "The node on both its sides")
      ->required()
      ->check(utf8());
  command.add_option("--address", *function->mutable_address(), "HOST:PORT where it receives VXLAN")
      ->check(utf8());
  add_list_option(command, "--instance", function->mutable_instances(),
                  "HOST:PORT of another instance of it");
  add_list_option(command, "--enters", function->mutable_enters(),
                  "A point such as fw0:tx where packets enter it, which puts its witness in the kernel");
  add_list_option(command, "--leaves", function->mutable_leaves(), "A point where they leave it");
  command.add_option("--before", *before, "The function that is to follow it; by default it comes last");
  command.add_flag_callback(
      "--may-drop", [function] { function->set_may_drop(true); }, "It may drop packets");
  command.add_flag_callback(
      "--may-send", [function] { function->set_may_send(true); }, "It may send packets of its own");
  command.add_flag_callback(
      "--routed", [function] { function->set_routed(true); }, "Packets reach it through a router");
  command.add_flag_callback(
      "--switched", [function] { function->set_switched(true); },
      "It is behind a switch that has rules of its own");
  add_list_option(command, "--allow", function->mutable_allow(),
                  "WHAT[,WHAT]: it may do nat, normalize, reject, link_talk, trailer, retag or flush; with a "
                  "selector also drop or send")
      ->delimiter(',');
  on_operator_run(command, [=](OperatorClient& client) {
    return client.change("POST", chain->path("/functions?before=" + http::escape(*before)),
                         fmt::format("inserted function '{}'", function->name()), function.get());
  });
}

void add_remove_function(CLI::App& command) {
  const auto chain = add_choice(command);
  const auto function = std::make_shared<std::string>();
  command.add_option("FUNCTION", *function, "The function's name")->required();
  on_operator_run(command, [=](OperatorClient& client) {
    return client.change("DELETE", chain->path("/functions/" + http::escape(*function)),
                         fmt::format("removed function '{}'", *function));
  });
}

}  // namespace

void add_chain_commands(CLI::App& app) {
  CLI::App& chain =
      *app.add_subcommand("chain", "Add, change, list and remove chains")->require_subcommand(1);
  add_add(*chain.add_subcommand("add", "Add a chain"));
  add_list(*chain.add_subcommand("list", "List chains, with their verifiers"));

  CLI::App& apply = *chain.add_subcommand("apply", "Add or change the tenants and chains that a file lists");
  const auto path = std::make_shared<std::string>();
  apply.add_option("FILE", *path, "A TOML file of [[tenant]] and [[chain]] tables")->required();
  const CLI::Option* dry_run =
      apply.add_flag("--dry-run")->description("Print the difference, and change nothing");
  const Text version =
      add_text(apply, "--if-version",
               "Refuse unless the file's one chain has this version in `chain list`, or with 0 is new");
  apply.get_option("--if-version")->check([](const std::string& text) {
    return text.empty() ? "it is empty" : "";
  });
  const CLI::Option* wait = add_wait(apply);
  const CLI::Option* absent =
      apply.add_flag("--allow-absent")
          ->needs("--wait")
          ->description("Wait for the interfaces of only one instance of each stage, and of no staged chain");
  on_operator_run(apply, [path, dry_run, version, wait, absent](OperatorClient& client) {
    return apply_file(client, *path,
                      {.wait = bool(*wait),
                       .allow_absent = bool(*absent),
                       .dry_run = bool(*dry_run),
                       .if_version = *version});
  });

  add_check(*chain.add_subcommand("check", "Watch a chain's traffic, and name the mistakes in its settings"));

  add_remove(*chain.add_subcommand("remove", "Stop a chain's traffic; its verdicts stay readable"));

  CLI::App& rotate = *chain.add_subcommand("rotate-key", "Give a chain a new key");
  on_operator_run(rotate, [choice = add_choice(rotate)](OperatorClient& client) {
    return client.change("POST", choice->path("/rotate-key"),
                         fmt::format("chain '{}' has a new key", choice->name));
  });

  add_insert_function(*chain.add_subcommand("insert-function", "Put a function into a chain in the kernel"));
  add_remove_function(
      *chain.add_subcommand("remove-function", "Take a function out of a chain in the kernel"));
}

}  // namespace cw::cli
