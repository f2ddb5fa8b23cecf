#include "packet/interior.h"

// Resets and ICMP errors. One seldom says which of its connection's packets it is about, so it is put down to
// one that it fits, and moves on to another if that one leaves.
namespace cw::packet {
namespace {

// A capture does not say what had entered when an answer left.
constexpr Nanos kLeastReach = 400 * kMillisecond;

// Where the packet keeps an answer like this one, if it fits.
std::unique_ptr<Refusal>* place_for(const Shape& answer, Held& packet) {
  const Answer kind = answer_to(packet.shape, answer);
  if (kind == Answer::kNone || !packet.is_whole()) return nullptr;
  return &packet.answers[kind == Answer::kToSender ? 0 : 1];
}

size_t bytes_of(const Refusal& refusal) {
  return sizeof refusal + refusal.bytes.size() + refusal.shape.rest.size();
}

}  // namespace

std::optional<Interior::Tie> Interior::tie_answer(const Leaving& left) {
  if (left.fragment || (!left.quoted && (left.flags & kTcpRst) == 0)) return std::nullopt;
  auto refusal = std::make_unique<Refusal>(left.parsed);
  Shape& answer = refusal->shape;
  Held* best = nullptr;
  size_t fitting = 0;
  const auto search = [&](const Connection& ends) {
    size_t more = 3 * kGlance;
    held_.each(By::kConnection, hash_(ends), [&](Held& packet) {
      if (const auto* place = place_for(answer, packet); place != nullptr && !*place) {
        ++fitting;
        if (best == nullptr || held_.turn_of(packet) > held_.turn_of(*best)) best = &packet;
      }
      return best != nullptr && more-- == 0;
    });
    return best != nullptr;
  };
  if (!search(left.quoted.value_or(reversed(left.ends))) && !search(left.ends) && left.way != nullptr) {
    // One to the receiver is translated like the connection's other packets.
    answer.ends = left.way->source();
    answer.seq -= left.way->seq_offset.value_or(0);
    search(answer.ends);
  }
  if (best == nullptr) return std::nullopt;
  if (!allows(kReject)) return Tie{.lacks = kReject};

  refusal->until = std::max(left.time, best->time + kLeastReach);
  refusal->entered = held_.end();
  held_.count(*best, bytes_of(*refusal));
  std::unique_ptr<Refusal>* place = place_for(answer, *best);
  *place = std::move(refusal);
  best->surely_answered |= fitting == 1;
  held_.overtake(*best);
  return Tie{.kind = TieKind::kAnswer, .rejected = best, .surely_rejected = fitting == 1};
}

// For a packet that is leaving. Returns false if it was refused.
bool Interior::pass_answers_on(Held& packet) {
  if (!packet.answered()) return true;
  held_.take_shortfall();
  for (std::unique_ptr<Refusal>& refusal : packet.answers) {
    // It may take the place of a later answer, which has more packets to choose from.
    while (refusal) {
      Held* best = nullptr;
      uint64_t latest = refusal->entered;
      held_.each(By::kConnection, packet.shape.connection, [&](Held& other) {
        const bool was_inside =
            &other != &packet && other.number < refusal->entered && other.time <= refusal->until;
        const std::unique_ptr<Refusal>* place = was_inside ? place_for(refusal->shape, other) : nullptr;
        if (place == nullptr || (*place && (*place)->entered <= latest)) return false;
        best = &other;
        if (*place) latest = (*place)->entered;
        return !*place;
      });
      if (best == nullptr) break;
      held_.count(*best, bytes_of(*refusal));
      place_for(refusal->shape, *best)->swap(refusal);
    }
  }
  if (packet.answered() && held_.take_shortfall()) {
    packet.doubtful = true;
    packet.answers = {};
  }
  packet.surely_answered &= packet.answered();
  return !packet.answered();
}

}  // namespace cw::packet
