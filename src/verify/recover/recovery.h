#pragma once

#include <memory>

#include "chain.pb.h"
#include "tap/pull.h"
#include "verify/fifo.h"
#include "verify/recover/place.h"
#include "verify/recover/trace.h"

namespace cw::decide {
class Core;
}

namespace cw::recover {

// One run of the tagger's log, or the start of a log.
struct SentRun {
  static constexpr int64_t kNoPlace = -1;

  enum class Certainty : uint8_t {
    kProven,     // By the tagger's sum, or in full.
    kUnchecked,  // Files only: the tagger has no sums, and these packets fit its count and marker.
    kGuessed,    // The traces are the likeliest, and may be too few. The core has a gap for the run.
  };

  // If set, this is no run: the log is read from `run` on, after so many blocks, and since `first` on the timeline.
  LogId new_log = 0;
  uint64_t blocks_before = 0;

  uint32_t life = 0;  // Counts the starts before this one.
  uint64_t run = 0;
  uint32_t count = 0;
  Nanos first = 0;  // On the tagger's clock, which `offset` places on the timeline to within `error`.
  Nanos last = 0;
  Nanos offset = 0;
  Nanos error = 0;
  tap::Manifest manifest;
  std::vector<Trace> traces;
  Certainty certainty = Certainty::kProven;

  // Its packets are the core's `count` sightings of point 0 from here on, in any order. kNoPlace only in a replay
  // that could not read the tagger from its cursor, for runs that the saved core has had.
  int64_t place = kNoPlace;
};

// A time for which part of a log was never read. Only that log may have shown an injection.
struct LostLog {
  size_t point = 0;
  Nanos from = 0;  // On the timeline.
  Nanos to = 0;
};

// What decide::Gap::cause holds.
struct Cause {
  uint8_t point = 0;
  Reason reason = Reason::kNone;

  uint16_t packed() const { return point << 8 | static_cast<uint8_t>(reason); }
  static Cause unpack(uint16_t cause) { return {static_cast<uint8_t>(cause >> 8), static_cast<Reason>(cause & 0xff)}; }
};

// Turns a chain's logs into sightings and gaps for the deciding core, and into traces for the MACs. It judges
// nothing, does no I/O and reads no clock.
//
// Points, offsets and errors are as in verify::ChainVerifier.
class Recovery {
 public:
  struct Options {
    bool live = true;  // Or else the logs are made from capture files.

    // The chain has had verdicts, so unless a saved core goes on, what it knew is lost.
    bool had_owner = false;
    Reason lost_because = Reason::kTapBlind;  // For the gaps of that loss.

    Nanos doubt_until = kLongAgo;  // Before this the timeline is not to be trusted.
    Place saved;
  };

  struct Question {
    size_t point = 0;
    tap::Question question;  // All but the key.
  };

  // When the core begins, on the timeline.
  struct Start {
    Nanos time = 0;
    bool resumes = false;  // It is the saved core's present. Otherwise a new core is needed.
  };

  Recovery(const pb::Chain& chain, Options options);
  ~Recovery();

  void start(size_t point, const tap::LogStart& start, Nanos offset);
  void add(size_t point, tap::Run&& run, Nanos offset, Nanos error);
  void add(size_t point, const tap::Lapse& lapse, Nanos offset, Nanos error);  // It ignores other chains'.
  void progress(size_t point, Nanos through, Nanos error);
  void expect_old_packets(Nanos until);

  std::vector<Question> take_questions();
  void answer(size_t point, tap::Evidence evidence);  // Not for questions about shares.

  // Call it until it gives a time, which takes a start from every point, and only then advance(). If the saved core
  // then fails to load, call it once more with `core_lost`.
  std::optional<Start> begin(bool core_lost = false);

  // Gives the core what can be recovered, some thousands of packets at most. Returns whether there is more.
  bool advance(decide::Core& core);

  Nanos through() const;  // The core has had all sightings and gaps that begin by then.

  // The tagger's log in order. A run is here no later than the core has it. The caller pops.
  verify::Fifo<SentRun>& sent();

  // Fills in exit times. Returns false while some may still come, unless it is told to do without them.
  bool settle(SentRun& run, bool at_once);

  // No run that is yet to be put in sent() has a packet from before this, on the timeline.
  Nanos sent_through() const;

  // Knows those of all packets that went missing on a hop or were extra, by the time that through() has passed
  // them by the hop's limit, unless the tap no longer had them.
  std::optional<Connection> connection(Tag tag) const;

  std::vector<LostLog> take_lost_logs();  // Runs that could not be recovered. Starts show the other losses.

  // For a core that is saved at `now`, and a replay that reads the tagger from that run of that life, which was
  // sent no earlier than `sent`. Neither may ever fall.
  Place place(Nanos now, uint32_t life, uint64_t run, Nanos sent);

  uint64_t oldest_needed(size_t point) const;  // The oldest run that a question may still name.
  bool idle() const;                           // Only new runs and lapses can give the core anything.
  size_t backlog() const;                      // Packets that have been read, and are not in sent().
  size_t bytes_held() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace cw::recover
