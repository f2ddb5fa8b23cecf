#include "permit/forgotten.h"

namespace cw::packet {
namespace {

constexpr int kMostTries = 32;
constexpr int kMostAnswered = 1024;  // Of one connection.
constexpr int kMostQuoted = 4 * kMostAnswered;

constexpr uint64_t kNumbersMask = 0xffff'ffff'0000'0000;
constexpr uint64_t kOptionsMask = 0xffff'ffff'ffff'0000;

// Those that agree in the numbers lie together, and among them those that agree in the options.
uint64_t place_of(uint32_t seq, uint32_t ack, uint64_t edits, uint32_t id) {
  return (combined(seq, ack) & kNumbersMask) | static_cast<uint16_t>(edits) * uint64_t{0x10000} |
         static_cast<uint16_t>(id);
}

}  // namespace

void Forgotten::add(const Held& packet) {
  const Keyed& shape = packet.shape;
  const bool is_first_fragment = shape.fragment && !shape.follows;
  const bool may_reject = (allowed_ & ~packet.denied & kReject) != 0;
  if (is_first_fragment && may_reject)
    add_unjoined(Held(packet.other_try ? *packet.other_try : static_cast<const Entered&>(packet), hash_));
  traces_.push_back({shape, shape.contents, shape.connection, shape.edits,
                     shape.quoted ? hash_(*shape.quoted) : 0, packet.digest, packet.family, packet.time,
                     !shape.quoted && !shape.follows, is_first_fragment});
  for (const Entry& entry : entries_of(first_ + traces_.size() - 1)) index_.insert(entry);
  traces_.back().scrubbable = shape.scrubbable;
  if (!may_reject) traces_.back().answers = UINT8_MAX;
  if (!may_reject || shape.quoted || shape.quotes_nothing) return;
  for (const Connection& ends : {shape.ends, reversed(shape.ends)})
    unquoted_.add(mark_of_hosts(ends), packet.time);
  if (const Parsed& sent = packet.parsed;
      sent.body.size() > kQuotedOfIpv6 && sent.transport + kUdpSize > kQuotedOfIpv6)
    short_quotes_.add(mark_of_quote(shape.ends, sent.body.first(kQuotedOfIpv6).subspan(kIpv6Size)),
                      packet.time);
  traces_.back().quotable = Quotable(packet, hash_);
  traces_.back().data.assign(shape.data.begin(), shape.data.end());
  data_bytes_ += shape.data.size();
  first_with_data_ = std::max(first_with_data_, first_);
  while (data_bytes_ > kMostDataBytes) drop_data(traces_[first_with_data_++ - first_]);
}

uint64_t Forgotten::mark_of_quote(const Connection& ends, Bytes short_quote) const {
  return combined(held_.key_of_hosts(ends, false), hash_(short_quote));
}

uint64_t Forgotten::mark_of_hosts(const Connection& ends) const {
  return hash_(Connection{.src = ends.src, .dest = ends.dest, .family = ends.family});
}

void Forgotten::drop_data(Trace& trace) { data_bytes_ -= std::exchange(trace.data, {}).size(); }

void Forgotten::add_unjoined(const Held& packet) {
  const Keyed& shape = packet.shape;
  const uint64_t key = combined(shape.connection, shape.id, shape.seq);
  Unjoined added{
      key, shape, packet.time, Quotable(packet, hash_), hash_(shape.ip_options), hash_(shape.options)};
  if (const Unjoined* old = find_unjoined(key, packet.time)) {
    added.header.extras = std::max(shape.extras, old->header.extras);
    added.unanswered += old->unanswered;
    added.differ = old->differ || old->quotable != added.quotable;
  } else if (const Unjoined* older = unjoined_.find(key)) {
    add_overdue(*older);
  }
  put_unjoined(added);
}

void Forgotten::put_unjoined(Unjoined first) {
  unjoined_.put(first.key, first, first.time, [&](const Unjoined& old) { add_overdue(old); });
}

void Forgotten::add_overdue(const Unjoined& first) {
  if (first.unanswered != 0) overdue_[first.key % kOverdueKeys] += first.unanswered;
}

bool Forgotten::take_overdue(uint64_t key) {
  const auto found = overdue_.find(key % kOverdueKeys);
  if (found == overdue_.end()) return false;
  if (--found->second == 0) overdue_.erase(found);
  return true;
}

bool Forgotten::take_lost_fragment(const Keyed& error, Nanos time) {
  if (!error.says_unjoined || error.ends.dest != error.quoted->src) return false;
  const uint64_t key = combined(hash_(*error.quoted), error.id, error.seq);
  if (const Unjoined* old = unjoined_.find(key)) add_overdue(*old);
  unjoined_.erase(key);
  return take_overdue(key) || time <= lost_until_;
}

const Forgotten::Unjoined* Forgotten::find_unjoined(uint64_t key, Nanos time) const {
  const Unjoined* found = unjoined_.find(key);
  return found != nullptr && found->unanswered != 0 && time <= found->time + kJoinLimit ? found : nullptr;
}

void Forgotten::spend_unjoined(uint64_t key, Nanos time) {
  const Unjoined* found = find_unjoined(key, time);
  if (found == nullptr) return;
  Unjoined spent = *found;
  --spent.unanswered;
  put_unjoined(spent);
}

Forgotten::Answers Forgotten::take_unjoined(const Keyed& error, Nanos time) {
  const uint64_t key = combined(hash_(*error.quoted), error.id, error.seq);
  const Unjoined* first = find_unjoined(key, time);
  if (first == nullptr) {
    const bool is_spent = unjoined_.find(key) != nullptr && time <= unjoined_.find(key)->time + kJoinLimit;
    return !is_spent && take_lost_fragment(error, time) ? Answers::kMaybe : Answers::kNo;
  }
  if (answer_to_header(first->header, error) == Answer::kNone) return Answers::kNo;
  const Quotable& data = first->quotable;
  const Bytes quote = error.quoted_data();
  const Bytes beyond = quote.subspan(std::min(data.size(), quote.size()));
  if (!first->differ && (!data.may_begin(quote, hash_) || !is_padding(beyond))) return Answers::kNo;
  const bool is_equal = error.data.empty() || data.is(error.data, hash_);
  const bool echoes = error.own_ip_options.empty() && hash_(error.ip_options) == first->ip_options &&
                      (error.options.empty() || hash_(error.options) == first->options);
  spend_unjoined(key, time);
  return is_equal && echoes ? Answers::kSurely : Answers::kMaybe;
}

void Forgotten::expire(Nanos now, bool is_catching_up) {
  untraced_.expire(now);
  short_quotes_.expire(now);
  unquoted_.expire(now);
  for (; !traces_.empty(); traces_.pop_front(), ++first_) {
    const Trace& oldest = traces_.front();
    if (traces_.size() <= kMostTraces && (is_catching_up || oldest.time + kMemory >= now)) break;
    if (oldest.taken) continue;
    remove(first_);
    if (oldest.time + longest_stay_ >= now)
      untraced_.add(mark_of(oldest.header, oldest.contents, oldest.connection, oldest.edits), oldest.time);
  }
}

boost::container::static_vector<Forgotten::Entry, 3> Forgotten::entries_of(uint64_t number) const {
  const Trace& trace = traces_[number - first_];
  const uint64_t place = place_of(trace.header.seq, trace.header.ack, trace.edits, trace.header.id);
  boost::container::static_vector<Entry, 3> entries{
      {combined(trace.contents, trace.connection), place, number}};
  if ((allowed_ & kNat) != 0) entries.push_back({trace.contents, place, number});
  if ((allowed_ & kReject) != 0 && trace.quoted == 0) entries.push_back({trace.connection, 0, number});
  return entries;
}

void Forgotten::remove(uint64_t number) {
  for (const Entry& entry : entries_of(number)) index_.erase(entry);
  traces_[number - first_].taken = true;
  drop_data(traces_[number - first_]);
}

Forgotten::Match Forgotten::match_of(const Header& entered, uint64_t edits, const Keyed& left) {
  if (!entered.same_numbers(left)) return Match::kLookalike;
  if (edits != left.edits) return Match::kSameNumbers;
  return entered.id != left.id ? Match::kSameOptions : Match::kTranslated;
}

Forgotten::Match Forgotten::match(const Trace& trace, const Keyed& left) const {
  if (!trace.scrubbable.may_become(left.scrubbable, left.ends.family, left.size)) return Match::kNone;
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

bool Forgotten::has_others(const Keyed& left, uint64_t connection) const {
  auto entry = index_.lower_bound({left.contents, 0, 0});
  for (int tries = 0; tries < kMostTries && entry != index_.end() && (*entry)[0] == left.contents;
       ++tries, ++entry) {
    const Trace& trace = traces_[(*entry)[2] - first_];
    if (trace.connection != connection && match(trace, left) != Match::kNone) return true;
  }
  return false;
}

Forgotten::Taken Forgotten::take(const Keyed& left, const Translations::Way* way) {
  const auto [found, number] = search(left, way);
  if (found == Match::kNone)
    return {untraced_.take(mark_of(left, left.contents, left.connection, left.edits)) ? Match::kLookalike
                                                                                      : found};
  remove(number);
  const Trace& trace = traces_[number - first_];
  if (trace.is_first_fragment)
    spend_unjoined(combined(trace.connection, trace.header.id, trace.header.seq), trace.time);
  return {found,
          trace.digest,
          trace.family,
          trace.time,
          find(left, nullptr) == Match::kNone,
          way != nullptr && way->source() == trace.header.ends};
}

void Forgotten::trade(const Held& packet, const Keyed& left, const Translations::Way* way, bool knows_ends) {
  const uint64_t key = (allowed_ & kNat) != 0 ? left.contents : combined(left.contents, left.connection);
  const auto any = index_.lower_bound({key, 0, 0});
  if (any == index_.end() || (*any)[0] != key) return;
  const auto [found, number] = search(left, way);
  if (found < match_of(packet.shape, packet.shape.edits, left)) return;
  const Trace& older = traces_[number - first_];
  if (!older.header.same_numbers(packet.shape) || (knows_ends && older.connection != packet.shape.connection))
    return;
  take(left, way);
  add(packet);
}

Forgotten::Answers Forgotten::take_answered(const Keyed& left, const Translations::Way* way, Nanos time) {
  if (left.quotes_nothing)
    return left.extras == 0 && unquoted_.take(mark_of_hosts(left.ends)) ? Answers::kMaybe : Answers::kNo;
  if (left.quoted && has_short_quote_of(*left.quoted, left) &&
      short_quotes_.take(mark_of_quote(*left.quoted, left.short_quote)))
    return Answers::kMaybe;
  const Answers answers = left.quoted ? take_unjoined(left, time) : Answers::kNo;
  return answers == Answers::kNo && take_traced(left, way) ? Answers::kMaybe : answers;
}

// As quotes_data(), from the trace at this entry of its connection on. What would take too long is not
// compared.
bool Forgotten::may_quote(Bytes quote, std::set<Entry>::const_iterator entry, int& steps) {
  const uint64_t connection = (*entry)[0];
  for (; entry != index_.end() && (*entry)[0] == connection; ++entry) {
    if (--steps < 0) return true;
    const Trace& trace = traces_[(*entry)[2] - first_];
    const Bytes part = quote.first(std::min(quote.size(), trace.quotable.size()));
    if (trace.data.empty() ? !trace.quotable.may_begin(part, hash_)
                           : !std::ranges::equal(part, Bytes(trace.data).first(part.size())))
      return false;
    quote = quote.subspan(part.size());
    if (is_padding(quote)) return true;
    if (part.empty()) return false;
  }
  return quotes_data(held_, quote, held_.first_of(connection)) || held_.take_shortfall();
}

bool Forgotten::take_traced(const Keyed& left, const Translations::Way* way) {
  if (!left.may_be_answer()) return false;
  Shape answer = left;
  int steps = kMostQuoted;
  const auto take_among = [&](const Connection& ends) {
    const uint64_t key = hash_(ends);
    auto entry = index_.upper_bound({key, 0, UINT64_MAX});
    for (int tries = 0; tries < kMostAnswered && entry != index_.begin(); ++tries) {
      --entry;
      if ((*entry)[0] != key) break;
      Trace& trace = traces_[(*entry)[2] - first_];
      const auto kind = static_cast<uint8_t>(answer_to_header(trace.header, answer));
      if ((kind & ~trace.answers) == 0 || (left.quoted && trace.is_first_fragment)) continue;
      if (left.quoted && !may_quote(left.quoted_data(), entry, steps)) continue;
      trace.answers |= kind;
      return true;
    }
    return false;
  };
  if (take_among(left.quoted.value_or(reversed(left.ends))) || take_among(left.ends)) return true;
  if (way == nullptr) return false;
  answer.ends = way->source();
  answer.seq -= way->seq_offset.value_or(0);
  return take_among(answer.ends);
}

// Of all that the function's permissions do not let it change.
uint64_t Forgotten::mark_of(const Header& header, uint64_t contents, uint64_t connection,
                            uint64_t edits) const {
  return combined(contents, (allowed_ & kNat) != 0 ? 0 : connection,
                  (allowed_ & kNormalize) != 0 ? 0 : combined(header.seq, header.ack, header.id, edits));
}

}  // namespace cw::packet
