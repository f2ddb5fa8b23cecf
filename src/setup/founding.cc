#include "setup/founding.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/runtime.h"
#include "control/seed.h"
#include "control/token.h"
#include "os/files.h"
#include "raft/layout.h"
#include "raft/seed.h"
#include "setup/recovery/backup_file.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kIncarnationKey = "i";

// The file is the command's hash, then the command.
Result<pb::ControlCommand> read_seed(const fs::path& path) {
  const auto file = io::read_file(path);
  if (!file) return file.error();
  const std::string command = file->substr(std::min(file->size(), control::hash_token("").size()));
  if (control::hash_token(command) + command == *file) return parse_message<pb::ControlCommand>(command);
  return fail(Code::kInvalid, "{} is damaged; copy this machine's bundle again", path.string());
}

std::vector<fs::path> seed_files(const DataFolder& data, const std::string& node) {
  std::vector<fs::path> files;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(data.state(node), absent)) {
    if (file == data.seed(node) || file.filename().string().starts_with("seed-")) files.push_back(file);
  }
  return files;
}

void forget_seed(const DataFolder& data, const std::string& node) {
  std::error_code ignored;
  fs::remove(data.seed(node), ignored);  // First, since it is of no use without the rest.
  for (const fs::path& file : seed_files(data, node)) fs::remove(file, ignored);
}

// Imports are large, and never changed.
Status link_or_copy(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::create_hard_link(from, to, error);
  if (error) fs::copy_file(from, to, error);
  return error ? fail(Code::kIo, "cannot write {}: {}", to.string(), error.message()) : Status();
}

Status import_group(const fs::path& path, raft::GroupId group, raft::Store& store) {
  spdlog::info("importing group {} from {}", group, path.string());
  BackupReader file;
  const Status opened = file.open(path);
  const auto made_at =
      opened
          ? file.read([&](raft::GroupId, const auto& chunk) { return raft::write_copy(store, group, chunk); })
          : opened.error();
  if (made_at) return {};
  return fail(Code::kInvalid, "{}; copy this machine's bundle again", made_at.error().message);
}

Status set_incarnation(raft::Store& store, uint64_t incarnation) {
  raft::Batch batch;
  if (incarnation != 0) batch.put(kIncarnationKey, raft::layout::number(incarnation));
  const Status written = store.write(batch);
  return written ? store.sync() : written;
}

// The store gets its name only once it is whole, and only then is any former one set aside.
Status make_store(const DataFolder& data, const std::string& node, uint64_t incarnation) {
  const auto seed = read_seed(data.seed(node));
  if (!seed && seed.error().code != Code::kNotFound) return seed.error();
  const fs::path draft = data.store(node) += ".founding";
  std::error_code ignored;
  fs::remove_all(draft, ignored);
  auto store = io::open_rocks_store(draft);
  if (!store) return store.error();
  Status status = set_incarnation(**store, incarnation);
  if (status && seed && seed->seed().incarnation() == incarnation) {
    status = control::found_groups(**store, node, *seed, [&](raft::GroupId group) {
      return import_group(data.import(node, group), group, **store);
    });
  }
  store->reset();
  if (status && exists(data.store(node), ignored)) {
    const fs::path aside = data.store(node) += fmt::format(".before-{}", incarnation);
    spdlog::warn("{} changes over to a new incarnation, and keeps its former store as {}", node,
                 aside.string());
    fs::remove(data.token_reset(node), ignored);
    fs::remove_all(data.write_offs(node), ignored);
    status = io::rename_synced(data.store(node), aside);
  }
  return status ? io::rename_synced(draft, data.store(node)) : status;
}

}  // namespace

Result<uint64_t> incarnation_of(const raft::View& store) {
  const auto row = store.get(kIncarnationKey);
  if (!row) return row.error();
  return *row ? raft::read_ordered(**row) : 0;
}

Status sow(const DataFolder& data, const pb::ControlCommand& seed) {
  const std::string command = seed.SerializeAsString();
  std::set<std::string> founders;
  for (const pb::Group& group : seed.seed().groups()) {
    for (const pb::GroupMember& member : group.members()) {
      Status written;
      if (founders.insert(member.node()).second)
        written =
            io::write_file(data.seed(member.node()), control::hash_token(command) + command, io::Sync::kNo);
      if (written && seed.seed().incarnation() != 0)
        written = link_or_copy(data.import("", group.id()), data.import(member.node(), group.id()));
      if (!written) return written;
    }
  }
  return {};
}

Status copy_seed(const DataFolder& from, const DataFolder& to, const std::string& node) {
  forget_seed(to, node);
  for (const fs::path& file : seed_files(from, node)) {
    Status copied = io::make_folders(to.state(node));
    if (copied) copied = link_or_copy(file, to.state(node) / file.filename());
    if (!copied) return copied;
  }
  return {};
}

Result<std::unique_ptr<raft::Store>> open_store(const DataFolder& data, const std::string& node,
                                                uint64_t incarnation) {
  std::error_code error;
  fs::permissions(data.state(node), fs::perms::owner_all, error);  // Bundles once left it open to all.
  if (exists(data.store(node), error) || error) {
    auto store = io::open_rocks_store(data.store(node));
    const auto held = store ? incarnation_of(**store) : store.error();
    if (!held) return held.error();
    if (*held == incarnation) {
      if (const auto seed = read_seed(data.seed(node)); !seed || seed->seed().incarnation() <= incarnation)
        forget_seed(data, node);
      return store;
    }
    if (*held > incarnation) {
      return fail(
          Code::kConflict,
          "{} is of a later restore than this node's certificate; give the machine its newest bundle, "
          "or move that store away",
          data.store(node).string());
    }
    // One that was found damaged has just been set aside, and has left an empty one.
    const auto groups = raft::layout::list_groups(**store);
    store->reset();
    if (groups && groups->empty()) fs::remove_all(data.store(node), error);
  }
  if (Status made = make_store(data, node, incarnation); !made) return made.error();
  forget_seed(data, node);
  return io::open_rocks_store(data.store(node));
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
    forget_seed(data, state.path().filename());
}

}  // namespace cw::node
