#include "lab/rig/sim_tap.h"

#include "tapd/tap_pump.h"

namespace cw::lab {

using tap::Lapse;
using tap::Side;

SimTap::SimTap(sim::Process& process, tap::Role role, const std::string& node, Send send, const Sizes& sizes)
    : process_(process),
      role_(role),
      send_(std::move(send)),
      socket_datagrams_(sizes.socket_datagrams),
      tap_(tap::Tap::make({role, node, process.random(), sizes.log_bytes}, *this)) {
  process.serve(tap::kPull, [this](const std::string& request, const Runtime::Reply& reply) {
    Result<tap::Pull> pull = tap::decode_pull(request);
    if (!pull) return reply(pull.error());
    if (const Status passed = screen_ ? screen_(*pull) : Status(); !passed) return reply(passed.error());
    const Nanos pause_before = std::exchange(pause_before_, kLongAgo);
    catch_up();
    handle(Side::kIn, {});
    pause_before_ = pause_before;
    Result<tap::PullAnswer> answer = tap_->pull(*pull, process_.now(), process_.now() - kMicrosecond);
    if (answer && pull->sequence == 0) answer->machine = process_.machine();
    if (answer && distort_) distort_(*answer);
    reply(answer ? Result<std::string>(tap::encode(*answer)) : answer.error());
  });
}

void SimTap::set_chain(const pb::Chain& chain) {
  pause_before_ = kLongAgo;
  catch_up();
  tap_->set_wall_offset(process_.wall() - process_.now());
  if (tap_->has_chain(chain.id())) tap_->settle(process_.now(), process_.now() - kMicrosecond);
  if (const Status set = tap_->set_chain(chain, process_.now()); !set)
    throw std::invalid_argument(set.error().message);
}

void SimTap::remove_chain(ChainId id) {
  pause_before_ = kLongAgo;
  catch_up();
  tap_->settle(process_.now(), process_.now() - kMicrosecond);
  tap_->remove_chain(id, process_.now());
}

bool SimTap::has_room(Side side) {
  if (socket(side).waiting.size() < socket_datagrams_) return true;
  if (socket(side).dropped++ == 0) socket(side).full_from = socket(side).waiting.back().time;
  return false;
}

void SimTap::receive(Side side, Bytes datagram) {
  if (process_.paused() || behind_) {
    socket(side).waiting.push_back({{datagram.begin(), datagram.end()}, process_.now()});
    return catch_up_on_waking();
  }
  const tap::Arrival arrival{datagram, process_.now()};
  handle(side, {&arrival, 1});
}

void SimTap::overflow(Side side) {
  tap_->add_lapse({Lapse::Kind::kOverflow, side, process_.now(), process_.now(), 1});
}

void SimTap::shed(Bytes datagram) {
  report_loss(Lapse::Kind::kOverflow, Side::kIn, datagram, process_.now());
}

void SimTap::report_loss(Lapse::Kind kind, Side side, Bytes datagram, Nanos from) {
  if (const std::optional<tap::Owner> owner = tap_->owner_of(datagram))
    tap_->add_lapse({kind, side, from, process_.now(), 1, owner->chain});
}

void SimTap::handle(Side side, std::span<const tap::Arrival> arrivals) {
  const Nanos now = process_.now();
  tap_->set_wall_offset(process_.wall() - now);
  turn_began_ = role_ == tap::Role::kTagger || arrivals.empty() ? now : arrivals.front().time;
  tap_->handle(side, arrivals, now);
  const Nanos deadline = std::max(tap_->next_deadline(), now + kMicrosecond);
  if (deadline >= timer_at_) return;
  timer_at_ = deadline;
  process_.after(deadline - now, [this, deadline] {
    if (timer_at_ != deadline) return;
    timer_at_ = kForever;
    catch_up();
    handle(Side::kIn, {});
  });
}

void SimTap::catch_up_on_waking() {
  if (!std::exchange(behind_, true)) process_.after(0, [this] { catch_up(); });
}

void SimTap::catch_up() {
  if (!std::exchange(behind_, false)) return;
  pause_before_ = kLongAgo;
  for (const Kept& kept : std::exchange(unsent_, {})) {
    const auto& [side, address] = routes_[kept.route];
    send_({side, address, kept.datagram, kept.time});
    report_stall(side, kept.time);
  }
  for (const Side side : {Side::kIn, Side::kOut}) {
    const Socket taken = std::exchange(socket(side), {});
    if (taken.waiting.empty()) continue;
    std::vector<tap::Arrival> arrivals;
    arrivals.reserve(taken.waiting.size());
    for (const Kept& kept : taken.waiting) arrivals.push_back({kept.datagram, kept.time});
    if (taken.dropped > 0) {
      tap_->add_lapse({Lapse::Kind::kOverflow, side, taken.full_from, process_.now(),
                       taken.dropped * io::UdpSocket::kMaxSegments});
    }
    handle(side, arrivals);
    if (role_ != tap::Role::kTagger) report_stall(side, arrivals.front().time);
  }
}

void SimTap::report_stall(Side side, Nanos from) {
  if (process_.now() - from > node::TapPump::kStallLimit)
    tap_->add_lapse({Lapse::Kind::kStall, side, from, process_.now()});
}

SimTap::Route SimTap::route(Side side, const std::string& address) {
  routes_.emplace_back(side, address);
  return routes_.size() - 1;
}

void SimTap::send(Route route, uint64_t /*order*/, Bytes datagram) {
  send_dated(route, datagram, process_.now());
}

void SimTap::send_dated(Route route, Bytes datagram, Nanos logged) {
  if (process_.now() < pause_before_) process_.pause();
  if (refuses_ && refuses_({routes_[route].first, routes_[route].second, datagram, logged})) {
    report_loss(Lapse::Kind::kSendFailed, routes_[route].first, datagram, std::min(turn_began_, logged));
  } else if (process_.paused()) {
    unsent_.push_back({{datagram.begin(), datagram.end()}, logged, route});
    catch_up_on_waking();
  } else {
    send_({routes_[route].first, routes_[route].second, datagram, logged});
  }
}

}  // namespace cw::lab
