#include "tests/verify/duties.h"

#include <algorithm>

namespace cw::verify::histories {
namespace {

using Cause = Difference::Cause;
using tap::Lapse;

// The stated limits, with the half second that whole runs may add and 100 ms for clocks.
constexpr Nanos kSlack = 600 * kMillisecond;
constexpr Nanos kPatience = 1200 * kMillisecond;  // With a function that may drop.
constexpr Nanos kLongestWait = 3 * kSecond + kSlack;

constexpr Nanos kLongGroup = 900 * kMillisecond;

}  // namespace

Duties::Duties(const History& history, const Course& course, bool evidence_lost)
    : history_(history),
      packets_(history.script->packets),
      course_(course),
      differences_(course.differences),
      evidence_lost_(evidence_lost) {
  form_groups();
}

bool Duties::has_copies(const Flight& flight) const {
  return std::ranges::count(packets_, flight.contents, &Sent::contents) > 1 ||
         std::ranges::any_of(differences_,
                             [&](const Difference& other) {
                               return other.flight.contents == flight.contents &&
                                      other.flight.id != flight.id;
                             }) ||
         (flight.id >= packets_.size() && std::ranges::count(packets_, flight.contents, &Sent::contents) > 0);
}

// If this packet, or a copy that it may be taken for, went missing.
Nanos Duties::awaited_until(size_t packet) const {
  Nanos from = course_.last_moved[packet];
  for (const PointLapse& each : course_.lapses) {
    if (each.lapse.kind == Lapse::Kind::kStall) from = std::max(from, each.lapse.to);
  }
  return std::max(from, course_.blindness ? course_.blindness->to : from) + kLongestWait;
}

void Duties::form_groups() {
  for (size_t packet = 0; packet < packets_.size(); ++packet) {
    group_.push_back(packet);
    for (size_t earlier = 0; earlier < packet; ++earlier) {
      if (packets_[earlier].contents != packets_[packet].contents) continue;
      const bool awaited = std::ranges::any_of(differences_, [&](const Difference& each) {
        return each.flight.origin <= earlier && group_[each.flight.origin] == group_[earlier] &&
               (casts_doubt(each) ||
                (each.missing && packets_[packet].time <= packets_[earlier].time + kPatience + kSlack));
      });
      if (packets_[packet].time <= (awaited ? awaited_until(earlier) : course_.last_moved[earlier] + kSlack))
        group_[packet] = group_[earlier];
    }
  }
}

bool Duties::lawful(const Difference& difference) const {
  return difference.cause != Cause::kTap && difference.cause != Cause::kTurningUp &&
         history_.layout.policy(difference.hop) == (difference.missing ? Policy::kMayDrop : Policy::kMaySend);
}

bool Duties::is_harm(const Difference& difference) const {
  return difference.cause != Cause::kTap && difference.cause != Cause::kTurningUp && !lawful(difference);
}

const Difference* Duties::other_half(const Difference& difference) const {
  const auto found = std::ranges::find_if(differences_, [&](const Difference& other) {
    return &other != &difference && other.event == difference.event && other.cause == Cause::kDeed;
  });
  return found == differences_.end() || difference.cause != Cause::kDeed ? nullptr : &*found;
}

// A missing and an extra copy, of separate events.
bool Duties::confusable(const Difference& one, const Difference& other) const {
  return one.missing != other.missing && one.event != other.event &&
         one.flight.contents == other.flight.contents &&
         group_[one.flight.origin] == group_[other.flight.origin];
}

// An added copy may stand in for one that is lost then or further on, and may pass for one that was lost
// earlier.
bool Duties::may_cancel(const Difference& difference) const {
  return std::ranges::any_of(differences_, [&](const Difference& other) {
    if (difference.missing)
      return confusable(difference, other) && other.hop <= difference.hop + (difference.cause == Cause::kTap);
    const bool turns_up = other.missing && other.event != difference.event && other.hop == difference.hop &&
                          other.flight.contents == difference.flight.contents &&
                          other.flight.time <= difference.flight.time;
    // One that is lost further down changes no count here.
    const bool unseen_above = other.hop < difference.hop && may_be_unseen(other);
    return turns_up || (confusable(difference, other) &&
                        (other.hop == difference.hop || other.cause == Cause::kTap || unseen_above));
  });
}

bool Duties::may_stand_alone(const Difference& difference) const {
  const Difference* half = other_half(difference);
  if (half == nullptr || lawful(*half) || !difference.flight.pristine) return true;
  return std::ranges::any_of(differences_, [&](const Difference& other) {
    const bool in_its_place = other.missing != half->missing && other.event != half->event &&
                              other.hop == half->hop && other.flight.connection == half->flight.connection &&
                              other.cause != Cause::kTap;
    const bool for_its_copy = half->missing != other.missing && other.event != half->event &&
                              other.flight.contents == half->flight.contents &&
                              (other.cause != Cause::kTap || other.flight.id != half->flight.id);
    return in_its_place || for_its_copy;
  });
}

// A packet may be awaited until its next tap is blind, and may reach a tap long after it passed a blind one.
bool Duties::near_blindness(const Flight& flight, bool extra) const {
  const std::optional<Blindness>& blind = course_.blindness;
  if (!blind) return false;
  const Nanos first = packets_[group_[flight.origin]].time;
  return first <= blind->to + (extra || has_copies(flight) ? kLongestWait : kSlack) &&
         (evidence_lost_ ||
          std::max(flight.time, course_.last_moved[flight.origin]) + kLongestWait + kSlack >= blind->from);
}

bool Duties::may_be_unseen(const Difference& difference) const {
  const Difference* half = other_half(difference);
  const size_t first = std::min(difference.hop, half != nullptr ? half->hop : SIZE_MAX);
  const size_t last = std::max(difference.hop, half != nullptr ? half->hop : 0) + 1;
  if (near_blindness(difference.flight, !difference.missing)) {
    const size_t tap = course_.blindness->tap;
    if (evidence_lost_ || tap == 0 || (tap >= Layout::tap_of(first) && tap <= Layout::tap_of(last)))
      return true;
  }
  return std::ranges::any_of(differences_, [&](const Difference& other) {
    return other.cause == Cause::kTap && other.flight.id == difference.flight.id &&
           other.hop == difference.hop;
  });
}

bool Duties::covers(const PointLapse& given, const Difference& difference) const {
  const Lapse& lapse = given.lapse;
  if (lapse.kind == Lapse::Kind::kStall || (lapse.chain != 0 && lapse.chain != kChain)) return false;
  const Nanos first = std::min(difference.flight.time, packets_[group_[difference.flight.origin]].time);
  if (!difference.missing) {
    return lapse.kind == Lapse::Kind::kUnlogged && (given.point == difference.hop) &&
           first <= lapse.to + kLongestWait && difference.flight.time + kSlack >= lapse.from;
  }
  return given.point == difference.hop + (lapse.kind == Lapse::Kind::kSendFailed ? 0 : 1) &&
         first <= lapse.to + kSlack && difference.flight.time + kLongestWait >= lapse.from;
}

bool Duties::covered(const Difference& difference) const {
  return std::ranges::any_of(course_.lapses,
                             [&](const PointLapse& lapse) { return covers(lapse, difference); });
}

// Counts cannot say which copy is missing, so a gap that any of them met may have taken it.
bool Duties::covers_a_copy(const Difference& difference) const {
  if (!has_copies(difference.flight)) return false;
  for (size_t later = difference.flight.origin + 1; later < packets_.size() && difference.missing; ++later) {
    Difference copy = difference;
    copy.flight.time = packets_[later].time;
    if (group_[later] == group_[difference.flight.origin] &&
        copy.flight.time <= difference.flight.time + kLongestWait && covered(copy))
      return true;
  }
  return covered(difference);
}

bool Duties::must_prove(const Difference& difference) const {
  const bool troubled = std::ranges::any_of(history_.events, is_trouble, &Event::deed);
  const bool firm = difference.cause == Cause::kDeed ||
                    (difference.cause == Cause::kLateness && !troubled && !has_copies(difference.flight));
  // Among copies of which one is spoilt, a count cannot show that another has been too.
  const auto is_spoilt_copy = [&](const Difference& other) {
    return other.event != difference.event && other.flight.health == Health::kSpoilt &&
           other.flight.contents == difference.flight.contents;
  };
  const Difference* half = other_half(difference);
  const bool spoils =
      (difference.missing && half != nullptr ? *half : difference).flight.health == Health::kSpoilt;
  if (spoils && std::ranges::any_of(differences_, is_spoilt_copy)) return false;
  return firm && is_harm(difference) && difference.flight.pristine && !may_cancel(difference) &&
         !may_be_unseen(difference) && !covers_a_copy(difference);
}

// The function kept it, and let nothing out from `from` to `to` after it came.
bool Duties::is_silent(const Difference& difference, Nanos from, Nanos to) const {
  const auto is_then = [&](const Flight& left) {
    return left.time >= difference.flight.time + from && left.time <= difference.flight.time + to;
  };
  return difference.missing && lawful(difference) &&
         std::ranges::none_of(course_.logged[difference.hop + 1], is_then);
}

// A tap's lapse is a gap for every packet that is in the chain meanwhile. After unlogged packets it lasts for
// as long as a hop may hold those.
bool Duties::touches_a_gap(size_t packet) const {
  return std::ranges::any_of(course_.lapses, [&](const PointLapse& given) {
    const Lapse& lapse = given.lapse;
    if (lapse.kind == Lapse::Kind::kStall || (lapse.chain != 0 && lapse.chain != kChain)) return false;
    const Nanos after = lapse.kind == Lapse::Kind::kUnlogged ? kLongestWait : kSlack;
    return packets_[group_[packet]].time <= lapse.to + after && last_moved(packet) + kSlack >= lapse.from;
  });
}

// Of all its copies.
Nanos Duties::last_moved(size_t packet) const {
  Nanos last = 0;
  for (size_t other = 0; other < packets_.size(); ++other) {
    if (group_[other] == group_[packet]) last = std::max(last, course_.last_moved[other]);
  }
  return last;
}

bool Duties::told_enough(std::span<const Difference* const> told) const {
  for (const bool missing : {true, false}) {
    std::vector<uint64_t> spent(course_.lapses.size());
    for (const Difference& each : differences_) {
      const bool owed = must_prove(each) && std::ranges::count(told, &each) == 0;
      const auto alone = [&](const Difference& other) {
        return other.flight.id != each.flight.id || other.cause == Cause::kTap;
      };
      // An unlogged packet passes for the altered form of a dropped one, which leaves its count to another.
      const auto may_have_become_it = [&](const Difference* other) {
        return other != nullptr && other->missing && !each.missing && other_half(*other) == nullptr &&
               other->hop == each.hop && other->flight.connection == each.flight.connection;
      };
      const bool own_loss = each.cause == Cause::kTap && !has_copies(each.flight) &&
                            std::ranges::all_of(differences_, alone) &&
                            std::ranges::none_of(told, may_have_become_it);
      if (each.missing != missing || (!owed && !own_loss)) continue;
      bool paid = false;
      for (size_t index = 0; index < spent.size() && !paid; ++index) {
        const PointLapse& lapse = course_.lapses[index];
        paid = covers(lapse, each) && spent[index] < lapse.lapse.packets &&
               (owed || lapse.victim == each.flight.id);
        spent[index] += paid;
      }
      if (!paid && (owed || std::ranges::any_of(course_.lapses, [&](const PointLapse& lapse) {
                      return lapse.victim == each.flight.id && covers(lapse, each);
                    })))
        return false;
    }
  }
  return true;
}

bool Duties::casts_doubt(const Difference& difference) const {
  const auto modifies = [&](const Difference& other) {
    return other.missing != difference.missing && other.hop == difference.hop && is_harm(other) &&
           other.flight.connection == difference.flight.connection;
  };
  // A copy that passes unlogged later looks like this one, let out late.
  const auto stands_in = [&](const Difference& other) {
    const Nanos later_by = other.flight.time - difference.flight.time;
    return difference.missing && !other.missing && other.hop == difference.hop &&
           other.cause == Cause::kTap && other.flight.contents == difference.flight.contents &&
           later_by >= 0 && later_by <= kLongestWait;
  };
  return !lawful(difference) || std::ranges::any_of(differences_, modifies) ||
         std::ranges::any_of(differences_, stands_in) || difference.cause != Cause::kDeed ||
         covered(difference) || other_half(difference) != nullptr;
}

bool Duties::fails_to_leave(const PointLapse& given) const {
  return given.point == course_.logged.size() - 1 && given.lapse.kind == Lapse::Kind::kSendFailed &&
         given.lapse.chain == kChain;
}

bool Duties::must_doubt(size_t packet) const {
  const auto loses_it = [&](const PointLapse& given) {
    return fails_to_leave(given) && given.victim == packet;
  };
  if (std::ranges::any_of(course_.lapses, loses_it)) return true;
  return std::ranges::any_of(differences_, [&](const Difference& each) {
    if (!each.missing || !each.flight.pristine || may_cancel(each)) return false;
    const Difference* half = other_half(each);
    const bool rerouted = half != nullptr && half->hop != each.hop && must_prove(*half) && !covered(*half);
    const bool lost =
        each.cause == Cause::kTap || (each.cause == Cause::kDeed && (!lawful(each) || rerouted)) ||
        must_prove(each) ||
        (each.cause == Cause::kDeed && is_silent(each, -kSlack, kLongestWait) && !has_copies(each.flight));
    const Sent& harmed = packets_[each.flight.origin];
    const bool twin = history_.events.size() == 1 && each.cause == Cause::kDeed && half == nullptr &&
                      packets_[packet].contents == harmed.contents &&
                      std::abs(packets_[packet].time - harmed.time) < kHopTime;
    return lost && (each.flight.id == packet || twin);
  });
}

bool Duties::may_doubt(size_t packet) const {
  const Flight flight{
      .id = packet, .origin = packet, .contents = packets_[packet].contents, .time = packets_[packet].time};
  const auto may_lose_it = [&](const PointLapse& given) {
    return fails_to_leave(given) && flight.time <= given.lapse.to + kSlack &&
           given.lapse.from <= flight.time + kLongestWait;
  };
  if (near_blindness(flight, true) || touches_a_gap(packet) ||
      std::ranges::any_of(course_.lapses, may_lose_it))
    return true;
  if (has_copies(flight) && last_moved(packet) > packets_[group_[packet]].time + kLongGroup) return true;
  return std::ranges::any_of(differences_, [&](const Difference& each) {
    return each.flight.contents == flight.contents && group_[each.flight.origin] == group_[packet] &&
           (casts_doubt(each) || is_silent(each, 2 * kHopTime, kPatience));
  });
}

bool Duties::surely_blocked(size_t packet) const {
  return std::ranges::any_of(differences_, [&](const Difference& each) {
    return each.missing && each.flight.id == packet && each.flight.pristine && !casts_doubt(each) &&
           !has_copies(each.flight);
  });
}

bool Duties::maybe_blocked(size_t packet) const {
  return std::ranges::any_of(differences_, [&](const Difference& each) {
    const Nanos later_by = packets_[packet].time - each.flight.time;
    // A copy that is sent meanwhile may be taken for it, let out slowly. And so on, while they keep coming.
    const bool takes_its_place = each.flight.contents == packets_[packet].contents &&
                                 packet > each.flight.origin && later_by <= 2 * kPatience;
    return each.missing && lawful(each) && (group_[each.flight.origin] == group_[packet] || takes_its_place);
  });
}

bool Duties::may_be_unproven_extra(const Difference& difference) const {
  return !difference.missing &&
         (difference.cause == Cause::kTap || covered(difference) || near_blindness(difference.flight, true));
}

bool Duties::must_show(const Difference& difference) const {
  return !difference.missing && is_harm(difference) && !may_cancel(difference) &&
         !(history_.layout.policy(difference.hop) == Policy::kMaySend) &&
         std::ranges::count(course_.logged.back(), difference.flight.id, &Flight::id) > 0;
}

bool Duties::left_together(std::span<const Flight> block, const Difference& extra) const {
  Nanos left = 0;
  for (const Flight& packet : block) left = std::max(left, course_.last_moved[packet.id]);
  // A block lasts until its round ends, so until the other packets of that round have left too.
  const auto end = std::ranges::lower_bound(history_.script->round_ends, packets_[block.back().id].time);
  for (size_t other = 0; other < packets_.size() && end != history_.script->round_ends.end(); ++other) {
    if (packets_[other].time <= *end)
      left = std::max(left, course_.last_moved[other] - kSlack + kHopTime * 8);
  }
  return extra.flight.time <= left + kSlack &&
         block.front().time <= course_.last_moved[extra.flight.origin] + kSlack;
}

}  // namespace cw::verify::histories
