// What a new interface may have passed before a Watcher had it.

#include "kernel/shapers.h"
#include "kernel/watcher.h"

namespace cw::kernel {

using tap::Lapse;

// Unless the program has seen it all, what an interface has counted since it could be a point's bounds what
// it has passed unseen.
void Watcher::tell_births(const Births& births, Nanos since) {
  std::map<int, LinkCounts> before = births.before;
  std::set<std::pair<Hooks::Hook, SideId>> whole;
  for (const auto& first : births.new_hooks) {
    if (loaded_->hooks->begin_at_birth(first.first, before[first.first.interface])) whole.insert(first);
  }
  for (const auto& [hook, id] : births.sides) {
    const bool is_whole = whole.contains({hook, id});
    if (is_whole && hook.direction == Point::Direction::kRx) continue;
    const WatchedSide& side = sides_.at(id);
    const tap::PortAddresses guest = guest_at(id, hook);
    const std::optional<LinkCounter> counter = LinkCounter::of(hook.interface, hook.direction);
    std::optional<LinkCounter::Reading> passed = LinkCounter::Reading();
    if (!is_whole) passed = counter && counter->exact ? counter->read() : std::nullopt;
    if (passed && counter) passed = *passed - counter->at(before[hook.interface], hook.direction);
    // Frames only may wait there, which is no reason to doubt a whole side.
    const bool may_hold = !guest.empty() && counter && counter->ring > 0 &&
                          (counter->is_running || births.ran.contains(hook.interface));
    const uint64_t unread = may_hold ? most_unread(hook, *counter, is_whole) : 0;
    if (!counter && births.ran.contains(hook.interface))
      passed.reset();  // It has gone, with any that waited.
    const auto tell = [&](Lapse::Kind kind, uint64_t packets) {
      if (packets > 0)
        untold_.push_back({kind, id.second, since, io::monotonic_now(), packets * side.one_missed.packets,
                           id.first, guest});
    };
    if (!passed || (passed->frames + unread > 0 && side.removed)) {
      note_unwatched(id, since,
                     fail(Code::kIo, "a new interface may have passed frames before it was watched"), guest);
      continue;
    }
    tell(Lapse::Kind::kDoubt, passed->frames > 0 ? most_packets(passed->frames, passed->bytes) : 0);
    // No guest has had these. If one reads any, the audit tells of that.
    tell(Lapse::Kind::kUnlogged, unread);
  }
}

// A tap device counts a frame only as its guest reads it. The qdisc that Linux gave it counts them as they
// come, but libvirt takes that away.
uint64_t Watcher::most_unread(const Hooks::Hook& hook, const LinkCounter& counter,
                              bool has_seen_all_read) const {
  const uint64_t seen =
      has_seen_all_read ? loaded_->hooks->auditor().packets_seen(hook.interface, hook.direction) : 0;
  const std::optional<uint64_t> queued = packets_ever_queued(hook.interface);
  const uint64_t room = counter.most_packets_in_ring();
  return queued && *queued >= seen ? std::min(*queued - seen, room) : room;
}

// As at a birth, only for ports whose lapses name their guests.
std::vector<Lapse> Watcher::lapses_for_unread(const std::set<std::string>& names, Nanos since) const {
  std::vector<Lapse> lapses;
  const auto add = [&](SideId id, const WantedPoint& wanted) {
    if (!wanted.guest.empty() && wanted.point.direction == Point::Direction::kTx &&
        names.contains(wanted.key.name))
      lapses.push_back({Lapse::Kind::kUnlogged, id.second, since, io::monotonic_now(), UINT32_MAX, id.first,
                        wanted.guest});
  };
  for (const auto& [id, side] : sides_) {
    for (const Wanted& wanted : side.wanted) add(id, wanted);
  }
  for (const Backlog::Step& step : backlog_.steps()) {
    const auto place =
        step.settings ? tap::find_place(*step.settings, options_.role, options_.node) : std::nullopt;
    if (!place) continue;
    for (const WantedPoint& wanted : wanted_points(*step.settings, place->points[0], options_.role))
      add({step.settings->id(), tap::Side::kIn}, wanted);
  }
  return lapses;
}

}  // namespace cw::kernel
