#include "base/permissions.h"

#include <algorithm>

#include "base/text.h"

namespace cw {
namespace {

constexpr auto kNames = std::to_array<std::string_view>(
    {"nat", "normalize", "reject", "link_talk", "trailer", "flush", "retag"});  // By bit.

}  // namespace

Result<Permissions> parse_permission(std::string_view name) {
  const auto* found = std::ranges::find(kNames, name);
  if (found == kNames.end())
    return fail(Code::kInvalid, "'{}' is not a permission; they are {}", name, fmt::join(kNames, ", "));
  return static_cast<Permissions>(1 << (found - kNames.begin()));
}

std::vector<std::string> permission_names(Permissions permissions) {
  std::vector<std::string> names;
  for (size_t bit = 0; bit < kNames.size(); ++bit) {
    if ((permissions >> bit & 1) != 0) names.emplace_back(kNames[bit]);
  }
  return names;
}

Result<Allowance> parse_allowance(std::string_view text) {
  const size_t space = text.find(' ');
  const std::string_view name = text.substr(0, space);
  const Result<Permissions> permission = name == "drop"   ? kDrop
                                         : name == "send" ? kSend
                                                          : parse_permission(name);
  if (!permission) return permission.error();
  if (space == std::string_view::npos) {
    if ((*permission & kAllPermissions) != 0) return Allowance{*permission};
    return fail(Code::kInvalid,
                "'{0}' needs a selector, as in '{0} tcp port 443'; for all packets use may_{0}", name);
  }
  if (*permission == kFlush) return fail(Code::kInvalid, "'flush' takes no selector; give that to 'nat'");
  if (*permission == kRetag) return fail(Code::kInvalid, "'retag' takes no selector");
  if (const Result<Selector> selector = parse_selector(text.substr(space + 1)); !selector)
    return selector.error();
  return Allowance{*permission, std::string(text.substr(space + 1))};
}

Permissions permissions_of(const pb::Function& function) {
  Permissions permissions = 0;
  for (const std::string& text : function.allow()) {
    if (const Result<Allowance> one = parse_allowance(text)) permissions |= one->permission;
  }
  return permissions & kAllPermissions;
}

bool may_change_fit(Permissions allowed, const Selector& selector) {
  return ((allowed & kNat) != 0 && !selector.nets.empty()) ||
         ((allowed & kRewrites) != 0 && !selector.ports.empty());
}

bool rewrites_fields(const pb::Chain& settings) {
  return std::ranges::any_of(settings.functions(), [](const pb::Function& function) {
    return (permissions_of(function) & kRewrites) != 0;
  });
}

std::vector<std::string> selectors_for(const pb::Function& function, Permissions permission) {
  std::vector<std::string> selectors;
  for (const std::string& text : function.allow()) {
    const Result<Allowance> one = parse_allowance(text);
    if (one && one->permission == permission && !one->selector.empty()) selectors.push_back(one->selector);
  }
  return selectors;
}

Restrictions::Restrictions(const pb::Function& function) {
  for (size_t bit = 0; bit < kNames.size(); ++bit) {
    const std::vector<std::string> selectors = selectors_for(function, 1 << bit);
    if (!selectors.empty()) scopes_.emplace_back(1 << bit, Selection(selectors));
  }
}

Permissions Restrictions::denied(const Connection& packet, Traits traits) const {
  Permissions denied = 0;
  for (const auto& [permission, selection] : scopes_)
    denied |= selection.has(packet, traits) ? 0 : permission;
  return denied;
}

Result<Grant> parse_grant(std::string_view text) {
  const size_t equals = text.rfind('=');
  if (equals == std::string_view::npos || equals + 1 == text.size())
    return fail(Code::kInvalid, "--allow '{}' is not NAME=WHAT[,WHAT], such as firewall=nat,reject", text);
  Grant grant{.function = std::string(text.substr(0, equals))};
  for (const std::string_view part : split(text.substr(equals + 1), ',')) {
    const std::string& name = grant.allow.emplace_back(part);
    if (const Result<Allowance> known = parse_allowance(name); !known) return known.error();
  }
  return grant;
}

}  // namespace cw
