#include "net/pending_calls.h"

#include "os/clock.h"

namespace cw::io {

uint32_t PendingCalls::add(Link& link, Nanos timeout, Runtime::Reply reply) {
  if (next_number_ == Frame::kNoCall) ++next_number_;
  const Id id{&link, next_number_++};
  const Nanos deadline = monotonic_now() + timeout;
  calls_.emplace(id, Call{deadline, std::move(reply)});
  deadlines_.emplace(deadline, id);
  ++link.calls_pending;
  wake_by(deadline);
  return id.second;
}

void PendingCalls::finish(Link& link, uint32_t number, Result<std::string> outcome) {
  auto call = calls_.extract({&link, number});
  if (!call) return;
  deadlines_.erase({call.mapped().deadline, call.key()});
  --link.calls_pending;
  call.mapped().reply(std::move(outcome));
}

void PendingCalls::fail_all(Link& link, const Error& error) {
  while (link.calls_pending > 0) finish(link, calls_.lower_bound({&link, 0})->first.second, error);
}

void PendingCalls::wake_by(Nanos deadline) {
  if (deadline >= wakes_at_) return;
  wakes_at_ = deadline;
  timer_.expires_after(std::chrono::nanoseconds(deadline - monotonic_now()));
  timer_.async_wait([this](boost::system::error_code moved) {
    if (!moved) expire();
  });
}

void PendingCalls::expire() {
  wakes_at_ = kForever;
  const Nanos now = monotonic_now();
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const auto [link, number] = deadlines_.begin()->second;
    finish(*link, number, fail(Code::kUnavailable, "{} did not answer in time", link->address()));
  }
  if (!deadlines_.empty()) wake_by(deadlines_.begin()->first);
}

}  // namespace cw::io
