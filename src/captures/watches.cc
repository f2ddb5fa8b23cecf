#include "captures/watches.h"

#include "verify/limits.h"

namespace cw::verify {
namespace {

// A function is silent if it lets none of so many packets out for so long.
constexpr size_t kSilentPackets = 4;
constexpr Nanos kSilenceLimit = 1200 * kMillisecond;

}  // namespace

void FunctionWatch::entered(const Aligner::Placed* placed) {
  if (placed == nullptr || placed->time <= last_left_) return;
  inside_.push_back(placed->time);
  if (!ended_) return;
  note_silence(kForever);
  if (inside_.size() > kSilentPackets) inside_.pop_front();
}

void FunctionWatch::left(const Aligner::Placed* placed) {
  if (placed == nullptr) {
    ended_ = true;
    return note_silence(kForever);
  }
  const Nanos time = placed->time;
  if (!placed->due && placed->packet.tie == packet::TieKind::kSame && missed_some_) {
    // The verifier takes it for one that the input's capture missed. It may be a dropped one, altered.
    doubts_.add({Reason::kTapOverflow, name_, true}, time - kStallLimit, time + Aligner::kTolerance);
  }
  // The function's own packets do not show that it forwards.
  using enum packet::TieKind;
  if (placed->packet.tie == kChatter) return;
  if (!placed->due && (placed->packet.tie == kSame || placed->packet.tie == kUnknown)) {
    // The verifier looks for its original only near the time that the clock gave it.
    if (!may_send_) doubts_.add({.of_policy_drops = true}, placed->sent.from, placed->sent.to);
    return;
  }
  note_silence(time);
  last_left_ = time + Aligner::kTolerance;
  while (!inside_.empty() && inside_.front() <= last_left_) inside_.pop_front();
}

// Nothing has left from the first of `inside_` until this time.
void FunctionWatch::note_silence(Nanos until) {
  if (inside_.size() < kSilentPackets || inside_.front() + kSilenceLimit > until ||
      inside_[kSilentPackets - 1] + kOvertakenLimit > until)
    return;
  doubts_.add({Reason::kFunctionSilent, name_, true}, inside_.front(),
              std::min(inside_.back(), until - kSilenceLimit) + Aligner::kTolerance);
}

void FirstLinkWatch::sent(const tap::Run& run) {
  if (run.count != 0) runs_.push_back({run.first, run.last, run.unhealthy, run.unhealthy_sum, run.count});
}

void FirstLinkWatch::arrived(const Aligner::Placed* placed) {
  if (placed != nullptr) {
    const CapturedPacket& packet = placed->packet;
    if (seen_.packets++ == 0) first_arrived_ = placed->time;
    last_arrived_ = placed->time;
    last_clock_ = packet.clock;
    if (clocks_.size() < tap::kMaxRunPackets) clocks_.push_back(packet.clock);
    if (packet.killed) {
      seen_.first = std::min(seen_.first, placed->time);
      seen_.last = placed->time;
    }
    // The count does not say how a packet was unhealthy, and it may only have had a low TTL.
    spoilt_ |= packet.killed && packet.digested.health == Health::kSpoilt;
    // One that is only left to an offload is not counted. If the manifest counts it, the sums differ.
    if (packet.killed || packet.digested.health == Health::kWeak || packet.digested.health == Health::kDead) {
      ++seen_.unhealthy;
      seen_.unhealthy_sum += packet.digested.digest;
    }
    if (!placed->due) return;  // Only a run's last packet is a landmark.
  }
  Stretch sent = seen_;
  for (; !runs_.empty() && (placed == nullptr || runs_.front().last <= *placed->due); runs_.pop_front()) {
    const Stretch& run = runs_.front();
    sent = {std::min(sent.first, run.first), std::max(sent.last, run.last), sent.unhealthy - run.unhealthy,
            sent.unhealthy_sum - run.unhealthy_sum, sent.packets - run.packets};
  }
  settle_debts({std::min(sent.first, last_arrived_), std::max(sent.last, last_arrived_), last_clock_,
                -static_cast<int32_t>(sent.packets), first_arrived_});
  if (seen_.first != kForever && (spoilt_ || sent.unhealthy != 0 || sent.unhealthy_sum != 0))
    doubts_.add({Reason::kNoEvidence}, sent.first, sent.last);
  seen_ = {};
  spoilt_ = false;
  clocks_.clear();
}

// Any packet may be the extra one. It is taken to be the first, and to be owed to the latest stretch, as
// after a moment's reordering.
void FirstLinkWatch::settle_debts(Debt stretch) {
  // A surplus is only a packet that overtook the end of the run before its own.
  while (!debts_.empty() &&
         debts_.front().last < stretch.first - (debts_.front().packets > 0 ? kLateLimit : kOvertakenLimit))
    debts_.pop_front();
  size_t paid = 0;
  while (stretch.packets != 0 && !debts_.empty() && (stretch.packets < 0) != (debts_.back().packets < 0)) {
    Debt& debt = debts_.back();
    const int64_t both = std::min(std::abs(stretch.packets), std::abs(debt.packets));
    if (debt.packets > 0) {
      paid += both;
      const Nanos came = clocks_[std::min(paid, clocks_.size()) - 1];
      if (came - debt.clock + debt.last - debt.first > kOvertakenLimit)
        doubts_.add({Reason::kNoEvidence}, debt.first, debt.last);
    }
    const Debt& surplus = debt.packets < 0 ? debt : stretch;
    doubts_.explain_surplus(std::min(surplus.first, surplus.first_arrived), surplus.last);
    const int64_t moved = debt.packets > 0 ? both : -both;
    stretch.packets += moved;
    debt.packets -= moved;
    if (debt.packets == 0) debts_.pop_back();
  }
  if (stretch.packets != 0) debts_.push_back(stretch);
}

}  // namespace cw::verify
