#include "control/turns.h"

#include <cassert>

#include "control/protocol.h"

namespace cw::control {
namespace {

Error missed() { return fail(Code::kConflict, "the command has missed its turn"); }

}  // namespace

raft::Term Turns::term() const {
  const auto status = host_.status(kControlGroup);
  return status ? status->term : 0;
}

uint64_t Turns::give() {
  if (queue_.empty()) first_ = runtime_.random();
  queue_.push_back({runtime_.now(), term()});
  alarm_.ring_within(kLife);
  return first_ + queue_.size() - 1;
}

void Turns::propose(uint64_t turn, std::string command, Runtime::Reply reply) {
  advance();  // After a pause, the alarm may come second.
  const uint64_t place = turn - first_;
  if (place >= queue_.size() || queue_[place].reply) return reply(missed());
  queue_[place].command = std::move(command);
  queue_[place].reply = std::move(reply);
  ++waiting_;
  advance();
}

void Turns::advance() {
  while (!queue_.empty()) {
    const Nanos end = queue_.front().given_at + (waiting_ > 0 ? kRightOfWay : kLife);
    if (!queue_.front().reply && runtime_.now() < end) return alarm_.ring_by(end);
    Turn turn = std::move(queue_.front());
    queue_.pop_front();
    ++first_;
    if (!turn.reply) continue;
    --waiting_;
    // Another leader may have taken commands in between.
    turn.term == term() ? host_.propose(kControlGroup, std::move(turn.command), std::move(turn.reply))
                        : turn.reply(missed());
  }
  assert(waiting_ == 0);
}

}  // namespace cw::control
