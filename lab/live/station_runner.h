#pragma once

#include <thread>

#include "io/udp_sender.h"
#include "lab/station/station.h"

namespace cw::lab {

// The wall clock, as it stood when the program first asked, moved on by the monotonic clock.
Nanos lab_now();
void sleep_until(Nanos lab_time);

// Puts a station on UDP sockets, on a thread of its own.
class StationRunner final : private Station::Outlet {
 public:
  struct Options {
    std::string listen;
    uint16_t first_port = 0;  // Stage s listens on this port plus s. 0 picks any.
    Nanos tick = 0;
    Nanos source_tick = 0;
  };

  // Runs on the station's thread.
  using TruthHandler = std::function<void(uint32_t vni, Truth)>;

  static Result<std::unique_ptr<StationRunner>> open(const Options& options, size_t functions);
  ~StationRunner() override { stop(); }

  // Times in `settings` are lab_now()'s.
  void start(StationSettings settings, TruthHandler on_truth);

  // Hands over the last of the truth. What is still in flight counts as lost.
  void stop();

  // These may be read after stop().
  uint64_t shed() const { return station_->shed(); }
  uint64_t sent(Stage stage) const { return senders_[stage].totals().sent; }
  uint64_t messages(Stage stage) const { return senders_[stage].totals().messages; }

 private:
  explicit StationRunner(Options options) : options_(std::move(options)) {}

  void send(Stage from, const io::Endpoint& to, Bytes datagram, uint64_t order) override;
  void run(const std::stop_token& stop);
  void turn(uint32_t readable);
  void receive(Stage stage);
  void release(Stage stage);
  void keep_last_link_until(Nanos time);
  void note_losses(Nanos now);

  Options options_;
  std::vector<io::UdpSocket> sockets_;  // By stage. The source sends from the sink's.
  std::vector<io::UdpSender> senders_;
  std::vector<uint64_t> overflows_;
  uint64_t failed_sends_ = 0;
  Nanos last_fine_tick_ = 0;
  std::unique_ptr<Station> station_;
  TruthHandler on_truth_;
  std::jthread thread_;
};

}  // namespace cw::lab
