#include "lab/live/station_runner.h"

#include "base/text.h"
#include "io/clock.h"

namespace cw::lab {
namespace {

constexpr Nanos kTruthEvery = 100 * kMillisecond;
constexpr Nanos kFineTick = 100 * kMicrosecond;
constexpr int kMaxReceivesInARow = 8;

Nanos wall_offset() {
  static const Nanos offset = io::read_both_clocks().wall_offset;
  return offset;
}

}  // namespace

Nanos lab_now() { return wall_offset() + io::monotonic_now(); }

void sleep_until(Nanos lab_time) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(lab_time - lab_now()));
}

Result<std::unique_ptr<StationRunner>> StationRunner::open(const Options& options, size_t functions) {
  std::unique_ptr<StationRunner> runner(new StationRunner(options));
  for (Stage stage = 0; stage <= sink_stage(functions); ++stage) {
    const uint16_t port = options.first_port == 0 ? 0 : options.first_port + stage;
    auto socket = io::UdpSocket::open(format_host_port({options.listen, port}));
    if (!socket) return socket.error();
    runner->senders_.emplace_back(*socket);
    runner->sockets_.push_back(std::move(*socket));
    runner->overflows_.push_back(0);
  }
  return runner;
}

void StationRunner::start(StationSettings settings, TruthHandler on_truth) {
  // A fixed delay gives each link the room to make up for the ticks before it.
  for (LinkSettings& link : settings.path.links) link.delay += 3 * options_.tick;
  station_ = std::make_unique<Station>(std::move(settings), static_cast<Outlet&>(*this));
  on_truth_ = std::move(on_truth);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void StationRunner::stop() { thread_ = {}; }

void StationRunner::send(Stage from, const io::Endpoint& to, Bytes datagram, uint64_t order) {
  senders_[from].add(to, datagram, order);
}

void StationRunner::receive(Stage stage) {
  io::UdpSocket& socket = sockets_[stage];
  const Nanos offset = wall_offset();
  for (int i = 0; i < kMaxReceivesInARow; ++i) {
    for (const io::Datagram& datagram : socket.receive())
      station_->receive(stage, datagram.bytes, datagram.time + offset);
    if (socket.drained()) break;
  }
}

void StationRunner::note_losses(Nanos now) {
  uint64_t failed = 0;
  for (Stage stage = 0; stage < std::ssize(sockets_); ++stage) {
    const uint64_t dropped = sockets_[stage].dropped_messages();
    if (std::exchange(overflows_[stage], dropped) != dropped) station_->note_overflow(stage, now);
    failed += senders_[stage].totals().failed;
  }
  if (std::exchange(failed_sends_, failed) != failed) station_->note_failed_send(now);
}

void StationRunner::release(Stage stage) {
  station_->release(stage, lab_now());
  senders_[stage].flush();
}

// The exit's kernel stamps each packet as it comes, so only the last link has to keep fine time.
void StationRunner::keep_last_link_until(Nanos time) {
  const Stage last_link = std::ssize(sockets_) - 2;
  while (true) {
    const Nanos due = std::max(station_->next_due(last_link), last_fine_tick_ + kFineTick);
    if (due > std::max(time, lab_now())) return;
    sleep_until(due);
    last_fine_tick_ = lab_now();
    release(last_link);
    if (last_fine_tick_ >= time) return;
  }
}

void StationRunner::turn(uint32_t readable) {
  const Stage sink = std::ssize(sockets_) - 1;
  for (Stage stage = sink; stage >= 0; --stage) {
    if ((readable >> stage & 1) != 0) receive(stage);
    if (stage < sink - 1) release(stage);
    keep_last_link_until(0);
  }
}

void StationRunner::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "station");
  io::sharpen_timers();
  std::vector<int> fds;
  fds.reserve(sockets_.size());
  for (const io::UdpSocket& socket : sockets_) fds.push_back(socket.fd());

  Nanos next_truth = 0;
  Nanos next_source = 0;
  while (!stop.stop_requested()) {
    const uint32_t readable =
        io::wait_readable(fds, std::min(next_truth, station_->next_due()) - wall_offset());
    const Nanos woke = lab_now();
    turn(readable);
    if (woke >= next_source) {
      next_source = woke + options_.source_tick - options_.tick / 2;
      station_->generate(lab_now());
      senders_.back().flush();
    }
    if (woke >= next_truth) {
      next_truth = woke + kTruthEvery;
      note_losses(lab_now());
      station_->take_truth(lab_now(), on_truth_);
    }
    keep_last_link_until(woke + options_.tick);
    sleep_until(woke + options_.tick);
  }
  note_losses(lab_now());
  station_->take_truth(kForever, on_truth_);
}

}  // namespace cw::lab
