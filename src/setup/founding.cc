#include "setup/founding.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/runtime.h"
#include "control/groups.h"
#include "control/seed.h"
#include "control/token.h"
#include "os/files.h"
#include "raft/layout.h"
#include "raft/seed.h"
#include "setup/owner.h"
#include "setup/recovery/backup_file.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kIncarnationKey = "i";
constexpr std::string_view kClusterKey = "c";

constexpr Code kOfAnEarlierIncarnation = Code::kDenied;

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

// A ledger node that is starting.
struct Starter {
  DataFolder data;
  std::string node;
  std::string cluster;  // Empty if it is unknown.
  uint64_t incarnation = 0;

  bool is_another(const std::string& name) const {
    return !name.empty() && !cluster.empty() && name != cluster;
  }

  // kNotFound unless there is one of this cluster and incarnation.
  Result<pb::ControlCommand> own_seed() const {
    auto seed = read_seed(data.seed(node));
    if (seed && (seed->seed().incarnation() != incarnation || is_another(seed->seed().cluster())))
      return fail(Code::kNotFound, "the seed is another's");
    return seed;
  }

  Status read_import(const pb::ClusterSeed& seed, raft::GroupId group, const ChunkVisitor& visit) const {
    BackupReader file;
    const Status opened = file.open(data.import(node, group));
    auto label = opened ? file.read(visit) : opened.error();
    if (label && seed.import_sums().contains(group) && seed.import_sums().at(group) != label->sum)
      label = fail(Code::kInvalid, "{} is of another restore", file.name());
    if (label) return {};
    return fail(Code::kInvalid, "{}; copy this machine's bundle again", label.error().message);
  }

  Status check_seed() const {
    const auto seed = own_seed();
    if (!seed) return seed.error().code == Code::kNotFound ? Status() : seed.error();
    for (const pb::Group& group : seed->seed().groups()) {
      if (incarnation == 0 || !control::is_member(group, node)) continue;
      if (Status whole = read_import(seed->seed(), group.id(), {}); !whole) return whole;
    }
    return {};
  }

  // Refuses another's store, and labels one that is new.
  Status claim(raft::Store& store, bool is_new) const {
    const auto held = incarnation_of(store);
    const auto owner = held ? cluster_of(store) : held.error();
    if (!owner) return owner.error();
    const std::string path = data.store(node);
    if (is_another(*owner)) return fail(Code::kConflict, "{} is another cluster's store; move it away", path);
    if (*held > incarnation) {
      return fail(
          Code::kConflict,
          "{} is of a later restore than this node's certificate; give the machine its newest bundle, "
          "or move that store away",
          path);
    }
    if (*held < incarnation && !is_new)
      return fail(kOfAnEarlierIncarnation, "{} is from before a restore; start this node again", path);
    raft::Batch label;
    if (*held != incarnation) label.put(kIncarnationKey, raft::layout::number(incarnation));
    // One that was adopted may be another's, and a wrong name would keep it from being restored.
    if (is_new && !cluster.empty()) label.put(kClusterKey, cluster);
    if (label.changes().empty()) return {};
    const Status written = store.write(label);
    return written ? store.sync() : written;
  }

  Status on_open(raft::Store& store) const {
    bool is_new = true;  // One that has left all its groups still has their farewells.
    const Status scanned = store.scan("a", "", [&](auto, auto) { return is_new = false; });
    if (Status own = scanned ? claim(store, is_new) : scanned; !own) return own;
    const auto seed = own_seed();
    if (!seed) return seed.error().code == Code::kNotFound || !is_new ? Status() : seed.error();
    Status founded = control::found_groups(store, node, *seed, [&](raft::GroupId group) {
      spdlog::info("importing group {} from {}", group, data.import(node, group).string());
      return read_import(seed->seed(), group, [&](raft::GroupId, const raft::pb::Chunk& chunk) {
        return raft::write_copy(store, group, chunk);
      });
    });
    if (founded) forget_seed(data, node);
    return founded;
  }

  Result<std::unique_ptr<raft::Store>> open() const {
    return io::open_rocks_store(data.store(node), std::bind_front(&Starter::on_open, *this));
  }

  Status change_over() const {
    std::error_code ignored;
    fs::remove(data.token_reset(node), ignored);
    fs::remove_all(data.write_offs(node), ignored);
    const auto aside = set_aside(data.store(node), fmt::format(".before-{}", incarnation));
    if (!aside) return aside.error();
    spdlog::warn("{} changes over to a new incarnation, and keeps its former store as {}", node,
                 aside->string());
    return {};
  }
};

}  // namespace

Result<std::string> cluster_of(const raft::View& store) {
  const auto row = store.get(kClusterKey);
  return row ? Result<std::string>(row->value_or("")) : row.error();
}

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
  const Starter starter{data, node, owner_of(data), incarnation};
  const bool has_store = exists(data.store(node), error) || error;
  if (has_store) {
    if (auto store = starter.open(); store || store.error().code != kOfAnEarlierIncarnation) return store;
  }
  Status status = starter.check_seed();
  if (status && has_store) status = starter.change_over();
  return status ? starter.open() : status.error();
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
