#include "setup/setup.h"

#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include <map>

#include "base/text.h"
#include "control/commands.h"
#include "control/incarnation.h"
#include "control/protocol.h"
#include "control/seed.h"
#include "control/token.h"
#include "net/authority.h"
#include "os/clock.h"
#include "os/files.h"
#include "setup/chain_file.h"
#include "setup/founding.h"
#include "setup/gateway_list.h"
#include "setup/incarnation_files.h"
#include "setup/owner.h"
#include "setup/settings_file.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

using Files = std::vector<std::pair<fs::path, std::string>>;
using Machines = std::map<std::string, std::vector<NodeSettings>>;

constexpr Nanos kShortestFirstRetention = 24 * 3600 * kSecond;

bool is_there(const fs::path& path) { return access(path.c_str(), F_OK) == 0; }

// Follow it with sync_disk(), which costs less than a sync for each of thousands of files.
Status write_all(const Files& files) {
  for (const auto& [path, contents] : files) {
    if (Status written = io::write_file(path, contents, io::Sync::kNo); !written) return written;
  }
  return {};
}

std::string lines(const std::vector<std::string>& all) { return fmt::format("{}\n", fmt::join(all, "\n")); }

uint64_t secret_number() {
  uint64_t number = 0;
  randombytes_buf(&number, sizeof number);
  return number;
}

// Group 0's first command. Adds the files that go with it to `files`.
Result<pb::ControlCommand> plan_cluster(const Settings& settings, Files& files) {
  pb::ApplySpecs specs;
  for (const NodeSettings& node : settings.nodes) {
    if (!node.implied) *specs.add_nodes() = node.spec();
  }
  specs.mutable_chains()->Add(settings.chains.begin(), settings.chains.end());
  for (const std::string& name : settings.tenants) {
    const std::string token = control::new_token();
    pb::TenantSpec& tenant = *specs.add_tenants();
    tenant.set_name(name);
    tenant.set_token_hash(control::hash_token(token));
    files.emplace_back(settings.data.tenant_token(name), token + "\n");
  }
  const std::string operator_token = control::new_token();
  auto seed = control::make_seed(std::move(specs), operator_token, settings.replicas, settings.groups);
  if (!seed) return with_line(seed.error(), settings.file);
  seed->set_retention(settings.retention);

  std::vector<std::string> founders;
  for (const auto& member : seed->groups(control::kControlGroup).members())
    founders.push_back(member.address());
  files.emplace_back(settings.data.control(), lines(founders));
  files.emplace_back(settings.data.operator_token(), operator_token + "\n");
  files.emplace_back(settings.data.founding(), founding_hash(settings));
  return control::seed_command(std::move(*seed), io::wall_now(), secret_number);
}

bool holds_a_store(const DataFolder& data) {
  std::error_code absent;
  for (const fs::path& file : fs::recursive_directory_iterator(data.state(""), absent)) {
    if (file.filename().string().starts_with("MANIFEST")) return true;
  }
  return false;
}

// No node runs while the `unfinished` mark is there, so a set-up that was cut short can start over. It
// removes only the seeds that it made.
Status found_cluster(const Settings& settings) {
  const DataFolder& data = settings.data;
  if (!is_there(data.unfinished()) && is_there(data.state(""))) {
    return fail(Code::kInvalid, "{} holds nodes' data, but {} is missing; restore it, or use another folder",
                data.root.string(), data.authority().string());
  }
  if (holds_a_store(data)) {
    return fail(
        Code::kInvalid,
        "{} holds ledgers' stores, and its set-up was cut short; run `chainwitness restore --in-place`, "
        "or remove {} if you have since put a whole data folder here",
        data.root.string(), data.unfinished().string());
  }
  if (!settings.file.empty() && settings.retention != 0 && settings.retention < kShortestFirstRetention) {
    return fail(
        Code::kInvalid,
        "{}: this `retention` would erase verdicts after {} seconds, since `m` means minutes. Give a day "
        "or more here; `chainwitness retention --yes` can shorten it later",
        settings.file.string(), settings.retention / kSecond);
  }
  Status status = io::write_file(data.unfinished(), "");
  if (!status) return status;
  forget_seeds(data);
  auto seed = write_secrets(settings);
  if (!seed && !is_there(data.authority()) && !is_there(data.state(""))) fs::remove(data.unfinished());
  if (!seed) return seed.error();
  control::ClusterState first;
  control::execute(first, *seed);
  seed->mutable_seed()->set_cluster(cluster_name(first));
  status = io::write_file(data.cluster(), cluster_name(first), io::Sync::kNo);
  if (status) status = sow(data, *seed);
  if (status) status = sync_disk(data.root);
  if (status) fs::remove(data.unfinished());
  return status;
}

// If it is cut short, the folder's certificates are of two authorities, so the mark has it done again.
Status change_authority(const Settings& settings) {
  const DataFolder& data = settings.data;
  if (!is_there(data.founding()))
    return fail(Code::kInvalid, "{} is not where the cluster was set up", data.root.string());
  Status status = io::write_file(data.authority_unfinished(), "");
  if (status) status = replace_authority(settings);
  if (status) status = sync_disk(data.root);
  if (status) fs::remove(data.authority_unfinished());
  return status;
}

Status set_up_locked(const Settings& settings, Reissue reissue) {
  const DataFolder& data = settings.data;
  const auto lock = io::lock_file(data.setup_lock());
  if (!lock) return lock.error();
  Status status = finish_restore(data);
  if (!status) return status;
  const std::set<std::string> elders = elders_of(data);
  if (is_there(data.unfinished()) || !is_there(data.authority())) {
    status = found_cluster(settings);
    reissue = Reissue::kStale;
  }
  if (status && (reissue == Reissue::kAuthority || is_there(data.authority_unfinished())))
    status = change_authority(settings);
  if (status) status = issue_certificates(settings, reissue);
  if (!is_there(data.authority_key())) return status;  // A bundle, whose settings lack the other machines.
  if (status) status = write_owner(data, read_cluster_name(data), elders);
  if (status) status = sync_disk(data.root);
  return status ? list_gateways(settings) : status;
}

Status write_bundle(const Settings& settings, const DataFolder& to, const std::vector<NodeSettings>& nodes) {
  const DataFolder& from = settings.data;
  if (is_there(to.founding()))
    return fail(Code::kInvalid, "{} is a cluster's set-up folder; write the bundles elsewhere",
                to.root.string());
  std::vector<std::pair<fs::path, fs::path>> copies{
      {from.authority(), to.authority()}, {from.control(), to.control()}, {from.gateways(), to.gateways()}};
  if (is_there(from.owner())) copies.emplace_back(from.owner(), to.owner());
  forget_seeds(to);
  for (const NodeSettings& node : nodes) {
    if (is_there(to.store(node.name)) && !is_there(to.lock(node.name))) {
      return fail(Code::kInvalid, "{} is a first disk that would overwrite a live one; use a new folder",
                  to.store(node.name).string());
    }
    copies.emplace_back(from.identity(node.name), to.identity(node.name));
    if (node.role == Role::kLedger)
      copies.emplace_back(from.signing_key(node.name), to.signing_key(node.name));
    if (Status sown = copy_seed(from, to, node.name); !sown) return sown;
  }
  // The folder may have been another machine's bundle, with other secrets.
  fs::remove_all(to.identity("").parent_path());
  for (const auto& [source, target] : copies) {
    if (Status made = io::make_folders(target.parent_path()); !made) return made;
    fs::copy_file(source, target, fs::copy_options::overwrite_existing);
  }
  return write_all({{to.settings(), format_nodes(nodes, settings.control)}});
}

}  // namespace

Result<pb::ControlCommand> write_secrets(const Settings& settings) {
  const DataFolder& data = settings.data;
  const auto authority = io::Authority::create();
  if (!authority) return authority.error();
  Files files{{data.authority(), authority->certificate_pem()}, {data.authority_key(), authority->key_pem()}};
  auto seed = plan_cluster(settings, files);
  const Status written = seed ? write_all(files) : Status();
  return written ? seed : written.error();
}

Status sync_disk(const fs::path& folder) {
  const int descriptor = open(folder.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return fail(Code::kIo, "cannot open {}", folder.string());
  const bool synced = syncfs(descriptor) == 0;
  close(descriptor);
  return synced ? Status() : fail(Code::kIo, "cannot sync the disk of {}", folder.string());
}

std::string founding_hash(const Settings& settings) {
  std::string text = fmt::format("{} {} {} {}", settings.groups, settings.replicas, settings.retention,
                                 lines(settings.tenants));
  for (const pb::ChainSpec& chain : settings.chains) text += chain.SerializeAsString();
  return format_hex(control::hash_token(text));
}

Status catching_file_errors(const std::function<Status()>& work) {
  try {
    return work();
  } catch (const fs::filesystem_error& error) {
    return Error{Code::kIo, error.what()};
  }
}

Status set_up(const Settings& settings, Reissue reissue) {
  if (Status sound = settings.check(); !sound) return sound;
  return catching_file_errors([&] { return set_up_locked(settings, reissue); });
}

bool can_start(const Settings& settings) {
  const DataFolder& data = settings.data;
  return settings.check() && is_there(data.authority()) && !is_there(data.unfinished()) &&
         std::ranges::all_of(settings.nodes,
                             [&](const auto& node) { return is_there(data.identity(node.name)); });
}

bool founding_changed(const Settings& settings) {
  const auto recorded = io::read_file(settings.data.founding());
  return recorded && *recorded != founding_hash(settings);
}

Status write_bundles(const Settings& settings, const fs::path& folder) {
  if (Status foundable = check_founders(settings); !foundable) return foundable;
  const auto bars = read_bars(settings.data);
  if (!bars) return bars.error();
  Settings members = settings;
  leave_out_barred(*bars, members);
  Machines machines;
  for (const NodeSettings& node : members.nodes) machines[node.host].push_back(node);
  return catching_file_errors([&]() -> Status {
    for (const auto& [host, nodes] : machines) {
      if (Status written = write_bundle(settings, {folder / host}, nodes); !written) return written;
    }
    return sync_disk(folder);
  });
}

}  // namespace cw::node
