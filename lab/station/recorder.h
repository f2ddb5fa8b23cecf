#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "lab/check/truth.h"
#include "lab/path/tamperer.h"
#include "lab/station/stage.h"

namespace cw::lab {

// Serial numbers with this bit belong to packets that links and functions made.
inline constexpr uint32_t kExtraSerial = 0x8000'0000;

// A packet on its way along the chain.
struct Flight {
  PacketTruth truth;
  Nanos seen = 0;     // When it reached `stage`.
  Nanos overdue = 0;  // How much later than the model said the station has sent it on.
  uint32_t fingerprint = 0;
  int8_t stage = kAtSource;
  bool last = false;  // Of its connection.
  bool held = false;  // The lab kept it so long that it may rightly count as dropped.
  bool ended = false;
  std::optional<Tamper> tamper;

  void end(Fate fate, size_t hop) {
    truth.fate = fate;
    truth.hop = hop;
    ended = true;
  }
};

// Follows each packet of one chain from the source to its end, and writes down the truth.
class Recorder {
 public:
  // A packet that has not reached the next stage after this long never will.
  static constexpr Nanos kPatience = 10 * kSecond;

  // Says what became of a packet that vanished.
  using Inquest = std::function<Fate(const Flight&)>;

  // Frames that are not `stamped` with their serial number are known by their fingerprints.
  Recorder(bool stamped, Stage sink) : stamped_(stamped), sink_(sink) {}

  uint32_t next_serial() const { return (first_serial_ + flights_.size()) & ~kExtraSerial; }
  void sent(Bytes frame, uint64_t connection, bool last, Nanos now);

  // Null if the frame is not one of the source's, has been here before or has already ended. Valid until
  // take().
  Flight* reached(Stage stage, Bytes frame, Nanos time);

  Flight* by_serial(uint32_t serial);

  // The packet with this serial counts as delivered once the sink has seen it `copies` times.
  void injected(const Injection& injection, uint32_t serial, int copies);
  void policy_sent() { ++news_.policy_sends; }

  // Hands over what has ended since the last call. With a `now` of kForever, that is everything.
  Truth take(Nanos now, const Inquest& inquest);

 private:
  struct Extra {
    Injection injection;
    uint32_t serial = 0;
    int copies = 0;
  };

  Flight* by_fingerprint(Stage stage, uint32_t print);
  void take_departed(Nanos overdue, const Inquest& inquest);
  void forget_told(Nanos overdue, const Inquest& inquest);

  static constexpr int8_t kTold = 127;  // The stage of a flight whose truth has been handed over.

  bool stamped_;
  Stage sink_;
  std::deque<Flight> flights_;  // By serial.
  uint32_t first_serial_ = 0;
  std::deque<Flight*> departed_;
  std::multimap<uint32_t, Flight*> fingerprints_;
  std::deque<Extra> extras_;
  uint64_t given_up_ = 0;  // Packets told as unseen, which may yet leave the tagger.
  Truth news_;
};

}  // namespace cw::lab
