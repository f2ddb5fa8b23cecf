#pragma once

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
  TapStats stats() const override;

 private:
  struct EntryChain;

  struct Held {
    EntryChain* chain = nullptr;
    packet::Digested packet;
    bool pinned = false;
    std::vector<uint8_t> datagram;
  };

  struct Sent {
    TaggedChain* chain = nullptr;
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
  void send(EntryChain& chain, const packet::Digested& packet, Bytes datagram, bool pinned);
  void send_due();
  void log_sent(Nanos now);

  Tagger tagger_;
  Nanos planned_tick_;
  Nanos tick_;  // As measured.
  Nanos last_handled_ = 0;
  uint64_t batch_ = 1;
  std::vector<Held> held_;  // By ticket.
  std::vector<Ticket> free_tickets_;
  std::vector<Ticket> due_;
  std::vector<Sent> sent_;                            // In this batch.
  std::vector<std::pair<uint64_t, size_t>> leaving_;  // Their ranks, and places in `sent_`.
};

}  // namespace cw::tap
