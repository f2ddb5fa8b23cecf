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

  // The earliest that an exit can have come which is yet to be read, if that is before `now`.
  Nanos unread_from(Nanos now) const;
  // When the next sighting is due as an entry or an exit.
  Nanos next_due() const;

  Place taken() const { return first_ + taken_; }
  Place added() const { return first_ + sightings_.size(); }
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
  Place first_ = 0;
  size_t read_ = 0;  // Of `sightings_`. It is never more than `taken_`.
  size_t taken_ = 0;
  Nanos lo_ = kLongAgo;  // The last one's bounds.
  Nanos hi_ = kLongAgo;
};

}  // namespace cw::decide
