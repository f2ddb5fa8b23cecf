#pragma once

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"

namespace cw::control {

using Scope = pb::AccessKey::Scope;

std::string_view scope_name(Scope scope);
Result<Scope> parse_scope(std::string_view text);

// Who presented a token.
struct Principal {
  bool is_operator = false;  // It is the provider's.
  std::string tenant;        // Empty if so.
  std::string key;           // Empty for the operator's token, or a tenant's own.
  Scope scope = pb::AccessKey::ADMIN;
  Nanos expires = kForever;
  bool is_user = false;  // Who has signed in, and whom `key` names.
  std::string hash;      // As in pb::Credential.

  bool may_read(const pb::Chain& chain) const { return is_operator || chain.tenant() == tenant; }
  Status has_scope(Scope needed) const;

  // "operator", "tenant" or "tenant key 'pager'".
  std::string name() const;
};

}  // namespace cw::control
