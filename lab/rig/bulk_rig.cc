#include "lab/rig/bulk_rig.h"

#include "base/verdict_text.h"
#include "lab/rig/timed_runtime.h"
#include "lab/traffic/frame.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

constexpr Nanos kTick = 100 * kMicrosecond;
constexpr Nanos kCountEvery = 100 * kMillisecond;

struct TimedVerifier {
  TimedVerifier(Runtime& inner, Nanos& spent, MemoryLedger& ledger)
      : runtime(inner, spent), verifier(runtime, ledger) {}

  TimedRuntime runtime;
  SimVerifier verifier;
};

}  // namespace

BulkRig::BulkRig(const Settings& settings)
    : path_(reference_path()),
      world_(settings.seed),
      jitter_({.delay = kMillisecond, .jitter = PathConditions{}.jitter}, scramble(settings.seed, 1)),
      random_(scramble(settings.seed, 2)) {
  const auto chains = static_cast<size_t>(std::max(10.0, settings.rate / kReferenceChainRate));
  for (const double rate : chain_rates(chains, settings.rate, settings.seed)) {
    chains_.push_back(sim_chain(chains_.size() + 1, path_, settings.flows, settings.seed));
    mixes_.emplace_back(rate, random_.bits(), settings.shares);
    due_.emplace(mixes_.back().next_time(), mixes_.size() - 1);
  }
  unreported_.resize(chains + 1);

  for (size_t place = 0; place < path_.functions.size() + 2; ++place) {
    taps_.push_back(&world_.add(sim_tap_address(place), [=, this](sim::Process& process) {
      auto tap = std::make_shared<SimTap>(
          process, sim_tap_role(place, path_), sim_tap_name(place),
          [=, this](const SimTap::Sent& sent) { on_sent(place, sent.side, sent.datagram); });
      for (const pb::Chain& chain : chains_) tap->set_chain(chain);
      return tap;
    }));
  }
  ledger_.now = [this] { return world_.now(); };
  verifier_ = &world_.add("verifier:1", [this](sim::Process& process) {
    auto program = std::make_shared<TimedVerifier>(process, verifier_cpu_, ledger_);
    for (const pb::Chain& chain : chains_) program->verifier.service.assign(chain, 1, 1);
    return program;
  });
  world_.run_for(kSecond);
}

void BulkRig::run_traffic(Nanos time) {
  for (const Nanos end = traffic_time_ + time; traffic_time_ < end; traffic_time_ += kTick) {
    tick();
    world_.run_for(kTick);
    if (traffic_time_ % kCountEvery == 0) count_verdicts();
  }
}

void BulkRig::tick() {
  Batch batch;
  while (due_.top().first <= traffic_time_) {
    const uint32_t index = due_.top().second;
    due_.pop();
    const Offer offer = mixes_[index].next();
    due_.emplace(mixes_[index].next_time(), index);

    batch.bytes.resize(batch.bytes.size() + packet::kVxlanSize + offer.size);
    batch.ends.push_back(batch.bytes.size());
    uint8_t* frame = batch.bytes.data() + batch.bytes.size() - offer.size;
    packet::write_vxlan(frame - packet::kVxlanSize, index + 1);
    write_frame(offer, ++serial_, frame);
    ++unreported_[index + 1].packets;
    ++totals_.packets;
  }
  pass(0, tap::Side::kIn, batch);
}

void BulkRig::pass(size_t place, tap::Side side, const Batch& batch) {
  std::vector<tap::Arrival> arrivals;
  arrivals.reserve(batch.ends.size());
  uint32_t begin = 0;
  for (const uint32_t end : batch.ends) {
    arrivals.push_back({{batch.bytes.data() + begin, end - begin}, taps_[place]->now()});
    begin = end;
  }
  taps_[place]->program<SimTap>()->handle(side, arrivals);
}

void BulkRig::on_sent(size_t place, tap::Side side, Bytes datagram) {
  if (place > path_.functions.size()) return;
  Truth& truth = unreported_[packet::read_vxlan(datagram).value()];
  const Bytes frame = datagram.subspan(packet::kVxlanSize);
  if (place > 0 && side == tap::Side::kIn) {
    if (policy_blocks(path_.functions[place - 1], place, serial_of(frame))) {
      ++truth.blocked;
      return;
    }
  } else if (random_.chance(path_.links[place].loss)) {
    ++truth.lost[{path_.link_name(place), offer_of(frame).connection()}];
    return;
  }
  sent_.bytes.insert(sent_.bytes.end(), datagram.begin(), datagram.end());
  sent_.ends.push_back(sent_.bytes.size());
  if (place == 0 && !std::exchange(forwarding_, true)) world_.after(0, [this] { forward_from_tagger(); });
}

void BulkRig::forward_from_tagger() {
  for (size_t place = 1; place <= path_.functions.size(); ++place) {
    pass(place, tap::Side::kIn, std::exchange(sent_, {}));
    pass(place, tap::Side::kOut, std::exchange(sent_, {}));
  }
  world_.after(jitter_.arrival(world_.now()) - world_.now(),
               [this, batch = std::exchange(sent_, {})] { pass(taps_.size() - 1, tap::Side::kIn, batch); });
  forwarding_ = false;
}

void BulkRig::count_verdicts() {
  for (auto& [id, chain] : ledger_.chains) {
    for (const Verdict& verdict : chain.verdicts) {
      Truth& truth = unreported_[id];
      truth.packets -= verdict.packets;
      truth.blocked -= verdict.policy_drops + verdict.silenced;
      bool right = verdict.outcome != Outcome::kUnverifiable || verdict.intact ||
                   (verdict.reason == Reason::kFunctionSilent && verdict.silenced > 0);
      for (const Finding& finding : verdict.findings) {
        int64_t& lost = truth.lost[{finding.where, finding.connection.value_or(Connection{})}];
        right &= finding.kind == Kind::kDrop && (lost -= finding.packets) >= 0;
      }
      if (!right) wrong_ = format_line(std::to_string(id), verdict, false);
      ++totals_.verdicts;
      totals_.decided_packets += verdict.outcome != Outcome::kUnverifiable ? verdict.packets : 0;
    }
    chain.verdicts.clear();
  }
}

Result<BulkRig::Totals> BulkRig::finish() {
  world_.run_for(8 * kSecond);
  count_verdicts();
  if (!wrong_.empty()) return fail(Code::kInvalid, "wrong verdict: {}", wrong_);
  for (size_t id = 1; id < unreported_.size(); ++id) {
    const Truth& truth = unreported_[id];
    const auto drops = std::ranges::count_if(truth.lost, [](const auto& lost) { return lost.second != 0; });
    if (truth.packets != 0 || truth.blocked != 0 || drops != 0) {
      return fail(Code::kInvalid, "the verdicts of chain {} miss {} packets, {} policy drops and {} drops",
                  id, truth.packets, truth.blocked, drops);
    }
  }
  return totals_;
}

verify::VerifierStats BulkRig::verifier_stats() const {
  return verifier_->program<TimedVerifier>()->verifier.service.stats();
}

}  // namespace cw::lab
