#pragma once

#include <deque>
#include <functional>

#include "base/stages.h"
#include "verify/mac_reader.h"
#include "verify/recover/recovery.h"
#include "verify/round.h"

namespace cw::verify {

// Deals the packets that the tagger sent into blocks, as its manifest says, and has their timing read.
//
// A run is dealt at once, so that whatever the core says of a packet finds its block. Its timing is read
// later, when its packets have left the chain.
class Assembler {
 public:
  // It is for the tagger that `chain` lists first. `own_tag` is as in a recover::Recovery.
  Assembler(const pb::Chain& chain, FoldBoard* folds, std::function<Tag(Tag)> own_tag = std::identity())
      : source_{0, static_cast<uint8_t>(chain.tagger().instance())},
        counts_connections_(has_switched_link(chain)),
        macs_(chain, folds),
        own_tag_(std::move(own_tag)) {}

  // The tagger's log as it arrives: so many more packets, and all up to this time on the timeline.
  void note_listed(uint32_t packets) { timing_.waiting += packets; }
  void note_listed_through(Nanos time) { listed_through_ = std::max(listed_through_, time); }

  void deal(recover::SentRun run);

  // Reads the runs that `settle` gives all their exit times. No run is yet to be dealt before `sent_through`.
  void read_timing(const std::function<bool(recover::SentRun&)>& settle, Nanos sent_through);

  // These find a block that has no verdict. The first, that of a packet of the tagger's.
  Block* block_of(decide::Place place, Tag tag);
  Block* pool_at(decide::Place place);
  // That of the connection, or else the pool's, which had packets at some time between these.
  Block* block_during(Nanos from, Nanos to, Tag tag);
  // Likewise, which was open at this place.
  Block* block_beside(decide::Place place, Tag tag);
  bool has_block_during(Nanos from, Nanos to) const;  // Of any flow. It errs towards yes.

  // Visits the blocks that have no verdict. The second, only those of the same flow as one of them.
  void for_each_block(const std::function<void(const Block&)>& visit) const;
  void for_each_of_flow(const Block& block, const std::function<void(const Block&)>& visit);
  void for_each_open(const std::function<void(const Block&)>& visit) const;  // Those in none of rounds().

  // Closed rounds, oldest first. The judge pops those that it has told, once they are timed.
  std::deque<Round>& rounds() { return rounds_; }
  const std::deque<Round>& rounds() const { return rounds_; }

  decide::Source source() const { return source_; }
  decide::Place dealt() const { return place_; }
  decide::Place lost_until() const { return lost_until_; }  // The end of the last run that was not recovered.
  const TimingProgress& timing() const { return timing_; }

  // From the timeline to the wall clock, if a round has given it since the last call.
  std::optional<Nanos> take_wall_offset() { return std::exchange(wall_offset_, std::nullopt); }

  // From there the tagger's logs have all that a replay needs to give the verdicts that are still to come.
  recover::Recovery::Replay replay_from(Nanos sent_through) const;

  // On the timeline: until then a block may be open that began in a part of the log that was not read.
  Nanos unknown_until() const { return unknown_until_; }
  // Likewise: no open block's last packet precedes this.
  Nanos oldest_last() const;

  bool idle() const {
    return untimed_.empty() && pool_->origin.empty() && own_.empty() && !closing_ && rounds_.empty();
  }
  size_t open_blocks() const;
  size_t untimed_packets() const { return untimed_packets_; }

  MacReader& macs() { return macs_; }
  std::string lesson() const;  // As in MacReader, for the oldest round that awaits its verdicts.

 private:
  // A run that has been dealt, and whose timing has not been read.
  struct Untimed {
    recover::SentRun run;
    std::vector<Block*> homes;  // Of its traces.
    Round* ends = nullptr;
  };

  template <typename Has>
  Block* find(std::optional<Tag> tag, Has has);

  template <typename Has>
  Block* own_or_pool(Tag tag, Has has);

  Round* begin_log(const recover::SentRun& start);
  void open(const recover::SentRun& run);
  std::vector<Block*> deal_packets(const recover::SentRun& run);
  void close_part(const recover::SentRun& run);
  void close(std::unique_ptr<Block> block, const tap::Closed& closed, const recover::SentRun& run);
  Round* end_round(const recover::SentRun& run);
  void begin_pool();
  void time(Untimed& untimed);
  void survey();

  decide::Source source_;
  bool counts_connections_;
  MacReader macs_;
  std::function<Tag(Tag)> own_tag_;
  LogId log_ = 0;
  uint32_t life_ = 0;
  uint64_t next_run_ = 0;
  decide::Place place_ = 0;
  decide::Place lost_until_ = 0;
  Nanos offset_ = 0;
  Nanos read_from_ = kLongAgo;  // On the tagger's clock: this log's first packet that was read.
  Nanos unknown_until_ = kLongAgo;
  Nanos listed_through_ = kLongAgo;
  std::optional<Nanos> wall_offset_;

  std::unique_ptr<Block> pool_ = std::make_unique<Block>();
  boost::unordered_flat_map<Tag, std::unique_ptr<Block>> own_;
  std::optional<Round> closing_;  // The parts so far of a round that the tagger has not finished closing.
  std::deque<Round> rounds_;
  Fifo<Untimed> untimed_;
  size_t untimed_packets_ = 0;
  TimingProgress timing_;

  // On the tagger's clock. No later than the truth for `own_`, and exact just after a survey.
  Nanos own_began_ = kForever;
  Nanos own_last_ = kForever;
};

}  // namespace cw::verify
