#include "tests/verify/course.h"

#include <algorithm>

#include "lab/traffic/random.h"

namespace cw::verify::histories {
namespace {

using Cause = Difference::Cause;
using tap::Lapse;

constexpr Envelope kHeaderStep = Envelope{1} << 20;
constexpr Envelope kFirstEnvelope = 0x5a5a * kHeaderStep + 64;
constexpr Nanos kMoment = 100 * kMicrosecond;
constexpr Nanos kAway = 1200 * kMillisecond;
constexpr Nanos kStallTime = 4 * kSecond;
constexpr Nanos kLongBefore = 8 * kSecond;
constexpr uint64_t kLargeBudget = 100;

// The limits of 400 ms and 3 s, less and plus what clocks and whole runs may add.
constexpr Nanos kMayBeOvertaken = 300 * kMillisecond;
constexpr Nanos kSurelyLate = 3700 * kMillisecond;

constexpr Nanos delay_of(Deed deed) {
  return deed == Deed::kPause    ? 100 * kMillisecond
         : deed == Deed::kStrand ? 4500 * kMillisecond
                                 : 2 * kSecond;
}

// Moves all the packets along the chain together, a point and a hop at a time.
class Runner {
 public:
  explicit Runner(const History& history) : history_(history), layout_(history.layout) {
    for (const Sent& sent : history.script->packets) {
      flights_.push_back({next_id_, next_id_, sent.connection, sent.contents, sent.time, kFirstEnvelope,
                          Health::kHealthy, true});
      due_.push_back(sent.time);
      ++next_id_;
    }
    course_.logged.resize(layout_.points());
    course_.last_moved = due_;
  }

  Course run() {
    for (size_t point = 0; point < layout_.points(); ++point) {
      std::ranges::stable_sort(flights_, {}, &Flight::time);
      for_events(point, is_trouble, [&](const Event& event) { begin_trouble(event); });
      std::erase_if(flights_,
                    [&](Flight& flight) { return flight.next_point == point && !pass(point, flight); });
      for_events(
          point, [](Deed deed) { return deed == Deed::kSwap; }, [&](const Event& event) { swap(event); });
      if (point < layout_.hops()) cross(point);
    }
    return std::move(course_);
  }

 private:
  void for_events(size_t place, const auto& wanted, const auto& use) {
    for (event_ = 0; event_ < history_.events.size(); ++event_) {
      const Event& event = history_.events[event_];
      if (event.place == place && wanted(event.deed)) use(event);
    }
  }

  Flight* find(size_t packet, size_t point) {
    const auto found = std::ranges::find(flights_, packet, &Flight::id);
    return found != flights_.end() && found->next_point == point ? &*found : nullptr;
  }

  void note(bool missing, size_t hop, Cause cause, const Flight& flight) {
    if (hop < layout_.hops()) course_.differences.push_back({missing, hop, cause, flight, event_});
  }

  void add_lapse(size_t point, Lapse lapse, std::optional<size_t> victim = {}) {
    lapse.side = layout_.is_witness(point) && point % 2 == 0 ? tap::Side::kOut : tap::Side::kIn;
    course_.lapses.push_back({point, lapse, victim});
  }

  void begin_trouble(const Event& event) {
    trouble_ = event;
    const size_t point = event.place;
    const Nanos now = due_[event.packet];
    const auto victim = find(event.packet, point) != nullptr ? std::optional(event.packet) : std::nullopt;
    const auto of_one = [&](Lapse::Kind kind, ChainId chain, Deed real) {
      add_lapse(point,
                {.kind = kind, .from = now - kMoment, .to = now + kMoment, .packets = 1, .chain = chain},
                event.deed == real ? victim : std::nullopt);
    };
    const auto large = [&](Nanos time, ChainId chain) {
      for (const auto kind : {Lapse::Kind::kOverflow, Lapse::Kind::kSendFailed, Lapse::Kind::kUnlogged})
        add_lapse(point, {.kind = kind,
                          .from = time - kMoment,
                          .to = time + kMoment,
                          .packets = kLargeBudget,
                          .chain = chain});
    };
    switch (event.deed) {
      case Deed::kOverflow:
      case Deed::kIdleOverflow:
        return of_one(Lapse::Kind::kOverflow, 0, Deed::kOverflow);
      case Deed::kSendFailure:
      case Deed::kIdleSendFailure:
        return of_one(Lapse::Kind::kSendFailed, kChain, Deed::kSendFailure);
      case Deed::kUnlogged:
      case Deed::kIdleUnlogged:
        return of_one(Lapse::Kind::kUnlogged, kChain, Deed::kUnlogged);
      case Deed::kNeighboursLapses:
        return large(now, kChain + 1);
      case Deed::kOldLapses:
        return large(now - kLongBefore, kChain);
      case Deed::kStall:
        add_lapse(point, {.kind = Lapse::Kind::kStall, .from = now, .to = now + kStallTime});
        if (layout_.is_witness(point)) add_lapse(point + 1, course_.lapses.back().lapse);
        return;
      default:
        course_.blindness = {Layout::tap_of(point), (now - kMoment) / kPoll * kPoll, now - kMoment,
                             now + (event.deed == Deed::kBlink ? kMoment : kAway)};
    }
  }

  // Returns whether the flight goes on.
  bool pass(size_t point, Flight& flight) {
    course_.last_moved[flight.origin] = std::max(course_.last_moved[flight.origin], flight.time);
    const auto struck = [&](Deed deed) {
      return trouble_ && trouble_->deed == deed && trouble_->place == point && trouble_->packet == flight.id;
    };
    const std::optional<Blindness>& blind = course_.blindness;
    const bool unseen =
        blind && blind->tap == Layout::tap_of(point) && flight.time > blind->from && flight.time <= blind->to;
    const bool lost =
        struck(Deed::kOverflow) || (unseen && trouble_->deed == Deed::kCrash && flight.time >= blind->down);
    if (lost || unseen || struck(Deed::kUnlogged)) {
      if (point > 0) note(true, point - 1, Cause::kTap, flight);
      if (lost) return false;
      note(false, point, Cause::kTap, flight);
      flight.pristine &= point > 0;
    } else {
      course_.logged[point].push_back(flight);
    }
    if (struck(Deed::kSendFailure)) {
      note(true, point, Cause::kTap, flight);
      return false;
    }
    for (const auto& [place, lapse, victim] : course_.lapses) {
      if (lapse.kind != Lapse::Kind::kStall || place != point || flight.time < lapse.from ||
          flight.time >= lapse.to)
        continue;
      flight.time = lapse.to + (flight.time - lapse.from) / 1000 / kMicrosecond * kMicrosecond;
    }
    return true;
  }

  void swap(const Event& event) {
    std::vector<Flight>& log = course_.logged[event.place];
    const auto first = std::ranges::find(log, event.packet, &Flight::id);
    if (first == log.end() || first + 1 == log.end() || first[1].time >= first->time + kHopTime) return;
    std::swap(first->time, first[1].time);
    std::iter_swap(first, first + 1);
  }

  // Packets are added first, so that one can be copied and then harmed.
  void cross(size_t hop) {
    const auto adds = [](Deed deed) { return deed >= Deed::kInject && deed <= Deed::kLateReplay; };
    const std::vector<Flight> entered = flights_;
    for_events(hop, adds, [&](const Event& event) { add(event); });
    for_events(
        hop, [&](Deed deed) { return is_of_hop(deed) && !adds(deed); },
        [&](const Event& event) { harm(event); });
    for_events(
        hop, [](Deed deed) { return deed >= Deed::kPause && deed <= Deed::kStrand; },
        [&](const Event& event) { weigh_delay(event, entered); });
    for (Nanos& time : due_) time += kHopTime;
    for (Flight& flight : flights_) {
      flight.time += kHopTime;
      if (flight.id < due_.size()) due_[flight.id] = flight.time;
      if (flight.next_point != hop) continue;
      ++flight.next_point;
      if (hop == 1 && layout_.functions.size() == 2) flight.envelope += 5 * kHeaderStep - 1;  // It routes.
    }
  }

  void add(const Event& event) {
    const Flight* beside = find(event.packet, event.place);
    if (beside == nullptr) return;
    Flight extra = *beside;
    extra.id = next_id_++;
    extra.time += event.deed == Deed::kLateReplay ? delay_of(event.deed) : kMoment;
    if (event.deed == Deed::kInject || event.deed == Deed::kForge) extra.contents = next_contents_++;
    if (event.deed == Deed::kForge) extra.connection = 'x';
    note(false, event.place, Cause::kDeed, extra);
    extra.pristine = false;
    flights_.push_back(extra);
  }

  void harm(const Event& event) {
    const size_t hop = event.place;
    Flight* flight = find(event.packet, hop);
    if (flight == nullptr) return;
    const auto alter = [&](const auto& change) {
      note(true, hop, Cause::kDeed, *flight);
      change();
      note(false, hop, Cause::kDeed, *flight);
      flight->pristine = false;
    };
    const auto alter_envelope = [&](Envelope changed) {
      if (hop % 2 == 1) flight->envelope = changed;
      if (hop % 2 == 0) alter([&] { flight->envelope = changed; });
    };
    const auto skip = [&](size_t points) {
      note(true, hop, Cause::kDeed, *flight);
      note(false, hop + points, Cause::kDeed, *flight);
      flight->next_point = hop + points + 1;
      flight->pristine = false;
    };
    const auto drop = [&](Cause cause) {
      note(true, hop, cause, *flight);
      flights_.erase(flights_.begin() + (flight - flights_.data()));
    };
    switch (event.deed) {
      case Deed::kDrop:
        return drop(Cause::kDeed);
      case Deed::kModify:
        return alter([&] { flight->contents = next_contents_++; });
      case Deed::kKill:
        if (flight->health == Health::kSpoilt) return;
        return alter([&] { flight->health = Health::kSpoilt; });
      case Deed::kChangeHeader:
        return alter_envelope(flight->envelope + kHeaderStep);
      case Deed::kLowerTtl:
        return alter_envelope(flight->envelope - 7);
      case Deed::kToReturnPort:
      case Deed::kBypass:
        return skip(1);
      case Deed::kSkipOne:
        return skip(2);
      case Deed::kSkipTwo:
        return skip(4);
      default:
        flight->time += delay_of(event.deed);
    }
  }

  void weigh_delay(const Event& event, const std::vector<Flight>& entered) {
    Flight* late = find(event.packet, event.place);
    if (late == nullptr) return;
    Flight before = *std::ranges::find(entered, late->id, &Flight::id);
    before.pristine &= late->pristine;  // If this hop has altered it too, it is already missing there.
    Nanos overtaken = 0;
    for (const Flight& other : flights_) {
      if (other.next_point == event.place && other.time + kHopTime >= before.time)
        overtaken = std::max(overtaken, late->time - other.time);
    }
    // No script has three packets that are later than another by more than the clocks' error.
    const bool sure = late->time - before.time >= kSurelyLate;
    if (!sure && overtaken < kMayBeOvertaken && layout_.policy(event.place) != Policy::kMayDrop) return;
    note(true, event.place, sure ? Cause::kLateness : Cause::kNearlyLate, before);
    note(false, event.place, Cause::kTurningUp, *late);
    late->pristine = false;
  }

  const History& history_;
  const Layout& layout_;
  std::vector<Flight> flights_;
  std::vector<Nanos> due_;  // When each of the script's packets reaches the next point, or would have.
  std::optional<Event> trouble_;
  size_t event_ = 0;  // The one at hand. It is none of them while a point is passed.
  size_t next_id_ = 0;
  int next_contents_ = 100;
  Course course_;
};

}  // namespace

Course run_course(const History& history) { return Runner(history).run(); }

Connection connection_of(char name) {
  return {{192, 0, 2, 1}, {198, 51, 100, 1}, static_cast<uint16_t>(name), 53, 17, 4};
}

Sighting sighting_of(const Flight& flight) {
  return {lab::scramble(flight.contents, 1) & kDigestMask, flight.time,
          static_cast<Tag>(lab::scramble(flight.connection, 2)), flight.health, flight.envelope};
}

}  // namespace cw::verify::histories
