#pragma once

#include "verify/checkpoint.h"
#include "verify/evidence.h"
#include "verify/notebook.h"

namespace cw::verify {

// Gives a stray record to each time in which a tap let packets pass unlogged, or could not watch a point.
// Nothing else need show those packets: they may be in no block, and no other tap may have seen them.
class UnloggedSpells {
 public:
  // `began` is as in ChainVerifier::Options.
  UnloggedSpells(const Evidence& evidence, Notebook& notebook, Nanos began)
      : evidence_(evidence), notebook_(notebook), began_(began), points_(evidence.layout.points()) {}

  // `offset` leads from the tap's clock to the timeline.
  void add(size_t point, const tap::Lapse& lapse, Nanos offset);

  // Notes those that have been added, but for what an earlier owner has told. Every log must have started.
  void advance(const Checkpoint& saved);

  // Says in the cursors how far the records have been told.
  void save(const Checkpoint& saved, Checkpoint& checkpoint);

  bool idle() const { return waiting_.empty(); }

 private:
  struct Spell {
    uint8_t point;
    Nanos from;  // On the tap's clock.
    Nanos to;
    Nanos offset;
    Reason reason;
  };

  // The spells of one point that end in the same half second.
  struct Record {
    uint64_t serial = Home::kNobody;
    LogId log = 0;
    Nanos to = kLongAgo;      // On the tap's clock.
    Nanos closes = kLongAgo;  // On the timeline.
  };

  struct Point {
    Fifo<Record> untold;
    Record told;  // The last one.
  };

  void note(const Spell& spell);
  void pass_told(Point& point);

  const Evidence& evidence_;
  Notebook& notebook_;
  Nanos began_;
  std::vector<Spell> waiting_;
  std::vector<Point> points_;
};

}  // namespace cw::verify
