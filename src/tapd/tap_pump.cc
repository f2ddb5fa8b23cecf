#include "tapd/tap_pump.h"

#include <spdlog/spdlog.h>

namespace cw::node {
namespace {

using tap::Lapse;
using tap::Side;

// A pull of a thousand active chains takes milliseconds, which would be jitter to every packet.
constexpr Nanos kTurnDuringPullEvery = 150 * kMicrosecond;

// An overloaded tap's turns take milliseconds too. A pull still gets a share, so that it ends in time.
constexpr Nanos kTurnOverPull = 4;
constexpr Nanos kMostPullAtOnce = 2 * kMillisecond;

// Regrouping messages of this many datagrams would save few of them, and would mean copying the rest.
constexpr size_t kLeastTrain = 4;

// A full ring takes about this long. If it takes longer, the answer is complete up to an earlier time.
constexpr Nanos kLongestCatchUp = 50 * kMillisecond;

}  // namespace

TapPump::TapPump(const tap::TapOptions& options, std::vector<io::UdpSocket> sockets, LinkedFunction* linked,
                 std::unique_ptr<kernel::Watcher> watcher)
    : role_(options.role),
      sockets_(std::move(sockets)),
      tap_(tap::Tap::make(options, *this)),
      watcher_(std::move(watcher)),
      guard_([this](Bytes datagram) { return tap_->owner_of(datagram); }),
      linked_(linked) {
  // A function gets its packets from the socket that it should answer to.
  for (const Side side : {Side::kIn, Side::kOut}) {
    ports_.emplace_back(side, io::UdpSender(side == Side::kIn ? sockets_.back() : sockets_.front(),
                                            [this, side](Bytes datagram) { note_unsent(side, datagram); }));
  }
  for (size_t i = 0; i < sockets_.size(); ++i) ports_[i].socket = &sockets_[i];
  sleeps_.look();
}

void TapPump::set_endpoint(const std::string& address, const io::Endpoint& endpoint) {
  endpoints_[address] = endpoint;
  for (const Side side : {Side::kIn, Side::kOut}) {
    const auto found = routes_.find({address, side});
    if (found != routes_.end()) ways_[found->second].endpoint = endpoint;
  }
}

tap::Outlet::Route TapPump::route(Side side, const std::string& address) {
  const auto [entry, is_new] = routes_.try_emplace({address, side}, ways_.size());
  const bool to_linked = linked_ != nullptr && side == Side::kIn && address.empty();
  if (is_new) ways_.push_back({to_linked ? nullptr : &port(side), endpoints_[address]});
  return entry->second;
}

void TapPump::send(Route route, uint64_t order, Bytes datagram) {
  const Way& way = ways_[route];
  if (way.port != nullptr) return way.port->sender.add(way.endpoint, datagram, in_trains_ ? route : order);
  entered_.push_back(datagram);
}

void TapPump::send_dated(Route route, Bytes datagram, Nanos logged) {
  Port& in = port(Side::kIn);
  in.oldest = std::min(in.oldest, logged);
  send(route, /*order=*/route, datagram);
}

TapPump::Turn TapPump::turn() {
  ++stats_.turns;
  watch_for_sleep();
  Port& in = port(Side::kIn);
  Port& out = port(Side::kOut);
  const size_t entered = receive(in);
  flush(in);

  // A function may return singly what it got in trains. Any backlog must be on the way in, where a flood is
  // shed.
  size_t returned = 0;
  do {
    if (out.socket != nullptr) returned += receive(out);
    if (linked_ != nullptr) run_linked();
    flush(out);
  } while (out.socket != nullptr && !out.socket->drained() && returned < entered);
  ring_drained_ = watcher_ == nullptr || drain_ring();
  return {entered + returned, ring_drained_ && std::ranges::all_of(sockets_, &io::UdpSocket::drained)};
}

// A machine that sleeps cannot count what it misses.
void TapPump::watch_for_sleep() {
  const std::optional<io::SleepWatch::Sleep> sleep = sleeps_.look();
  if (!sleep) return;
  woke_ = sleep->to;
  tap_->add_lapse({Lapse::Kind::kUnwatched, Side::kIn, sleep->from, sleep->to});
  if (role_ == tap::Role::kWitness)
    tap_->add_lapse({Lapse::Kind::kUnwatched, Side::kOut, sleep->from, sleep->to});
}

bool TapPump::drain_ring() {
  const bool drained = watcher_->drain(*this);
  if (kernel::Gates* gates = watcher_->gates()) {
    gates->hold_until(io::monotonic_now() + kernel::Gates::kLease);
    const kernel::Gates::News news = gates->take_news();
    for (const Lapse& stall : news.stalls) tap_->add_lapse(stall);
    if (news.lateness) tap_->note_lateness(*news.lateness);
    for (const auto& [chain, holding] : news.holdings) tap_->set_holding(chain, holding);
  }
  tap_->watched_through(watcher_->through(), io::monotonic_now());
  return drained;
}

void TapPump::take(Side side, std::span<const tap::Arrival> arrivals) {
  tap_->watch(side, arrivals, io::monotonic_now());
}

void TapPump::set_schedule(ChainId chain, const timing::Schedule& schedule) {
  if (kernel::Gates* gates = watcher_->gates()) gates->set_schedule(chain, schedule);
}

// Inline chains have their turns meanwhile.
void TapPump::catch_up_with_ring() {
  const Nanos start = io::monotonic_now();
  while (watcher_ != nullptr && watcher_->through() < start - kMicrosecond &&
         io::monotonic_now() < start + kLongestCatchUp)
    turn();
}

// Returns how many packets it handled.
size_t TapPump::receive(Port& port) {
  arrivals_.clear();
  for (const io::Datagram& datagram : port.socket->receive()) {
    if (port.side == Side::kIn || !from_stranger(datagram))
      arrivals_.push_back({datagram.bytes, datagram.time});
  }
  for (const io::UdpSocket::Overflow& overflow : port.socket->overflows()) report(port.side, overflow);
  in_trains_ = role_ != tap::Role::kTagger && arrivals_.size() >= kLeastTrain * port.socket->messages();

  const io::ClockPair clocks = io::read_both_clocks();
  if (port.side == Side::kIn) shed_flood(clocks.monotonic);
  if (role_ == tap::Role::kTagger || port.side == Side::kOut) {
    unmerger_.cut(arrivals_);
  } else if (sockets_.size() > 1) {
    for (const tap::Arrival& arrival : arrivals_) {
      if (tap_->owner_of(arrival.datagram)) unmerger_.note(arrival);
    }
  }
  if (role_ == tap::Role::kTagger) {
    port.oldest = clocks.monotonic;  // Until send_dated() says otherwise.
    tap_->set_wall_offset(clocks.wall_offset);
  } else if (!arrivals_.empty()) {
    port.oldest = arrivals_.front().time;
  }
  port.sender.lend(port.socket->memory());
  tap_->handle(port.side, arrivals_, clocks.monotonic);
  return arrivals_.size();
}

// A datagram of no chain is left for the tap to count.
bool TapPump::from_stranger(const io::Datagram& datagram) {
  const std::optional<tap::Owner> owner = tap_->owner_of(datagram.bytes);
  if (!owner) return false;
  const auto sent_it = [&](Route instance) {
    Way& way = ways_[instance];
    return way.link.admits(way.endpoint, *datagram.origin, datagram.time);
  };
  if (std::ranges::any_of(owner->instances, sent_it)) return false;
  if (stats_.strangers++ == 0) {
    spdlog::warn(
        "the return port refuses packets from {}: their function is at {}, and must send from that address "
        "over the link that leads to it",
        datagram.origin->source.text(), ways_[owner->instances.front()].endpoint.text());
  }
  return true;
}

void TapPump::shed_flood(Nanos now) {
  const io::UdpSocket& socket = *port(Side::kIn).socket;
  for (const Lapse& lapse :
       guard_.shed(arrivals_, {socket.drops().fill(), socket.drained(), socket.drops().overflowing()}, now)) {
    stats_.shed += lapse.packets;
    tap_->add_lapse(lapse);
  }
}

// The function shares this thread, so when it is called late the delay is the tap's.
void TapPump::run_linked() {
  const Nanos start = io::monotonic_now();
  if (entered_.empty() && start < linked_deadline_) return;
  Port& out = port(Side::kOut);
  out.oldest = std::min({out.oldest, start, linked_deadline_});
  leaving_.clear();
  out.sender.lend_all();
  linked_deadline_ = std::max(start, linked_->process(entered_, start, leaving_));
  entered_.clear();

  const Nanos now = io::monotonic_now();
  arrivals_.clear();
  for (const Bytes datagram : leaving_) arrivals_.push_back({datagram, now});
  tap_->handle(Side::kOut, arrivals_, now);
}

void TapPump::flush(Port& port) {
  port.sender.flush();
  const Nanos from = std::exchange(port.oldest, kForever);
  if (from == kForever) return;
  const Nanos now = io::monotonic_now();
  for (const auto& [chain, count] : std::exchange(port.unsent, {}))
    tap_->add_lapse({Lapse::Kind::kSendFailed, port.side, from, now, count, chain});
  if (now - from > kStallLimit) {
    ++stats_.stalls;
    tap_->add_lapse({Lapse::Kind::kStall, port.side, from, now});
  }
}

void TapPump::note_unsent(Side side, Bytes datagram) {
  const std::optional<tap::Owner> owner = tap_->owner_of(datagram);
  ++port(side).unsent[owner ? owner->chain : changing_];
}

// The kernel counts a dropped train of datagrams as one, so the lapse gives the most that it can have been.
void TapPump::report(Side side, const io::UdpSocket::Overflow& overflow) {
  if (overflow.messages == 0) return;
  tap_->add_lapse({Lapse::Kind::kOverflow, side, overflow.from, overflow.to,
                   overflow.messages * io::UdpSocket::kMaxSegments});
}

// What has passed belongs in the old log, and a new one begins only once the chain's points are watched.
Status TapPump::set_chain(const pb::Chain& settings) {
  catch_up_with_ring();
  if (watcher_ != nullptr) watcher_->set_chain(settings);
  Port& in = port(Side::kIn);
  in.oldest = io::monotonic_now();
  changing_ = settings.id();
  Status status = tap_->set_chain(settings, in.oldest);
  flush(in);
  return status;
}

void TapPump::remove_chain(ChainId id) {
  if (watcher_ != nullptr) watcher_->remove_chain(id);
  Port& in = port(Side::kIn);
  in.oldest = io::monotonic_now();
  changing_ = id;
  tap_->remove_chain(id, in.oldest);
  flush(in);
}

Result<tap::PullAnswer> TapPump::pull(const tap::Pull& pull) {
  Nanos next_turn = 0;
  const auto turn_if_due = [&] {
    const Nanos start = io::monotonic_now();
    if (start < next_turn) return;
    turn();
    const Nanos end = io::monotonic_now();
    next_turn = end + std::clamp((end - start) / kTurnOverPull, kTurnDuringPullEvery, kMostPullAtOnce);
  };
  if (watcher_ != nullptr && watcher_->through() != kForever) {
    catch_up_with_ring();
    next_turn = io::monotonic_now() + kTurnDuringPullEvery;
  }
  turn_if_due();
  for (Port& port : ports_) {
    if (port.socket != nullptr) report(port.side, port.socket->take_starved());
  }
  Nanos through = watcher_ != nullptr ? watcher_->through() : kForever;
  for (const io::UdpSocket& socket : sockets_) through = std::min(through, socket.through());
  watch_for_sleep();
  Result<tap::PullAnswer> answer = tap_->pull(pull, io::monotonic_now(), through, turn_if_due);
  if (!answer) return answer;
  answer->woke = woke_;
  answer->now = io::monotonic_now();  // Times are coded shortest when none is later than this.
  return answer;
}

tap::TapStats TapPump::tap_stats() const {
  tap::TapStats stats = tap_->stats();
  if (watcher_ != nullptr && watcher_->gates() != nullptr) stats.delayed += watcher_->gates()->stats().held;
  return stats;
}

PumpStats TapPump::stats() const {
  PumpStats stats = stats_;
  if (watcher_ != nullptr) stats.kernel = watcher_->stats();
  stats.stalls += stats.kernel.gates.stalls;
  for (const Port& port : ports_) {
    stats.sent += port.sender.totals().sent;
    stats.sent_messages += port.sender.totals().messages;
    stats.send_failures += port.sender.totals().failed;
  }
  for (const io::UdpSocket& socket : sockets_) {
    stats.overflows += socket.dropped_messages();
    stats.discarded += socket.drops().discarded();
  }
  return stats;
}

}  // namespace cw::node
