#include "setup/stored_edition.h"

#include "control.pb.h"
#include "net/certificate.h"
#include "setup/cache_file.h"
#include "setup/owner.h"

namespace cw::node {
namespace {

// Every node has a cache. Empty if that is of another cluster or incarnation, and will be set aside.
pb::SyncUpdate own_cache(const DataFolder& data, const std::string& node) {
  const auto cache = parse_message<pb::SyncUpdate>(CacheFile::read(data.cache(node)));
  if (!cache) return {};
  const std::string owner = owner_of(data);
  const auto certificate = io::read_certificate(data.identity(node));
  const bool is_own = certificate && certificate->identity.incarnation() == cache->incarnation() &&
                      (owner.empty() || cache->cluster() == owner);
  return is_own ? *cache : pb::SyncUpdate();
}

// After a restore of an earlier edition's backup, a tap goes on with the chains that came later.
Status check_chains(const pb::SyncUpdate& cache, const std::string& node, const Editions& editions) {
  for (const pb::ChainRecord& record : cache.chains()) {
    const pb::Chain& chain = record.chain();
    if (chain.edition() <= editions.own) continue;
    return fail(Code::kConflict,
                "{} still runs chain {}/{} from before the restore, and this program lacks its edition, {}; "
                "first add or apply that chain again",
                node, chain.tenant(), chain.name(), chain.edition());
  }
  return {};
}

}  // namespace

Status check_no_later_edition(const DataFolder& data, const std::string& node, const Editions& editions) {
  const Edition stored = own_cache(data, node).edition();
  return stored <= editions.own ? Status() : editions.check(stored, data.state(node).string());
}

Status check_stored_editions(const DataFolder& data, const Editions& editions) {
  std::error_code absent;
  for (const auto& state : std::filesystem::directory_iterator(data.state("").parent_path(), absent)) {
    const std::string node = state.path().filename();
    const pb::SyncUpdate cache = own_cache(data, node);
    const Edition stored = cache.edition();
    if (stored != 0 && !editions.speaks(stored)) return editions.check(stored, state.path().string());
    if (Status spoken = check_chains(cache, node, editions); !spoken) return spoken;
  }
  return {};
}

}  // namespace cw::node
