#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <map>

#include "base/wire.h"
#include "decide/limits.h"
#include "decide/output.h"
#include "verify/recover/troubles.h"

namespace cw::recover {

// Frames that a link has made in the place of a packet: an answer to it, or the same packet with a field
// changed. Each is excused by one packet that a link has really lost, and waits until that could be proven.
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
    bool is_change = false;
    // The lost packet's connection, or for a change its digest without that field, by each key.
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

  // A link has lost a packet of that connection, whose digest without any such field is `blanked`, by each
  // key. Returns whether it came out changed.
  bool lose(const decide::Seen& entry, std::array<uint64_t, 2> blanked);
  // The same for packets whose names are not known, once all answers to them have been added. Returns how
  // many.
  int64_t lose_any(Bounds entered, int64_t packets);

  // A tap may have missed so many packets, which a link may then have lost.
  void add_trouble(Bounds time, uint64_t packets) { troubles_.add(time, packets); }

  // Those that have waited in vain.
  std::vector<Answer> take_unanswered(Nanos now);

  Saved save(Nanos now) const;
  void resume(const Saved& saved, Nanos now);

  Nanos waiting_since() const { return waiting_.empty() ? kForever : waiting_.front().seen.lo; }
  size_t bytes() const { return waiting_.size() * kBytesAnAnswer + losses_.size() * kBytesALoss; }

 private:
  static constexpr size_t kBytesAnAnswer = 200;
  static constexpr size_t kBytesALoss = 48;

  struct Waiting;
  using Key = std::tuple<bool, uint64_t, Nanos>;  // Whether it is a change, what it is about, and its `hi`.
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
  void wait(const Answer& answer);
  bool settle(uint64_t about, bool is_change, Bounds entered);
  void erase(std::list<Waiting>::iterator answer);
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
};

}  // namespace cw::recover
