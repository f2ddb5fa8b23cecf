#include "gateway/operator/listings.h"

#include <algorithm>

#include "base/text.h"
#include "control/chain_settings.h"
#include "control/path.h"
#include "control/ports.h"

namespace cw::node {
namespace {

constexpr int kPageChains = 500;  // Few enough that tenants' reads hardly wait behind a page.
constexpr std::string_view kForGood = "forever";

}  // namespace

pb::ChainList list_chains(const control::Directory& directory, const std::string& tenant, ChainId after,
                          bool with_removed) {
  pb::ChainList list;
  for (auto next = directory.chains().upper_bound(after); next != directory.chains().end(); ++next) {
    const pb::ChainRecord& record = next->second;
    const pb::Chain& chain = record.chain();
    if ((!tenant.empty() && chain.tenant() != tenant) || (chain.removed() && !with_removed)) continue;
    if (list.chains_size() == kPageChains) {
      list.set_next(list.chains().rbegin()->id());
      break;
    }
    pb::ChainInfo& info = *list.add_chains();
    info.set_id(chain.id());
    *info.mutable_spec() = control::spec_of(chain);
    for (const std::string& tap : control::awaited_taps(record)) info.add_waiting_for(tap);
    info.set_version(chain.version());
    info.set_full_version(control::full_version(record));
    info.set_verifier(record.verifier());
    info.set_group(record.group());
    info.set_removed(chain.removed());
    info.set_closing(chain.removed() && !record.retired());
  }
  return list;
}

Result<const pb::ChainRecord*> find_live_chain(const control::Directory& directory,
                                               const pb::ChainName& name) {
  std::vector<const pb::ChainRecord*> records = directory.chains_named(name.name());
  std::erase_if(records, [&](const pb::ChainRecord* record) {
    return record->chain().removed() || (!name.tenant().empty() && record->chain().tenant() != name.tenant());
  });
  if (records.empty()) return fail(Code::kNotFound, "there is no chain '{}'", name.name());
  if (records.size() > 1)
    return fail(Code::kInvalid, "several tenants have a chain '{}'; name the tenant", name.name());
  return records.front();
}

pb::TenantList list_tenants(const control::Directory& directory) {
  pb::TenantList list;
  for (const auto& [name, record] : directory.tenants()) {
    if (record.removed()) continue;
    pb::TenantList::Tenant& tenant = *list.add_tenants();
    tenant.set_name(name);
    tenant.set_chains(std::ranges::count_if(
        directory.chains_of(name), [](const pb::ChainRecord* chain) { return !chain->chain().removed(); }));
  }
  return list;
}

std::string format_retention(Nanos retention) {
  return retention == 0 ? std::string(kForGood) : format_duration(retention);
}

// "0" could mean either nothing or everything, so it means neither.
Result<Nanos> parse_retention(std::string_view text) {
  if (text == kForGood) return 0;
  Result<Nanos> retention = parse_duration(text);
  if (retention && *retention > 0) return retention;
  return fail(Code::kInvalid, "the retention time must be like \"30d\" or \"{}\", not \"{}\"", kForGood,
              text);
}

Result<pb::Retention> show_retention(const control::Directory& directory, const std::string& tenant) {
  Nanos retention = directory.retention();
  if (!tenant.empty()) {
    const auto found = directory.tenants().find(tenant);
    if (found == directory.tenants().end()) return fail(Code::kNotFound, "there is no tenant '{}'", tenant);
    if (found->second.has_retention()) retention = found->second.retention();
  }
  pb::Retention body;
  body.set_retention(format_retention(retention));
  body.set_history(format_retention(directory.history()));
  return body;
}

Status read_retention(const pb::Retention& body, pb::RetentionChange& change) {
  if (!body.history().empty()) {
    const Result<Nanos> history = parse_retention(body.history());
    if (!history) return history.error();
    change.set_history(*history);
    if (body.retention().empty()) return {};
  }
  if (!change.tenant().empty() && body.retention() == "default") return {};
  const Result<Nanos> retention = parse_retention(body.retention());
  if (!retention) return retention.error();
  change.set_retention(*retention);
  return {};
}

}  // namespace cw::node
