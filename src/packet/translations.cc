#include "packet/translations.h"

namespace cw::packet {

uint64_t hash_connection(const Connection& connection) {
  static_assert(std::has_unique_object_representations_v<Connection>);
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(&connection), sizeof connection});
}

Translations::Fit Translations::fit(const Shape& entered, const Shape& left, Nanos time,
                                    uint32_t moved) const {
  if (entered.quoted.has_value() != left.quoted.has_value()) return Fit::kBreaks;
  if (entered.quoted) return fit_error(entered, left, time);
  const bool acks = (entered.flags & kTcpAck) != 0;
  const bool opens = (entered.flags & kTcpSyn) != 0;
  if (opens && !acks) return Fit::kNew;

  // Once a NAT has given a port to another host, the answers go to that one.
  const Source* forward = source_of(reversed(entered.ends), time);
  const Way* way = opens ? nullptr : ways_.find(entered.ends, time);
  const bool as_inverse = forward != nullptr && left.ends == reversed(forward->ends);
  if (way == nullptr || way->ends != left.ends)
    return as_inverse ? Fit::kKnown : way != nullptr || forward != nullptr ? Fit::kBreaks : Fit::kNew;
  const bool same_offsets = left.seq - moved - entered.seq == way->seq_offset &&
                            (!acks || !way->ack_offset || left.ack - entered.ack == *way->ack_offset);
  return same_offsets ? Fit::kKnown : Fit::kBreaks;
}

// The error goes to whoever sent the packet that it quotes, and that packet went through the other way.
Translations::Fit Translations::fit_error(const Shape& entered, const Shape& left, Nanos time) const {
  const bool to_sender = entered.ends.dest == entered.quoted->src;
  if (left.ends.dest != (to_sender ? left.quoted->src : entered.ends.dest)) return Fit::kBreaks;
  if (left.ends.src != entered.ends.src && left.ends.src != left.quoted->dest) return Fit::kBreaks;
  const Source* source = source_of(*entered.quoted, time);
  return source == nullptr ? Fit::kNew : source->ends == left.quoted ? Fit::kKnown : Fit::kBreaks;
}

void Translations::learn(const Shape& entered, const Digested& packet, const Shape& left, Nanos time,
                         uint32_t moved) {
  if (entered.quoted) return;
  Way way{.ends = left.ends, .seq_offset = left.seq - moved - entered.seq, .used = time};
  if ((entered.flags & kTcpAck) != 0) {
    way.ack_offset = left.ack - entered.ack;
  } else if (const Way* old = (entered.flags & kTcpSyn) == 0 ? ways_.find(entered.ends, time) : nullptr) {
    way.ack_offset = old->ack_offset;
  }
  ways_.put(entered.ends, way);
  sources_.put(left.ends, {entered.ends, packet, way.seq_offset, time});
}

}  // namespace cw::packet
