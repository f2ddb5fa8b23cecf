#include "base/permissions.h"

#include <algorithm>

#include "base/text.h"

namespace cw {
namespace {

constexpr auto kNames =
    std::to_array<std::string_view>({"nat", "normalize", "reject", "link_talk", "trailer"});  // By bit.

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

Permissions permissions_of(const pb::Function& function) {
  Permissions permissions = 0;
  for (const std::string& name : function.allow()) {
    if (const Result<Permissions> one = parse_permission(name)) permissions |= *one;
  }
  return permissions;
}

Result<Grant> parse_grant(std::string_view text) {
  const size_t equals = text.rfind('=');
  if (equals == std::string_view::npos || equals + 1 == text.size())
    return fail(Code::kInvalid, "--allow '{}' is not NAME=WHAT[,WHAT], such as firewall=nat,reject", text);
  Grant grant{.function = std::string(text.substr(0, equals))};
  for (const std::string_view part : split(text.substr(equals + 1), ',')) {
    const std::string& name = grant.allow.emplace_back(part);
    if (const Result<Permissions> known = parse_permission(name); !known) return known.error();
  }
  return grant;
}

}  // namespace cw
