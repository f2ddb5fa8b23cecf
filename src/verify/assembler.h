#pragma once

#include "chain.pb.h"
#include "timing/path_meter.h"
#include "verify/judge.h"
#include "verify/tag_map.h"

namespace cw::verify {

// Deals the packets that the tagger sent into blocks, as its manifest says, and offers each to the lane
// that it served. Closed rounds and strays go to the judge.
class Assembler {
 public:
  Assembler(const pb::Chain& chain, TraceStream& sent, Stories& stories, Judge& judge, SumCheck& sums,
            Nanos wall_offset);

  // The manifest, in order. A log begins at `since` on the timeline.
  void start(LogId log, RunId first, Nanos since);
  void add(RunId id, tap::Run& run, Nanos offset);  // Takes the lists of its manifest.

  // `through` is how far the manifest is complete, on the timeline.
  void advance(Nanos through);

  Progress progress() const {
    return {read_, std::min(sent_.unread_from(), oldest_last()), wall_offset_, listed_, waiting_};
  }

  void set_wall_offset(Nanos offset) { wall_offset_ = offset; }

  bool idle() const { return manifests_.empty() && !any_open() && loose_.empty(); }
  size_t open_blocks() const {
    return own_.size() + (pool_ ? 1 : 0) + (closing_ ? closing_->round.blocks.size() : 0);
  }

  // Where the oldest open block began, or else the next packet.
  Place oldest_start() const;

  // No open block's last packet precedes this time on the timeline.
  Nanos oldest_last() const;

  std::optional<uint32_t> take_noise_report() { return path_.take_report(); }

  void prefetch() const {
    manifests_.prefetch(2);
    prefetch_object(shared_carry_.get());
  }

 private:
  struct Entry {
    RunId id;
    uint32_t count = 0;
    Nanos first = 0;
    Nanos last = 0;
    Nanos offset = 0;
    LogId new_log = 0;  // If set, this is no run but the start of a log.
    tap::Manifest manifest;
  };

  // What nearly every packet touches comes first.
  struct Open {
    uint64_t sum = 0;
    Nanos last_seen = 0;
    uint32_t packets = 0;
    bool own_lane = false;
    uint32_t policy_drops = 0;
    uint32_t policy_sends = 0;
    std::shared_ptr<Carry> carry;
    uint64_t flow = 0;
    uint64_t number = 0;
    Place start;
    std::unique_ptr<Connection> connection;
    std::unique_ptr<Notes> notes;
  };

  // The parts so far of a round that the tagger has not finished closing.
  struct Closing {
    Case round;
    timing::RoundMac mac;
    Nanos oldest_last = kForever;
  };

  // Ghosts between two runs.
  struct Loose {
    Segment segment;
    uint64_t start = 0;
    std::vector<Trace> ghosts;
  };

  bool step();
  void begin_log(const Entry& entry);
  void open(const Entry& entry);
  void deal(const Entry& entry);
  void note(const Trace& trace, Open& block);
  void close_part(const Entry& entry);
  void end_round(const Entry& entry);
  ClosedBlock close(Open&& block, const tap::Closed& closed) const;

  Open* block_for(const Trace& ghost);
  void deal_loose();
  void deal_ghosts(const Segment& segment, uint64_t start, std::span<const Trace> ghosts);
  bool any_open() const { return pool_ || !own_.empty() || closing_; }
  uint64_t next_undealt() const { return loose_.empty() ? sent_.head() : loose_.front().start; }
  void survey();

  timing::Keys keys_;
  uint32_t mac_bits_;
  TraceStream& sent_;
  Stories& stories_;
  Judge& judge_;
  SumCheck& sums_;
  Nanos wall_offset_;  // From the timeline.

  Fifo<Entry> manifests_;
  LogId log_ = 0;
  RunId last_run_;
  Nanos offset_ = 0;
  Nanos read_ = kLongAgo;
  Nanos listed_ = kLongAgo;
  uint64_t waiting_ = 0;  // Packets in `manifests_`.
  std::optional<Open> pool_;
  TagMap<Open> own_;
  std::optional<Closing> closing_;
  std::shared_ptr<Carry> shared_carry_;
  std::vector<Loose> loose_;
  Tag last_tag_ = 0;  // Of the last packet dealt.
  timing::PathMeter path_;

  // No later than the truth for `own_`, and exact just after a survey.
  std::optional<Place> own_start_;
  Nanos own_last_ = kForever;
};

}  // namespace cw::verify
