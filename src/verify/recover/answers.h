#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <map>

#include "base/wire.h"
#include "decide/limits.h"
#include "decide/output.h"
#include "verify/recover/blind_passes.h"
#include "verify/recover/troubles.h"

namespace cw::recover {

// Frames with which a link has answered a packet. Each is excused by one packet that a link has really lost,
// and waits until that could be proven.
class Answers {
 public:
  // A router gives up on a neighbour after 3 s, and answers then.
  static constexpr Nanos kLatest = decide::kStallLimit + 300 * kMillisecond;
  // By then every packet that entered before it has come out, or is proven missing, also in a count.
  static constexpr Nanos kWait = 4500 * kMillisecond;
  static constexpr Nanos kLongestStall = 250 * kMillisecond;  // Of a tap, which these allow for.

  struct Answer {
    int hop = 0;
    decide::Seen seen;
    // The lost packet's connection, by each key.
    std::array<uint64_t, 2> about{};

    bool operator==(const Answer&) const = default;
  };

  // What the chain's next owner needs. Times count from the core's present.
  struct Saved {
    static constexpr size_t kMost = 256;  // The others stay doubted.

    void write(Writer& out) const;
    static Saved read(Reader& in);

    std::vector<Answer> waiting;
    // At most so many lost packets may yet be answered, of any connections. The last entered then.
    uint32_t losses = 0;
    Nanos last_loss = 0;

    bool operator==(const Saved&) const = default;
  };

  // Those that come while `most` wait are never told.
  explicit Answers(size_t most) : most_(most) {}

  void add(const Answer& answer);

  // That entry is missing on a hop, or with `is_hidden` was given up since it may have left unlogged.
  void lose(int hop, const decide::Seen& entry, uint64_t digest, bool is_hidden);
  // That packet is extra on a link.
  void turn_up(int link, const decide::Seen& exit, uint64_t digest);
  // A link has lost packets whose names are not known, and all answers to them have been added.
  void lose_any(Bounds entered, int64_t packets);

  // A tap may have missed so many packets, which a link may then have lost.
  void add_trouble(Bounds time, uint64_t packets) { troubles_.add(time, packets); }
  // A tap may have missed any number, each of which an earlier tap has logged.
  void add_blind(Bounds time) { blind_.add_gap(time); }

  // Those that have waited in vain.
  std::vector<Answer> take_unanswered(Nanos now);

  Saved save(Nanos now) const;
  void resume(const Saved& saved, Nanos now);

  Nanos waiting_since() const { return waiting_.empty() ? kForever : waiting_.front().seen.lo; }
  size_t bytes() const {
    return waiting_.size() * kBytesAnAnswer + losses_.size() * kBytesALoss + blind_.bytes();
  }

 private:
  static constexpr size_t kBytesAnAnswer = 200;
  static constexpr size_t kBytesALoss = 48;

  struct Waiting;
  using Key = std::pair<uint64_t, Nanos>;  // What it is about, and its `hi`.
  using Index = std::multimap<Key, std::list<Waiting>::iterator>;
  struct Waiting : Answer {
    std::array<Index::iterator, 2> indexed;
  };

  // Of one connection, and not yet answered.
  struct Losses {
    Nanos last = kLongAgo;
    uint32_t packets = 0;
  };

  static bool fits(const Answer& answer, Bounds entered);
  bool needs_no_loss(const Answer& answer) const;
  void wait(const Answer& answer);
  bool settle(uint64_t about, Bounds entered);
  void erase(std::list<Waiting>::iterator answer);
  void stop_following_if_full();
  void note_loss(uint64_t connection, Nanos entered);
  bool take_loss(uint64_t connection, Nanos answered);

  size_t most_;
  std::list<Waiting> waiting_;  // As they came.
  Index index_;
  boost::unordered_flat_map<uint64_t, Losses> losses_;
  Losses inherited_;  // From the last owner.
  uint32_t inherited_taken_ = 0;
  Nanos swept_at_ = kLongAgo;
  Troubles troubles_;
  BlindPasses blind_;
};

}  // namespace cw::recover
