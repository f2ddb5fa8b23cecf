#pragma once

#include "tap/batch_planner.h"
#include "tap/tagger.h"
#include "tap/tap.h"

namespace cw::tap {

// Drives a Tagger: keeps the bytes of the packets that it delays, and logs each in the order sent.
class EntryTap : public Tap, private RunSink {
 public:
  EntryTap(const TapOptions& options, Outlet& outlet);

  void handle(Side side, std::span<const Arrival> arrivals, Nanos now) override;
  Nanos next_deadline() const override { return tagger_.next_deadline(); }
  void set_wall_offset(Nanos offset) override { tagger_.set_wall_offset(offset); }
  std::optional<Nanos> wall_offset() const override { return tagger_.wall_offset(); }
  TapStats stats() const override;

 private:
  struct EntryChain;

  struct Held {
    EntryChain* chain = nullptr;
    packet::Digested packet;
    Nanos came = 0;
    bool pinned = false;
    std::vector<uint8_t> datagram;
  };

  struct Leaving {
    TaggedChain* chain = nullptr;
    Outlet::Route route = 0;
    Bytes datagram;
    packet::Digested packet;
    Nanos came = 0;
  };

  std::unique_ptr<Chain> begin(const pb::Chain& settings, const Key& key, const Place& place,
                               Nanos now) override;
  bool wind_down(Chain& chain, Nanos now) override;
  void hear(Chain& chain, const timing::Report& report, Nanos now) override;

  void run_began(ChainId chain) override;
  void append(ChainId chain, Run run, const PackedPackets& packets) override;

  void measure_tick(Nanos lateness);
  void take(EntryChain& chain, const packet::Digested& packet, const Arrival& arrival, Nanos now);
  void add_to_batch(EntryChain& chain, const packet::Digested& packet, Bytes datagram, Nanos came,
                    bool pinned);
  void add_due(Nanos now);
  void send_batch(Nanos now);

  Tagger tagger_;
  Nanos planned_tick_;
  Nanos tick_;  // As measured.
  bool regroups_;
  std::vector<Held> held_;  // By ticket.
  std::vector<Ticket> free_tickets_;
  std::vector<Ticket> due_;
  std::vector<Ticket> spent_tickets_;  // Their bytes are in the batch.
  std::vector<Leaving> batch_;
  BatchPlanner planner_;
};

}  // namespace cw::tap
