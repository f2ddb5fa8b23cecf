#pragma once

#include <thread>

#include "io/udp_sender.h"
#include "lab/station/station.h"

namespace cw::lab {

// The wall clock, as it stood when the program first asked, moved on by the monotonic clock.
Nanos lab_now();
void sleep_until(Nanos lab_time);

size_t usable_cores();

// Puts a station on UDP sockets. Its threads share out the stages, and do not wait for each other.
class StationRunner final : private Station::Outlet {
 public:
  struct Options {
    std::string listen;
    uint16_t first_port = 0;  // Stage s listens on this port plus s. 0 picks any.
    Nanos tick = 0;
    Nanos source_tick = 0;
    size_t threads = 1;  // At most one for each stage is used.
  };

  // Runs on one of the station's threads.
  using TruthHandler = std::function<void(uint32_t vni, Truth)>;

  static Result<std::unique_ptr<StationRunner>> open(const Options& options, size_t functions);

  // Times in `settings` are lab_now()'s.
  void start(StationSettings settings, TruthHandler on_truth);

  // Hands over the last of the truth. What is still in flight counts as lost.
  void stop();

  // These may be read after stop().
  const Station& station() const { return *station_; }
  const io::UdpSender::Totals& totals(Stage stage) const { return ports_[stage].sender.totals(); }

 private:
  // Each belongs to one thread. The source sends from the sink's.
  struct alignas(64) Port {
    io::UdpSocket socket;
    io::UdpSender sender;
    uint64_t overflows = 0;
    uint64_t failed_sends = 0;
  };

  explicit StationRunner(Options options) : options_(std::move(options)) {}

  Stage sink() const { return std::ssize(ports_) - 1; }
  Stage last_link() const { return sink() - 1; }

  void send(Stage from, const io::Endpoint& to, Bytes datagram, uint64_t order) override;

  void run(const std::vector<Stage>& stages, const std::stop_token& stop);
  Nanos next_due(std::span<const Stage> stages);
  void receive(Stage stage);
  void release(Stage stage);
  void keep_last_link_until(Nanos time);
  void note_losses(Stage stage);
  void take_truth();

  Options options_;
  std::vector<Port> ports_;  // By stage.
  Nanos next_fine_tick_ = 0;
  TruthHandler on_truth_;
  std::unique_ptr<Station> station_;
  std::vector<std::jthread> threads_;
};

}  // namespace cw::lab
