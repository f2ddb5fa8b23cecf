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
    EntryChain* chain = nullptr;  // Null once it is due.
    packet::Digested packet;
    bool pinned = false;
    Bytes datagram;  // The arrival's, and after that turn the copy's.
    std::vector<uint8_t> copy;
  };

  struct Leaving {
    TaggedChain* chain = nullptr;
    Outlet::Route route = 0;
    Bytes datagram;
    packet::Digested packet;
  };

  std::unique_ptr<Chain> begin(const pb::Chain& settings, const Key& key, const Place& place,
                               Nanos now) override;
  bool wind_down(Chain& chain, Nanos now) override;
  void hear_noise(Chain& chain, uint32_t noise_us) override;

  void run_began(ChainId chain) override;
  void append(ChainId chain, Run run, const PackedPackets& packets) override;

  void measure_tick(Nanos lateness);
  void take(EntryChain& chain, const packet::Digested& packet, Bytes datagram, Nanos now);
  void add_to_batch(EntryChain& chain, const packet::Digested& packet, Bytes datagram, bool pinned);
  void keep_held();
  void add_due();
  void send_batch(Nanos now);

  Tagger tagger_;
  Nanos planned_tick_;
  Nanos tick_;  // As measured.
  Nanos last_handled_ = 0;
  bool regroups_;
  std::vector<Held> held_;  // By ticket.
  std::vector<Ticket> free_tickets_;
  std::vector<Ticket> due_;
  std::vector<Ticket> borrowing_;      // Given out in this turn.
  std::vector<Ticket> spent_tickets_;  // Their bytes are in the batch.
  std::vector<Leaving> batch_;
  BatchPlanner planner_;
};

}  // namespace cw::tap
