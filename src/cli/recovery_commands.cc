#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/operator_client.h"
#include "cli/operator_commands.h"
#include "cli/up.h"
#include "os/clock.h"
#include "setup/recovery/backup_file.h"
#include "setup/recovery/restore.h"
#include "setup/recovery/token_reset.h"
#include "setup/recovery/write_offs.h"
#include "setup/settings_file.h"

namespace cw::cli {
namespace {

constexpr int kAttemptsAtAGroup = 3;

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

// A new leader does not have the old one's copy, so the group then begins again. It does so under a new name,
// since the old leader may come back with the rest of its own. A request for the first piece that comes late
// begins a copy anew too, at a later moment.
Status copy_group(OperatorClient& client, raft::GroupId group, node::BackupWriter& file) {
  uint32_t copy = 0;
  uint64_t moment = 0;
  int attempts = kAttemptsAtAGroup;
  for (uint64_t piece = 0;;) {
    if (piece == 0) copy = std::random_device()();
    auto chunk = client.ask<raft::pb::Chunk>("GET", fmt::format("backup/{}/{}/{}", group, copy, piece));
    if (chunk && piece == 0) moment = chunk->position().index();
    if (chunk && chunk->position().index() != moment)
      chunk = fail(Code::kUnavailable, "the copy of group {} was begun again", group);
    if (!chunk && --attempts == 0) return chunk.error();
    piece = chunk ? piece + 1 : 0;
    if (!chunk) continue;
    if (Status added = file.add(group, *chunk); !added || chunk->last()) return added;
  }
}

// Group 0 is first, so that a chain which it calls finished has all its verdicts in the backup.
Result<int> back_up(OperatorClient& client, const std::string& path) {
  const auto status = client.ask<pb::ClusterStatus>("GET", "status");
  if (!status) return status.error();
  pb::BackupSummary summary;
  const Nanos began = io::wall_now();
  node::BackupWriter file;
  if (Status opened = file.open(path, began); !opened) return opened.error();
  for (const pb::GroupStatus& group : status->groups()) {
    if (Status copied = copy_group(client, group.id(), file); !copied) return copied.error();
  }
  const auto size = file.finish();
  if (!size) return size.error();
  summary.set_bytes(*size);
  summary.set_made_at(format_time(began));
  client.print(summary, fmt::format("{} holds all that was saved before {} ({} bytes)\nIt holds the chains' "
                                    "keys too, so keep it secret.\n",
                                    path, summary.made_at(), *size));
  return 0;
}

Status restore(node::BackupReader* backup, const node::Settings& settings) {
  const auto restored = node::restore_ledgers(settings, backup);
  if (!restored) return restored.error();
  fmt::print(
      "restored {} {}\n", fmt::join(restored->nodes, ", "),
      restored->backed_up_at ? "as of " + format_time(*restored->backed_up_at) : "from their own stores");
  for (const std::string& node : restored->empty) fmt::print("{} got no replica, and starts empty\n", node);
  for (const std::filesystem::path& store : restored->set_aside)
    fmt::print("kept the former store as {}\n", store.string());
  fmt::print(
      "Do the same on every other machine with a ledger node, and only then start them: each group goes on "
      "from\n"
      "its newest copy. Then repeat any later change to chains and tenants.\n");
  return {};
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

  CLI::App& backup = *app.add_subcommand("backup", "Copy a running cluster's verdicts and state to one file");
  backup.add_option("FILE", *path, "The file to create")->required();
  on_operator_run(backup, [path](OperatorClient& client) { return back_up(client, *path); });

  CLI::App& back = *app.add_subcommand("restore", "Put this machine's stopped ledger nodes back to a backup");
  CLI::Option* file = back.add_option("FILE", *path, "The backup");
  const CLI::Option* in_place =
      back.add_flag("--in-place")
          ->description("Go on from the nodes' own stores instead, once those have been put back from copies")
          ->excludes(file);
  machine->add_to(back);
  on_run(back, [=]() -> Result<int> {
    if (!*file && !*in_place) return fail(Code::kInvalid, "name the backup's file, or give --in-place");
    node::BackupReader reader;
    if (const Status opened = *file ? reader.open(*path) : Status(); !opened) return opened.error();
    return machine->act(std::bind_front(restore, *file ? &reader : nullptr));
  });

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
