#include "decide/log.h"

#include <algorithm>
#include <cassert>

namespace cw::decide {

void Log::join(Nanos from) {
  if (std::exchange(until_, kForever) != kForever) reach(from - 1);
}

// A log is in the order of time, so the bounds before a sighting are as true of it as its own.
void Log::add(std::span<const Sighting> sightings) {
  if (sightings.empty()) return;
  // Runs come one by one, and about as many as before the last tick. Growing for each would copy them all.
  if (sightings_.back_free_capacity() < sightings.size())
    renew(sightings_, std::max(2 * sightings_.size() + sightings.size(), usual_ + usual_ / 4));
  const auto first =
      sightings_.insert(sightings_.end(), sightings.data(), sightings.data() + sightings.size());
  Nanos lo = std::max(lo_, through_ + 1);
  Nanos hi = hi_;
  for (Sighting& sighting : std::span(first, sightings.size())) {
    sighting.lo = lo = std::max(sighting.lo, lo);
    sighting.hi = hi = std::max(sighting.hi, std::max(hi, lo));
  }
  most_ = std::max(most_, sightings_.size());
  lo_ = lo;
  hi_ = hi;
}

std::span<const Sighting> Log::untaken(Nanos until) const {
  const std::span all(sightings_.data() + taken_, sightings_.size() - taken_);
  return {all.begin(), std::ranges::upper_bound(all, until, {}, &Sighting::lo)};
}

Log::Batch Log::take_entries(Nanos now) {
  const size_t begin = taken_;
  while (taken_ < sightings_.size() && sightings_[taken_].lo <= now) ++taken_;
  return {source_, first_ + static_cast<Place>(begin), {sightings_.data() + begin, taken_ - begin}};
}

Log::Batch Log::read_exits(Nanos now) {
  assert(read_ == 0);
  while (read_ < taken_ && (source_.point == 0 || sightings_[read_].hi <= now)) ++read_;
  return {source_, first_, {sightings_.data(), read_}};
}

void Log::trim() {
  if (most_ > 0) usual_ = std::exchange(most_, 0);
  pop(sightings_, read_);
  first_ += read_;
  taken_ -= std::exchange(read_, 0);
}

Nanos Log::unread_from(Nanos now) const { return read_ < taken_ ? std::min(now, sightings_[read_].lo) : now; }

Nanos Log::next_due() const {
  return std::min(taken_ < sightings_.size() ? sightings_[taken_].lo : kForever,
                  taken_ > 0 ? sightings_.front().hi : kForever);
}

void Log::rename(const std::function<void(Names&)>& rename) {
  const auto renamed = [&](uint64_t name) {
    Names names{name, name};
    rename(names);
    return names;
  };
  for (Sighting& sighting : sightings_) {
    rename(sighting);
    if (Names own{.connection = sighting.left_as}; own.connection != 0) {
      rename(own);
      sighting.left_as = own.connection;
    }
    if (sighting.was != 0) sighting.was = renamed(sighting.was).family;
    if (sighting.alias != 0) sighting.alias = renamed(sighting.alias).digest;
    if (Names other{.envelope = sighting.other_envelope}; other.envelope != 0) {
      rename(other);
      sighting.other_envelope = other.envelope;
    }
  }
}

void Log::transfer(Archive& archive, Fates& fates, Nanos now) {
  bool is_new = from_ > now;
  // Leaving promises that all has been added, which holds for the next owner only if all has been taken.
  bool leaves = until_ <= now && taken_ == sightings_.size();
  archive.flags(is_new, leaves);
  if (is_new) archive.time(from_);
  if (leaves) archive.time(until_);
  archive.number(sifted_, source_.point == 0 ? 0 : kLastPlace);
  fates.transfer_unread(archive, source_, taken_);
  size_t ahead = archive.reading() ? 0 : untaken(sifted_until_).size();
  archive.count(ahead);
  if (!archive.ok()) return;
  if (archive.reading()) {
    sightings_.resize(taken_ + ahead);
    first_ = fates.end(source_) - static_cast<Place>(taken_);
    through_ = is_new ? std::max(now, from_ - 1) : now;
  }
  for (size_t i = 0; i < taken_ + ahead; ++i) {
    Sighting& sighting = sightings_[i];
    bool is_tied = sighting.was != 0 || sighting.role != Sighting::kWhole;
    bool is_unwell = sighting.health != Health::kHealthy;
    bool has_ttl = sighting.ttl != 0;
    bool is_short = sighting.unpadded != 0;
    bool has_alias = sighting.alias != 0;
    bool is_steered = sighting.not_from != 0;
    bool has_other = sighting.other_envelope != 0;
    archive.flags(sighting.again, is_tied, is_unwell, has_ttl, is_short, has_alias, is_steered, has_other,
                  sighting.is_other_plain);
    archive.bounds(sighting.lo, sighting.hi);
    if (archive.reading()) hi_ = std::max(hi_, sighting.hi);
    if (archive.reading() && i >= taken_) {
      archive.require(sighting.lo >= std::max(lo_, now) && sighting.lo < now + kTick);
      sifted_until_ = lo_ = sighting.lo;
    }
    if (source_.point == 0 && sighting.again) continue;  // It is sifted.
    archive.names(sighting);
    if (is_tied) archive.name(sighting.was);
    if (is_tied) archive.number(sighting.role, Sighting::kUntied);
    if (is_unwell) archive.number(sighting.health, Health::kSpoilt);
    if (has_ttl) archive.number(sighting.ttl);
    if (is_short) archive.number(sighting.unpadded);
    if (has_alias) archive.name(sighting.alias);
    if (is_steered) archive.number(sighting.not_from);
    if (has_other) archive.name(sighting.other_envelope);
    if (i < taken_) continue;
    sighting.sent_by = std::max(sighting.sent_by, sighting.hi);
    Nanos hi = sighting.hi;
    archive.bounds(hi, sighting.sent_by);
    for (uint32_t* each : {&sighting.route, &sighting.left_as, &sighting.label}) archive.number(*each);
  }
}

}  // namespace cw::decide
