#include "control/principal.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace cw::control {
namespace {

constexpr auto kScopes = std::to_array<std::string_view>({"read", "respond", "chains", "admin"});

}  // namespace

std::string_view scope_name(Scope scope) {
  return pb::AccessKey::Scope_IsValid(scope) ? kScopes.at(scope) : "?";
}

Result<Scope> parse_scope(std::string_view text) {
  const auto* const found = std::ranges::find(kScopes, text);
  if (found == kScopes.end())
    return fail(Code::kInvalid, "'{}' is not a scope: {}", text, fmt::join(kScopes, ", "));
  return static_cast<Scope>(found - kScopes.begin());
}

Status Principal::has_scope(Scope needed) const {
  if (scope >= needed) return {};
  return fail(Code::kDenied, "this needs the scope '{}', and {} has '{}'", scope_name(needed), name(),
              scope_name(scope));
}

std::string Principal::name() const {
  const char* owner = is_operator ? "operator" : "tenant";
  return key.empty() ? owner : fmt::format("{} {} '{}'", owner, is_user ? "user" : "key", key);
}

}  // namespace cw::control
