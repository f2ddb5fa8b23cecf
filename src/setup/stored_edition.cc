#include "setup/stored_edition.h"

#include "control.pb.h"
#include "net/certificate.h"
#include "setup/cache_file.h"
#include "setup/owner.h"

namespace cw::node {
namespace {

// Every node has a cache. 0 if that names none, or is of another cluster or incarnation and will be set
// aside.
Edition stored_edition(const DataFolder& data, const std::string& node) {
  const auto cache = parse_message<pb::SyncUpdate>(CacheFile::read(data.cache(node)));
  if (!cache) return 0;
  const std::string owner = owner_of(data);
  const auto certificate = io::read_certificate(data.identity(node));
  const bool is_own = certificate && certificate->identity.incarnation() == cache->incarnation() &&
                      (owner.empty() || cache->cluster() == owner);
  return is_own ? cache->edition() : 0;
}

}  // namespace

Status check_no_later_edition(const DataFolder& data, const std::string& node, const Editions& editions) {
  const Edition stored = stored_edition(data, node);
  return stored <= editions.own ? Status() : editions.check(stored, data.state(node).string());
}

Status check_stored_editions(const DataFolder& data, const Editions& editions) {
  std::error_code absent;
  for (const auto& state : std::filesystem::directory_iterator(data.state("").parent_path(), absent)) {
    const Edition stored = stored_edition(data, state.path().filename());
    if (stored != 0 && !editions.speaks(stored)) return editions.check(stored, state.path().string());
  }
  return {};
}

}  // namespace cw::node
