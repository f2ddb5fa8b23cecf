#include "setup/owner.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "control/join_token.h"
#include "os/files.h"
#include "setup/cache_file.h"
#include "setup/founding.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

constexpr size_t kShortName = 8;
constexpr std::string_view kElders = "elders:";

struct Owner {
  std::string authority;  // A hash of its certificate.
  std::string cluster;
  std::set<std::string> elders;  // Not in a node's note.

  bool operator==(const Owner&) const = default;
};

Owner read_owner(const fs::path& path) {
  auto words = io::read_words(path);
  if (!words) return {};
  const auto elders = std::ranges::find(*words, kElders);
  Owner owner{.elders = {elders == words->end() ? elders : elders + 1, words->end()}};
  if (elders - words->begin() > 0) owner.authority = (*words)[0];
  if (elders - words->begin() > 1) owner.cluster = (*words)[1];
  return owner;
}

Status write(const Owner& owner, const fs::path& path) {
  if (read_owner(path) == owner) return {};
  return io::write_file(path, fmt::format("{}\n{}\n{} {}\n", owner.authority, owner.cluster, kElders,
                                          fmt::join(owner.elders, " ")));
}

Owner present_owner(const DataFolder& data) {
  const auto certificate = io::read_file(data.authority());
  if (!certificate) return {};
  const std::string authority = format_hex(control::hash_authority(*certificate));
  const Owner stated = read_owner(data.owner());
  return {authority, stated.authority == authority ? stated.cluster : ""};
}

// The other cluster that left a node's state, or empty if none did.
std::string stranger_in(const DataFolder& data, const std::string& node, const Owner& held,
                        const Owner& present) {
  if (held.authority == present.authority) return "";
  if (present.cluster.empty()) return held.cluster;
  const auto cache = parse_message<pb::SyncUpdate>(CacheFile::read(data.cache(node)));
  const std::string name = cache && !cache->cluster().empty() ? cache->cluster() : held.cluster;
  if (!name.empty()) return name == present.cluster ? "" : name;
  const bool is_of_earlier_release = held.authority.empty() && cache && cache->format() != 0;
  return is_of_earlier_release && !read_owner(data.owner()).elders.contains(node) ? "unknown" : "";
}

bool is_store_of(const std::string& cluster, const fs::path& folder) {
  const auto copy = io::read_rocks_store(folder);
  const auto name = copy ? cluster_of(*copy->store) : copy.error();
  return name && !name->empty() && *name == cluster;
}

}  // namespace

Status write_owner(const DataFolder& data, std::string cluster, std::set<std::string> elders) {
  return write({present_owner(data).authority, std::move(cluster), std::move(elders)}, data.owner());
}

std::set<std::string> elders_of(const DataFolder& data) {
  std::error_code absent;
  if (exists(data.owner(), absent)) return read_owner(data.owner()).elders;
  std::set<std::string> nodes;
  for (const fs::path& file : fs::directory_iterator(data.identity("").parent_path(), absent))
    nodes.insert(file.stem());
  return nodes;
}

std::string owner_of(const DataFolder& data) { return present_owner(data).cluster; }

Status claim_state(const DataFolder& data, const std::string& node) {
  const Owner held = read_owner(data.owner(node));
  const Owner present = present_owner(data);
  if (held.authority == present.authority && (present.cluster.empty() || held == present)) return {};
  std::error_code ignored;
  if (const std::string stranger = stranger_in(data, node, held, present); !stranger.empty()) {
    if (read_owner(data.owner()).authority != present.authority) {
      return fail(Code::kNotFound,
                  "{} is new, and {} does not say whose it is; copy this machine's bundle again",
                  data.authority().string(), data.owner().string());
    }
    // The cache goes last, since it may be all that names the stranger.
    for (const fs::path& file : {data.pulse(node), data.store(node), data.write_offs(node),
                                 data.token_reset(node), data.cache(node)}) {
      if (!exists(file, ignored) || (file == data.store(node) && is_store_of(present.cluster, file)))
        continue;
      const auto aside = set_aside(file, ".of-" + stranger.substr(0, kShortName));
      if (!aside) return aside.error();
      spdlog::warn("{} was another cluster's, and is kept as {}", file.string(), aside->string());
    }
  }
  // A node must start on a full disk too. With no note, its state is still taken for its own.
  fs::remove(data.owner(node), ignored);
  if (const Status noted = write(present, data.owner(node)); !noted)
    spdlog::warn("{}", noted.error().message);
  return {};
}

Result<fs::path> set_aside(const fs::path& path, const std::string& suffix) {
  fs::path aside = path.string() + suffix;
  std::error_code ignored;
  for (int number = 2; exists(aside, ignored); ++number)
    aside = fmt::format("{}{}.{}", path.string(), suffix, number);
  const Status moved = io::rename_synced(path, aside);
  return moved ? Result<fs::path>(aside) : moved.error();
}

}  // namespace cw::node
