#include "setup/founding.h"

#include <set>

#include "base/runtime.h"
#include "control/seed.h"
#include "control/token.h"
#include "os/files.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

// The file is the command's hash, then the command.
Result<pb::ControlCommand> read_seed(const fs::path& path) {
  const auto file = io::read_file(path);
  if (!file) return file.error();
  const std::string command = file->substr(std::min(file->size(), control::hash_token("").size()));
  if (control::hash_token(command) + command == *file) return parse_message<pb::ControlCommand>(command);
  return fail(Code::kInvalid, "{} is damaged; copy this machine's bundle again", path.string());
}

// The store gets its name only once it is whole.
Status make_store(const fs::path& folder, const std::string& node, const pb::ControlCommand& seed) {
  const fs::path draft = fs::path(folder) += ".founding";
  std::error_code ignored;
  fs::remove_all(draft, ignored);
  auto store = io::open_rocks_store(draft);
  if (!store) return store.error();
  if (Status founded = control::found_groups(**store, node, seed); !founded) return founded;
  store->reset();
  return io::rename_synced(draft, folder);
}

}  // namespace

Status sow(const DataFolder& data, const pb::ControlCommand& seed) {
  std::set<std::string> founders;
  for (const pb::Group& group : seed.seed().groups()) {
    for (const pb::GroupMember& member : group.members()) founders.insert(member.node());
  }
  const std::string command = seed.SerializeAsString();
  for (const std::string& node : founders) {
    const Status written =
        io::write_file(data.seed(node), control::hash_token(command) + command, io::Sync::kNo);
    if (!written) return written;
  }
  return {};
}

Status found_store(const DataFolder& data, const std::string& node) {
  std::error_code error;
  fs::permissions(data.state(node), fs::perms::owner_all, error);  // Bundles once left it open to all.
  if (!exists(data.store(node), error) && !error) {
    const auto seed = read_seed(data.seed(node));
    if (!seed) return seed.error().code == Code::kNotFound ? Status() : seed.error();
    if (Status made = make_store(data.store(node), node, *seed); !made) return made;
  }
  fs::remove(data.seed(node), error);
  return {};
}

Status check_founders(const Settings& settings) {
  std::error_code ignored;
  const auto sown = std::ranges::find_if(settings.nodes, [&](const NodeSettings& node) {
    return exists(settings.data.seed(node.name), ignored);
  });
  if (sown == settings.nodes.end()) return {};
  const auto seed = read_seed(settings.data.seed(sown->name));
  if (!seed) return seed.error();
  for (const pb::Group& group : seed->seed().groups()) {
    for (const pb::GroupMember& founder : group.members()) {
      const NodeSettings* node = settings.find(founder.node());
      if (node != nullptr && node->address(node->port) == founder.address()) continue;
      return fail(Code::kConflict,
                  "the cluster was made with ledger node '{0}' at {1}, and cannot start without it. If it "
                  "has never run, "
                  "remove {2} and the machines' data folders, and begin again. If it has, run `chainwitness "
                  "status` here "
                  "first, or remove {3}",
                  founder.node(), founder.address(), settings.data.root.string(),
                  settings.data.seed("*").string());
    }
  }
  return {};
}

void forget_seeds(const DataFolder& data) {
  std::error_code ignored;
  for (const auto& state : fs::directory_iterator(data.state(""), ignored))
    fs::remove(data.seed(state.path().filename()), ignored);
}

}  // namespace cw::node
