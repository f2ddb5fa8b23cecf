#include "decide/parked.h"

#include <cassert>

namespace cw::decide {

void Parked::make_room() {
  constexpr size_t kLeast = 256;
  const size_t capacity = entries_.size() * 3 / 2 + kLeast;
  renew(digests_, capacity);
  renew(entries_, capacity);
}

void Parked::take(const Digests& wanted, const std::function<void(uint64_t, const Entry&, bool)>& visit) {
  if (empty() || wanted.empty()) return;
  // Digests are keyed, so a few of their bits rule out nearly all.
  const size_t mask = std::bit_ceil(32 * wanted.size()) - 1;
  Bits likely;
  likely.reset(mask);
  for (const uint64_t digest : wanted) likely.set(digest & mask);
  for (size_t at = 0; const uint64_t digest : digests()) {
    if (likely.has(digest & mask) && wanted.contains(digest) && !std::exchange(entries_[at].is_gone, true)) {
      ++gone_;
      visit(digest, entries_[at], at < credited_);
    }
    ++at;
  }
  pop(0);
}

void Parked::pop(size_t count) {
  assert(count <= size());
  size_t end = gone_ == 0 ? std::exchange(count, 0) : 0;
  for (; end < entries_.size() && (count > 0 || entries_[end].is_gone); ++end)
    --(entries_[end].is_gone ? gone_ : count);
  credited_ -= std::min(credited_, end);
  decide::pop(digests_, end);
  decide::pop(entries_, end);
  if (empty()) *this = {};
}

void Parked::rename(const std::function<void(Names&)>& rename) {
  for (size_t at = 0; at < entries_.size(); ++at) {
    Names names = entries_[at].names(digests_[at]);
    rename(names);
    digests_[at] = names.digest;
    entries_[at].envelope = names.envelope;
    entries_[at].connection = names.connection;
  }
}

void Parked::transfer(Archive& archive) {
  size_t count = size();
  size_t credited = std::ranges::count(entries().first(credited_), false, &Entry::is_gone);
  archive.count(count);
  archive.number(credited, count);
  Entry last;
  const auto transfer_one = [&](uint64_t digest, Entry entry) {
    archive.word(digest);
    bool is_other = entry.source != last.source || entry.ttl != last.ttl;
    bool has_envelope = entry.envelope != last.envelope;
    archive.flags(is_other, has_envelope);
    if (!archive.reading()) last = entry;
    if (is_other) {
      for (uint8_t* each : {&last.source.point, &last.source.instance, &last.ttl}) archive.number(*each);
    }
    if (has_envelope) archive.word(last.envelope);
    archive.number(last.connection);
    archive.bounds(last.lo, last.hi);
    if (archive.reading()) add(digest, last);
  };
  if (!archive.reading()) return archive.random([&] { for_each(transfer_one); });
  while (size() < count && archive.ok()) transfer_one(0, {});
  credited_ = std::min(credited, size());
}

}  // namespace cw::decide
