#include "cli/up.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <csignal>
#include <cstring>

#include "cli/commands.h"
#include "cli/data_flags.h"
#include "os/files.h"
#include "os/free_ports.h"
#include "setup/gateway_list.h"
#include "setup/settings_file.h"
#include "setup/setup.h"
#include "setup/supervisor.h"

namespace cw::cli {
namespace {

namespace fs = std::filesystem;

constexpr timespec kBetweenLooks{.tv_nsec = 200 * kMillisecond};  // At the nodes' health.
constexpr int kWaitNoteEvery = 50;

// A ledger node's port is its identity, so a clash must be found before the cluster is made.
Status check_ports_free(const node::Settings& settings) {
  for (const node::NodeSettings& node : settings.nodes) {
    for (const uint16_t port : {node.port, node.metrics_port, node.api_port}) {
      if (io::is_free_port(port)) continue;
      return fail(Code::kUnavailable, "port {} is in use; choose other ports with --first-port", port);
    }
  }
  return {};
}

Status write_default_settings(const node::DataFolder& data, uint16_t first_port) {
  if (Status written = io::write_file(data.settings(), node::default_settings_text(first_port)); !written)
    return written;
  const auto settings = node::read_settings(data.settings());
  Status usable = settings ? check_ports_free(*settings) : settings.error();
  std::error_code ignored;
  if (!usable) fs::remove(data.settings(), ignored);
  return usable;
}

struct ClusterFlags {
  std::string settings;
  std::string data_dir;
  uint16_t first_port = 0;
  bool new_authority = false;
  bool runs_nodes = false;  // They write as this user, and so set-up does too.

  Status write_to(const node::DataFolder& data, const std::function<Status()>& work) const {
    return runs_nodes ? work() : as_owner_of(data.root, work);
  }

  void add_to(CLI::App& command) {
    auto* file =
        command.add_option("settings", settings, "The settings file. Default: the data folder's own");
    add_data_dir(command, data_dir);
    command
        .add_option("--first-port", first_port, "The first of the 600 ports of a new default cluster (7100)")
        ->check(CLI::Range(1, 64000))
        ->excludes(file);
  }

  Result<node::Settings> read() const {
    const node::DataFolder data = data_folder(data_dir);
    std::error_code ignored;
    if (settings.empty() && !exists(data.settings(), ignored)) {
      if (exists(data.authority(), ignored)) {
        return fail(Code::kInvalid, "{} was set up from a settings file; name that file", data.root.string());
      }
      const Status written = write_to(data, [&] {
        return write_default_settings(data, first_port ? first_port : node::kDefaultFirstPort);
      });
      if (!written) return written.error();
    }
    auto read = read_cluster(settings, data_dir);
    if (read && first_port != 0 && read->nodes.front().port != first_port) {
      return fail(Code::kInvalid, "--first-port is for a new cluster, and {} has other ports",
                  data.settings().string());
    }
    return read;
  }

  Result<node::Settings> set_up() const {
    auto cluster = read();
    if (!cluster) return cluster;
    const node::Reissue reissue = new_authority ? node::Reissue::kAuthority
                                  : runs_nodes  ? node::Reissue::kStale
                                                : node::Reissue::kLedgers;
    const Status made = write_to(cluster->data, [&] { return node::set_up(*cluster, reissue); });
    // Traffic comes first, so a full disk must not keep the taps from starting.
    if (!made && (!runs_nodes || made.error().code == Code::kConflict || !node::can_start(*cluster)))
      return made.error();
    if (!made) spdlog::warn("the nodes start with the certificates that they have: {}", made.error().message);
    if (node::founding_changed(*cluster)) {
      fmt::print(
          stderr,
          "note: tenants, chains, groups, replicas and retention are read from the settings only when a\n"
          "cluster is made, so your changes to them were not applied. See `chainwitness chain --help`.\n");
    }
    return cluster;
  }
};

Result<int> init(const ClusterFlags& flags, const std::string& bundles) {
  const auto settings = flags.set_up();
  if (!settings) return settings.error();
  const node::DataFolder& data = settings->data;
  fmt::print("{} is set up for {} nodes.\n  Operator's token: {}\n  Keep secret:      {}\n",
             data.root.string(), settings->nodes.size(), data.operator_token().string(),
             data.authority_key().string());
  if (std::ranges::any_of(settings->nodes, &node::NodeSettings::implied))
    fmt::print("The settings have no spare verifier, so each ledger machine gets one, such as {}.\n",
               settings->nodes.back().name);
  if (bundles.empty()) return 0;
  if (Status written = node::write_bundles(*settings, bundles); !written) return written.error();
  node::Settings members = *settings;
  const auto bars = node::read_bars(data);
  if (!bars) return bars.error();
  if (const auto out = node::leave_out_barred(*bars, members); !out.empty())
    fmt::print("These nodes were expelled, and are in no bundle until `server admit`: {}\n",
               fmt::join(out, ", "));
  fmt::print("Copy each folder in {} to its machine, and there run: chainwitness up --data-dir FOLDER\n",
             bundles);
  return 0;
}

std::string shell_word(const std::string& text) {
  const bool plain =
      std::ranges::all_of(text, [](unsigned char c) { return std::isalnum(c) || std::strchr("/._-", c); });
  return plain ? text : "'" + boost::replace_all_copy(text, "'", R"('\'')") + "'";
}

void print_next_steps(const node::Settings& settings) {
  const node::DataFolder& data = settings.data;
  fmt::print("ChainWitness is up. Logs are in {}. Ctrl-C stops it.\n", data.log("").parent_path().string());
  const auto gateways = io::read_words(data.gateways());
  if (gateways && !gateways->empty()) fmt::print("  Web page and API:  {}\n", gateways->front());
  std::error_code ignored;
  if (!exists(data.operator_token(), ignored)) return;
  fmt::print("  Operator's token:  {}\n", data.operator_token().string());
  const bool usual = fs::equivalent(data.root, node::kDefaultDataFolder, ignored);
  const std::string flag = usual ? "" : " --data-dir " + shell_word(data.root.string());
  const std::string program = shell_word(program_invocation_name);  // It may not be on the PATH.
  std::string commands = fmt::format("  {} status{}\n", program, flag);
  if (!settings.chains.empty()) {
    const pb::ChainSpec& chain = settings.chains.front();
    fmt::print("  Tenant's token:    {}\n", data.tenant_token(chain.tenant()).string());
    if (const node::NodeSettings* tagger = settings.find(chain.tagger());
        tagger && chain.tagger_at().empty()) {
      fmt::print("  Chain {} takes VXLAN with VNI {} at {}{}.\n", chain.name(), chain.vni(),
                 tagger->spec().packet_address(),
                 chain.exit_at().empty() ? ", and sends it on to " + chain.egress_address() : "");
      commands += fmt::format("  {}-lab send --tagger {} --vni {} --rate 500 --seconds 10\n", program,
                              tagger->spec().packet_address(), chain.vni());
    }
    commands += fmt::format("  {} observe {} --follow{}\n", program, shell_word(chain.name()), flag);
  }
  fmt::print("In another terminal, try:\n{}", commands);
}

// Blocks the signals that `up` obeys, in this thread and those that it starts, so that they can be waited
// for.
sigset_t block_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGUSR2);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

Result<int> up(ClusterFlags flags, const node::Supervisor::Options& options) {
  flags.runs_nodes = true;
  const auto settings = flags.set_up();
  if (!settings) return settings.error();
  const sigset_t signals = block_signals();
  const auto supervisor = node::Supervisor::start(*settings, options);
  if (!supervisor) return supervisor.error();

  const auto stops = [&](int signal) {
    if (const Status reloaded = signal == SIGUSR2 ? (*supervisor)->reload() : Status(); !reloaded)
      spdlog::error("the reload is refused, and the nodes go on as they were: {}", reloaded.error().message);
    return signal == SIGINT || signal == SIGTERM;
  };

  // Other machines may be slow to start, so there is no limit on this wait. A node that cannot start, such
  // as a ledger with a broken disk, must not stop the taps beside it.
  for (int looks = 1;; ++looks) {
    const Status ready = (*supervisor)->wait_ready(0);
    if (ready) break;
    if (ready.error().code != Code::kUnavailable && (*supervisor)->all_failing()) return ready.error();
    if (stops(sigtimedwait(&signals, nullptr, &kBetweenLooks))) return 0;
    if (looks % kWaitNoteEvery == 0) spdlog::warn("still waiting: {}", ready.error().message);
  }
  print_next_steps(*settings);
  std::fflush(stdout);
  while (!stops(sigwaitinfo(&signals, nullptr))) {
  }
  return 0;
}

}  // namespace

Status as_owner_of(const fs::path& folder, const std::function<Status()>& work) {
  struct stat owner{};
  if (geteuid() != 0 || stat(folder.c_str(), &owner) != 0 || owner.st_uid == 0) return work();
  const gid_t group = getegid();
  const Error refused = fail(Code::kIo, "cannot act as the owner of {}", folder.string());
  Status done = setegid(owner.st_gid) == 0 && seteuid(owner.st_uid) == 0 ? work() : refused;
  return seteuid(0) == 0 && setegid(group) == 0 ? done : refused;
}

void add_up_and_init(CLI::App& app) {
  struct Flags {
    ClusterFlags cluster;
    std::string bundles;
    node::Supervisor::Options supervisor{.joins_taps = true};
  };
  const auto flags = std::make_shared<Flags>();

  CLI::App& up_command =
      *app.add_subcommand("up", "Run a cluster on this machine, setting it up if it is new");
  flags->cluster.add_to(up_command);
  up_command.add_option("--host", flags->supervisor.hosts, "Run only the nodes of this host")
      ->allow_extra_args(false);
  up_command.add_flag_callback(
      "--separate-taps", [flags] { flags->supervisor.joins_taps = false; },
      "Give each tap a process of its own");
  on_run(up_command, [flags] { return up(flags->cluster, flags->supervisor); });

  CLI::App& init_command =
      *app.add_subcommand("init", "Make a cluster's certificates, tokens and seeds, or add new nodes");
  flags->cluster.add_to(init_command);
  init_command.add_option("--bundles", flags->bundles,
                          "Also write a data folder for each host into this folder");
  init_command.add_flag("--new-authority", flags->cluster.new_authority,
                        "Replace the certificate authority. Every machine then needs a new bundle");
  on_run(init_command, [flags] { return init(flags->cluster, flags->bundles); });
}

}  // namespace cw::cli
