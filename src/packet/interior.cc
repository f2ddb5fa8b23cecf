#include "packet/interior.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <numeric>

namespace cw::packet {
namespace {

using Fit = Translations::Fit;

constexpr size_t kMostCandidates = 256;

uint64_t hash_bytes(Bytes bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

// Of what no permission lets change.
uint64_t loose_key(const Shape& shape) {
  size_t key = hash_bytes({shape.rest.data(), shape.rest.size()}) + shape.size;
  boost::hash_combine(key, hash_bytes(shape.data));
  return key + shape.flags;
}

// How much of what may change has not.
int likeness(const Shape& a, const Shape& b) {
  const Connection& ours = a.quoted.value_or(a.ends);
  const Connection& theirs = b.quoted.value_or(b.ends);
  const std::array same{a.id == b.id,
                        a.seq == b.seq,
                        a.ack == b.ack,
                        std::ranges::equal(a.options, b.options),
                        ours.src == theirs.src,
                        ours.src_port == theirs.src_port,
                        ours.dest == theirs.dest,
                        ours.dest_port == theirs.dest_port};
  return static_cast<int>(std::ranges::count(same, true));
}

size_t bytes_of(const auto& packet) { return sizeof packet + packet.parsed.body.size(); }

}  // namespace

void Interior::enter(Packet packet) {
  if (packet.parsed.connection.family == 0) return;
  Inside& added = inside_.emplace_back(std::move(packet));
  added.number = first_ + inside_.size() - 1;
  bytes_ += bytes_of(added);
}

Interior::Tie Interior::leave(const Parsed& packet, Digest digest, Nanos time) {
  forget(time);
  if (packet.connection.family == 0) return {};
  const Shape left(packet);
  std::optional<Tie> tie = packet.fragment ? std::nullopt : tie_whole(left, digest);
  if (tie && tie->kind != TieKind::kUnknown) return *tie;

  // A packet that looks like one of another connection may yet be an answer or a piece.
  std::optional<Tie> other = tie_answer(left);
  if (!other) other = tie_pieces(packet, left, time, true);
  if (other && (!tie || other->kind != TieKind::kUnknown)) return *other;
  const bool may_be_renumbered = (settings_.allowed & kNormalize) != 0;
  if (untraced_ + kMemory > time || take_trace(left, true) || (may_be_renumbered && take_trace(left, false)))
    return {.kind = TieKind::kForgotten};
  if (!tie && may_be_renumbered) tie = tie_pieces(packet, left, time, false);
  return tie.value_or(Tie{.like = find_like(left, time)});
}

// Bare ACKs and SYNs look alike but for their numbers and options, and most functions leave those alone.
uint64_t Interior::tight_key(const Shape& shape, uint64_t loose) const {
  size_t key = loose;
  boost::hash_combine(key, uint64_t{shape.seq} << 32 | shape.ack);
  if ((shape.flags & kTcpSyn) == 0) boost::hash_combine(key, hash_bytes(shape.options));
  if (shape.ends.proto != kTcp || (settings_.allowed & kNormalize) == 0) boost::hash_combine(key, shape.id);
  return key;
}

boost::container::static_vector<uint64_t, 3> Interior::keys_of(const Inside& packet) const {
  const uint64_t connection = hash_connection(packet.shape.ends);
  if (packet.parsed.fragment) return {connection, fragments_key(packet.shape.ends)};
  const uint64_t loose = loose_key(packet.shape);
  return {connection, loose, tight_key(packet.shape, loose)};
}

bool Interior::is_inside(const Inside& packet) const {
  return !packet.left && (packet.altered || !settings_.is_gone || !settings_.is_gone(packet));
}

// Those that nothing has overtaken come first, from the oldest, and then the others, from the newest.
Interior::Candidates Interior::find(uint64_t key) {
  for (indexed_end_ = std::max(indexed_end_, first_); indexed_end_ < first_ + inside_.size();
       ++indexed_end_) {
    const Inside& packet = inside_[indexed_end_ - first_];
    if (packet.left) continue;
    for (const uint64_t each : keys_of(packet)) index_.emplace(each, packet.number);
  }
  Candidates found;
  const auto collect = [&](auto entry, auto end) {
    for (size_t tries = 0; tries < kMostCandidates && entry != end && entry->first == key; ++tries, ++entry) {
      if (Inside& packet = inside_[entry->second - first_]; is_inside(packet)) found.push_back(&packet);
    }
  };
  const auto middle = index_.lower_bound({key, next_});
  collect(middle, index_.end());
  collect(std::reverse_iterator(middle), index_.rend());
  return found;
}

// In the same order.
Interior::Candidates Interior::around_next(size_t before, size_t after) {
  Candidates found;
  const size_t middle = std::max(next_, first_) - first_;
  const auto add = [&](size_t place) {
    if (is_inside(inside_[place])) found.push_back(&inside_[place]);
  };
  for (size_t place = middle; place < std::min(middle + after, inside_.size()); ++place) add(place);
  for (size_t place = middle; place-- > middle - std::min(middle, before);) add(place);
  return found;
}

void Interior::forget(Nanos time) {
  for (; !inside_.empty(); inside_.pop_front(), ++first_) {
    const Inside& oldest = inside_.front();
    if (!oldest.left && oldest.time + kMemory >= time && bytes_ <= settings_.most_bytes) break;
    bytes_ -= bytes_of(oldest);
    if (!oldest.left) unindex(oldest);
    if (settings_.allowed == 0 || !is_inside(oldest)) continue;
    const uint64_t loose = loose_key(oldest.shape);
    untaken_traces_.insert(traces_.emplace_back(Trace{loose, tight_key(oldest.shape, loose), oldest.time}));
  }
  while (!traces_.empty() && (traces_.size() > kMostTraces || traces_.front().time + kTraceMemory < time)) {
    if (const auto found = untaken_traces_.find(traces_.front()); found != untaken_traces_.end())
      untaken_traces_.erase(found);
    untraced_ = traces_.front().time;
    traces_.pop_front();
  }
}

std::multiset<Interior::Trace>::iterator Interior::find_trace(const Shape& left, bool exact) {
  if (untaken_traces_.empty()) return untaken_traces_.end();
  const uint64_t loose = loose_key(left);
  const uint64_t tight = exact ? tight_key(left, loose) : 0;
  const auto found = untaken_traces_.lower_bound({loose, tight, kLongAgo});
  const bool fits =
      found != untaken_traces_.end() && found->loose_key == loose && (!exact || found->tight_key == tight);
  return fits ? found : untaken_traces_.end();
}

bool Interior::take_trace(const Shape& left, bool exact) {
  const auto found = find_trace(left, exact);
  if (found == untaken_traces_.end()) return false;
  untaken_traces_.erase(found);
  return true;
}

void Interior::unindex(const Inside& packet) {
  if (packet.number >= indexed_end_) return;
  for (const uint64_t key : keys_of(packet)) index_.erase({key, packet.number});
}

void Interior::let_out(Inside& packet) {
  unindex(packet);
  packet.left = true;
  next_ = std::max(next_, packet.number + 1);
}

std::optional<Interior::Tie> Interior::tie_whole(const Shape& left, Digest digest) {
  struct Choice {
    Inside* packet = nullptr;
    Permissions needs = 0;
    Fit fit = Fit::kBreaks;
    bool allowed = false;
    int likeness = 0;

    auto rank() const { return std::tuple(allowed, needs == 0, fit, packet->answers == 0, likeness); }
    bool sure() const { return allowed && packet->answers == 0 && (needs == 0 || fit == Fit::kKnown); }
  };
  std::optional<Choice> best;
  bool rivalled = false;  // Another connection's packet fits as well, so the choice teaches nothing.
  const auto consider = [&](const Candidates& candidates) {
    for (Inside* packet : candidates) {
      const std::optional<Permissions> needs = needed_for(packet->shape, left);
      if (!needs || !packet->gone.empty() || (*needs == 0 && packet->digest != digest)) continue;
      const Fit fit = translations_.fit(packet->shape, left, packet->time);
      const Choice choice{packet, *needs, fit,
                          *needs == 0 || (fit != Fit::kBreaks && (*needs & ~settings_.allowed) == 0),
                          likeness(packet->shape, left)};
      if (best && choice.rank() == best->rank()) rivalled |= packet->shape.ends != best->packet->shape.ends;
      if (best && choice.rank() <= best->rank()) continue;
      best = choice;
      rivalled = false;
      if (best->sure() && packet->shape.id == left.id) return true;
    }
    return false;
  };
  const auto renumbered = [&] { return tight_key(best->packet->shape, 0) != tight_key(left, 0); };
  if (!consider(around_next(0, 1))) {
    const uint64_t loose = loose_key(left);
    if (!consider(find(tight_key(left, loose))) && !(best && best->allowed && !renumbered())) {
      const Translations::Source* source =
          inside_.empty() ? nullptr : translations_.source_of(left.ends, inside_.front().time);
      if (source != nullptr) consider(find(hash_connection(source->ends)));
      if (!best || !best->sure()) consider(find(loose));
    }
  }
  if (!best) return std::nullopt;
  // A lookalike must not take the place of a packet that has been forgotten.
  if (best->needs != 0 && left.ends.proto == kTcp && !untaken_traces_.empty() && renumbered()) {
    if (find_trace(left, true) != untaken_traces_.end()) return std::nullopt;
    rivalled |= best->fit == Fit::kNew && find_trace(left, false) != untaken_traces_.end();
  }
  if (best->allowed)
    return take_whole(*best->packet, left, best->needs, !rivalled && best->fit != Fit::kBreaks);
  const Permissions lacks = best->fit == Fit::kBreaks ? 0 : best->needs & ~settings_.allowed;
  if (lacks == 0) return Tie{.like = &best->packet->identity};
  next_ = std::max(next_, best->packet->number + 1);
  return Tie{.lacks = lacks, .entered = {best->packet}, .like = &best->packet->identity};
}

Interior::Tie Interior::take_whole(Inside& packet, const Shape& left, Permissions needs, bool learn) {
  if (learn) translations_.learn(packet.shape, packet.identity, left, packet.time);
  let_out(packet);
  if (packet.answers != 0) return {.kind = TieKind::kRefused, .like = &packet.identity};
  return {.kind = needs == 0 ? TieKind::kSame : TieKind::kChanged, .entered = {&packet}};
}

std::optional<Interior::Tie> Interior::tie_answer(const Shape& left) {
  if (!left.quoted && (left.flags & kTcpRst) == 0) return std::nullopt;
  for (const Connection& ends : {left.quoted.value_or(reversed(left.ends)), left.ends}) {
    for (Inside* packet : find(hash_connection(ends))) {
      const auto answer = static_cast<uint8_t>(answer_to(packet->shape, left));
      if (answer == 0 || (packet->answers & answer) != 0 || !packet->gone.empty()) continue;
      if ((settings_.allowed & kReject) == 0) return Tie{.lacks = kReject};
      packet->answers |= answer;
      next_ = std::max(next_, packet->number + 1);
      return Tie{.kind = TieKind::kAnswer, .rejected = packet};
    }
  }
  return std::nullopt;
}

// This only names the packet, so a guess does no harm.
const Digested* Interior::find_like(const Shape& left, Nanos time) {
  if (const Translations::Source* source = translations_.source_of(left.ends, time))
    return source->ends == left.ends ? nullptr : &source->packet;
  if ((settings_.allowed & kNat) == 0) return nullptr;
  const Inside* best = nullptr;
  size_t most = 0;
  for (const Inside* packet : around_next(16, 64)) {
    const Shape& shape = packet->shape;
    if (shape.rest != left.rest || shape.data.size() != left.data.size()) continue;
    const size_t equal = std::inner_product(left.data.begin(), left.data.end(), shape.data.begin(), size_t{0},
                                            std::plus(), std::equal_to());
    const size_t score = 1 + equal + likeness(shape, left);
    if (2 * equal >= left.data.size() && score > std::exchange(most, std::max(most, score))) best = packet;
  }
  return best == nullptr ? nullptr : &best->identity;
}

}  // namespace cw::packet
