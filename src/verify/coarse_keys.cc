#include "verify/coarse_keys.h"

#include <ranges>

namespace cw::verify {

CoarseKeys::CoarseKeys(const recover::Span& span) {
  std::map<std::string, uint32_t> numbers{{"", 0}};
  const auto number_of = [&](const std::string& key) {
    return numbers.try_emplace(key, numbers.size()).first->second;
  };
  for (const recover::Change& change : span.changes()) {
    const uint32_t former = number_of(change.chain->former_key());
    const uint32_t own = number_of(change.chain->key());
    versions_.push_back(
        {change.chain, own, former, own, packet::FieldCode(*Key::from_bytes(change.chain->key()))});
  }
  for (Version& version : versions_) {
    const auto passes_over = [&](const Version& later) {
      return later.own > version.own && later.former == version.former;
    };
    if (version.former != 0 && std::ranges::any_of(versions_, passes_over)) version.lasting = version.former;
  }
}

const CoarseKeys::Version& CoarseKeys::of(uint32_t version) const {
  const auto number = [](const Version& each) { return each.settings->version(); };
  return *std::prev(std::ranges::upper_bound(versions_ | std::views::drop(1), version, {}, number));
}

}  // namespace cw::verify
