#include "lab/rig/sim_tap.h"

namespace cw::lab {

SimTap::SimTap(Runtime& runtime, tap::Role role, const std::string& node, Send send)
    : runtime_(runtime), send_(std::move(send)), tap_(tap::Tap::make({role, node, runtime.random()}, *this)) {
  runtime.serve(tap::kPull, [this](const std::string& request, const Runtime::Reply& reply) {
    const Result<tap::Pull> pull = tap::decode_pull(request);
    if (!pull) return reply(pull.error());
    handle(tap::Side::kIn, {});
    const Result<tap::PullAnswer> answer = tap_->pull(*pull, runtime_.now(), runtime_.now() - kMicrosecond);
    reply(answer ? Result<std::string>(tap::encode(*answer)) : answer.error());
  });
}

void SimTap::set_chain(const pb::Chain& chain) {
  tap_->set_wall_offset(runtime_.wall() - runtime_.now());
  if (const Status set = tap_->set_chain(chain, runtime_.now()); !set)
    throw std::invalid_argument(set.error().message);
}

void SimTap::receive(tap::Side side, Bytes datagram) {
  const tap::Arrival arrival{datagram, runtime_.now()};
  handle(side, {&arrival, 1});
}

void SimTap::overflow(tap::Side side) {
  tap_->add_lapse({tap::Lapse::Kind::kOverflow, side, runtime_.now(), runtime_.now(), 1});
}

void SimTap::handle(tap::Side side, std::span<const tap::Arrival> arrivals) {
  const Nanos now = runtime_.now();
  tap_->set_wall_offset(runtime_.wall() - now);
  tap_->handle(side, arrivals, now);
  const Nanos deadline = std::max(tap_->next_deadline(), now + kMicrosecond);
  if (deadline >= timer_at_) return;
  timer_at_ = deadline;
  runtime_.after(deadline - now, [this, deadline] {
    if (timer_at_ != deadline) return;
    timer_at_ = kForever;
    handle(tap::Side::kIn, {});
  });
}

SimTap::Route SimTap::route(tap::Side side, const std::string& address) {
  routes_.emplace_back(side, address);
  return routes_.size() - 1;
}

uint64_t SimTap::send(Route route, uint64_t /*order*/, Bytes datagram) {
  send_(routes_[route].first, routes_[route].second, datagram);
  return 0;
}

}  // namespace cw::lab
