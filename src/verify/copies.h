#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "verify/evidence.h"
#include "verify/ruling.h"

namespace cw::verify {

class Notebook;

// Identical packets that cannot be told apart: each entered the chain while one before it was still inside,
// or was missing and still awaited. What befalls one of them may have befallen any.
struct CopyGroup {
  struct Block {
    Home home;
    Nanos first_sent;
  };

  Nanos first_sent = 0;
  Nanos second_sent = kForever;
  Nanos until = kLongAgo;      // Its packets had all been seen for the last time by then.
  std::optional<Ref> awaited;  // The last missing one.
  Nanos longest = 0;           // That any one was inside.
  RunId last_run;
  uint64_t packets = 0;
  boost::container::small_vector<Block, 1> blocks;

  // When a copy first went missing at each hop, or was extra there.
  struct Mishap {
    uint8_t hop;
    bool missing;
    Nanos time;
  };
  boost::container::small_vector<Mishap, 1> mishaps;

  void note(Mishap mishap) {
    const auto same = [&](const Mishap& each) {
      return each.hop == mishap.hop && each.missing == mishap.missing;
    };
    if (std::ranges::none_of(mishaps, same)) mishaps.push_back(mishap);
  }

  bool resumed = false;  // It began before the replay, and is taken to be harmed.
  bool harmed = false;
  bool endless = false;  // It went on for too long to be counted.

  // Whether the blocks that it spans are of unknown contents.
  bool spoils() const { return harmed || endless; }

  // Lets a finding lie in any of its blocks of that flow, as far as the copies sent by that time.
  void widen(Ruling& ruling, uint64_t flow, Nanos sent_by) const {
    for (const Block& block : blocks) {
      if (block.home.flow == flow && block.first_sent <= sent_by) ruling.widen(block.home.number);
    }
  }
};

// Finds the groups that matter: those that span a cut between blocks, and those of missing packets. Any other
// copies share a block, so it makes no difference which is which.
class Copies {
 public:
  // A packet as it is dealt into its block.
  struct Sent {
    Digest digest;
    Home home;
    RunId run;
    Nanos time;
    Nanos last_seen;
  };

  // An extra copy that comes this soon after a group may be one of its own, pushed back by an earlier extra.
  static constexpr Nanos kTrailing = 100 * kMillisecond;

  Copies(Evidence& evidence, Notebook& notebook) : evidence_(evidence), notebook_(notebook) {}

  // Whether any packet sent from this time on can join a group, and whether one with this digest does.
  bool watching(Nanos time) const { return time <= watching_until_ || !resumed_.empty(); }
  bool joins(Digest digest, Nanos time) const;

  // Adds the packet to that group, or else to a new one.
  std::shared_ptr<CopyGroup> add(const Sent& sent);

  // The same for a packet that was delivered. It gets no group until a copy of it comes, and few have one.
  void add_delivered(const Sent& sent);

  void await(CopyGroup& group, Ref missing);

  // A replay learns the number of its first pool block only as that closes.
  void renumber(const Home& home);

  // The group that an extra packet with this digest, seen then, may be of.
  CopyGroup* group_at(Digest digest, Nanos arrived, Nanos seen);

  // No packet can join the group after this, nor be found to have harmed it.
  Nanos end_of(const CopyGroup& group) const { return open_until(group) + kTrailing; }

  // A replay may begin at this run. It needs the digests of the groups that span it.
  void note_cut(RunId run) { last_cut_ = run; }
  std::vector<Digest> spanning(RunId cut) const;
  void resume(std::span<const Digest> digests);

  void forget_before(Nanos time);
  void forget_cuts_before(RunId run);

 private:
  struct Span {
    RunId from;
    RunId to;
    Digest digest;
  };

  Nanos open_until(const CopyGroup& group) const;
  void give_group(Digest digest);
  void add_block(const std::shared_ptr<CopyGroup>& group, const Sent& sent);

  Evidence& evidence_;
  Notebook& notebook_;
  boost::unordered_flat_map<Digest, boost::container::small_vector<std::shared_ptr<CopyGroup>, 1>> groups_;
  Fifo<std::pair<Nanos, Digest>> reviews_;  // One for each group: when to see whether it can be forgotten.
  boost::unordered_flat_map<Digest, Sent>
      lone_;  // Each stands for a group of one, and its digest has no other.
  Nanos lone_until_ = kLongAgo;
  Nanos next_sweep_ = kLongAgo;
  Nanos watching_until_ = kLongAgo;
  boost::unordered_flat_set<Digest> resumed_;  // Until their next copies come.
  RunId last_cut_;
  Fifo<Span> spans_;
};

}  // namespace cw::verify
