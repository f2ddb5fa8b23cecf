#include "verify/settings_history.h"

namespace cw::verify {
namespace {

constexpr size_t kMostChanges = 512;  // More than group 0 keeps.

std::pair<uint32_t, uint32_t> order_of(const pb::Chain& chain) {
  return {chain.version(), chain.instances_version()};
}

recover::Change dated(Nanos wall, const pb::Chain::Made* made, SettingsHistory::Moment moment) {
  recover::Change change{.date = wall == 0 ? kLongAgo : moment.now - (moment.wall - wall),
                         .vouched = std::min(moment.now, moment.lease_end),
                         .heard = moment.now};
  if (made == nullptr) return change;
  change.date = std::min(std::max(change.date, made->after()), made->by());
  change.made_after = made->after();
  change.made_by = made->by();
  return change;
}

}  // namespace

bool SettingsHistory::learn(std::span<const pb::Chain> earlier, const pb::Chain& latest, Moment moment) {
  for (const pb::Chain& settings : earlier) add(settings, moment);
  if (latest.removed_at() != 0 && !removal_)
    removal_ =
        dated(latest.removed_at(), latest.has_removal_made() ? &latest.removal_made() : nullptr, moment);
  return add(latest, moment);
}

bool SettingsHistory::add(const pb::Chain& settings, Moment moment) {
  const pb::Chain* last = changes_.empty() ? nullptr : changes_.back().chain.get();
  if (last != nullptr && order_of(settings) <= order_of(*last)) return false;
  recover::Change change =
      dated(settings.changed_at(), settings.has_made() ? &settings.made() : nullptr, moment);
  const auto chain = std::make_shared<pb::Chain>(settings);
  chain->clear_made();
  change.chain = chain;
  change.follows = last != nullptr && settings.instances_version() - last->instances_version() ==
                                          (settings.version() == last->version() ? 1 : 0);
  changes_.push_back(std::move(change));
  if (changes_.size() > kMostChanges) changes_.erase(changes_.begin());
  return true;
}

SettingsHistory::Changes::const_iterator SettingsHistory::first_needed(const Checkpoint& saved) const {
  return std::prev(std::find_if(changes_.begin() + 1, changes_.end(), [&](const recover::Change& change) {
    return change.chain->version() > saved.settings_version ||
           change.chain->instances_version() > saved.place.instances_version;
  }));
}

void SettingsHistory::forget_before(const Checkpoint& saved) {
  changes_.erase(changes_.begin(), first_needed(saved));
}

recover::Span SettingsHistory::span_from(const Checkpoint& saved, const Mark& mark, uint32_t finished) const {
  const auto changes_path = [](const recover::Change& before, const recover::Change& after) {
    return !goes_on_under(*before.chain, *after.chain);
  };
  // Without the core that read them, logs that have had verdicts would show the same again.
  const uint32_t begun = std::max(saved.settings_version, mark.log != 0 ? mark.settings_version : 0);
  for (auto first = first_needed(saved);;) {
    const auto last = std::adjacent_find(first, changes_.end(), changes_path);
    const auto end = last == changes_.end() ? last : last + 1;
    const uint32_t version = first->chain->version();
    recover::Span span({first, end}, saved.place.instances_version);
    if (end == changes_.end() || (version > finished && (saved.fits(span) || version > begun))) return span;
    first = end;
  }
}

const recover::Change* SettingsHistory::after(const pb::Chain& settings) const {
  const auto next = std::ranges::upper_bound(
      changes_, order_of(settings), {}, [](const recover::Change& each) { return order_of(*each.chain); });
  return next != changes_.end() ? &*next : nullptr;
}

}  // namespace cw::verify
