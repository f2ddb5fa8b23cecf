#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <list>

#include "access/standing.h"
#include "base/text.h"
#include "cli/backup_command.h"
#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/operator_client.h"
#include "cli/operator_commands.h"
#include "cli/up.h"
#include "os/files.h"
#include "setup/recovery/backup_file.h"
#include "setup/recovery/liveness.h"
#include "setup/recovery/restore.h"
#include "setup/recovery/token_reset.h"
#include "setup/recovery/write_offs.h"
#include "setup/settings_file.h"
#include "setup/setup.h"

namespace cw::cli {
namespace {

// The settings of the nodes on this machine.
struct MachineFlags {
  std::string data_dir;
  std::string settings;

  void add_to(CLI::App& command) {
    command.add_option("--settings", settings, "The settings file (the data folder's own)");
    add_data_dir(command, data_dir);
  }

  // The nodes could not read what another user wrote, so root acts as the folder's owner.
  Result<int> act(const std::function<Status(const node::Settings&)>& work) const {
    const auto found = read_cluster(settings, data_dir);
    if (!found) return found.error();
    const Status done = as_owner_of(found->data.root, [&]() -> Status {
      struct stat folder{};
      if (stat(found->data.root.c_str(), &folder) == 0 && folder.st_uid != geteuid())
        return fail(Code::kDenied, "run this as root, or as the user who owns {}", found->data.root.string());
      return work(*found);
    });
    return done ? Result<int>(0) : done.error();
  }
};

struct RestoreFlags {
  std::vector<std::filesystem::path> sources;
  bool in_place = false;
  std::string bundles;
  bool force = false;
};

// It asks only this folder's own gateways, with its own token, whatever the environment says.
Result<pb::ClusterStatus> ask_own_gateways(const node::DataFolder& data) {
  auto urls = io::read_words(data.gateways());
  auto token = urls ? io::read_trimmed(data.operator_token()) : urls.error();
  if (!token) return token.error();
  http::Client::Options options{std::move(*urls), std::move(*token), data.authority()};
  options.approve = [&](const std::string& url) {
    return node::check_standing(url, data.authority(), data.authority());
  };
  auto http = http::Client::open(std::move(options));
  if (!http) return http.error();
  return OperatorClient(std::move(*http), false).ask<pb::ClusterStatus>("GET", "status");
}

// One that has gone back in time saves nothing more, even while its ledger nodes run.
Status check_cluster_is_down(const node::Settings& settings, const node::Salvage& salvage) {
  const auto status = ask_own_gateways(settings.data);
  if (status && std::ranges::any_of(status->nodes(), &pb::NodeStatus::ahead)) return {};
  if (!status) return node::check_ledgers_are_down(settings, salvage.ledger_addresses());
  return fail(Code::kConflict,
              "the cluster of {} still works, and a restore would give up all that it has saved since; stop "
              "every ledger node first",
              settings.data.root.string());
}

void print_next_steps(const node::Restored& restored, const std::string& bundles) {
  const node::DataFolder& data = restored.members.data;
  const Nanos made_at = restored.restore.lost_from();
  fmt::print("{} is now set up for a new incarnation, with {} chain(s) of {} tenant(s) as of {}.\n",
             data.root.string(), restored.chains, restored.tenants,
             made_at != 0 ? format_time(made_at) : "the newest copies");
  for (const auto& [source, groups] : restored.taken)
    fmt::print("From {} it took group(s) {}.\n", source, fmt::join(groups, ", "));
  for (const std::string& doubt : restored.overruled) fmt::print("--force overruled this: {}.\n", doubt);
  if (restored.kept) fmt::print("Its former authority and tokens are in {}.\n", restored.kept->string());
  if (!restored.expelled.empty()) {
    fmt::print("These nodes were expelled, and stay out until `server admit`: {}\n",
               fmt::join(restored.expelled, ", "));
  }
  if (!restored.absent.empty())
    fmt::print("Chains name these taps, which the settings lack: {}\n", fmt::join(restored.absent, ", "));
  const std::string change_over =
      bundles.empty() ? "Restart every node that runs from this folder. For other machines, make bundles "
                        "with `chainwitness init --bundles`."
                      : fmt::format(
                            "Copy each folder in {} over its machine's data folder, and restart its nodes: "
                            "the ledgers first. Give none to a machine that you no longer trust.",
                            bundles);
  fmt::print(
      "Next:\n  1. {}\n  2. Give each tenant its new token from {}, and the new {}.\n"
      "  3. Repeat every later change to tenants and chains. `chainwitness status` names the chains.\n",
      change_over, data.tenant_token("").parent_path().string(), data.authority().string());
  if (restored.holds_retention)
    fmt::print(
        "  4. Set each time again with `chainwitness retention`, that for history too. Until then nothing "
        "is erased.\n");
}

// The backups are opened first, since root may be able to read what the folder's owner cannot.
Result<int> restore(const MachineFlags& machine, const RestoreFlags& flags) {
  if (flags.sources.empty() && !flags.in_place)
    return fail(Code::kInvalid, "name a backup or ledger nodes' stores, or give --in-place");
  std::list<node::BackupReader> backups;
  std::vector<std::filesystem::path> stores;
  std::error_code ignored;
  for (const std::filesystem::path& source : flags.sources) {
    if (is_directory(source, ignored)) {
      stores.push_back(source);
    } else if (const Status opened = backups.emplace_back().open(source); !opened) {
      return opened.error();
    }
  }
  node::Restored restored;
  auto done = machine.act([&](const node::Settings& settings) -> Status {
    for (const node::NodeSettings& node : settings.nodes) {
      if (flags.in_place && exists(settings.data.store(node.name), ignored))
        stores.push_back(settings.data.store(node.name));
    }
    const auto gather = [&](node::Salvage& salvage) {
      Status status;
      for (node::BackupReader& backup : backups) status = status ? salvage.add_backup(backup) : status;
      for (const std::filesystem::path& store : stores) status = status ? salvage.add_store(store) : status;
      if (!status) return status;
      if (const Status down = check_cluster_is_down(settings, salvage); !down)
        salvage.doubt(down.error().message);
      return status;
    };
    auto made = node::restore(settings, gather, flags.force);
    if (made) restored = std::move(*made);
    return made ? Status() : made.error();
  });
  if (!done) return done;
  const Status written =
      flags.bundles.empty() ? Status() : node::write_bundles(restored.members, flags.bundles);
  if (!written) {
    return fail(written.error().code,
                "{}. The restore itself is done: make the bundles with `chainwitness init --bundles`",
                written.error().message);
  }
  print_next_steps(restored, flags.bundles);
  return 0;
}

// As in `rotate-operator-token`, the token is on disk before the cluster hears of it.
Result<int> reset_token(const MachineFlags& machine, const std::string& path) {
  const auto token = write_new_token(path);
  if (!token) return token.error();
  return machine.act([&](const node::Settings& settings) {
    Status done = node::reset_operator_token(settings, *token);
    if (done) fmt::print("the operator's token is now the one in {}\n", path);
    return done;
  });
}

Status write_off(const std::vector<std::string>& names, const node::Settings& settings) {
  raft::Addresses lost;
  for (const std::string& name : names) {
    const node::NodeSettings* node = settings.find(name);
    if (node != nullptr ? node->role != node::Role::kLedger : !parse_host_port(name))
      return fail(Code::kInvalid, "'{}' is no ledger node in this machine's settings; give its host:port",
                  name);
    lost.push_back(node != nullptr ? node->address(node->port) : name);
  }
  const auto told = node::leave_write_offs(settings, lost);
  if (!told) return told.error();
  fmt::print("{} will go on without {}\nDo the same on every other machine with a ledger node.\n",
             fmt::join(*told, ", "), fmt::join(lost, " and "));
  return {};
}

}  // namespace

void add_recovery_commands(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  const auto machine = std::make_shared<MachineFlags>();

  add_backup_command(app);
  CLI::App& back =
      *app.add_subcommand("restore", "In the set-up folder, found the cluster anew from a backup");
  const auto flags = std::make_shared<RestoreFlags>();
  back.add_option("SOURCE", flags->sources,
                  "A backup and those it builds on, or a ledger node's store. Of several, each group takes "
                  "the copy that holds most");
  back.add_flag("--in-place", flags->in_place, "Take the stores that are in the data folder");
  back.add_option("--bundles", flags->bundles, "Also write a data folder for each host into this folder");
  back.add_flag("--force", flags->force, "Go on despite the doubts that a run without it names");
  machine->add_to(back);
  on_run(back, [=] { return restore(*machine, *flags); });

  CLI::App& off =
      *app.add_subcommand("write-off", "After a power cut, go on without a ledger node whose disk is lost");
  const auto names = std::make_shared<std::vector<std::string>>();
  off.add_option("NODE", *names, "Its name or host:port; two at most")->required()->expected(1, 2);
  machine->add_to(off);
  on_run(off, [=] { return machine->act(std::bind_front(write_off, *names)); });

  CLI::App& reset = *app.add_subcommand("reset-operator-token",
                                        "On a ledger machine, replace an operator's token that is lost");
  reset.add_option("FILE", *path, "The file to create for the new token")->required();
  machine->add_to(reset);
  on_run(reset, [=] { return reset_token(*machine, *path); });
}

}  // namespace cw::cli
