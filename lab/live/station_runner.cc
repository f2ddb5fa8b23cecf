#include "lab/live/station_runner.h"

#include <sched.h>

#include <algorithm>

#include "base/text.h"
#include "io/clock.h"

namespace cw::lab {
namespace {

constexpr Nanos kFineTick = 100 * kMicrosecond;
constexpr int kMaxReceivesInARow = 8;

// A station stands for other machines, so it goes before the checker and the verifiers. It yields to the
// taps, since a stage that is late makes up for it at the next. The last link cannot, and ranks with them.
constexpr int kStagePriority = 5;
constexpr int kLastLinkPriority = 10;

// Taking the truth holds up the packets, so it is done a few chains at a time, and more often on a station
// that is busy enough for several threads.
constexpr size_t kChainsInAChore = 64;
constexpr Nanos kChoresEvery = 100 * kMillisecond;
constexpr Nanos kBusyChoresEvery = 20 * kMillisecond;

Nanos wall_offset() {
  static const Nanos offset = io::read_both_clocks().wall_offset;
  return offset;
}

}  // namespace

Nanos lab_now() { return wall_offset() + io::monotonic_now(); }

void sleep_until(Nanos lab_time) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(lab_time - lab_now()));
}

size_t usable_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

Result<std::unique_ptr<StationRunner>> StationRunner::open(const Options& options, size_t functions) {
  std::unique_ptr<StationRunner> runner(new StationRunner(options));
  for (Stage stage = 0; stage <= sink_stage(functions); ++stage) {
    const uint16_t port = options.first_port == 0 ? 0 : options.first_port + stage;
    auto socket = io::UdpSocket::open(format_host_port({options.listen, port}));
    if (!socket) return socket.error();
    io::UdpSender sender(*socket);
    runner->ports_.push_back({std::move(*socket), std::move(sender)});
  }
  return runner;
}

void StationRunner::start(StationSettings settings, TruthHandler on_truth) {
  // A fixed delay gives each link the room to make up for the ticks before it.
  for (LinkSettings& link : settings.path.links) link.delay += 3 * options_.tick;
  station_ = std::make_unique<Station>(std::move(settings), static_cast<Outlet&>(*this));
  on_truth_ = std::move(on_truth);

  // Shares count back from the last link, so that the busy source is on another thread, with the least share.
  std::vector<std::vector<Stage>> shares(std::clamp<size_t>(options_.threads, 1, ports_.size()));
  Stage stage = last_link();
  for (size_t i = 0; i < shares.size(); ++i) {
    const size_t count = (ports_.size() + shares.size() - 1 - i) / shares.size();
    for (; shares[i].size() < count; --stage) shares[i].push_back(stage == kAtSource ? sink() : stage);
  }
  for (const std::vector<Stage>& stages : shares) {
    threads_.emplace_back([this, stages](const std::stop_token& stop) { run(stages, stop); });
  }
}

void StationRunner::stop() {
  threads_.clear();
  station_->take_truth(kForever, station_->home_chains(), on_truth_);
}

void StationRunner::send(Stage from, const io::Endpoint& to, Bytes datagram, uint64_t order) {
  ports_[from].sender.add(to, datagram, order);
}

void StationRunner::receive(Stage stage) {
  io::UdpSocket& socket = ports_[stage].socket;
  const Nanos offset = wall_offset();
  for (int i = 0; i < kMaxReceivesInARow; ++i) {
    station_->receive(stage, socket.receive(), offset);
    if (socket.drained()) break;
    if (stage != sink()) release(stage);  // A backlog then passes through the same memory.
  }
}

void StationRunner::release(Stage stage) {
  if (stage == sink()) {
    station_->generate(lab_now());
  } else {
    ports_[stage].sender.lend_all();
    station_->release(stage, lab_now());
  }
  ports_[stage].sender.flush();
}

Nanos StationRunner::next_due(std::span<const Stage> stages) {
  Nanos due = kForever;
  for (const Stage stage : stages) due = std::min(due, station_->next_due(stage));
  return due;
}

// The exit's kernel stamps each packet as it comes, so only the last link has to keep fine time.
void StationRunner::keep_last_link_until(Nanos time) {
  do {
    const Nanos due = std::max(next_due(std::array{last_link()}), next_fine_tick_);
    if (due > std::max(time, lab_now())) return;
    sleep_until(due);
    next_fine_tick_ = lab_now() + kFineTick;
    release(last_link());
  } while (lab_now() < time);
}

void StationRunner::note_losses(Stage stage) {
  Port& port = ports_[stage];
  const uint64_t overflows = port.socket.dropped_messages();
  const uint64_t failed_sends = port.sender.totals().failed;
  if (std::exchange(port.overflows, overflows) != overflows) station_->note_overflow(stage, lab_now());
  if (std::exchange(port.failed_sends, failed_sends) != failed_sends) station_->note_failed_send(lab_now());
}

void StationRunner::take_truth() { station_->take_truth(lab_now(), kChainsInAChore, on_truth_); }

void StationRunner::run(const std::vector<Stage>& stages, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "station");
  io::sharpen_timers();
  std::vector<int> fds(stages.size());
  std::ranges::transform(stages, fds.begin(), [&](Stage stage) { return ports_[stage].socket.fd(); });
  const bool has_last_link = stages.front() == last_link();
  const bool has_source = stages.back() == sink();
  io::raise_priority(has_last_link ? kLastLinkPriority : kStagePriority);
  const auto chores = static_cast<Nanos>(has_source ? station_->home_chains() / kChainsInAChore + 1 : 1);
  const Nanos chores_every =
      std::min(kChoresEvery / chores, options_.threads > 1 ? kBusyChoresEvery : kForever);

  for (Nanos next_chores = 0, next_source = 0; !stop.stop_requested();) {
    const uint32_t readable = io::wait_readable(fds, std::min(next_chores, next_due(stages)) - wall_offset());
    const Nanos woke = lab_now();
    for (size_t i = 0; i < stages.size(); ++i) {
      if ((readable >> i & 1) != 0) receive(stages[i]);
      if (stages[i] < last_link()) release(stages[i]);
      if (has_last_link) keep_last_link_until(0);
    }
    if (has_source && woke >= next_source) {
      next_source = woke + options_.source_tick - options_.tick / 2;
      release(sink());
    }
    if (woke >= next_chores) {
      next_chores = woke + chores_every;
      for (const Stage stage : stages) note_losses(stage);
      if (has_source) take_truth();
    }
    if (has_last_link) keep_last_link_until(woke + options_.tick);
    sleep_until(woke + options_.tick);
  }
  for (const Stage stage : stages) note_losses(stage);
}

}  // namespace cw::lab
