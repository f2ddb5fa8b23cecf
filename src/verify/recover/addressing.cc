#include "verify/recover/addressing.h"

#include "base/legs.h"
#include "decide/limits.h"
#include "tap/receivers.h"
#include "verify/recover/gaps.h"

namespace cw::recover {

Addressing::Addressing(const pb::Chain& chain) {
  const std::unique_ptr<tap::Receivers> receivers = tap::Receivers::of(chain, 0);
  if (!receivers) return;
  const auto link_to = [&](int stage, bool back) {
    has_ports_ |= !receivers->knows(stage, back);
    return is_routed_to(chain, stage, back) ? Receivers::kRouter
           : receivers->knows(stage, back)  ? Receivers::kKnown
                                            : Receivers::kPorts;
  };
  for (const Leg& leg : legs_of(chain)) {
    const Receivers link = link_to(leg.function + 1, leg.back);
    links_.push_back({link, link});
    is_bridge_.push_back(tap::Receivers::of(chain, leg.function + 1)->is_bridge(leg.back));
  }
  links_.push_back({link_to(exit_stage(chain), false), link_to(exit_stage(chain), has_way_back(chain))});
}

void Addressing::add(std::span<const Sighting> packets, Nanos offset) {
  if (!has_ports_) return;
  std::optional<Envelope> last;
  for (const Sighting& packet : packets) {
    const Envelope header = packet.envelope & kHeaderMask;
    if (std::exchange(last, header) != header) delivered_.put(header, true, packet.time + offset);
  }
}

bool Addressing::has_sent_elsewhere(decide::Source source, Nanos from, Nanos to) const {
  const auto spells = elsewhere_.find(source);
  return spells != elsewhere_.end() && spells->second.overlap(from, to);
}

void Addressing::note_sent(decide::Source sender, std::span<const decide::Sighting> packets) {
  for (const decide::Sighting& packet : packets) {
    if (has_sent_elsewhere(sender, packet.lo, packet.hi)) sent_.put(packet.digest, packet.hi, packet.hi);
  }
}

bool Addressing::may_be_flooded(const decide::Finding& found) const {
  const Nanos* sent = sent_.find(found.digest);
  const auto is_near = [&](const auto& each) {
    return each.second.overlap(found.seen.lo - decide::kStallLimit, found.seen.hi);
  };
  // A finding from a checkpoint has lost its digest, but a reroute shows by itself that a tap above had it.
  const bool was_sent = sent != nullptr ? found.seen.lo <= *sent + decide::kStallLimit
                                        : found.kind == Kind::kReroute && found.digest == 0 &&
                                              std::ranges::any_of(elsewhere_, is_near);
  if (!was_sent || found.counted > 0 || found.kind == Kind::kModify) return false;
  // A reroute may be told by its arrival, and have the hop of the firewall that blocked the packet itself.
  const int point = found.seen.source.point;
  if (found.hop % 2 == 1) return point == found.hop ? !is_bridge_[found.hop / 2] : point % 2 == 1;
  return found.kind == Kind::kInject || found.kind == Kind::kReroute;
}

void Addressing::advance(Nanos now) {
  for (auto& [sender, spells] : elsewhere_) spells.forget_before(now - kMemory);
}

bool Addressing::may_be_for_nobody(const decide::Finding& found, bool back) const {
  const Receivers link = links_[found.hop / 2][back ? 1 : 0];
  if (link != Receivers::kPorts) return link == Receivers::kRouter;
  return !found.envelope || found.counted > 0 || delivered_.find(*found.envelope & kHeaderMask) == nullptr;
}

// A packet that a link lacks has one sender. An extra one may be any sender's, since a switch floods in all
// directions. So may a copy that a router has discarded.
std::vector<decide::Source> Addressing::senders_of(const decide::Finding& found, bool back) const {
  std::vector<decide::Source> senders;
  if (found.label) {
    const decide::Source sender = Cause::unpack(*found.label).source;
    return sender.point % 2 == 0 ? std::vector{sender} : senders;
  }
  if (links_.empty() || (found.hop % 2 == 1 && !may_be_flooded(found))) return senders;
  const decide::Seen& seen = found.seen;
  const bool is_missing = found.hop % 2 == 0 && seen.source.point <= found.hop;
  if (is_missing && found.kind != Kind::kModify && may_be_for_nobody(found, back)) return {seen.source};
  for (const auto& [sender, spells] : elsewhere_) {
    if (is_missing ? sender == seen.source && spells.overlap(seen.lo, seen.hi)
                   : spells.overlap(seen.lo - decide::kStallLimit, seen.hi))
      senders.push_back(sender);
  }
  return senders;
}

}  // namespace cw::recover
