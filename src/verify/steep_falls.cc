#include "verify/steep_falls.h"

namespace cw::verify {

void SteepFalls::add(size_t hop, const Passage& passage) {
  if (waiting_[hop].size() < most_) waiting_[hop].push_back(passage);
}

// Times are rough, so a passage waits for all that may have come before it further up.
void SteepFalls::advance(Nanos through, std::vector<Killing>& out) {
  for (size_t hop = 0; hop < waiting_.size(); ++hop) {
    std::deque<Passage>& waiting = waiting_[hop];
    for (; !waiting.empty() && waiting.front().time.hi < through; waiting.pop_front())
      follow(hop, waiting.front(), out);
    for (const Passage& passage : waiting) through = std::min(through, passage.time.lo);
  }
  if (through < swept_at_ + kSecond) return;
  swept_at_ = through;
  boost::unordered::erase_if(followed_, [&](const auto& each) {
    const bool is_over = each.second.since + kept_ < through;
    followed_from_[each.second.steep_hop] -= is_over ? 1 : 0;
    return is_over;
  });
}

// Returns the hop that lowered it steeply, if one did.
std::optional<uint8_t> SteepFalls::take(size_t hop, const Passage& passage) {
  std::optional<uint8_t> steep_hop;
  for (const uint64_t name : passage.entered_as) {
    const auto found = followed_.find(name & decide::Transit::kNameMask);
    if (found == followed_.end()) continue;
    const Followed& packet = found->second;
    if (packet.last_hop >= hop || packet.ttl != passage.entered_ttl || packet.since > passage.time.hi)
      continue;
    steep_hop = packet.steep_hop;
    --followed_from_[packet.steep_hop];
    followed_.erase(found);
  }
  return steep_hop;
}

void SteepFalls::follow(size_t hop, const Passage& passage, std::vector<Killing>& out) {
  std::optional<uint8_t> steep_hop = take(hop, passage);
  if (passage.is_steep) steep_hop = hop;
  if (!steep_hop) return;
  if (passage.dies) {
    const auto note = static_cast<uint8_t>(passage.left_as[0] >> decide::Transit::kNoteAt);
    return out.push_back({*steep_hop, {Kind::kModify, note, 1, passage.time}});
  }
  if (hop + 1 == waiting_.size() || followed_from_[*steep_hop] >= most_) return;
  const Followed packet{passage.time.lo, *steep_hop, static_cast<uint8_t>(hop), passage.left_ttl};
  for (const uint64_t name : passage.left_as)
    followed_from_[*steep_hop] +=
        followed_.try_emplace(name & decide::Transit::kNameMask, packet).second ? 1 : 0;
}

}  // namespace cw::verify
