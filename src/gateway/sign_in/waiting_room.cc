#include "gateway/sign_in/waiting_room.h"

#include <algorithm>

#include "gateway/tenant/answers.h"

namespace cw::node::sign_in {

void WaitingRoom::enter(const std::string& origin, std::shared_ptr<http::Responder> responder, Work work) {
  ++asked_[origin];
  waiting_.push_back({origin, std::move(responder), std::move(work)});
  fill_places();
  if (waiting_.size() <= kMostWaiting) return;
  const auto greed = [&](const Visitor& visitor) {
    return std::pair(visitor.responder->closed(), asked_.at(visitor.origin));
  };
  const auto last = std::prev(std::ranges::max_element(waiting_.rbegin(), waiting_.rend(), {}, greed).base());
  tenant::respond(*last->responder, fail(Code::kLimit, "too many are signing in; try again"));
  forget(last->origin);
  waiting_.erase(last);
}

void WaitingRoom::fill_places() {
  while (placed_ < kPlaces && !waiting_.empty()) {
    const auto next =
        std::ranges::min_element(waiting_, {}, [&](const Visitor& each) { return asked_.at(each.origin); });
    const Visitor visitor = std::move(*next);
    waiting_.erase(next);
    if (visitor.responder->closed()) {
      forget(visitor.origin);
      continue;
    }
    ++placed_;
    visitor.work([this, origin = visitor.origin] {
      --placed_;
      forget(origin);
      fill_places();
    });
  }
}

void WaitingRoom::forget(const std::string& origin) {
  if (--asked_.at(origin) == 0) asked_.erase(origin);
}

}  // namespace cw::node::sign_in
