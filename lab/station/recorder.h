#pragma once

#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "lab/station/flights.h"

namespace cw::lab {

// Follows each packet of one chain from the source to its end, and writes down the truth. sent() and take()
// are for one thread; the rest are for any.
class Recorder {
 public:
  // A packet that has not reached the next stage after this long never will, unless the lab still has it.
  static constexpr Nanos kPatience = 10 * kSecond;

  // A hop may be over its limit if a packet takes this long between two stages.
  static constexpr Nanos kLongTransit = 350 * kMillisecond;

  // Says at which stages the lab may have lost a packet that vanished. If at none, a tap did. It has no
  // answer while the lab may still have the packet.
  using Inquest = std::function<std::optional<Stages>(const Flight&)>;

  // Frames that are not `stamped` with their serial number are known by their fingerprints.
  Recorder(bool stamped, Stage sink, bool spread = false, bool taps_only_watch = false)
      : stamped_(stamped), spread_(spread), taps_only_watch_(taps_only_watch), sink_(sink) {}

  uint32_t next_serial() const { return flights_.next_serial(); }
  Flight& sent(Bytes frame, uint64_t connection, bool last, Nanos now);

  // Null if the frame is not one of the source's, has been here before or has ended, as all do at the sink.
  // Valid until it ends. The stage has it by `read`.
  Flight* reached(Stage stage, Bytes frame, Nanos time, Nanos read);

  const Flights& flights() const { return flights_; }

  // A link or a function made a packet. A replay has its original's serial.
  void injected(const Injection& injection, uint32_t serial);

  // For a packet that has no flight. It was `held` past the stage's limit, or not.
  void sent_on(uint32_t serial, Stage stage, Nanos now, bool held);
  std::optional<Nanos> last_sent_on(uint32_t serial);

  void slipped(const Slip& slip, bool has_flight = true);
  void may_be_lost(const Slip& loss);

  // Hands over what has ended since the last call. With a `now` of kForever, that is everything.
  Truth take(Nanos now, const Inquest& inquest);

 private:
  struct Extra {
    Injection injection;
    uint32_t serial = 0;
    int awaited = 0;          // How many more packets with that serial the sink must see.
    Stage stage = kAtSource;  // The last that sent it on, and when.
    Nanos left = 0;
  };

  Flight* by_fingerprint(Stage stage, uint32_t print);
  void note_transit(const Flight& flight, Stages where, Nanos arrived);
  Flight* follow(Stage stage, Bytes frame, Nanos time);
  void note_departure(Bytes frame, Flight* flight, Nanos time, Nanos read);
  void note_delivery(Bytes frame, Flight* flight, Nanos time);
  void add_loss(const Slip& loss, std::vector<Slip>& slips) const;
  bool give_up(Flight& flight, Nanos overdue, const Inquest& inquest);
  void take_departed(Nanos overdue, const Inquest& inquest);
  void take_extras(Nanos overdue, const Inquest& inquest);
  void forget_told(Nanos overdue, const Inquest& inquest);

  static constexpr int8_t kTold = 127;  // The stage of a flight whose truth has been handed over.

  bool stamped_;
  bool spread_;  // Other machines play part of the path.
  bool taps_only_watch_;
  Stage sink_;
  Flights flights_;
  alignas(64) std::mutex mutex_;  // Guards the rest, which stamped packets need only at the first link.
  std::deque<std::pair<Flight*, uint16_t>> departed_;  // Each with its `unread_us`.
  std::multimap<uint32_t, Flight*> fingerprints_;
  std::deque<Extra> extras_;
  std::map<uint32_t, Extra*> extra_by_serial_;
  uint64_t given_up_ = 0;  // Packets told as unseen, which may yet leave the tagger.
  Truth news_;
};

}  // namespace cw::lab
