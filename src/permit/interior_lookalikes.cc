#include "permit/interior.h"

// Translated datagrams that differ only in their ends, for a caller that gives `timing_of`.
namespace cw::packet {
namespace {

constexpr size_t kMostLooks = 16;

bool is_in_reach(Interior::Timing timing) {
  return timing != Interior::Timing::kStale && timing != Interior::Timing::kFarAhead;
}

}  // namespace

// Time outweighs agreeing ports: a packet that is early yields to one that is due and in turn or owed, and
// one that is stale or far ahead yields to any in reach but a late, overtaken one. Until a connection's
// translation is known, the tie is a guess if a packet of another connection is in reach and fits too, or if
// one that an earlier guess passed over is, or if one out of reach fits just as well.
Interior::Choice Interior::weigh_lookalikes(Choice choice, const Leaving& left) {
  if (!settings_.timing_of || (choice.needs & kNat) == 0 || left.ends.proto == kTcp || left.fragment ||
      left.quoted)
    return choice;
  const bool is_known =
      choice.own && choice.fit == Fit::kKnown && left.way != nullptr && !left.way->guessed_ends;
  const Timing chosen = settings_.timing_of(*choice.packet);
  if (is_known && chosen != Timing::kFarAhead) return choice;

  boost::container::small_vector<Held*, 4> rivals;
  if (chosen != Timing::kStale) rivals.push_back(choice.packet);
  std::optional<Choice> timely;
  bool is_alone = true;
  bool is_owed = choice.packet->passed_over;
  const By by = allows(kNormalize) ? By::kContents : By::kNumbers;
  held_.each(
      by, held_.key_of(by, left),
      [&](Held& packet) {
        const Timing timing = settings_.timing_of(packet);
        is_alone &= packet.shape.connection == choice.packet->shape.connection;
        if (!is_in_reach(timing)) return false;
        is_owed |= packet.passed_over;
        std::optional<Choice> other;
        weigh(packet, left, other);
        if (!other || !other->allowed || (is_known && !other->own)) return false;
        rivals.push_back(&packet);
        const bool in_turn = held_.turn_of(packet).first;
        if (chosen == Timing::kEarly
                ? timing < chosen && (in_turn || packet.passed_over)
                : !is_in_reach(chosen) && (in_turn || packet.passed_over || timing != Timing::kLate))
          weigh(packet, left, timely);
        return false;
      },
      kMostLooks);
  choice = timely.value_or(choice);

  const auto is_own = [&](const Held* rival) {
    return rival->shape.connection == choice.packet->shape.connection;
  };
  const bool is_sole = is_in_reach(chosen) ? std::ranges::all_of(rivals, is_own) : is_alone;
  if (is_known || (is_sole && !is_owed && !choice.other_ends)) return choice;
  choice.guess = Guess{.contents = left.contents};
  for (Held* rival : rivals) {
    if (rival != choice.packet && !std::exchange(rival->passed_over, true))
      choice.guess->passed_over.push_back(rival);
  }
  return choice;
}

}  // namespace cw::packet
