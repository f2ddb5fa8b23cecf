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

void Answers::add(const Answer& answer) {
  const auto has_loss = [&](uint64_t connection) { return take_loss(connection, answer.seen.lo); };
  if ((!answer.is_change && std::ranges::any_of(answer.about, has_loss)) || waiting_.size() >= most_) return;
  // Or it might take a later loss of its connection, and leave that one's answer over.
  if (!answer.is_change && answer.seen.lo <= inherited_.last + kLatest &&
      inherited_taken_ < inherited_.packets) {
    ++inherited_taken_;
    return;
  }
  wait(answer);
}

void Answers::wait(const Answer& answer) {
  const auto added = waiting_.insert(waiting_.end(), {answer, {}});
  for (size_t key = 0; key < answer.about.size(); ++key)
    added->indexed[key] = index_.emplace(Key{answer.is_change, answer.about[key], answer.seen.hi}, added);
}

void Answers::erase(std::list<Waiting>::iterator answer) {
  for (const Index::iterator each : answer->indexed) index_.erase(each);
  waiting_.erase(answer);
}

// The oldest that fits takes it.
bool Answers::settle(uint64_t about, bool is_change, Bounds entered) {
  const auto oldest = index_.lower_bound({is_change, about, entered.lo});
  if (oldest == index_.end() || oldest->first > Key{is_change, about, kForever} ||
      !fits(*oldest->second, entered))
    return false;
  erase(oldest->second);
  return true;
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

bool Answers::lose(const decide::Seen& entry, std::array<uint64_t, 2> blanked) {
  const Bounds entered{entry.lo, entry.hi};
  if (settle(blanked[0], true, entered) || settle(blanked[1], true, entered)) return true;
  if (settle(entry.connection, false, entered) || settle(Marked::kAnyConnection, false, entered))
    return false;
  note_loss(entry.connection, entry.hi);
  note_loss(Marked::kAnyConnection, entry.hi);
  return false;
}

int64_t Answers::lose_any(Bounds entered, int64_t packets) {
  int64_t changed = 0;
  for (const bool is_change : {true, false}) {
    for (auto each = waiting_.begin(); each != waiting_.end() && packets > 0;) {
      const auto answer = each++;
      if (answer->is_change != is_change || !fits(*answer, entered)) continue;
      erase(answer);
      --packets;
      changed += is_change ? 1 : 0;
    }
  }
  return changed;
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
  erase_if(losses_, [&](const auto& each) { return each.second.last + kLatest + kSecond < now; });
  if (losses_.empty()) losses_ = {};
  return unanswered;
}

Answers::Saved Answers::save(Nanos now) const {
  Saved saved;
  Troubles troubles = troubles_;
  for (const Answer& answer : waiting_ | std::views::take(Saved::kMost)) {
    if (troubles.take(reach_of(answer.seen))) continue;
    decide::Seen& seen = saved.waiting.emplace_back(answer).seen;
    seen.lo -= now;
    seen.hi -= now;
  }
  const auto all = losses_.find(Marked::kAnyConnection);
  for (const Losses& each : {all != losses_.end() ? all->second : Losses(), inherited_}) {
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
    out.fixed(answer.hop << 1 | (answer.is_change ? 1 : 0), 1);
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
    const auto head = static_cast<int>(in.fixed(1));
    const decide::Source source{static_cast<uint8_t>(head / 2 + 1), static_cast<uint8_t>(in.fixed(1))};
    const decide::Seen seen{source, static_cast<Tag>(in.fixed(sizeof(Tag))), in.zigzag(), in.zigzag()};
    saved.waiting.push_back({head / 2, seen, head % 2 == 1, {in.varint(), in.varint()}});
    if (left > kMost || seen.lo < -kFarthest || seen.lo > seen.hi || seen.hi > kFarthest) in.fail();
  }
  return saved;
}

}  // namespace cw::recover
