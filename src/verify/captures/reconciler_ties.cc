#include "verify/captures/reconciler.h"

// The part of a Reconciler that stands in for a witness's ties.
namespace cw::verify {
namespace {

using packet::Interior;
using packet::TieKind;

// How many packets in a row a function may drop before the clock is needed to find the next.
constexpr uint64_t kFarReach = 1 << 14;

Original& original_of(const Interior::Packet& packet) { return *static_cast<Original*>(packet.owner.get()); }

}  // namespace

// All that the function may have been given is taken to be inside. The verifier sees what never entered.
Interior::Tie Reconciler::tie(const Dissected& frame) {
  for (const std::shared_ptr<Original>& original : originals_.since(entered_)) {
    const Dissected& packet = original->packet;
    if (original->awaited_at(place_.point))
      interior_.enter({original, packet.inner, packet.digest, packet.identity, original->time});
    entered_ = original->serial + 1;
  }
  return interior_.leave(frame.inner, frame.digest, reached_);
}

Interior::Tie Reconciler::tie_in_reach(const Dissected& frame) {
  if (Interior::Tie tied = tie(frame); tied.kind != TieKind::kUnknown) return tied;
  read_through(reached_number_ + kFarReach);
  // It may be a packet that an earlier capture was the first to hold.
  for (Reconciler* earlier : place_.earlier)
    earlier->run_until(std::max(reached_, offset_ ? frame.clock + *offset_ : originals_.read_time()));
  return tie(frame);
}

// False if it is none of the packets that entered.
bool Reconciler::take_tied(Dissected& frame, const Interior::Tie& tie) {
  if (tie.entered.empty()) return false;
  for (const Interior::Packet* entered : tie.entered) pass_unheard(original_of(*entered).number);
  const size_t first_passed = ready_.size();
  for (const Interior::Packet* entered : tie.entered) {
    Original& original = original_of(*entered);
    const bool same = tie.kind == TieKind::kSame;
    const Likeness around = fit(frame, original, same);
    Original::Cover seen{.altered = entered->altered || around == Likeness::kChanged,
                         .doubtful = entered->doubtful || frame.snapped || around == Likeness::kDoubtful};
    using enum Offloads::Cut;
    note_health(frame, original, same ? kAsItWas : tie.entered.size() > 1 ? kMerged : kOther, seen);
    take(frame, original, seen);
  }
  if (tie.kind == TieKind::kSame) return true;

  for (size_t passed = first_passed; passed < ready_.size(); ++passed)
    ready_[passed]->tie = TieKind::kChanged;
  note_unfinished(tie);
  const Original& first = original_of(*tie.entered.front());
  frame.identity = ready_[first_passed]->digested;
  frame.identity.health = first.packet.identity.health;
  Original successor{.packet = std::move(frame),
                     .time = first.time,
                     .number = first.number,
                     .point = place_.point,
                     .of_reference = first.of_reference};
  for (const Interior::Packet* entered : tie.entered) originals_.succeed(original_of(*entered), place_.point);
  for (size_t passed = first_passed + 1; passed < ready_.size(); ++passed)
    successor.merged.push_back(ready_[passed]->digested);
  originals_.add(std::move(successor));
  return true;
}

// On the packet that was last passed on.
void Reconciler::note_unfinished(const Interior::Tie& tie) {
  std::optional<CapturedPacket>& passed = ready_.back();
  for (const Interior::Packet* whole : tie.unfinished) passed->unfinished.push_back(whole->identity.digest);
}

void Reconciler::name_as_sent(Dissected& frame, const Interior::Tie& tie) {
  const auto alias_in = [&](const Reconciler& point) {
    const auto alias = point.known_as_.find(frame.identity.tag);
    return alias == point.known_as_.end() ? nullptr : &alias->second;
  };
  const packet::Digested* like = tie.like != nullptr ? tie.like : alias_in(*this);
  for (const Reconciler* earlier : place_.earlier) {
    if (like == nullptr && earlier->place_.allowed != 0) like = alias_in(*earlier);
  }
  if (like == nullptr) return;
  frame.identity.tag = like->tag;
  frame.identity.connection = like->connection;
}

}  // namespace cw::verify
