#pragma once

#include <optional>

#include "chain.pb.h"
#include "tap/tag_table.h"
#include "tap/tagger_probation.h"
#include "tap/tagger_repeats.h"
#include "tap/tagger_shared.h"
#include "timing/mac.h"

namespace cw::tap {

// A connection's flow is forgotten after this long with no packet. If it goes on, it is a new flow.
inline constexpr Nanos kFlowExpiry = 15 * kSecond;

// Traffic with a gap longer than this is not counted on to go on.
inline constexpr Nanos kPause = 60 * kMillisecond;

// In one chain, under each policy. They keep one chain from using up the tagger's flows.
inline constexpr size_t kMostAutoFlows = 1 << 14;
inline constexpr size_t kMostConnectionFlows = 1 << 20;

// The most flows that one step closes or forgets, which bounds how long packets wait for it.
inline constexpr size_t kFlowsPerPart = 1024;

// The numbers that a log gives next.
struct Numbering {
  uint64_t flow = 0;
  uint64_t block = 0;  // In the whole log.
  uint64_t pool_block = 0;
};

// One chain's flows and their open blocks, under its flow policy.
class Flows {
 public:
  // What closing one part of a round gives.
  struct Closing {
    Round round;      // Without its wall offset.
    timing::Mac mac;  // Only the last part has it.
  };

  Flows(TaggerShared& shared, const pb::Chain& settings, LogId log);
  ~Flows() { shared_.stats.flows -= flows_.size(); }
  Flows(const Flows&) = delete;
  Flows& operator=(const Flows&) = delete;

  // Starts the first of the cache misses that account() would wait for.
  void prefetch_bucket(Tag tag) { flows_.prefetch_bucket(tag); }

  // Adds a run's packets to their blocks. Returns the blocks that open in it.
  std::vector<Opened> account(const PackedPackets& run);

  // A packet that is logged at `time` came that much earlier. Times do not go back.
  void note_wait(Nanos time, Nanos waited);

  // Begins to close a round: the pool's block, and every other that has stopped or began before `keep_from`.
  void begin_round(Nanos keep_from);

  // Closes the next part; closing() turns false after the last. Nothing if there is nothing to tell.
  std::optional<Closing> close_part(Nanos now);
  bool closing() const { return sweep_.has_value(); }

  // No block that the last round left open began before this; kForever if it left none.
  Nanos oldest_kept() const { return oldest_kept_; }

  // Forgets one part's worth of flows. Returns true once all memory is freed. No block may be open.
  bool forget_part();

  // With no block open, the first says where another may go on. The second needs no packet to have come.
  Numbering numbering() const { return {next_flow_, next_number_, pool_.number}; }
  void continue_log(LogId log, const Numbering& from);

  uint32_t pooled_packets() const { return pool_.packets; }
  const timing::Keys& keys() const { return keys_; }
  LogId log() const { return log_; }
  size_t size() const { return flows_.size(); }

 private:
  struct Block {
    uint64_t sum = 0;
    Nanos first = 0;
    Nanos last = 0;        // Stays when the block closes.
    uint64_t number = 0;   // Of the open block, or else of the next.
    uint32_t packets = 0;  // 0 if it is not open.
    uint8_t thin_blocks = 0;
    bool mixed = false;  // As in Closed.

    void add(const Sighting& packet);
  };

  struct Flow {
    Block block;
    uint64_t number = 0;
    uint32_t connection = 0;   // As PackedPackets::connection_print() gives it; 0 until it has had a packet.
    bool for_repeats = false;  // It was admitted only because it repeats packets.
  };

  // A round that is closing. It visits the table's places downwards, so removals and new flows do not upset
  // it.
  struct Sweep {
    Nanos keep_from = 0;
    size_t unvisited = 0;
    uint64_t first_number = 0;
    Nanos oldest_kept = kForever;
    timing::RoundMac mac;
  };

  Flow* find_or_admit(Tag tag);
  Flow* admit(Tag tag);
  void remove(size_t place);
  std::array<Flow*, kMaxRunPackets> find_most(const PackedPackets& run);
  void admit_repeaters(const PackedPackets& run, std::span<Flow* const> known);
  void add_to_pool(const PackedPackets& run, size_t index, const Sighting& sighting);
  Opened open_block(Flow& flow, const PackedPackets& run, size_t index);
  void close_block(uint64_t flow, Block& block, Tag tag, Closed& record);
  Waits waits_at(Nanos time) const;
  void visit(size_t place, Nanos now, Round& round);

  TaggerShared& shared_;
  pb::FlowPolicy policy_;
  LogId log_;
  Block pool_;
  uint16_t pool_service_ = 0;
  std::vector<std::pair<Nanos, Waits>> waits_;  // Of the packets that were logged at each time.
  TagTable<Flow> flows_;
  Probation probation_;
  Repeats repeats_;
  uint64_t next_flow_ = kFirstOwnFlow;
  uint64_t next_number_ = 0;
  Nanos oldest_kept_ = kForever;
  std::optional<Sweep> sweep_;
  timing::Keys keys_;
};

}  // namespace cw::tap
