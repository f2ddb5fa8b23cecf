#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "chain.pb.h"
#include "tap/tagger_lanes.h"
#include "tap/tagger_probation.h"
#include "tap/tagger_shared.h"

namespace cw::tap {

// A connection's flow is forgotten after this long with no packet. If it goes on, it is a new flow.
inline constexpr Nanos kFlowExpiry = 15 * kSecond;

// Traffic with a gap longer than this is not counted on to go on.
inline constexpr Nanos kPause = 60 * kMillisecond;

// In one chain, under each policy. They bound the time that closing a round can take, and keep one chain
// from using up the tagger's flows.
inline constexpr size_t kMostAutoFlows = 1 << 14;
inline constexpr size_t kMostConnectionFlows = 1 << 20;

// One chain's flows and their open blocks, under its flow policy.
class Flows {
 public:
  // What the end of a round gives.
  struct Closing {
    Round round;  // Without its plan or wall offset.
    timing::Mac mac;
    std::vector<SteadyBlock> steady;
  };

  Flows(TaggerShared& shared, const pb::Chain& settings, LogId log);
  ~Flows() { shared_.stats.flows -= flows_.size(); }
  Flows(const Flows&) = delete;
  Flows& operator=(const Flows&) = delete;

  // Adds a run's packets to their blocks. Returns the blocks that open in it.
  std::vector<Opened> account(std::span<const Detail> run, Lanes& lanes);

  // Closes the pool's block, and every other that has stopped or that began before `keep_from`. Nothing if
  // there was none.
  std::optional<Closing> close_round(Nanos now, Nanos keep_from, Lanes& lanes);

  // When the oldest block that the last round left open began; kForever if it left none.
  Nanos oldest_kept() const { return oldest_kept_; }

  // Frees all memory. No block may be open.
  void forget();

 private:
  struct Block {
    uint64_t sum = 0;
    Nanos first = 0;
    Nanos last = 0;        // Stays when the block closes.
    uint64_t number = 0;   // Of the open block, or else of the next.
    uint32_t packets = 0;  // 0 if it is not open.
    uint16_t spaced = 0;   // As in timing::Rate.
    uint8_t thin_blocks = 0;
    bool own_lane : 1 = false;
    bool paused : 1 = false;

    void add(const Sighting& packet);
  };

  struct Flow {
    Block block;
    uint64_t number = 0;
  };

  Flow* find_or_admit(Tag tag);
  Flow* admit(Tag tag);
  static Opened open_block(Flow& flow, const Detail& packet, Lanes& lanes);
  timing::Mac close_block(uint64_t flow, Block& block, Tag tag, Closed& record) const;
  void close_own_block(Tag tag, Flow& flow, Nanos now, Lanes& lanes, Closing& closing, timing::RoundMac& mac);

  TaggerShared& shared_;
  pb::FlowPolicy policy_;
  size_t most_steady_;
  LogId log_;
  Block pool_;
  boost::unordered_flat_map<Tag, Flow> flows_;
  Probation probation_;
  uint64_t next_flow_ = kFirstOwnFlow;
  uint64_t next_number_ = 0;
  Nanos oldest_kept_ = kForever;
  timing::Keys keys_;
};

}  // namespace cw::tap
