#include "tapd/overlap.h"

#include "packet/segmenter.h"

namespace cw::node {

void OverlapWriter::take(tap::Side side, std::span<const tap::Arrival> arrivals) {
  std::vector<uint8_t> datagram;
  for (tap::Arrival arrival : arrivals) {
    write(side, arrival);
    if (arrival.merged == nullptr) continue;
    datagram.assign(arrival.datagram.begin(), arrival.datagram.end());
    for (size_t index = 1; index < arrival.merged->count(); ++index) {
      datagram.resize(packet::kVxlanSize + arrival.merged->size(index));
      arrival.merged->write(index, std::span(datagram).subspan(packet::kVxlanSize));
      arrival.datagram = datagram;
      write(side, arrival);
    }
  }
}

void OverlapWriter::write(tap::Side side, const tap::Arrival& arrival) {
  Writer out(bytes_);
  out.varint(tap_.watched_chain_of(arrival.datagram));
  out.varint(static_cast<uint8_t>(side));
  out.zigzag(arrival.time);
  out.varint(arrival.astray ? 1 : 0);
  out.varint(arrival.raised_id.by);
  out.varint(arrival.raised_id.at);
  out.varint(arrival.back ? 1 : 0);
  out.varint(arrival.outer_ecn);
  out.text({reinterpret_cast<const char*>(arrival.datagram.data()), arrival.datagram.size()});
}

OverlapMerger::OverlapMerger(std::string_view bytes, const std::set<ChainId>& chains, kernel::Sink& sink)
    : sink_(sink) {
  for (Reader in(bytes); !in.done();) {
    const auto chain = static_cast<ChainId>(in.varint());
    const tap::Side side = in.varint() == 0 ? tap::Side::kIn : tap::Side::kOut;
    tap::Arrival arrival{
        .time = in.zigzag(),
        .astray = in.varint() != 0,
        .raised_id = {static_cast<uint16_t>(in.varint()), static_cast<uint16_t>(in.varint())},
        .back = in.varint() != 0,
        .outer_ecn = static_cast<uint8_t>(in.varint())};
    const std::string_view datagram = in.text();
    arrival.datagram = {reinterpret_cast<const uint8_t*>(datagram.data()), datagram.size()};
    if (in.ok() && chains.contains(chain)) inherited_.emplace_back(side, arrival);
  }
}

void OverlapMerger::take(tap::Side side, std::span<const tap::Arrival> arrivals) {
  for (; !arrivals.empty() && next_ < inherited_.size(); arrivals = arrivals.subspan(1)) {
    pass_through(arrivals.front().time);
    sink_.take(side, arrivals.first(1));
  }
  if (!arrivals.empty()) sink_.take(side, arrivals);
}

void OverlapMerger::pass_through(Nanos time) {
  for (; next_ < inherited_.size() && inherited_[next_].second.time <= time; ++next_)
    sink_.take(inherited_[next_].first, {&inherited_[next_].second, 1});
}

}  // namespace cw::node
