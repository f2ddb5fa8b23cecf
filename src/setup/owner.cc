#include "setup/owner.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "control/token.h"
#include "os/files.h"
#include "setup/incarnation_files.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

constexpr size_t kShortName = 8;

struct Owner {
  std::string authority;  // A hash of its certificate.
  std::string cluster;

  bool operator==(const Owner&) const = default;
};

Owner read_owner(const fs::path& path) {
  auto words = io::read_words(path);
  if (!words) return {};
  words->resize(2);
  return {(*words)[0], (*words)[1]};
}

Status write(const Owner& owner, const fs::path& path) {
  if (read_owner(path) == owner) return {};
  return io::write_file(path, fmt::format("{}\n{}\n", owner.authority, owner.cluster));
}

Owner present_owner(const DataFolder& data) {
  const auto certificate = io::read_words(data.authority());
  if (!certificate) return {};
  const std::string authority = format_hex(control::hash_token(fmt::to_string(fmt::join(*certificate, ""))));
  const Owner stated = read_owner(data.owner());
  return {authority, stated.authority == authority ? stated.cluster : ""};
}

}  // namespace

Status write_owner(const DataFolder& data) {
  return write({present_owner(data).authority, read_cluster_name(data)}, data.owner());
}

std::string owner_of(const DataFolder& data) { return present_owner(data).cluster; }

Status claim_state(const DataFolder& data, const std::string& node) {
  const Owner held = read_owner(data.owner(node));
  const Owner present = present_owner(data);
  if (held.authority == present.authority && (present.cluster.empty() || held == present)) return {};
  std::error_code ignored;
  if (held.authority != present.authority && !held.cluster.empty() && held.cluster != present.cluster) {
    if (read_owner(data.owner()).authority != present.authority) {
      return fail(Code::kNotFound,
                  "{} is new, and {} does not say whose it is; copy this machine's bundle again",
                  data.authority().string(), data.owner().string());
    }
    for (const fs::path& file : {data.cache(node), data.pulse(node), data.store(node), data.write_offs(node),
                                 data.token_reset(node)}) {
      if (!exists(file, ignored)) continue;
      const auto aside = set_aside(file, ".of-" + held.cluster.substr(0, kShortName));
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
