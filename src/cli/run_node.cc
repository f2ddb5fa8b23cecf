#include "node/run_node.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/up.h"
#include "setup/node_keys.h"
#include "setup/settings_file.h"

namespace cw::cli {
namespace {

constexpr size_t kLogBytes = 8 << 20;

struct NodeFlags {
  node::NodeSettings given;  // Holds only what the flags said.
  std::string role;

  // Returns the option of its role.
  CLI::Option* add_to(CLI::App& command) {
    command.add_option("name", given.name, "The node's name")->required();
    auto* by_role = command.add_option(
        "--role", role, "tagger, witness, exit, verifier, ledger or gateway. No file is then read");
    command.add_option("--host", given.host, "How other nodes reach it (127.0.0.1)")->needs(by_role);
    command.add_option("--port", given.port, "TCP: calls from other nodes")
        ->check(CLI::Range(1, 65533))
        ->needs(by_role);
    node::for_each_node_key(
        [&](const auto& key) { command.add_option(key.flag(), given.*key.field, std::string(key.help)); });
    return by_role;
  }
};

struct RunFlags {
  NodeFlags first;
  NodeFlags next;  // While it is being parsed.
  std::vector<NodeFlags> more;
  std::string settings;
  std::string data_dir;
  std::vector<std::string> control;
  std::string log;
  pid_t parent = 0;
};

// Settings that hold the node, from the file or, given a role, from flags alone.
Result<node::Settings> base_settings(const RunFlags& flags, const NodeFlags& own) {
  if (own.role.empty()) return read_cluster(flags.settings, flags.data_dir);
  const Result<node::Role> role = node::parse_role(own.role);
  if (!role) return role.error();
  const node::NodeSettings& given = own.given;
  return node::Settings{
      .data = data_folder(flags.data_dir),
      .nodes = {node::make_node(given.name, *role, given.host.empty() ? "127.0.0.1" : given.host,
                                given.port ? given.port : node::default_port(*role))}};
}

Result<node::RunOptions> run_options(const RunFlags& flags, const NodeFlags& own) {
  auto settings = base_settings(flags, own);
  if (!settings) return settings.error();
  const node::NodeSettings* found = settings->find(own.given.name);
  if (!found) return fail(Code::kNotFound, "the settings have no node named \"{}\"", own.given.name);
  node::NodeSettings chosen = *found;
  const node::NodeSettings unset;
  node::for_each_node_key([&](const auto& key) {
    if (own.given.*key.field != unset.*key.field) chosen.*key.field = own.given.*key.field;
  });
  settings->nodes = {chosen};
  if (!flags.control.empty()) settings->control = flags.control;
  if (Status sound = settings->check(); !sound) return sound.error();
  return node::RunOptions{chosen, settings->data, settings->control};
}

Status log_to(const std::string& path) {
  try {
    spdlog::set_default_logger(spdlog::rotating_logger_mt("node", path, kLogBytes, 1));
  } catch (const spdlog::spdlog_ex& error) {
    return Error{Code::kIo, error.what()};
  }
  spdlog::flush_on(spdlog::level::info);
  return {};
}

Result<int> run_one(const RunFlags& flags, const FunctionMaker& make_function) {
  if (flags.parent != 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != flags.parent) return fail(Code::kUnavailable, "process {} has gone", flags.parent);
  }
  std::vector<node::RunOptions> nodes;
  std::vector<std::unique_ptr<node::LinkedFunction>> functions;
  for (size_t index = 0; index <= flags.more.size(); ++index) {
    auto options = run_options(flags, index == 0 ? flags.first : flags.more[index - 1]);
    if (!options) return options.error();
    Result<std::unique_ptr<node::LinkedFunction>> function;
    if (make_function && options->node.role == node::Role::kWitness) function = make_function(*options);
    if (!function) return function.error();
    options->linked = functions.emplace_back(std::move(*function)).get();
    nodes.push_back(std::move(*options));
  }
  // A tap must forward from a disk that has turned read-only.
  if (const Status logs = flags.log.empty() ? Status() : log_to(flags.log); !logs)
    spdlog::error("logging to standard output: {}", logs.error().message);
  const Status status = node::run_nodes(nodes);
  return status ? Result<int>(0) : status.error();
}

}  // namespace

void add_run(CLI::App& app, FunctionMaker make_function) {
  const auto flags = std::make_shared<RunFlags>();
  CLI::App& command = *app.add_subcommand("run", "Run one node, described by the settings file or by flags");
  auto* file = command.add_option("--settings", flags->settings, "The settings file (the data folder's own)");
  add_data_dir(command, flags->data_dir);
  flags->first.add_to(command)->excludes(file);
  command.require_subcommand(0, 0);
  CLI::App& another = *command.add_subcommand("and", "Another tap for the same process. May be repeated");
  flags->next.add_to(another);
  another.immediate_callback()->callback([flags] { flags->more.push_back(std::exchange(flags->next, {})); });
  command.add_option("--control", flags->control, "host:port of a ledger node (those in the data folder)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--log", flags->log, "Log to this file, which is rotated, and not to standard output");
  command.add_option("--parent", flags->parent, "Die with this process, which started it");
  on_run(command,
         [flags, make_function = std::move(make_function)] { return run_one(*flags, make_function); });
}

}  // namespace cw::cli
