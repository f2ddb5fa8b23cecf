#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "verify/copy_group.h"
#include "verify/evidence.h"

namespace cw::verify {

class Notebook;

// Keeps the groups of identical packets.
//
// A hop may take any copy for any other that is in the chain with it. So among copies only the counts are
// facts: a packet that is missing or extra stands for some member of its group, at some time in the group's
// Window, and proves nothing until that has closed. A digest may be that of any point: see CopyNames.
class Copies {
 public:
  // A packet as it is dealt into its block.
  struct Sent {
    Digest digest;  // Its name.
    Tag tag;
    Home home;
    RunId run;
    Nanos time;
    Nanos last_seen;
    Nanos blur;  // By how much a hop may mistake a packet's time.
  };

  // When the event behind a difference may have happened, and when its other half has shown if it has one.
  struct Window {
    CopyGroup* group = nullptr;  // Null for a packet that has no copies.
    Nanos since = kForever;
    Nanos until = kLongAgo;
    Nanos closes = kLongAgo;
    Nanos last_trouble = kLongAgo;  // These two are the greatest of its groups'.
    uint64_t at_once = 0;
  };

  // An extra copy that comes this soon after a group may be one of its own, pushed back by an earlier extra.
  static constexpr Nanos kTrailing = 100 * kMillisecond;

  // Copies this close together may be one group to a replay, which knows the clocks less well.
  static constexpr Nanos kStreakGap = 2 * kClockError;

  Copies(Evidence& evidence, Notebook& notebook) : evidence_(evidence), notebook_(notebook) {}

  // Whether any packet sent from this time on can join a group, and whether one with this digest does.
  bool watching(Nanos time) const { return time <= watching_until_ || !resumed_.empty(); }
  bool joins(Digest digest, Nanos time) const;

  // Adds the packet to that group, or else to a new one.
  std::shared_ptr<CopyGroup> add(const Sent& sent);
  void await(CopyGroup& group, Ref missing);
  void extend(CopyGroup& group, Nanos until);

  // That block holds an earlier copy, which is of no group with these but may be the one that was harmed.
  void add_suspect(const std::shared_ptr<CopyGroup>& group, CopyGroup::Block block);

  // A missing packet has been paired, and so was inside for longer than its trace showed. Its block, and
  // those of its group, are suspects of every group that began meanwhile.
  void note_found(const Missing& missing);

  // Every extra packet, in the order of time. The tagger's traces do not show how it went on, so it is kept
  // apart. It is not `another` if it is taken for an earlier extra one that went missing.
  void add_extra(uint8_t hop, const Extra& extra, bool another);

  // Some packet that was sent at `sent` or later was inside until `last_seen`, so it may yet get a copy.
  void note_inside(Nanos sent, Nanos last_seen);
  Nanos inside_until(Nanos time) const { return slow_.end_of_those_begun_by(time); }

  void renumber(const Home& home);

  // The group that an extra packet with this digest, seen then, may be of.
  CopyGroup* group_at(Digest digest, Nanos arrived, Nanos seen);

  // No block that may hold this packet, or the copy that it stands for, is to be vouched for.
  void harm(const Missing& missing);

  // A packet that was counted as blocked has since gone astray. No block can wait for that, but one that
  // still has no verdict is not to be vouched for. If it is only missing `below`, it may yet arrive there.
  void doubt_blocked(const Missing& blocked, std::optional<Ref> below = std::nullopt);

  // The same for one that its function let go after all, as `extra`.
  void doubt_let_go(const Missing& blocked, const Extra& extra);

  // No packet can join the group after this, nor be found to have harmed it.
  Nanos end_of(const CopyGroup& group) const {
    return std::max(open_until(group), group.found_until) + kTrailing;
  }

  // Windows go by the copies sent up to this time, however many more have been read.
  void set_now(Nanos now) { now_ = now; }

  // These are final once every packet sent before `closes` has been dealt.
  Window window(const Missing& missing) const;
  Window window(uint8_t hop, const Extra& extra) const;

  // When the windows of that connection close, which an extra packet may be an altered copy of.
  Nanos closes_for_connection(Tag tag, const Extra& extra) const;

  // A replay may begin at this run. It needs the digests of the streaks that span it, and when they end.
  struct Spanning {
    std::vector<Digest> digests;
    size_t in_step = 0;  // Nothing has befallen so many, the last ones.
    Nanos until = kLongAgo;
  };
  void note_cut(RunId run) { last_cut_ = run; }
  void note_repeat(Digest digest, RunId earlier, RunId run, Nanos last_seen);
  Spanning spanning(RunId cut,
                    Nanos old_until) const;  // A replay tells no extra packet from before that time.
  void resume(const Spanning& spanning);
  bool spanned_the_cut(Digest digest) const { return in_step_.contains(name(digest)); }

  void forget_before(Nanos time);
  void forget_cuts_before(RunId run);

  size_t bytes() const { return (sent_.reviews.size() + extra_.reviews.size()) * sizeof(CopyGroup); }

 private:
  using Groups = boost::container::small_vector<std::shared_ptr<CopyGroup>, 1>;  // Oldest first.

  struct Table {
    boost::unordered_flat_map<Digest, Groups> groups;
    Fifo<std::pair<Nanos, Digest>> reviews;  // One for each group: when to see whether it can be forgotten.
  };

  struct Span {
    RunId from;
    RunId to;
    Digest digest;
  };

  struct Streak {
    RunId last_span;
    Nanos until = kLongAgo;
    Nanos troubled_at = kForever;  // Of its groups that have been forgotten.
  };

  struct Found {
    Nanos until = kLongAgo;
    std::vector<CopyGroup::Block> blocks;
  };

  void keep_open_for(CopyGroup& group, Ref missing) const;
  Digest name(Digest digest) const { return evidence_.names.of(digest); }
  Nanos open_until(const CopyGroup& group) const;
  Nanos closes(const CopyGroup& group) const;
  Window window(Digest digest, size_t point, Nanos from, Nanos to, bool was_extra) const;
  void count(CopyGroup& group, Nanos entered, Nanos last_seen);
  void note_connection(const CopyGroup& group);
  void add_block(const std::shared_ptr<CopyGroup>& group, CopyGroup::Block block);
  void forget_before(Table& table, Nanos time);

  Evidence& evidence_;
  Notebook& notebook_;
  Table sent_;
  Table extra_;
  boost::unordered_flat_map<Tag, Stalls> windows_by_tag_;
  boost::unordered_flat_map<Digest, Found> found_;  // For the groups that have yet to begin.
  Stalls slow_;
  Nanos now_ = kLongAgo;
  Nanos next_sweep_ = kLongAgo;
  Nanos watching_until_ = kLongAgo;
  boost::unordered_flat_set<Digest> resumed_;        // Until their next copies come.
  boost::unordered_flat_map<Digest, bool> in_step_;  // For each that was resumed. See CopyGroup.
  RunId last_cut_;
  Fifo<Span> spans_;
  boost::unordered_flat_map<Digest, Streak> streaks_;  // Of those in `spans_`.
};

}  // namespace cw::verify
