#pragma once

#include "base/key.h"
#include "control/directory.h"
#include "control/token.h"

namespace cw::lab {

// Fills a gateway's directory by hand, for running the tenant API without a controller.
class DirectoryBuilder {
 public:
  const control::Directory& directory() const { return directory_; }

  void set_group(uint32_t id, const std::vector<std::string>& addresses) {
    pb::SyncUpdate update;
    pb::Group& group = *update.add_groups();
    group.set_id(id);
    for (const std::string& address : addresses) group.add_members()->set_address(address);
    apply(update);
  }

  void set_tenant(const std::string& name, std::string_view token) {
    pb::SyncUpdate update;
    pb::TenantRecord& tenant = *update.add_tenants();
    tenant.set_name(name);
    tenant.set_token_hash(control::hash_token(token));
    apply(update);
  }

  void add_chain(ChainId id, const std::string& tenant, const std::string& name, uint32_t group) {
    pb::SyncUpdate update;
    pb::ChainRecord& record = *update.add_chains();
    record.mutable_chain()->set_id(id);
    record.mutable_chain()->set_tenant(tenant);
    record.mutable_chain()->set_name(name);
    record.mutable_chain()->set_version(1);
    record.set_group(group);
    apply(update);
  }

  void apply(pb::SyncUpdate update) {
    update.set_revision(std::max(update.revision(), directory_.revision() + 1));
    if ((update.has_settings() || directory_.export_key().empty()) && update.settings().export_key().empty())
      update.mutable_settings()->set_export_key(std::string(Key::kSize, 'k'));
    directory_.apply(update);
  }

 private:
  control::Directory directory_;
};

}  // namespace cw::lab
