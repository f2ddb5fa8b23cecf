#include "verify/replica_clocks.h"

#include <spdlog/spdlog.h>

#include "base/verdict_sink.h"
#include "ledger.pb.h"

namespace cw::verify {
namespace {

constexpr Nanos kAskReplicasEvery = kSecond;
constexpr Nanos kAskOwnMachineEvery = 600 * kSecond;
constexpr Nanos kReplicaTimeout = kSecond;

// A clock that was last read this long before the others could hide in its drift what they would show.
constexpr Nanos kStaleReading = 3 * kAskReplicasEvery;

}  // namespace

std::shared_ptr<ReplicaClocks> ReplicaClocks::watch(Runtime& runtime, Addresses addresses) {
  std::shared_ptr<ReplicaClocks> clocks(new ReplicaClocks(runtime, std::move(addresses)));
  clocks->keep_asking();
  return clocks;
}

void ReplicaClocks::keep_asking() {
  const bool knows_all =
      is_alone_ && replicas_.size() == asked_.size() && addresses_() == asked_ &&
      std::ranges::all_of(replicas_, [&](const auto& each) { return is_own(each.second); });
  if (!knows_all || runtime_.now() >= asked_at_ + kAskOwnMachineEvery) begin_round();
  runtime_.after(kAskReplicasEvery, [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->keep_asking();
  });
}

// The chains of one sweep share a round. Rounds may overlap, so that none waits for an earlier one.
void ReplicaClocks::ask(Runtime::Task done) {
  if (waiting_.empty()) runtime_.after(0, [self = shared_from_this()] { self->begin_round(); });
  waiting_.push_back(std::move(done));
}

void ReplicaClocks::begin_round() {
  asked_ = addresses_();
  asked_at_ = runtime_.now();
  std::erase_if(replicas_, [&](const auto& each) { return std::ranges::count(asked_, each.first) == 0; });
  const auto round = std::make_shared<Round>(Round{.began = asked_at_,
                                                   .asked = asked_.size(),
                                                   .awaited = asked_.size(),
                                                   .waiting = std::exchange(waiting_, {})});
  for (const std::string& address : asked_) {
    call<pb::MachineTime>(runtime_, address, kReadMachineTime, pb::ClockQuery(), kReplicaTimeout,
                          [self = shared_from_this(), round, address](const Result<pb::MachineTime>& time) {
                            --round->awaited;
                            if (time && time->now() > kLongAgo / 2 && time->now() < kForever / 2)
                              self->take(*round, address, time->machine(), time->now());
                            self->review(*round);
                          });
  }
  review(*round);
}

void ReplicaClocks::take(Round& round, const std::string& address, uint64_t machine, Nanos theirs) {
  const Nanos now = runtime_.now();
  Replica& replica = replicas_[address];
  if (replica.machine != machine || replica.heard_at < through_ - kStaleReading) replica = {machine};
  const bool agrees = replica.clock.observe(round.began, theirs, now);
  replica.agrees_since = agrees ? std::min(replica.agrees_since, now) : now;
  replica.heard_at = now;
  replica.placed.boot = static_cast<uint32_t>(machine ^ std::hash<std::string>()(address));
  ++(is_own(replica) ? round.own_answers : round.other_answers);
  if (!is_own(replica)) {
    if (std::exchange(is_alone_, false) || through_ == kLongAgo) through_ = now;
    if (replica.agrees_since <= through_) through_ = std::max(through_, round.began);
  }
  place_agreeing();
}

void ReplicaClocks::place_agreeing() {
  for (auto& [address, replica] : replicas_) {
    if (!is_own(replica) && replica.agrees_since > through_) continue;
    replica.placed = {replica.placed.boot, replica.clock.offset(), replica.clock.error(), kLongAgo,
                      replica.machine};
    replica.placed_at = replica.heard_at;
  }
}

void ReplicaClocks::review(Round& round) {
  if (round.is_over || (round.awaited > 0 && through_ < round.began)) return;
  round.is_over = true;
  if (through_ < round.began && round.other_answers > 0) {
    spdlog::warn("no other machine's clock bears this one's out, so it may have stood still");
    doubt_until_ = through_ = runtime_.now();
    place_agreeing();
  } else if (through_ < round.began) {
    is_alone_ |= 2 * round.own_answers > round.asked || round.asked == 0;
  }
  for (const Runtime::Task& done : std::exchange(round.waiting, {})) done();
}

PlacedClocks ReplicaClocks::clocks() const {
  PlacedClocks clocks;
  for (const auto& [address, replica] : replicas_) {
    if (replica.placed_at == kLongAgo || replica.placed_at < through_ - kStaleReading) continue;
    clocks.push_back(replica.placed);
    if (!is_own(replica))
      clocks.back().error += (runtime_.now() - replica.placed_at) / TapClock::kDriftDivisor;
  }
  return clocks;
}

}  // namespace cw::verify
