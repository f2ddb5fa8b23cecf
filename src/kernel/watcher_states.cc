// What a Watcher says of itself to an operator.

#include <fmt/ranges.h>

#include <cassert>

#include "kernel/watcher.h"

namespace cw::kernel {

using tap::Side;

void Watcher::begin_survey(Survey& survey) {
  const Keeper::Turn turn(keeper_);
  if (loaded_) loaded_->reader.add_survey(survey);
}

pb::TapSurvey Watcher::end_survey(Survey& survey) {
  const Keeper::Turn turn(keeper_);
  keeper_.await();
  if (loaded_) loaded_->reader.remove_survey(survey);
  pb::TapSurvey found = survey.finish(list_interfaces());
  for (const tap::Side side : {tap::Side::kIn, tap::Side::kOut}) {
    const SideId id{survey.chain(), side};
    if (const auto bypass = bypassed_.find(id); bypass != bypassed_.end())
      found.set_unwatched(bypass->second.begin()->second.second.message);
    if (const Status watched = sides_.contains(id) ? check(id) : Status(); !watched)
      found.set_unwatched(watched.error().message);
  }
  if (gates() != nullptr) found.set_unheld(std::string(gates()->obstacle_of(survey.chain())));
  return found;
}

Status Watcher::check_all_at(SideId id, const Wanted& wanted) const {
  if (Status whole = check_ports_known(id); !whole) return whole;
  if (Status attached = check(id, wanted); !attached) return attached;
  const int interface = bindings_.at(wanted.key).interface;
  const auto far_end = far_ends_.find(interface);
  if (far_end != far_ends_.end() && leaves_out(wanted, far_end->second)) {
    return fail(Code::kConflict,
                "the guest of {} now has the address {:02x}, which its port lacks. Put it again with that",
                name_of_link(far_end->first), fmt::join(far_end->second, ":"));
  }
  const std::set<MacAddress> listed = addresses_of(sides_.at(id).ports[wanted.port]);
  const auto& odd = sides_.at(id).odd_addresses;
  for (auto each = odd.lower_bound({interface, {}}); each != odd.end() && each->first.first == interface;
       ++each) {
    if (listed.contains(each->first.second)) continue;
    return fail(Code::kConflict,
                "frames at {} have the address {:02x}, which the port lacks. If that is its guest's, put it "
                "again with that",
                name_of_link(interface), fmt::join(each->first.second, ":"));
  }
  const auto places = bypassed_.find(id);
  if (places == bypassed_.end()) return {};
  const auto bypass = places->second.find(interface);
  return bypass == places->second.end() ? Status() : bypass->second.second;
}

pb::PortStates Watcher::port_states(ChainId id) const {
  assert(is_settled());
  pb::PortStates states;
  const auto side = sides_.find({id, Side::kIn});
  if (side == sides_.end()) return states;
  for (const Wanted& wanted : side->second.wanted) {
    if (wanted.port < 0) continue;
    pb::PortStates::Entry& entry = *states.add_ports();
    *entry.mutable_port() = side->second.ports[wanted.port];
    const Bindings::Outcome& outcome = bindings_.at(wanted.key);
    const Status watched = check_all_at(side->first, wanted);
    entry.set_state(!watched                 ? pb::PortStates::BLIND
                    : outcome.interface == 0 ? pb::PortStates::ABSENT
                                             : pb::PortStates::WATCHED);
    entry.set_why(watched ? outcome.why : watched.error().message);
  }
  return states;
}

WatcherStats Watcher::stats() const {
  const Keeper::Turn turn(keeper_);
  const bool is_half_done = step_began_at_ != kForever;
  WatcherStats stats = is_half_done ? troubles_ : WatcherStats();
  if (!is_half_done) add_troubles(stats);
  if (loaded_) stats.ring = loaded_->reader.stats();
  if (gates() != nullptr) stats.gates = gates()->stats();
  stats.chains = std::ranges::count(sides_, Side::kIn, [](const auto& each) { return each.first.second; });
  return stats;
}

void Watcher::add_troubles(WatcherStats& stats) const {
  if (gates() != nullptr && !gates()->status()) stats.trouble = gates()->status().error().message;
  if (loaded_ && !loaded_->sampler->status()) stats.trouble = loaded_->sampler->status().error().message;
  for (const auto& [id, guests] : unwatched_) {
    const Status watched = check(id);
    if (watched || sides_.at(id).removed) continue;
    stats.unattached.insert(id.first);
    if (stats.unwatched++ == 0) stats.trouble = "a chain is not watched: " + watched.error().message;
  }
  for (const auto& [id, trouble] : bypassed_) {
    if (!check(id) || sides_.at(id).removed || stats.unwatched++ > 0) continue;
    stats.trouble = "a chain is not watched: " + trouble.begin()->second.second.message;
  }
}

}  // namespace cw::kernel
