#pragma once

#include "chain.pb.h"
#include "verify/in_flight.h"
#include "verify/judge.h"
#include "verify/mac_reader.h"
#include "verify/tag_map.h"
#include "verify/tally.h"

namespace cw::verify {

// A place in the tagger's log at which a replay can begin: after a round, or at the log's start.
struct Cut {
  RunId run;
  Nanos reach = kLongAgo;       // Every packet before it had been seen for the last time by then.
  Nanos next_first = kForever;  // No packet after it was sent before this.
};

// Deals the packets that the tagger sent into blocks, as its manifest says, and has their timing read.
// Closed rounds go to the judge.
class Assembler {
 public:
  struct Parts {
    TraceStream& sent;
    Evidence& evidence;
    Notebook& notebook;
    Copies& copies;
    Tally& tally;
    Judge& judge;
    SumCheck& sums;
  };

  Assembler(const pb::Chain& chain, const Parts& parts, Nanos wall_offset, FoldBoard* folds);

  // The manifest, in order. A log is read from `since` on the timeline, after so many of its blocks.
  void start(LogId log, RunId first, Nanos since, uint64_t blocks);
  void add(RunId id, tap::Run& run, Nanos offset, Nanos error);  // Takes the lists of its manifest.

  // `through` is how far the manifest is complete, on the timeline.
  void advance(Nanos through);

  Progress progress() const { return {read_, wall_offset_, wall_error_, listed_, waiting_, dealt()}; }

  // On the timeline: every packet sent before this has been dealt, and every round that ended before it
  // closed.
  Nanos dealt() const;

  // As Round::find(), among the blocks that the judge does not have yet.
  std::optional<Home> find(std::optional<Tag> tag, Passing packet);

  void set_wall_offset(Nanos offset, Nanos error) {
    wall_offset_ = offset;
    wall_error_ = error;
  }

  // On the timeline: until then a block may be open that began in a part of the log that was not read.
  Nanos unknown_until() const { return unknown_until_; }

  bool idle() const { return manifests_.empty() && !pool_ && own_.empty() && !closing_; }
  size_t recent_bytes() const { return in_flight_.bytes(); }
  size_t open_blocks() const {
    return own_.size() + (pool_ ? 1 : 0) + (closing_ ? closing_->round.blocks.size() : 0);
  }

  // Times on the timeline that no open block's first packet precedes, and no open block's last.
  Nanos oldest_start() const;
  Nanos oldest_last() const;

  Fifo<Cut>& cuts() { return cuts_; }  // Oldest first. The reader drops those that it is done with.

  MacReader& macs() { return macs_; }

  void prefetch() const {
    manifests_.prefetch(2);
    macs_.prefetch();
  }

 private:
  struct Entry {
    RunId id;
    uint32_t count = 0;
    Nanos first = 0;
    Nanos last = 0;
    Nanos offset = 0;
    Nanos error = 0;
    LogId new_log = 0;  // If set, this is no run but the start of a log, after `blocks_before`.
    uint64_t blocks_before = 0;
    tap::Manifest manifest;

    Nanos earliest(Nanos time) const { return time + offset - error; }
  };

  // What nearly every packet touches comes first.
  struct Open {
    uint64_t sum = 0;
    Nanos last_seen = 0;
    Nanos leaving_from = kForever;
    Nanos left_at = kLongAgo;  // Its last packet that did, on the exit's clock.
    uint32_t packets = 0;
    bool flooded = false;
    bool guessed = false;
    DarkEnds dark;
    Home home;
    Nanos start = kForever;
    Nanos began = kForever;  // The same on the tagger's clock.
    std::unique_ptr<Connection> connection;
  };

  // The parts so far of a round that the tagger has not finished closing.
  struct Closing {
    Round round;
    Nanos oldest_last = kForever;
  };

  // The last packet that was delivered.
  struct Delivery {
    Nanos run_last;  // On the tagger's clock.
    Nanos exit_time;
    Nanos seen;
  };

  bool step();
  void begin_log(const Entry& entry);
  void open(const Entry& entry);
  void deal(const Entry& entry, std::span<const Trace> traces);
  void note_missing(Ref ref, Nanos sent, Open& block);
  void note_flood(uint8_t hop, Nanos time, Open& block);
  void spread_flood(const Segment& run, std::span<const Trace> traces);
  void close_part(const Entry& entry);
  void end_round(const Entry& entry);
  ClosedBlock close(Open&& block, const tap::Closed& closed, Nanos leaving_until);
  void add_cut(RunId run);
  Open& block_of(Tag tag);
  void survey();

  MacReader macs_;
  Parts parts_;
  InFlight in_flight_;
  Nanos wall_offset_;  // From the timeline.
  Nanos wall_error_ = 0;
  Nanos unknown_until_ = kLongAgo;

  Fifo<Entry> manifests_;
  LogId log_ = 0;
  Nanos offset_ = 0;
  Nanos read_ = kLongAgo;
  Nanos listed_ = kLongAgo;
  uint64_t waiting_ = 0;  // Packets in `manifests_`.
  std::optional<Open> pool_;
  uint64_t next_pool_block_ = Home::kUnnumbered;
  Nanos read_from_ = kLongAgo;  // On the tagger's clock: this log's first packet that was read.
  TagMap<Open> own_;
  std::optional<Closing> closing_;
  std::optional<Delivery> delivery_;
  Fifo<Cut> cuts_;
  std::vector<Ref> last_shed_;  // Of each hop, the last shed record, while its packets are awaited.

  // No later than the truth for `own_`, and exact just after a survey.
  Nanos own_start_ = kForever;
  Nanos own_began_ = kForever;
  Nanos own_last_ = kForever;
};

}  // namespace cw::verify
