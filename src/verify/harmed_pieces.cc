#include "verify/harmed_pieces.h"

#include <bit>

namespace cw::verify {

void HarmedPieces::add(Digest whole, const Trace& piece, Nanos time) {
  if (piece.delivered() && piece.health < Health::kDead) return;
  pieces_.emplace(added_.emplace_back(whole, time), piece);
}

void HarmedPieces::pass_on(Trace& whole) {
  const auto first = pieces_.lower_bound({whole.digest, kLongAgo});
  const auto last = pieces_.upper_bound({whole.digest, kForever});
  for (const auto& [key, piece] : std::ranges::subrange(first, last)) {
    if (piece.health >= Health::kDead) {
      whole.health = std::max(whole.health, piece.health);
      whole.envelope =
          std::min<Envelope>(whole.envelope, (whole.envelope & ~kTtlMask) | (piece.envelope & kTtlMask));
    }
    if (piece.delivered()) continue;
    const auto ref = std::bit_cast<Ref>(piece.exit_time);
    const bool is_shed = ref.number == Ref::kNoRecord;
    if (!is_shed && find_(ref) == nullptr) continue;
    if (static_cast<int32_t>(piece.seen_stamp - whole.seen_stamp) > 0) whole.seen_stamp = piece.seen_stamp;

    // A piece that was lost in a flood has no record, and leaves the whole block in doubt.
    if (whole.delivered() || is_shed) {
      whole.exit_time = piece.exit_time;
      whole.flags |= Trace::kMissing;
    } else if (Missing* other = find_(std::bit_cast<Ref>(whole.exit_time))) {
      other->siblings.push_back(ref);
      find_(ref)->is_sibling = piece.is(Trace::kNothing);
    }
  }
  pieces_.erase(first, last);
}

void HarmedPieces::forget_before(Nanos time) {
  for (; !added_.empty() && added_.front().second < time; added_.pop_front()) pieces_.erase(added_.front());
}

}  // namespace cw::verify
