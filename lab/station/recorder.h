#pragma once

#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "lab/station/flights.h"

namespace cw::lab {

// Follows each packet of one chain from the source to its end, and writes down the truth. sent() and take()
// are for one thread; the rest are for any.
class Recorder {
 public:
  // A packet that has not reached the next stage after this long never will, unless the lab still has it.
  static constexpr Nanos kPatience = 10 * kSecond;

  // Says what became of a packet that vanished, or nothing while the lab may still have it.
  using Inquest = std::function<std::optional<Fate>(const Flight&)>;

  // Frames that are not `stamped` with their serial number are known by their fingerprints.
  Recorder(bool stamped, Stage sink) : stamped_(stamped), sink_(sink) {}

  uint32_t next_serial() const { return flights_.next_serial(); }
  Flight& sent(Bytes frame, uint64_t connection, bool last, Nanos now);

  // Null if the frame is not one of the source's, has been here before or has ended, as all do at the sink.
  // Valid until it ends.
  Flight* reached(Stage stage, Bytes frame, Nanos time);

  const Flights& flights() const { return flights_; }

  // The packet with this serial counts as delivered once the sink has seen it `copies` times.
  void injected(const Injection& injection, uint32_t serial, int copies);
  void sent_on(uint32_t serial, Stage stage, Nanos now);  // For a packet that has no flight.
  void held_long(uint32_t serial, Stage stage, Nanos until);
  void held_unawares(uint32_t serial, Stage stage, Nanos until);  // The same, once another stage may have it.
  void policy_sent();

  // Hands over what has ended since the last call. With a `now` of kForever, that is everything.
  Truth take(Nanos now, const Inquest& inquest);

 private:
  struct Extra {
    Injection injection;
    int copies = 0;
    Stage stage = kAtSource;  // The last that sent it on, and when.
    Nanos left = 0;
  };

  Flight* by_fingerprint(Stage stage, uint32_t print);
  Flight* follow(Stage stage, Bytes frame, Nanos time);
  void note_departure(Bytes frame, Flight* flight, Nanos time);
  void note_delivery(Bytes frame, Flight* flight, Nanos time);
  void take_departed(Nanos overdue, const Inquest& inquest);
  void take_extras(Nanos overdue, const Inquest& inquest);
  void forget_told(Nanos overdue, const Inquest& inquest);

  static constexpr int8_t kTold = 127;  // The stage of a flight whose truth has been handed over.

  bool stamped_;
  Stage sink_;
  Flights flights_;
  alignas(64) std::mutex mutex_;  // Guards the rest, which stamped packets need only at the first link.
  std::deque<Flight*> departed_;
  std::multimap<uint32_t, Flight*> fingerprints_;
  std::deque<Extra> extras_;
  std::set<uint32_t> held_unawares_;
  uint64_t given_up_ = 0;  // Packets told as unseen, which may yet leave the tagger.
  Truth news_;
};

}  // namespace cw::lab
