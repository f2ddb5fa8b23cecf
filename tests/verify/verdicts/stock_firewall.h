#pragma once

#include <map>

#include "base/permissions.h"
#include "lab/traffic/random.h"
#include "lab/traffic/rewrite.h"
#include "packet/vxlan.h"

namespace cw::lab {

// The frame as a datagram of a PlayedChain.
inline std::vector<uint8_t> wrapped(const Frame& frame) {
  std::vector<uint8_t> datagram(packet::kVxlanSize + frame.size());
  packet::write_vxlan(datagram.data(), 1);
  std::ranges::copy(frame, datagram.begin() + packet::kVxlanSize);
  return datagram;
}

// A packet on its way, with the numbers of the sender's packets whose bytes it holds.
struct Carried {
  Frame frame;
  std::vector<size_t> holds;
};

// Clients and servers that talk through a StockFirewall, which uses every permission that it has, and no
// more.
class StockFirewall {
 public:
  struct Output {
    Carried packet;
    bool is_answer = false;
  };

  StockFirewall(Permissions allowed, uint64_t seed);

  // What the next sender sends: one packet, or the fragments of one.
  std::vector<Frame> next_traffic();

  // What leaves when this enters. It may keep a packet to join it to the next, until flush().
  std::vector<Output> pass(Carried packet);
  std::vector<Output> flush();

 private:
  struct Talk {
    Connection inner;
    Connection outer;
    uint32_t offset = 0;
    uint32_t sent = 0;
    uint32_t answered = 0;
    bool opened = false;
    bool is_new = true;  // No packet of it has passed, so the server is silent.
  };

  bool may(Permissions permission) const { return (allowed_ & permission) != 0; }
  Talk& add_talk(uint8_t proto);
  Frame make(const Connection& ends, size_t size, uint32_t seq = 0, uint32_t ack = 0,
             uint8_t flags = packet::kTcpAck);
  Frame answer_to(const Frame& blocked) const;
  void send_on(Carried packet, std::vector<Output>& out);
  std::vector<Frame> cut(const Frame& whole);

  Permissions allowed_;
  Random random_;
  std::map<uint16_t, Talk> talks_;  // By the server's port.
  std::vector<uint16_t> lasting_;
  uint16_t next_id_ = 1;
  uint16_t last_talk_ = 0;
  std::optional<Carried> kept_;                                           // A segment.
  std::map<uint16_t, std::pair<Frame, std::vector<Carried>>> datagrams_;  // Whole and so far, by id.
};

}  // namespace cw::lab
