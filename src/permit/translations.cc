#include "permit/translations.h"

#include "packet/checksum.h"

namespace cw::packet {
namespace {

constexpr int kMostEarlier = 8;

bool same_source(const Connection& a, const Connection& b) {
  return a.src == b.src && a.src_port == b.src_port;
}
bool same_dest(const Connection& a, const Connection& b) {
  return a.dest == b.dest && a.dest_port == b.dest_port;
}

bool keeps(std::optional<uint32_t> offset, uint32_t from, uint32_t to) {
  return !offset || to - from == *offset;
}

bool keeps_offsets(const Translations::Way& way, const Header& entered, const Header& left) {
  return keeps(way.seq_offset, entered.seq, left.seq) &&
         (!entered.acks() || keeps(way.ack_offset, entered.ack, left.ack));
}

// A NAT that has forgotten a connection picks anew for the end that it translates, and leaves the other.
bool may_be_picked_anew(const Connection& entered, const Connection& before, const Connection& now) {
  return (!same_source(entered, before) || same_source(entered, now)) &&
         (!same_dest(entered, before) || same_dest(entered, now));
}

// Whether no NAT has a reason to find it invalid, whatever it knows of the connection. That holds for sound
// UDP and pings. A TCP segment must also fit the NAT's own idea of the window.
bool is_surely_valid(const Header& header, const Parsed& packet) {
  if (packet.fragment || packet.cut || packet.checksum == 0 || header.extras != 0 ||
      !has_right_ip_checksum(packet))
    return false;
  const Bytes segment = packet.body.subspan(packet.transport);
  if (header.ends.proto == kUdp) {
    return load_be16(&segment[4]) == segment.size() &&
           (lacks_checksum(packet) ? header.ends.family == 4 : has_right_transport_checksum(packet));
  }
  const bool is_ping =
      (header.ends.proto == kIcmp || header.ends.proto == kIcmp6) && header.ends.src_port != 0;
  return is_ping && has_right_transport_checksum(packet);
}

// Whether a segment without data may have come after its connection's end, as some do every day.
bool may_be_late(const Header& segment, uint8_t endings, bool after_silence) {
  if ((endings & kTcpRst) != 0) return true;
  const bool was_closing = (endings & kTcpFin) != 0;
  if ((segment.flags & kTcpRst) != 0) return was_closing || after_silence;
  return after_silence && (was_closing || (segment.flags & kTcpFin) != 0);
}

}  // namespace

Translations::Translations(const KeyedHash& hash, std::shared_ptr<Translations> earlier, Nanos since)
    : hash_(hash), earlier_(std::move(earlier)), since_(since) {
  Translations* oldest = this;
  for (int kept = 0; kept < kMostEarlier && oldest->earlier_ && since < oldest->since_ + kTcpMemory; ++kept)
    oldest = oldest->earlier_.get();
  oldest->earlier_.reset();
}

const Translations::Way* Translations::way_by(uint64_t entered, Nanos time) const {
  const Way* way = ways_.find(entered);
  return way != nullptr && time < way->used + (way->entered.proto == kTcp ? kTcpMemory : kOtherMemory)
             ? way
             : nullptr;
}

const Translations::Way* Translations::way_to(const Connection& left, Vlans vlans, Nanos time) const {
  const Connection tagged = with_vlans(left, vlans);
  const uint64_t* source = sources_.find(hash_(tagged));
  const Way* way = source == nullptr ? nullptr : way_by(*source, time);
  return way != nullptr && way->left == tagged ? way : nullptr;
}

// The way of the packets that one which enters like this would answer. The function may have moved them out
// of its VLAN.
const Translations::Way* Translations::opposite_of(const Connection& ends, Vlans vlans, Nanos time) const {
  if (const Way* way = way_to(ends, vlans, time)) return way;
  const uint64_t* source = tagged_sources_.find(hash_(ends));
  const Way* way = source == nullptr ? nullptr : way_by(*source, time);
  if (way == nullptr || with_vlans(way->left, {}) != ends) way = way_to(ends, {}, time);
  return way != nullptr && way->entered.vlans == vlans ? way : nullptr;
}

// What is added to one direction's sequence numbers is taken off the other's acknowledgements.
bool Translations::mirrors_opposite(const Header& entered, const Header& left, Nanos time) const {
  const Way* forward = opposite_of(reversed(entered.ends), entered.vlans, time);
  return forward != nullptr && !forward->guessed && entered.acks() &&
         left.ends == reversed(forward->source()) && forward->seq_offset == entered.ack - left.ack;
}

Connection Translations::likely_source(const Header& left, Nanos time) const {
  const Way* forward = way_by(hash_(with_vlans(reversed(left.ends), left.vlans)), time);
  return forward != nullptr ? reversed(with_vlans(forward->left, {})) : left.ends;
}

Fit Translations::fit(const Header& entered, const Header& left, Nanos time) const {
  if (entered.opens() && !entered.acks()) return Fit::kNew;
  const Way* way = entered.opens() ? nullptr : way_by(hash_(with_vlans(entered.ends, entered.vlans)), time);
  if (way != nullptr && with_vlans(way->left, {}) == left.ends) {
    const bool goes_on = keeps_offsets(*way, entered, left);
    if (!way->guessed) return goes_on ? Fit::kKnown : time < way->since ? Fit::kUnsure : Fit::kBreaks;
    if (keeps(way->seq_offset, entered.seq, left.seq) && mirrors_opposite(entered, left, time))
      return Fit::kKnown;
    return goes_on ? Fit::kNew : Fit::kUnsure;
  }

  // Once a NAT has given a port to another host, the answers go to that one. But they may be a live
  // connection's packets, which the function only passes off as such.
  const Way* forward = opposite_of(reversed(entered.ends), entered.vlans, time);
  if (forward != nullptr && left.ends == reversed(forward->source())) {
    const bool refuses = (entered.flags & kTcpRst) != 0 && entered.size == 0;
    if (way != nullptr && !way->guessed_ends && !refuses && time < way->used + kShortestMemory)
      return Fit::kUnsure;
    if (fit_earlier_offsets(entered, left, time) <= Fit::kUnsure) return Fit::kUnsure;
    return entered.same_numbers(left) || mirrors_opposite(entered, left, time) ? Fit::kKnown : Fit::kNew;
  }
  if (way == nullptr && forward == nullptr) return fit_new(entered, left, time);
  if (way != nullptr ? time < way->since : forward->left.vlans != entered.vlans) return Fit::kUnsure;
  if ((way == nullptr || way->guessed_ends) && (forward == nullptr || forward->guessed_ends))
    return Fit::kUnsure;

  const Nanos used =
      std::max(way != nullptr ? way->used : kLongAgo, forward != nullptr ? forward->used : kLongAgo);
  const Connection before = way != nullptr ? way->left : reversed(forward->entered);
  return time >= used + kShortestMemory && may_be_picked_anew(entered.ends, before, left.ends) ? Fit::kUnsure
                                                                                               : Fit::kBreaks;
}

Fit Translations::fit_earlier_offsets(const Header& entered, const Header& left, Nanos time) const {
  if (!earlier_ || entered.ends.proto != kTcp || (entered.flags & (kTcpSyn | kTcpRst)) != 0) return Fit::kNew;
  const Connection tagged = with_vlans(entered.ends, entered.vlans);
  if (way_by(hash_(tagged), time) != nullptr) return Fit::kNew;
  const Way* way = nullptr;
  for (const Translations* each = earlier_.get(); each != nullptr && way == nullptr;
       each = each->earlier_.get())
    way = each->way_by(each->hash_(tagged), time);
  if (way == nullptr || with_vlans(way->left, {}) != left.ends) return Fit::kNew;
  if (keeps_offsets(*way, entered, left)) return way->knows_offsets() ? Fit::kKnown : Fit::kNew;
  return !way->guessed ? Fit::kBreaks : way->proved <= time ? Fit::kUnsure : Fit::kNew;
}

// Linux's NAT passes the packets that it finds invalid untranslated, and a way may have been learned from a
// lookalike. A reset may have any numbers.
Fit Translations::fit_unchanged(const Header& packet, Nanos time, const Parsed* bytes) const {
  if (packet.opens() && !packet.acks()) return Fit::kNew;
  const Way* own = way_by(hash_(with_vlans(packet.ends, packet.vlans)), time);
  if (own != nullptr && with_vlans(own->left, {}) == packet.ends) {
    const bool is_numbered = (packet.flags & (kTcpSyn | kTcpRst)) == 0;
    const Fit stays = is_numbered ? fit(packet, packet, time) : Fit::kNew;
    const bool is_shifted = own->guessed && own->proved <= time;
    return stays == Fit::kBreaks || (stays == Fit::kUnsure && is_shifted) ? stays : Fit::kNew;
  }
  if (fit_earlier_offsets(packet, packet, time) <= Fit::kUnsure) return Fit::kUnsure;
  const Way* opposite = opposite_of(reversed(packet.ends), packet.vlans, time);
  const Way* way = own != nullptr ? own : opposite;
  if (way == nullptr)
    return earlier_ && earlier_->fit_unchanged(packet, time) != Fit::kNew ? Fit::kUnsure : Fit::kNew;
  if ((way->guessed_ends && way->proved == kForever) || way->source() == with_vlans(way->left, {}))
    return Fit::kNew;

  const Way& other = opposite != nullptr ? *opposite : *way;
  const bool after_silence = time >= std::max(way->used, other.used) + kShortestMemory;
  if (packet.ends.proto == kTcp && packet.size == 0 &&
      may_be_late(packet, way->endings | other.endings, after_silence))
    return Fit::kNew;
  const bool is_sure =
      !after_silence && way->proved <= time && bytes != nullptr && is_surely_valid(packet, *bytes);
  return is_sure ? Fit::kBreaks : Fit::kUnsure;
}

// A function could pass off a forgery as the translation of some lookalike that it has blocked.
Fit Translations::fit_new(const Header& entered, const Header& left, Nanos time) const {
  const PushedOut& pushed_out = entered.ends.proto == kTcp ? tcp_pushed_out_ : others_pushed_out_;
  if (!entered.opens() && pushed_out.may_differ(entered, left, time)) return Fit::kUnsure;
  if (earlier_ && earlier_->fit(entered, left, time) <= Fit::kUnsure) return Fit::kUnsure;
  if (entered.ends == left.ends) return Fit::kNew;
  const bool is_anybodys = entered.is_mere_lookalike(left) && !entered.opens();
  const Way* taken = way_to(left.ends, left.vlans, time);
  const bool in_use = taken != nullptr && time < taken->used + kShortestMemory;
  if (taken != nullptr && is_anybodys) return in_use && !taken->guessed_ends ? Fit::kBreaks : Fit::kUnsure;
  if (in_use && taken->is_stream && !entered.opens()) return Fit::kUnsure;
  return is_anybodys && entered.ends.src != left.ends.src && entered.ends.dest != left.ends.dest
             ? Fit::kUnsure
             : Fit::kNew;
}

// An error goes to whoever sent the packet that it quotes, and that packet went through the other way.
Fit Translations::fit(const Shape& entered, const Shape& left, Nanos time) const {
  if (entered.quoted.has_value() != left.quoted.has_value()) return Fit::kBreaks;
  if (!entered.quoted) return fit(static_cast<const Header&>(entered), left, time);
  const bool to_sender = entered.ends.dest == entered.quoted->src;
  const Way* way = opposite_of(*entered.quoted, entered.vlans, time);
  Connection sent = *left.quoted;
  // A NAT without state leaves the quote, and gives the error the addresses of the connection's answers.
  if (left.quoted == entered.quoted && left.ends != entered.ends) {
    sent = way != nullptr ? way->source() : reversed(left.ends);
    if (way == nullptr && entered.ends.src != entered.quoted->dest) sent.dest = entered.quoted->dest;
  }
  if (left.ends.dest != (to_sender ? sent.src : entered.ends.dest)) return Fit::kBreaks;
  if (left.ends.src != entered.ends.src && left.ends.src != sent.dest) {
    // Such a NAT translates a router's address too, and no connection shows to what.
    const bool is_routers = left.quoted == entered.quoted && entered.ends.src != entered.quoted->dest;
    return is_routers ? Fit::kUnsure : Fit::kBreaks;
  }
  if (way == nullptr) return Fit::kNew;
  return way->source() == sent ? Fit::kKnown : way->left.vlans == entered.vlans ? Fit::kBreaks : Fit::kUnsure;
}

Translations::Way* Translations::learn(const Header& entered, const Digested& packet, const Header& left,
                                       Nanos time) {
  Way way{with_vlans(entered.ends, entered.vlans), with_vlans(left.ends, left.vlans), packet};
  const uint64_t key = hash_(way.entered);
  const uint32_t seq_offset = left.seq - entered.seq;
  const Way* old = way_by(key, time);
  if (old != nullptr && time < old->since) return nullptr;
  const bool goes_on = old != nullptr && with_vlans(old->left, {}) == left.ends &&
                       (!entered.opens() || old->seq_offset == seq_offset);
  if (goes_on) {
    way = *old;
    way.left.vlans = left.vlans;
    way.is_stream = true;
    // A fragment's connection has no ports.
    if (packet.connection.src_port != 0) way.packet = packet;
  } else if (old != nullptr && entered.opens()) {
    way.since = time;
  }
  const bool is_guess = entered.is_mere_lookalike(left) && !entered.opens() && entered.ends != left.ends;
  way.guessed_ends = is_guess && (!goes_on || way.guessed_ends) && !mirrors_opposite(entered, left, time);
  if (entered.is_mere_lookalike(left) && earlier_ && earlier_->fit(entered, left, time) == Fit::kKnown)
    way.proved = std::min(way.proved, time);
  if (entered.opens() && !entered.acks()) {
    // Only its own answers begin anew. Another connection's way must not be freed by a SYN that takes its
    // ends.
    const uint64_t back = hash_(reversed(way.left));
    const Way* answers = goes_on ? nullptr : ways_.find(back);
    if (answers != nullptr && with_vlans(answers->left, {}) == reversed(entered.ends)) ways_.erase(back);
    way.ack_offset.reset();
  }
  way.endings = (entered.opens() ? 0 : way.endings) | (left.flags & (kTcpFin | kTcpRst));
  // A reset ends its connection, and may have numbers that belong to none.
  if ((entered.flags & kTcpRst) == 0) {
    way.seq_offset = seq_offset;
    if (entered.acks()) way.ack_offset = left.ack - entered.ack;
  }
  way.used = std::max(time, goes_on ? way.used : kLongAgo);
  sources_.put(hash_(way.left), key, time);
  if (left.vlans != Vlans{}) tagged_sources_.put(hash_(left.ends), key, time);
  return &put(way, time);
}

// A connection of one packet is nearly always over, and half of all are such.
Translations::Way& Translations::put(const Way& way, Nanos time) {
  if (time > since_ + kTcpMemory) earlier_.reset();
  tcp_pushed_out_.expire(time);
  others_pushed_out_.expire(time);
  return ways_.put(hash_(way.entered), way, time, [&](const Way& old) {
    if (!old.is_stream || old.guessed_ends) return;
    (old.entered.proto == kTcp ? tcp_pushed_out_ : others_pushed_out_)
        .add(old.entered, with_vlans(old.left, {}), old.seq_offset.value_or(0), old.used);
  });
}

void Translations::spend_unseen(const Way& way, uint32_t bytes) { put(way, way.used).unseen -= bytes; }

void Translations::forget_offsets(const Way& way) {
  Way& kept = put(way, way.used);
  kept.seq_offset = kept.ack_offset = std::nullopt;
  kept.guessed = true;
  kept.proved = kForever;
}

void Translations::missed(uint64_t packets, Nanos time) {
  if (time > missed_at_ + kTcpMemory) unseen_starts_ = 0;
  unseen_starts_ += 2 * packets;
  missed_at_ = time;
}

bool Translations::doubt_offsets(const Way& way) {
  if (unseen_starts_ == 0 || way.entered.proto != kTcp || way.guessed || way.used > missed_at_) return false;
  --unseen_starts_;
  Way& kept = put(way, way.used);
  kept.guessed = true;
  kept.proved = kForever;
  return true;
}

}  // namespace cw::packet
