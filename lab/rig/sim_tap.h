#pragma once

#include "lab/sim/process.h"
#include "tap/tap.h"

namespace cw::lab {

// A real tap in a simulated process, whose datagrams come and go by function call. It stands in for
// node::TapPump and its sockets: while the process is paused, datagrams wait with their times of arrival or
// overflow, and it then reports the lapses that the pump would.
class SimTap final : private tap::Outlet {
 public:
  struct Sent {
    tap::Side side;
    const std::string& address;
    Bytes datagram;
    Nanos logged;  // On the process's clock.
  };
  using Send = std::function<void(const Sent&)>;

  struct Sizes {
    size_t socket_datagrams = 4096;
    size_t log_bytes = tap::kDefaultLogBytes;
  };

  SimTap(sim::Process& process, tap::Role role, const std::string& node, Send send, const Sizes& sizes);
  SimTap(sim::Process& process, tap::Role role, const std::string& node, Send send)
      : SimTap(process, role, node, std::move(send), Sizes()) {}

  void set_chain(const pb::Chain& chain);
  void remove_chain(ChainId id);

  // Ask before each receive(). If the answer is no, the socket has counted the datagram as dropped.
  bool has_room(tap::Side side);
  void receive(tap::Side side, Bytes datagram);
  void handle(tap::Side side, std::span<const tap::Arrival> arrivals);

  // Reports exactly one datagram as lost, now.
  void overflow(tap::Side side);

  // In place of receive(): sheds the datagram as in a flood. That lapse names its chain.
  void shed(Bytes datagram);

  // A send for which `refuses` says yes fails, as with no route or a full queue. That lapse names its chain
  // too.
  void fail_sends(std::function<bool(const Sent&)> refuses) { refuses_ = std::move(refuses); }

  // Pauses the process when it has next logged a packet and not yet sent it, if that is before `until`.
  void pause_in_a_turn(Nanos until) { pause_before_ = until; }

  // Has the tap lie.
  void distort_answers(std::function<void(tap::PullAnswer&)> distort) { distort_ = std::move(distort); }

  // Has each pull pass this first, as it does a node's gate.
  void screen_pulls(std::function<Status(tap::Pull&)> screen) { screen_ = std::move(screen); }

  tap::Tap& tap() { return *tap_; }

 private:
  struct Kept {
    std::vector<uint8_t> datagram;
    Nanos time = 0;
    Route route = 0;  // If it is on its way out.
  };

  struct Socket {
    std::vector<Kept> waiting;
    uint64_t dropped = 0;
    Nanos full_from = 0;  // Watched packets wait here too, and may come after that.
  };

  Route route(tap::Side side, const std::string& address) override;
  void send(Route route, uint64_t order, Bytes datagram) override;
  void send_dated(Route route, Bytes datagram, Nanos logged) override;

  void catch_up();
  void catch_up_on_waking();
  void report_loss(tap::Lapse::Kind kind, tap::Side side, Bytes datagram, Nanos from);
  void report_stall(tap::Side side, Nanos from);
  Socket& socket(tap::Side side) { return sockets_.at(static_cast<size_t>(side)); }

  sim::Process& process_;
  tap::Role role_;
  Send send_;
  size_t socket_datagrams_;
  std::vector<std::pair<tap::Side, std::string>> routes_;
  std::unique_ptr<tap::Tap> tap_;
  Nanos timer_at_ = kForever;

  std::array<Socket, 2> sockets_;
  std::vector<Kept> unsent_;
  bool behind_ = false;  // Something is in a socket, or unsent.
  Nanos turn_began_ = 0;
  std::function<bool(const Sent&)> refuses_;
  std::function<void(tap::PullAnswer&)> distort_;
  std::function<Status(tap::Pull&)> screen_;
  Nanos pause_before_ = kLongAgo;
};

}  // namespace cw::lab
