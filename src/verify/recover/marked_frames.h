#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <memory>

#include "chain.pb.h"
#include "decide/excuse.h"
#include "tap/marked.h"
#include "verify/recover/answers.h"
#include "verify/spells.h"

namespace cw::recover {

// Says what the taps' marks excuse, to a core and to a count alike. README.md in this folder has the rules.
// Times are on the timeline, and a cause is a recover::Cause that names the frame's sender or its tap.
class MarkedFrames {
 public:
  // How an honest hop may lose a frame.
  enum class Loss : uint8_t {
    kUnexcused,
    kOfGroup,        // A router keeps it, and so may a link.
    kMisaddressed,   // A link may.
    kUnforwardable,  // Any hop may.
    kTalk,
  };
  static Loss loss_of(tap::Marked::Kind kind);

  // Past about `most_bytes` it notes no more frames, and so tells fewer of them.
  explicit MarkedFrames(const pb::Chain& chain, size_t most_bytes = SIZE_MAX);

  // No extra packet from before this will be asked about.
  void begin(Nanos time) { asked_from_ = time; }
  // A replay does not read a tagger's runs from before this.
  void add_unread(Nanos until) { unread_until_ = std::max(unread_until_, until); }

  // A source's frames come in their order. Returns false if there is no room for it.
  bool add(decide::Source source, const tap::Marked& frame, Bounds time);

  // So many packets may have left a stage unlogged then, or may be missing with no proof.
  void add_unlogged(Bounds time, uint64_t packets) { unlogged_.add(time, packets); }
  void add_hidden(Bounds time, uint64_t packets) { answers_.add_trouble(time, packets); }
  void add_blind(Bounds time) { answers_.add_blind(time); }
  void add_stall(Bounds time) {
    add_unlogged(time, Troubles::kAny);
    add_hidden(time, Troubles::kAny);
  }

  // These six are as in decide::Excuses.
  decide::Excuse for_extra(int hop, const decide::Seen& exit, uint64_t digest, Nanos now);
  decide::Excuse for_missing(int hop, const decide::Seen& entry, uint64_t digest, Nanos now);
  void note_hidden(int hop, const decide::Seen& entry, uint64_t digest);
  void note_copy(int hop, const decide::Seen& entry);
  bool would_excuse(int hop, decide::Source entry, uint64_t digest) const;
  void lose_unnamed(int hop, const decide::Seen& entries, uint32_t packets);
  // Whether the packet bears a mark there that has a rule of its own for copies.
  bool allows_copies(decide::Source exit, uint64_t digest, Nanos now);
  // for_missing() in two steps, for a count, which has no names of what is missing.
  decide::Excuse for_loss(int hop, decide::Source entry, Loss loss) const;
  bool may_be_answered(Loss loss) const;
  Answers& answers() { return answers_; }
  const Answers& answers() const { return answers_; }

  // Call it as the present moves on. It gives an injection for each answer that no loss has explained.
  std::vector<decide::Finding> advance(Nanos now);

  uint32_t take_link_talk() { return std::exchange(link_talk_, 0); }  // What was free.

  bool empty() const { return packets_.empty() && queued_ == 0 && unlisted_ == 0 && to_exit_.empty(); }
  size_t bytes() const {
    return packets_.size() * kBytesAPacket + queued_ * sizeof(Queued) + answers_.bytes();
  }

 private:
  static constexpr size_t kBytesAPacket = 400;
  // A hop has proven a packet missing by then.
  static constexpr Nanos kMemory = 2 * decide::kStallLimit;

  // The frames of one packet that passed one point alike.
  struct Passes {
    bool is_departure() const { return source.point % 2 == 0; }

    decide::Source source;
    tap::Marked::Kind kind{};
    uint16_t point = 0;
    uint32_t frames = 0;
    std::array<uint64_t, 2> about{};  // By each key.

    // Of arrivals: how many a flood explains, and what is left for those that turn out to be extra.
    uint32_t explained = 0;
    uint32_t unexcused = 0;
    uint32_t labelled = 0;
    uint32_t doubted = 0;
  };

  // All marks of one digest. Identical packets share their excuses.
  struct Packet {
    boost::container::small_vector<Passes, 4> passes;
    Nanos sent = kLongAgo;  // Its last departure.
    Nanos seen = kLongAgo;
    uint32_t unlogged = 0;  // Departures that a tap's trouble stands for.
  };

  struct Queued {
    tap::Marked frame;
    Bounds time;
  };

  // One source's frames that the present has yet to reach. The first few have been counted.
  struct Queue {
    std::deque<Queued> frames;
    size_t counted = 0;
  };

  struct Link {
    bool is_routed = false;
    bool leads_to_router = false;
    int stage = 0;
  };

  void catch_up(Nanos now);
  const Passes* passes_at(decide::Source source, uint64_t digest) const;
  Packet& packet_of(uint64_t name, uint64_t former, Nanos time);
  static Passes& passes_of(Packet& packet, decide::Source source, const tap::Marked& frame);
  void count(decide::Source source, const Queued& queued);
  void weigh_arrival(decide::Source source, const Queued& queued);
  static bool has_origin(const Packet& packet);
  static decide::Source sender_of(const Packet& packet);
  static decide::Excuse for_copy(Packet& packet, const decide::Seen& exit);
  static decide::Excuse for_switchs(Packet& packet, const decide::Seen& exit);
  decide::Excuse for_unmarked(Packet& packet, int hop, const decide::Seen& exit);
  decide::Excuse for_unknown(const decide::Seen& exit);
  decide::Excuse await(const Answers::Answer& answer);

  size_t most_bytes_;
  bool is_wanted_;
  bool is_one_way_;       // The chain cannot be watching what comes the other way.
  bool leaves_some_out_;  // That, or it has selectors.
  std::vector<Link> links_;

  std::map<decide::Source, Queue> queues_;
  size_t queued_ = 0;
  Nanos now_ = kLongAgo;
  Nanos asked_from_ = kLongAgo;
  boost::unordered_flat_map<uint64_t, std::shared_ptr<Packet>> packets_;  // By each of its names.
  std::deque<std::pair<Nanos, uint64_t>> expiry_;                         // Roughly in order.
  uint64_t unlisted_ = 0;  // Frames that were sent elsewhere while there was no room, until then.
  Nanos unlisted_until_ = kLongAgo;
  verify::Spells to_exit_;  // When senders addressed frames past their next stage to the exit.
  Nanos unread_until_ = kLongAgo;
  Troubles unlogged_;
  Answers answers_;
  uint32_t link_talk_ = 0;
};

}  // namespace cw::recover
