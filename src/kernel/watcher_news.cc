// How a Watcher follows changes to interfaces, and tells what they have cost.

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "kernel/watcher.h"

namespace cw::kernel {
namespace {

using tap::Lapse;
using tap::Side;

// Once the keeper or the audit has taken this long, it is probably waiting for Linux's lock.
constexpr Nanos kLongWork = 20 * kMillisecond;
constexpr int kCountingRestOverWork = 8;

// Until then it would rather wait than doubt a new port.
constexpr Nanos kVeryLongWork = 200 * kMillisecond;

// A neighbour may go on sending to an address for about so long after it last heard from it.
constexpr Nanos kOddAddressLasts = 30 * kSecond;
constexpr size_t kMostOddAddresses = 64;  // Of a side.

// Long enough for a health check to see a single bypass.
constexpr Nanos kBypassIsTrouble = 30 * kSecond;

}  // namespace

void Watcher::hear_changes(const Auditor::News& audit) {
  const Nanos since =
      std::min(audit.reordered_since, std::exchange(heard_at_, io::monotonic_now()) - kNewsLag);
  std::array<epoll_event, 2> events{};
  epoll_wait(fd(), events.data(), events.size(), 0);
  Hooks& hooks = *loaded_->hooks;
  const auto is_news = [&](const epoll_event& event) {
    return event.events != 0 && event.data.fd == hooks.fd();
  };
  const bool changed = std::ranges::any_of(events, is_news);
  if (options_.succeeds) {  // It leaves its news for take_over().
    if (gates() != nullptr) gates()->mend({.anything = changed});
    loaded_->sampler->mend(changed);
    may_have_new_queue_ |= changed;
    return;
  }
  const bool has_chores = !keeper_.is_busy() && (hooks.awaits_shaper() || bindings_.has_work() ||
                                                 queues_.is_due() || loaded_->sampler->needs_mending() ||
                                                 (gates() != nullptr && gates()->needs_mending()));
  if (changed || hooks.has_news() || has_chores) {
    Backlog::Step& step = backlog_.open_news(since);
    read_news(step.news);
    step.is_countable &= audit.bypasses.empty();
  }
  if (!backlog_.empty() || hooks.has_unannounced()) uses_keeper() ? keeper_.start() : work();
}

void Watcher::read_news(LinkNews& news) {
  const bool has_read = loaded_->hooks->read_news(news);
  may_have_new_queue_ |= has_read && gates() != nullptr && may_change_room(news);
}

void Watcher::hide_strangers() {
  for (const Backlog::Step& step : backlog_.unbegun())
    addresses_.hear(step.news, step.since, loaded_->reader);
}

void Watcher::work() {
  for (bool has_rested = false;;) {
    if (backlog_.empty()) {
      if (loaded_->hooks->has_unannounced()) {
        loaded_->hooks->announce_one();
      } else if (loaded_->points.has_freed() && !std::exchange(has_rested, true)) {
        loaded_->points.await_readers();
      } else {
        return;
      }
      continue;
    }
    has_rested = false;
    if (LinkNews* news = backlog_.only_news()) {
      read_news(*news);
      news->is_current = true;
    }
    hide_strangers();
    const bool is_countable = uses_keeper() && !loaded_->hooks->awaits_shaper() && !queues_.is_due();
    const Backlog::Step& step = backlog_.begin_step(is_countable ? bindings_.scene() : std::nullopt);
    step_began_at_ = io::monotonic_now();
    add_troubles(troubles_ = {});
    step.settings ? change_ports(step) : follow(step.news, step.since);
    backlog_.end_step();
    step_began_at_ = kForever;
  }
}

void Watcher::follow(const LinkNews& news, Nanos since) {
  if (gates() != nullptr) gates()->mend(news);
  loaded_->sampler->mend(news.anything || !news.interfaces.empty());
  std::vector<Hooks::Hook> off = loaded_->hooks->find_off(news);
  tell_births(rebind(news, since), since);
  resettle(loaded_->hooks->mend(std::move(off), news), since);
  std::ranges::copy(queues_.look(), std::back_inserter(untold_));
}

// While the keeper or the audit waits, counts that need no lock may show that the logs lack nothing.
void Watcher::count_instead(Sink& sink) {
  const Nanos start = io::monotonic_now();
  Auditor& auditor = loaded_->hooks->auditor();
  if (start < next_count_ ||
      std::min(backlog_.since() + kNewsLag, auditor.round_began_at()) > start - kLongWork)
    return;
  const std::optional<Backlog::Stakes> stakes = backlog_.stakes();
  const auto passed = stakes ? counts_of_links(stakes->silent) : std::nullopt;
  const auto is_silent = [&](int index) {
    return passed->contains(index) && passed->at(index).received.bytes + passed->at(index).sent.bytes == 0;
  };
  const auto unread = passed ? lapses_for_unread(stakes->unread, std::max(backlog_.since(), counted_through_))
                             : std::vector<tap::Lapse>();
  if (passed && (unread.empty() || backlog_.since() < start - kVeryLongWork) &&
      std::ranges::all_of(stakes->silent, is_silent) && std::ranges::all_of(stakes->gone, has_gone)) {
    const Nanos counted = std::min({heard_at_ - kNewsLag, queues_.owed_from(),
                                    auditor.counted_through(stakes->watched, step_began_at_)});
    if (counted > counted_through_) std::ranges::for_each(unread, std::bind_front(&Sink::add_lapse, &sink));
    counted_through_ = std::max(counted_through_, counted);
  }
  next_count_ = io::monotonic_now() + kCountingRestOverWork * (io::monotonic_now() - start);
  next_count_ = std::max(next_count_, start + kLongWork / 2);
}

Watcher::Births Watcher::rebind(const LinkNews& news, Nanos since) {
  std::set<SideId> changed;
  for (const Bindings::Change& change : bindings_.hear(news)) {
    for (const Side side : {Side::kIn, Side::kOut}) {
      const SideId id{change.key.chain, side};
      if (!sides_.contains(id)) continue;
      for (const Wanted& wanted : sides_.at(id).wanted) {
        if (wanted.key != change.key) continue;
        changed.insert(id);
        if (change.may_have_missed)
          note_unwatched(id, since,
                         fail(Code::kIo, "interface {} may have passed frames unseen", change.key.name),
                         wanted.guest);
        note_departure(id, change.former, wanted.guest, news, since);
      }
    }
  }
  Births births{.before = news.counts_as_addressed(), .ran = news.ran};
  for (const SideId& id : changed) lay_side(id, since, births);
  addresses_.settle(news, loaded_->reader);
  bindings_.add_marks();
  return births;
}

// Linux closes an interface before it takes its programs off, so one that has gone has passed nothing unseen,
// unless its filters changed first, or its audit was left open. One that lives on may pass anything.
void Watcher::note_departure(SideId id, int interface, const tap::PortAddresses& guest, const LinkNews& news,
                             Nanos since) {
  for (const Spot& spot : sides_.at(id).spots) {
    if (spot.hook.interface != interface) continue;
    const std::optional<Nanos> unsettled = loaded_->hooks->unsettled_since(spot.hook);
    if (unsettled || news.anything || news.refiltered.contains(interface) || !has_gone(interface)) {
      note_unwatched(id, std::min(since, unsettled.value_or(kForever)),
                     fail(Code::kIo, "an interface may have passed frames unseen before it went"), guest);
    }
  }
}

void Watcher::resettle(const std::vector<Hooks::Hook>& off, Nanos since) {
  for (const Hooks::Hook& hook : off) {
    for (const Spot& spot : spots_on(hook)) {
      settle(spot, since);
      for (const SideId& id : claims_.at(spot).sides)
        note_unwatched(id, since, fail(Code::kIo, "its program was off {} for a moment", describe(spot)),
                       guest_at(id, spot.hook));
    }
  }
}

void Watcher::hear_audit(const Auditor::News& news, Sink& sink) {
  const Nanos now = io::monotonic_now();
  audited_through_ = news.through;
  for (auto& [id, places] : bypassed_)
    std::erase_if(places, [now](const auto& each) { return each.second.first < now; });
  std::erase_if(bypassed_, [](const auto& each) { return each.second.empty(); });
  for (const auto& [interface, far_ends] : news.far_ends) {
    for (const Auditor::FarEnd& far_end : far_ends) hear_far_end(interface, far_end);
  }
  for (const auto& [interface, since] : news.unread) {
    for (const auto& [id, spot] : holders_at(interface, Point::Direction::kTx)) {
      if (const auto port = guest_at(id, spot.hook); !port.empty())
        sink.add_lapse({Lapse::Kind::kSendFailed, id.second, since, now, 0, id.first, port});
    }
  }
  for (const Auditor::Bypass& bypass : news.bypasses) {
    for (const auto& [id, spot] : holders_at(bypass.interface, bypass.direction)) {
      const Error why =
          fail(Code::kIo, "frames get past its program at {}, as by tcx, XDP or an earlier filter",
               describe({spot.hook}));
      const WatchedSide& side = sides_.at(id);
      if (bypass.is_trouble &&
          bypassed_[id].insert_or_assign(bypass.interface, std::pair(now + kBypassIsTrouble, why)).second)
        spdlog::warn("chain {} is not watched: {}", side.name, why.message);
      if (bypass.packets && !side.removed) {
        sink.add_lapse({Lapse::Kind::kDoubt, id.second, std::max(bypass.since, counted_through_), now,
                        *bypass.packets * side.one_missed.packets, id.first, guest_at(id, spot.hook)});
      } else {
        extend_unwatched(id, bypass.since, guest_at(id, spot.hook));
      }
    }
  }
}

// The program still sees all that the point takes, so only packets for that address are in doubt.
void Watcher::hear_far_end(int interface, const Auditor::FarEnd& far_end) {
  const std::vector<Spot> spots = spots_on({interface, Point::Direction::kTx});
  if (!spots.empty()) far_ends_[interface] = far_end.address;
  for (const Spot& spot : spots) {
    for (const SideId& id : claims_.at(spot).sides) {
      const auto misses = [&](const Wanted& wanted) {
        return leaves_out(wanted, far_end.address) && bindings_.interface_of(wanted.key) == interface;
      };
      WatchedSide& side = sides_.at(id);
      if (guest_at(id, spot.hook).empty() || std::ranges::none_of(side.wanted, misses)) continue;
      const Nanos since = std::max(far_end.since, counted_through_);
      OddAddress& odd = side.odd_addresses[{interface, far_end.address}];
      if (!odd.is_told) odd = {since, since, true};
      has_odd_addresses_ = true;
    }
  }
}

// None is owed for a time that counts have vouched for.
void Watcher::tell_unwatched(Sink& sink) {
  for (Lapse& lapse : std::exchange(untold_, {})) {
    if (lapse.kind != Lapse::Kind::kCongested) lapse.from = std::max(lapse.from, counted_through_);
    sink.add_lapse(lapse);
  }
  for (auto& [id, guests] : unwatched_) {
    const bool is_removed = sides_.at(id).removed;
    for (auto& [guest, since] : guests) {
      const Nanos now = io::monotonic_now();
      sink.add_lapse({is_removed ? Lapse::Kind::kRemoved : Lapse::Kind::kUnwatched, id.second,
                      std::max(std::exchange(since, now), counted_through_), now, 0, id.first,
                      is_removed ? tap::PortAddresses() : guest});
    }
    if (backlog_.empty()) std::erase_if(guests, [&](const auto& each) { return !!check(id, each.first); });
  }
  std::erase_if(unwatched_, [](const auto& each) { return each.second.empty(); });
}

// What is sent to such an address reaches the guest, and is in no exit's log.
void Watcher::tell_odd_addresses(Sink& sink) {
  const Reader::OddAddresses seen = loaded_->reader.take_odd_addresses();
  if (!std::exchange(has_odd_addresses_, false) && seen.empty()) return;
  const Nanos now = io::monotonic_now();
  for (auto& [id, side] : sides_) {
    for (const auto& [where, time] : seen) {
      const auto& [point, address] = where;
      if (!side.slot || *side.slot != point.first) continue;
      const Hooks::Hook hook = side.hooks.at(point.second);
      if (side.odd_addresses.size() >= kMostOddAddresses &&
          !side.odd_addresses.contains({hook.interface, address}))
        continue;
      const bool is_told = hook.direction == Point::Direction::kRx && !guest_at(id, hook).empty();
      side.odd_addresses.try_emplace({hook.interface, address}, OddAddress{time, time, is_told})
          .first->second.seen_at = time;
    }
    for (auto& [where, odd] : side.odd_addresses) {
      if (odd.is_told && options_.role == tap::Role::kExit) {  // A far end's, for as long as it is left out.
        const auto far_end = far_ends_.find(where.first);
        const auto misses = [&](const Wanted& wanted) {
          return leaves_out(wanted, far_end->second) && bindings_.interface_of(wanted.key) == far_end->first;
        };
        const bool lasts = far_end != far_ends_.end() && far_end->second == where.second &&
                           std::ranges::any_of(side.wanted, misses);
        odd.seen_at = lasts ? now : kLongAgo;
      }
      if (odd.is_told)
        sink.add_lapse({Lapse::Kind::kMisaddressed,
                        id.second,
                        std::exchange(odd.told_until, now),
                        now,
                        0,
                        id.first,
                        {{where.second}}});
    }
    std::erase_if(side.odd_addresses,
                  [&](const auto& each) { return each.second.seen_at + kOddAddressLasts < now; });
    has_odd_addresses_ |= !side.odd_addresses.empty();
  }
}

}  // namespace cw::kernel
