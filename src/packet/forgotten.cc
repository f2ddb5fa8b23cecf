#include "packet/forgotten.h"

namespace cw::packet {
namespace {

constexpr int kMostTries = 32;

constexpr uint64_t kNumbersMask = 0xffff'ffff'0000'0000;
constexpr uint64_t kOptionsMask = 0xffff'ffff'ffff'0000;

// Those that agree in the numbers lie together, and among them those that agree in the options.
uint64_t place_of(uint32_t seq, uint32_t ack, uint64_t edits, uint32_t id) {
  return (combined(seq, ack) & kNumbersMask) | static_cast<uint16_t>(edits) * uint64_t{0x10000} |
         static_cast<uint16_t>(id);
}

}  // namespace

void Forgotten::add(const Held& packet, Nanos now) {
  const Keyed& shape = packet.shape;
  traces_.push_back({shape, shape.contents, shape.connection, shape.edits,
                     shape.quoted ? hash_(*shape.quoted) : 0, packet.time, !shape.quoted && !shape.follows});
  for (const Entry& entry : entries_of(first_ + traces_.size() - 1)) index_.insert(entry);

  const Nanos until = packet.time + longest_stay_;
  if (until < now || (allowed_ & kNormalize) == 0) return;
  const uint64_t key = hosts_key(shape);
  const Early* known = early_.find(key);
  const Early before = known != nullptr && known->until >= now ? *known : Early();
  early_.put(key, {before.bytes + packet.parsed.body.size(), before.packets + 1, until}, now);
}

void Forgotten::expire(Nanos now) {
  if (untraced_.until < now) untraced_ = {};
  for (; !traces_.empty(); traces_.pop_front(), ++first_) {
    const Trace& oldest = traces_.front();
    if (traces_.size() <= kMostTraces && oldest.time + kMemory >= now) break;
    if (oldest.taken) continue;
    remove(first_);
    if (oldest.time + longest_stay_ >= now)
      untraced_ = {0, untraced_.packets + 1, oldest.time + longest_stay_};
  }
}

boost::container::static_vector<Forgotten::Entry, 2> Forgotten::entries_of(uint64_t number) const {
  const Trace& trace = traces_[number - first_];
  const uint64_t place = place_of(trace.header.seq, trace.header.ack, trace.edits, trace.header.id);
  boost::container::static_vector<Entry, 2> entries{
      {combined(trace.contents, trace.connection), place, number}};
  if ((allowed_ & kNat) != 0) entries.push_back({trace.contents, place, number});
  return entries;
}

void Forgotten::remove(uint64_t number) {
  for (const Entry& entry : entries_of(number)) index_.erase(entry);
  traces_[number - first_].taken = true;
}

Forgotten::Match Forgotten::match_of(const Header& entered, uint64_t edits, const Keyed& left) {
  if (!entered.same_numbers(left)) return Match::kLookalike;
  if (edits != left.edits) return Match::kSameNumbers;
  return entered.id != left.id ? Match::kSameOptions : Match::kTranslated;
}

Forgotten::Match Forgotten::match(const Trace& trace, const Keyed& left) const {
  const Match kept = match_of(trace.header, trace.edits, left);
  const bool translated =
      trace.header.ends != left.ends || (left.quoted && trace.quoted != hash_(*left.quoted));
  const Permissions needs = (translated ? kNat : 0) | (kept != Match::kTranslated ? kNormalize : 0);
  if (needs == 0) return Match::kUnchanged;
  const bool is_allowed =
      (needs & ~allowed_) == 0 &&
      (!trace.has_way || translations_.fit(trace.header, left, trace.time) != Fit::kBreaks);
  return is_allowed ? kept : Match::kNone;
}

// Its own connection is searched before others, and each for the closest matches first.
std::pair<Forgotten::Match, uint64_t> Forgotten::search(const Keyed& left,
                                                        const Translations::Way* way) const {
  std::pair<Match, uint64_t> best{Match::kNone, 0};
  const auto look_among = [&](uint64_t key, uint64_t place, uint64_t mask) {
    auto entry = index_.lower_bound({key, place & mask, 0});
    for (int tries = 0; tries < kMostTries && best.first == Match::kNone && entry != index_.end();
         ++tries, ++entry) {
      const auto [its_key, its_place, number] = *entry;
      if (its_key != key || ((its_place ^ place) & mask) != 0) return;
      best = {match(traces_[number - first_], left), number};
    }
  };
  if (index_.empty()) return best;
  const uint64_t as_it_is = place_of(left.seq, left.ack, left.edits, left.id);
  for (const uint64_t mask : {UINT64_MAX, kOptionsMask, kNumbersMask, uint64_t{0}}) {
    if (way != nullptr) {
      const uint32_t ack = left.acks() ? left.ack - way->ack_offset.value_or(0) : 0;
      look_among(combined(left.contents, hash_(way->source())),
                 place_of(left.seq - way->seq_offset.value_or(0), ack, left.edits, left.id), mask);
    }
    look_among(combined(left.contents, left.connection), as_it_is, mask);
    look_among(left.contents, as_it_is, mask);
  }
  return best;
}

Forgotten::Match Forgotten::take(const Keyed& left, const Translations::Way* way) {
  const auto [found, number] = search(left, way);
  if (found != Match::kNone) remove(number);
  if (found != Match::kNone || untraced_.packets == 0) return found;
  --untraced_.packets;
  return Match::kLookalike;
}

// A piece does not say which hosts a NAT has replaced.
uint64_t Forgotten::hosts_key(const Header& header) const {
  return (allowed_ & kNat) != 0 ? header.ends.proto : hash_(hosts_of(header.ends));
}

uint32_t Forgotten::take_parts(const Keyed& left, Nanos now) {
  const Early* known = early_.find(hosts_key(left));
  if (known == nullptr || known->until < now || left.size == 0 || known->bytes < left.size) return 0;
  Early early = *known;
  const uint32_t packets = 1 + uint64_t{left.size} * early.packets / early.bytes;
  early.bytes -= left.size;
  early.packets -= std::min(early.packets, packets - 1);
  early_.put(hosts_key(left), early, now);
  return packets;
}

}  // namespace cw::packet
