#pragma once

#include <functional>
#include <span>

#include "decide/fates.h"
#include "decide/limits.h"

namespace cw::decide {

// One source's sightings, from when they are added until the hop above has read them.
//
// A sighting enters the hops below at `lo`, and leaves the hop above at `hi`. That gives each hop the benefit
// of all doubt about times, and no exit is read before its own entry.
class Log {
 public:
  // The sightings of one tick, and the id of the first.
  struct Batch {
    Source source;
    Place first = 0;
    std::span<const Sighting> sightings;
  };

  Log(Source source, Nanos from) : source_(source), from_(from), through_(from - 1) {}

  Nanos joins() const { return from_; }
  void join(Nanos from);
  void leave(Nanos until) { until_ = until; }
  // Whether a packet may yet be read here.
  bool is_open(Nanos now) const { return from_ <= now && (now < until_ || !sightings_.empty()); }

  // Whether it has joined, and what it logged may still matter.
  bool is_member(Nanos now) const { return from_ <= now && now - kKeyOverlap < until_; }

  void add(std::span<const Sighting> sightings);
  void reach(Nanos through) { through_ = std::max(through_, through); }
  Nanos through() const { return until_ == kForever ? through_ : kForever; }

  // Each returns those that are due by `now` and have not been returned before. They stay until `trim`.
  Batch take_entries(Nanos now);
  Batch read_exits(Nanos now);
  void trim();

  // Those that are yet to be taken, up to a `lo`, and those that have been taken and not read.
  std::span<const Sighting> untaken(Nanos until) const;
  std::span<const Sighting> unread() const { return {sightings_.data(), taken_}; }

  // Among the first `count` that are yet to be taken, lets no hop see those whose index is chosen. A tagger's
  // keep their places. None is past `until`, and all up to that count as taken from now on.
  void sift(size_t count, const auto& is_chosen, Nanos until) {
    sifted_until_ = std::max(sifted_until_, until);
    Sighting* const all = sightings_.data() + taken_;
    size_t kept = count;
    for (size_t at = count; at-- > 0;) {
      if (source_.point == 0) {
        all[at].again |= is_chosen(at);
      } else if (!is_chosen(at)) {
        all[--kept] = all[at];
      }
    }
    if (source_.point == 0) return;
    std::move_backward(sightings_.data(), all, all + kept);
    pop(sightings_, kept);
    sifted_ += static_cast<Place>(kept);
  }

  // The earliest that an exit can have come which is yet to be read, if that is before `now`.
  Nanos unread_from(Nanos now) const;
  // When the next sighting is due as an entry or an exit.
  Nanos next_due() const;

  Place taken() const { return sifted_ + first_ + taken_ + untaken(sifted_until_).size(); }
  Place added() const { return sifted_ + first_ + sightings_.size(); }
  size_t bytes() const { return sightings_.capacity() * sizeof(Sighting); }

  void rename(const std::function<void(Names&)>& rename);
  // Only what has been taken.
  void transfer(Archive& archive, Fates& fates, Nanos now);

 private:
  Source source_;
  Nanos from_;
  Nanos until_ = kForever;
  Nanos through_;
  Queue<Sighting> sightings_;
  Place first_ = 0;  // Ids leave out the sifted ones.
  Place sifted_ = 0;
  Nanos sifted_until_ = kLongAgo;
  size_t read_ = 0;  // Of `sightings_`. It is never more than `taken_`.
  size_t taken_ = 0;
  size_t most_ = 0;  // That it has held since the last tick, and before that.
  size_t usual_ = 0;
  Nanos lo_ = kLongAgo;  // The last one's bounds.
  Nanos hi_ = kLongAgo;
};

}  // namespace cw::decide
