#include "verify/recover/unread_ports.h"

#include "verify/recover/shape.h"

namespace cw::recover {

// Behind a router all guests' frames have one header.
UnreadPorts::UnreadPorts(const pb::Chain& chain)
    : is_wanted_(!chain.more_exits().empty() && shape_of(chain).back().rules.ttl_fall == 0) {}

void UnreadPorts::add(uint8_t instance, Slice run, Bounds time) {
  std::optional<Envelope> last;
  for (const Trace& packet : run.traces()) {
    const Envelope header = packet.envelope & kHeaderMask;
    if (std::exchange(last, header) == header) continue;
    const Receivers* known = receivers_.find(header);
    if (known != nullptr && known->front() == std::pair(instance, time.hi)) continue;
    const std::pair<uint8_t, Nanos> other = known == nullptr
                                                ? std::pair(instance, kLongAgo)
                                                : known->at(known->front().first == instance ? 1 : 0);
    receivers_.put(header, {{{instance, time.hi}, other}}, time.hi);
  }
  packets_ += run.count;
  runs_.push_back({instance, std::move(run), time});
}

void UnreadPorts::add_unread(uint8_t instance, const tap::PortAddresses& port, Bounds time) {
  if (!is_wanted_) return;
  unread_[instance][port].add(time.lo, time.hi);
  last_unread_ = std::max(last_unread_, time.hi);
}

bool UnreadPorts::is_also_elsewhere(const Trace& packet, uint8_t instance, Nanos time) const {
  const Receivers* known = receivers_.find(packet.envelope & kHeaderMask);
  return known != nullptr && std::ranges::any_of(*known, [&](const auto& each) {
           return each.first != instance && each.second + kMemory >= time;
         });
}

// Sorted.
std::vector<Digest> UnreadPorts::twins_for(uint8_t instance, Bounds time) const {
  std::vector<Digest> twins;
  for (const Run& run : runs_) {
    if (run.instance == instance || run.time.hi + kTwinLeads < time.lo || run.time.lo > time.hi + kTwinLags)
      continue;
    for (const Trace& packet : run.packets.traces()) twins.push_back(packet.digest);
  }
  std::ranges::sort(twins);
  return twins;
}

std::vector<std::pair<uint8_t, Bounds>> UnreadPorts::weigh(Nanos complete, const PortDoubts& headers) {
  std::vector<std::pair<uint8_t, Bounds>> doubts;
  const bool has_work = last_unread_ > weighed_;
  const Nanos until = complete - (has_work && complete <= last_unread_ + kTwinLags ? kTwinLags : 0);
  if (complete <= kLongAgo || until <= weighed_) return doubts;
  const Nanos from = std::exchange(weighed_, until);
  std::map<uint8_t, std::vector<Digest>> twins;
  for (size_t index = 0; has_work && index < runs_.size(); ++index) {
    const auto& [instance, packets, time] = runs_[index];
    const auto unread = unread_.find(instance);
    if (time.lo > until || time.hi <= from || unread == unread_.end()) continue;
    const Nanos first = packets.traces().front().exit_time;
    const Nanos span = packets.traces().back().exit_time - first;
    const Nanos error = std::max<Nanos>(time.hi - time.lo - span, 0);
    for (const Trace& packet : packets.traces()) {
      const Nanos lo = std::min(time.lo + packet.exit_time - first, time.hi);
      if (lo <= from || lo > until || !is_also_elsewhere(packet, instance, lo)) continue;
      const tap::Header* header = headers.header_of(packet.envelope);
      const auto was_unread = [&](const auto& each) {
        const auto& [port, spells] = each;
        return spells.overlap(lo, lo + error) &&
               (header == nullptr || std::ranges::binary_search(port.addresses, header->to));
      };
      if (std::ranges::none_of(unread->second, was_unread)) continue;
      const auto [others, is_new] = twins.try_emplace(instance);
      if (is_new) others->second = twins_for(instance, {from, std::min(until, last_unread_)});
      if (std::ranges::binary_search(others->second, packet.digest)) continue;
      const bool follows =
          !doubts.empty() && doubts.back().first == instance && lo <= doubts.back().second.hi + kMillisecond;
      if (!follows) doubts.push_back({instance, {lo, lo}});
      doubts.back().second.hi = std::max(doubts.back().second.hi, lo + error);
    }
  }
  for (auto& [instance, ports] : unread_) {
    for (auto& [port, spells] : ports) spells.forget_before(until);
    std::erase_if(ports, [](const auto& each) { return each.second.empty(); });
  }
  for (; !runs_.empty() && runs_.front().time.hi + kTwinLeads < until; runs_.pop_front())
    packets_ -= runs_.front().packets.count;
  return doubts;
}

}  // namespace cw::recover
