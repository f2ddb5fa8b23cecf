#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "verify/copies.h"
#include "verify/recent_packets.h"

namespace cw::verify {

// Shows Copies the tagger's packets that it needs to see: those that are missing, and those that have a copy
// inside the chain with them.
//
// It is also the gate on vouching, which does not trust the hops' choices among copies. A block is suspect if
// it holds a copy that a missing packet may have been taken for, by look_back(). And its notes say when it
// held a repeated packet, so that the Judge can look for troubles that cancel.
class InFlight {
 public:
  InFlight(Evidence& evidence, Notebook& notebook, Copies& copies)
      : evidence_(evidence), notebook_(notebook), copies_(copies) {}

  // Whether the run can be added. If not, the tagger has been asked when it sent some copies.
  bool begin_run(const Segment& run, std::span<const Trace> traces);

  // Each packet of that run, in order.
  void add(Trace trace, const Home& home) {
    trace.digest = evidence_.names.of(trace.digest);
    Nanos last_seen = trace.last_seen(run_.last) + margin_;
    if (trace.delivered()) {
      last_delivered_ = last_seen;
    } else {
      // A witness may have listed the wrong copy as blocked, if both were in its function at once.
      last_seen = std::max({last_seen, last_delivered_, let_in_at(trace) + margin_});
    }
    trace.seen_stamp = Trace::stamp(last_seen);
    last_seen_ = std::max(last_seen_, last_seen);
    RecentPackets::Packet* before = recent_.find(trace.digest);
    RecentPackets::Packet& packet = recent_.add(trace, home, last_seen);
    if (before != nullptr || !trace.delivered() || last_seen > slow_after_ ||
        (watching_ && copies_.joins(trace.digest, run_.first))) [[unlikely]]
      group(packet, before);
  }
  void end_run() { copies_.note_inside(run_.first, last_seen_); }

  // A replay learns the number of its first pool block only as that closes.
  void renumber(const Home& home);

  void forget_before(Nanos time);  // No packet to come was sent before this.

  size_t bytes() const { return recent_.bytes(); }
  Nanos last_seen() const { return last_seen_; }  // Of any packet so far.

 private:
  bool follows_a_copy(Digest name, const Segment& run);
  Nanos last_seen_of(const RecentPackets::Packet& packet) const;
  Nanos let_in_at(const Trace& trace) const;
  Nanos sent_time(Digest digest);
  void group(RecentPackets::Packet& packet, RecentPackets::Packet* before);
  void join(RecentPackets::Packet& packet, RunId run, Nanos sent);
  bool is_recent(const RecentPackets::Packet* packet) const;
  void suspect_earlier_copies(RecentPackets::Packet& missed, const std::shared_ptr<CopyGroup>& group);

  Evidence& evidence_;
  Notebook& notebook_;
  Copies& copies_;
  RecentPackets recent_;
  Nanos last_seen_ = kLongAgo;
  Nanos last_delivered_ = kLongAgo;

  // About the run that is being added.
  Segment run_;
  Nanos margin_ =
      0;  // A hop may take a copy for one that came this much later, for all that its clock shows.
  Nanos slow_after_ = 0;  // A packet that left later than this may have taken an extra copy's arrival.
  Nanos looks_back_to_ = 0;
  bool watching_ = false;
  boost::unordered_flat_map<Digest, std::vector<Nanos>> sent_times_;  // Of copies, the next one last.
};

}  // namespace cw::verify
