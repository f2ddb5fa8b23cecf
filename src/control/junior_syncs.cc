#include "control/junior_syncs.h"

#include <vector>

namespace cw::control {

void JuniorSyncs::take(std::string request, Runtime::Reply reply) {
  const uint64_t number = ++taken_;
  waiting_[number] = {std::move(reply), route_};
  if (route_) return send(number, std::move(request));
  runtime_.after(kLongestWait, [this, number] { answer(number, ask_again().SerializeAsString()); });
}

void JuniorSyncs::send(uint64_t number, std::string request) {
  const Nanos deadline = runtime_.now() + kLongestWait;
  runtime_.call(route_->address, route_->method, std::move(request), kLongestWait,
                [this, number, deadline, route = *route_](Result<std::string> outcome) {
                  // A connection that this node has left stays open until its last call is over.
                  if (route != route_ && route.method == kSync) runtime_.hang_up(route.address);
                  if (outcome || outcome.error().code != Code::kUnavailable)
                    return answer(number, std::move(outcome));
                  if (waiting_.contains(number)) waiting_[number].sent_by.reset();
                  runtime_.after(deadline - runtime_.now(),
                                 [this, number] { answer(number, ask_again().SerializeAsString()); });
                });
}

void JuniorSyncs::open(const Route& route) {
  route_ = route;
  std::vector<uint64_t> stranded;
  for (const auto& [number, waiting] : waiting_) {
    if (waiting.sent_by != route) stranded.push_back(number);
  }
  for (const uint64_t number : stranded) answer(number, ask_again().SerializeAsString());
}

void JuniorSyncs::refuse_all(const Error& why) {
  while (!waiting_.empty()) answer(waiting_.begin()->first, why);
}

void JuniorSyncs::answer(uint64_t number, Result<std::string> outcome) {
  if (auto waiting = waiting_.extract(number)) waiting.mapped().reply(std::move(outcome));
}

}  // namespace cw::control
