#include "verify/recover/answers.h"

#include "tap/marked.h"

namespace cw::recover {

using tap::Marked;

namespace {

// When a gap may have hidden the loss that an answer is about.
Bounds reach_of(const decide::Seen& answer) {
  return {answer.lo - Answers::kLatest, answer.hi + decide::kStallLimit};
}

}  // namespace

bool Answers::fits(const Answer& answer, Bounds entered) {
  return entered.lo <= answer.seen.hi && answer.seen.lo <= entered.hi + kLatest;
}

// Were it to take one, another's answer would be left over, and that may come when the trouble is long past.
bool Answers::needs_no_loss(const Answer& answer) const {
  return troubles_.has_any_number(reach_of(answer.seen));
}

void Answers::add(const Answer& answer) {
  if (needs_no_loss(answer)) return;
  // For the same reason the last owner's losses go first.
  if (answer.seen.lo <= inherited_.last + kLatest && inherited_taken_ < inherited_.packets) {
    ++inherited_taken_;
    return;
  }
  const auto has_loss = [&](uint64_t connection) { return take_loss(connection, answer.seen.lo); };
  if (std::ranges::none_of(answer.about, has_loss) && waiting_.size() < most_) wait(answer);
}

void Answers::wait(const Answer& answer) {
  const auto added = waiting_.insert(waiting_.end(), {answer, {}});
  for (size_t key = 0; key < answer.about.size(); ++key)
    added->indexed[key] = index_.emplace(Key{answer.about[key], answer.seen.hi}, added);
}

void Answers::erase(std::list<Waiting>::iterator answer) {
  for (const Index::iterator each : answer->indexed) index_.erase(each);
  waiting_.erase(answer);
}

// The oldest that fits takes it.
bool Answers::settle(uint64_t about, Bounds entered) {
  for (;;) {
    const auto oldest = index_.lower_bound({about, entered.lo});
    if (oldest == index_.end() || oldest->first.first != about || !fits(*oldest->second, entered))
      return false;
    const bool is_taken = !needs_no_loss(*oldest->second);
    erase(oldest->second);
    if (is_taken) return true;
  }
}

void Answers::note_loss(uint64_t connection, Nanos entered) {
  Losses& losses = losses_[connection];
  losses = {std::max(losses.last, entered), (losses.last + kLatest < entered ? 0 : losses.packets) + 1};
}

bool Answers::take_loss(uint64_t connection, Nanos answered) {
  const auto found = losses_.find(connection);
  if (found == losses_.end() || found->second.last + kLatest < answered) return false;
  if (--found->second.packets == 0) losses_.erase(found);
  return true;
}

void Answers::lose(int hop, const decide::Seen& entry, uint64_t digest, bool is_hidden) {
  std::optional<Bounds> entered;
  if (blind_.is_near(entry)) {
    entered = blind_.lose(hop, entry, digest);
    stop_following_if_full();
  } else if (hop % 2 == 0 && !is_hidden) {
    entered = {entry.lo, entry.hi};
  }
  if (!entered || settle(entry.connection, *entered) || settle(Marked::kAnyConnection, *entered)) return;
  note_loss(entry.connection, entered->hi);
  note_loss(Marked::kAnyConnection, entered->hi);
}

void Answers::turn_up(int link, const decide::Seen& exit, uint64_t digest) {
  if (!blind_.is_near(exit)) return;
  blind_.turn_up(link, digest);
  stop_following_if_full();
}

void Answers::stop_following_if_full() {
  if (!blind_.is_full()) return;
  for (const auto& [from, to] : blind_.gaps()) troubles_.add({from, to}, Troubles::kAny);
  blind_ = {};
}

void Answers::lose_any(Bounds entered, int64_t packets) {
  for (auto each = waiting_.begin(); each != waiting_.end() && packets > 0;) {
    const auto answer = each++;
    if (!fits(*answer, entered)) continue;
    erase(answer);
    --packets;
  }
}

std::vector<Answers::Answer> Answers::take_unanswered(Nanos now) {
  std::vector<Answer> unanswered;
  for (; !waiting_.empty() && waiting_.front().seen.hi + kWait < now; erase(waiting_.begin())) {
    const decide::Seen& seen = waiting_.front().seen;
    if (!troubles_.take(reach_of(seen))) unanswered.push_back(waiting_.front());
  }
  if (now < swept_at_ + kSecond) return unanswered;
  swept_at_ = now;
  troubles_.forget_before(std::min(waiting_since(), now - kWait) - kLatest);
  blind_.forget_before(now - kWait - kLatest);
  erase_if(losses_, [&](const auto& each) { return each.second.last + kLatest + kSecond < now; });
  if (losses_.empty()) losses_ = {};
  return unanswered;
}

Answers::Saved Answers::save(Nanos now) const {
  Saved saved;
  // The next owner does not know which packets have turned up, and may lack the names of those that are
  // missing.
  Troubles troubles = troubles_;
  Losses hidden;
  for (const auto& [from, to] : blind_.gaps()) {
    troubles.add({from, to}, Troubles::kAny);
    hidden = {std::min(to, now), INT32_MAX};
  }
  for (const Answer& answer : waiting_ | std::views::take(Saved::kMost)) {
    if (troubles.take(reach_of(answer.seen))) continue;
    decide::Seen& seen = saved.waiting.emplace_back(answer).seen;
    seen.lo -= now;
    seen.hi -= now;
  }
  const auto all = losses_.find(Marked::kAnyConnection);
  for (const Losses& each : {all != losses_.end() ? all->second : Losses(), inherited_, hidden}) {
    if (each.last + kLatest < now) continue;
    saved.last_loss = std::max(saved.losses > 0 ? saved.last_loss : kLongAgo, each.last - now);
    saved.losses = std::min<uint64_t>(uint64_t{saved.losses} + each.packets, INT32_MAX);
  }
  return saved;
}

void Answers::resume(const Saved& saved, Nanos now) {
  if (saved.losses > 0) inherited_ = {now + saved.last_loss, saved.losses};
  troubles_.add({inherited_.last, inherited_.last}, inherited_.packets);
  for (Answer answer : saved.waiting) {
    answer.seen.lo += now;
    answer.seen.hi += now;
    wait(answer);
  }
}

void Answers::Saved::write(Writer& out) const {
  out.varint(losses);
  out.zigzag(last_loss);
  out.varint(waiting.size());
  for (const Answer& answer : waiting) {
    out.fixed(answer.hop, 1);
    out.fixed(answer.seen.source.instance, 1);
    out.fixed(answer.seen.connection, sizeof(Tag));
    out.zigzag(answer.seen.lo);
    out.zigzag(answer.seen.hi);
    for (const uint64_t about : answer.about) out.varint(about);
  }
}

Answers::Saved Answers::Saved::read(Reader& in) {
  constexpr Nanos kFarthest = kForever / 8;
  Saved saved{.losses = static_cast<uint32_t>(in.varint()), .last_loss = in.zigzag()};
  if (saved.last_loss < -kFarthest || saved.last_loss > kFarthest) in.fail();
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const auto hop = static_cast<int>(in.fixed(1));
    const decide::Source source{static_cast<uint8_t>(hop + 1), static_cast<uint8_t>(in.fixed(1))};
    const decide::Seen seen{source, static_cast<Tag>(in.fixed(sizeof(Tag))), in.zigzag(), in.zigzag()};
    saved.waiting.push_back({hop, seen, {in.varint(), in.varint()}});
    if (left > kMost || seen.lo < -kFarthest || seen.lo > seen.hi || seen.hi > kFarthest) in.fail();
  }
  return saved;
}

}  // namespace cw::recover
