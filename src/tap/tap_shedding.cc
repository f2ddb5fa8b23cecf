// How a tap leaves shares of its chains' connections out of its logs.
#include "tap/tap.h"

namespace cw::tap {

ShedFilter* Tap::shed_filter(ChainId id) {
  Chain* chain = find(id);
  if (chain == nullptr || !chain->may_shed) return nullptr;
  if (!chain->shed_filter)
    chain->shed_filter = std::make_unique<ShedFilter>(logs_.lapses(), id, chain->namer.key_print());
  filtered_.insert(id);
  return chain->shed_filter.get();
}

void Tap::measure(ChainId id) { shed_filter(id); }

void Tap::join_others(ChainId id, Nanos now) {
  if (ShedFilter* filter = shed_filter(id)) filter->join_others(now);
}

void Tap::obey(ShedOrder order, Nanos now) {
  if (logs_.role() == Role::kWitness) order.share = {};
  if (order.share.empty() && !filtered_.contains(order.chain)) return;
  if (ShedFilter* filter = shed_filter(order.chain)) filter->order(order, now);
}

bool Tap::keep(ChainId id, double part, double rate) {
  ShedFilter* filter = shed_filter(id);
  if (filter != nullptr) filter->keep(part, rate);
  return filter != nullptr;
}

double Tap::kept(ChainId id) const {
  const auto chain = chains_.find(id);
  return chain != chains_.end() && chain->second->shed_filter ? chain->second->shed_filter->kept() : 1;
}

void Tap::add_shed(ChainId id, const ShedFilter::Counts& counts) {
  if (Chain* chain = find(id); chain != nullptr && chain->shed_filter) chain->shed_filter->add(counts);
}

void Tap::add_shed(const Lapse& lapse) {
  if (Chain* chain = find(lapse.chain); chain != nullptr && chain->shed_filter)
    return chain->shed_filter->add(lapse);
  logs_.lapses().add(lapse);
  stats_.shed += lapse.packets;
}

ShedPlan Tap::shed_plan(ChainId id) const {
  const auto found = chains_.find(id);
  if (found == chains_.end()) return {};
  const Chain& chain = *found->second;
  if (!chain.shed_filter || !chain.namer.tag_hash || chain.steering || chain.has_ties) return {};
  return {chain.shed_filter->share(), chain.namer.key_print(), chain.namer.tag_hash->factors()};
}

void Tap::tend_filters(Nanos now, bool keeps_measuring) {
  std::erase_if(filtered_, [&](ChainId id) {
    Chain* chain = find(id);
    if (chain == nullptr || !chain->shed_filter) return true;
    chain->shed_filter->age(now);
    chain->shed_filter->tell();
    const bool sheds = !chain->shed_filter->share().empty();
    note_shedding(*chain, sheds);
    if (sheds || keeps_measuring || chain->shed_filter->joins_others()) return false;
    stats_.shed += std::exchange(chain->shed_filter, nullptr)->packets_shed();
    return true;
  });
}

void Tap::tell_shed() {
  for (const ChainId id : filtered_) {
    if (Chain* chain = find(id); chain != nullptr && chain->shed_filter) chain->shed_filter->tell();
  }
}

// A witness's ties must hear of what they miss before the next packet.
bool Tap::sheds(Chain& chain, Side side, const Arrival& arrival) {
  const Bytes frame = arrival.datagram.subspan(packet::kVxlanSize);
  const packet::Parsed parsed = packet::parse(frame);
  if (parsed.connection.family == 0 || chain.link_talk.has(frame, parsed) ||
      (chain.steering && !chain.steering->is_watched(parsed.connection, traits_of(arrival, parsed))))
    return false;
  // Such a function may answer one packet with two resets, and a core with another key goes by the count.
  const uint32_t each = chain.has_ties && side == Side::kIn ? 2 : 1;
  if (!chain.shed_filter->sheds(side, chain.namer.tag_of(packet::Digester::connection_of(parsed)),
                                each * (arrival.merged != nullptr ? arrival.merged->count() : 1),
                                loggable(arrival.time)))
    return false;
  if (chain.has_ties) chain.shed_filter->tell();
  return true;
}

}  // namespace cw::tap
