#pragma once

#include <list>

#include "gateway/tenant/stream.h"
#include "gateway/tenant/verdict_read.h"
#include "ledger/poll.h"

namespace cw::node::tenant {

// A stream of the verdicts of one or more chains.
class VerdictStream final : public Stream {
 public:
  struct Place {
    ChainRef chain;
    uint64_t next = 0;  // All before this has been written, or does not match.
    Nanos complete_at = kLongAgo;
    bool silent = false;     // Its group did not answer the last poll.
    bool reading = false;    // For itself, or waiting to.
    bool caught_up = false;  // It has been at the end of the list.
    bool expired = false;    // Both since the last status.
    bool lost = false;
    bool cut_short = false;  // As in VerdictRange. It is told of once.
    std::vector<std::pair<uint64_t, Nanos>>
        ahead;  // Ends that polls have found beyond `next`, with their times.

    // The chain's list was complete up to `moment` when it ended at `end`.
    void note_end(uint64_t end, Nanos moment);
    void advance_to(uint64_t sequence);
    void note_cut_short();
    void note_gaps(const VerdictRange& range);
  };

  using Stream::Stream;

  size_t chains() const override { return places.size(); }

  const pb::VerdictFilter& filter_at(const Place& place) const {
    return place.caught_up ? news_filter : filter;
  }

  // Both are fixed before the stream is admitted.
  pb::VerdictFilter filter;
  std::vector<Place> places;

  pb::VerdictFilter news_filter;
  std::list<Place*> lagging;  // Those that wait to read for themselves.
  size_t reads = 0;           // Under way.

 private:
  Nanos complete_at() const override;
  Nanos least_current(Nanos now) const override;
  std::string status(Nanos now) override;
};

// Feeds verdict streams. One poll of each group serves all the streams that keep up with it. A stream that is
// further back, or follows a chain with too much news for the poll, reads for itself within its tenant's
// share.
class Followers {
 public:
  explicit Followers(LedgerAccess& ledger) : ledger_(ledger) {}

  // Begins the stream, and lets it go once it has closed. A chain that has no group yet is behind until it
  // has.
  void add(const std::shared_ptr<VerdictStream>& stream);

 private:
  struct Follower {
    std::shared_ptr<VerdictStream> stream;
    VerdictStream::Place* place = nullptr;
  };
  struct Feed {
    ledger::Watch watch;
    uint64_t session = 0;  // In which the leader watches it.
    std::vector<Follower> followers;
    uint64_t list_end = 0;  // A retired chain's, as known before this poll, if that is a confirmed one.
  };
  struct Group {
    std::map<ChainId, Feed> feeds;  // One is erased only between rounds.
    uint64_t rounds = 0;
    Nanos round_began = 0;
    bool confirming = false;       // In the present round.
    uint64_t session = 0;          // 0 until the next poll opens one.
    Nanos previous = 0;            // When the leader gave its last answer, on its own clock.
    bool is_prompt = false;        // The last poll was answered too soon for an election to fit in.
    std::vector<ChainId> dropped;  // Since the last poll.
    std::optional<Nanos> watched_since;
  };
  struct Part {
    pb::PollQuery query;
    std::vector<std::pair<ChainId, Feed*>> feeds;
  };

  void join_groups(const std::shared_ptr<VerdictStream>& stream, std::vector<VerdictStream::Place*> places);
  void begin_round(uint32_t group);
  static void drop_closed(Group& group);
  void poll(uint32_t group, ChainId from);
  Part next_part(Group& group, ChainId from);
  static bool keeps_watch(Group& group, const pb::ClockWatch& reading);
  static void note_silence(const Part& part, bool silent);
  void deliver(uint32_t group, const Part& part, const pb::PollAnswer& answer, Nanos asked_at);
  void catch_up(const Follower& follower);
  void read_lagging(const std::shared_ptr<VerdictStream>& stream);

  LedgerAccess& ledger_;
  std::map<uint32_t, Group> groups_;  // Each is being polled.
};

}  // namespace cw::node::tenant
