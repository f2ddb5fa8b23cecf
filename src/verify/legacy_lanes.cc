#include "verify/legacy_lanes.h"

#include "timing/legacy/decoder.h"

namespace cw::verify {

using recover::Trace;

// One MAC on one lane.
struct LegacyLanes::Try {
  timing::legacy::Decoder decoder;
  Nanos matched_at = kForever;
  bool ended = false;

  bool over() const { return ended || decoder.matched() || decoder.spent(); }

  // Returns whether the packet was scored.
  bool offer(const Trace& trace, Nanos sent) {
    const auto exit_time = trace.delivered() ? std::optional(trace.exit_time) : std::nullopt;
    if (over() || !decoder.offer(trace.digest, trace.tag, exit_time)) return false;
    if (decoder.matched()) matched_at = sent;
    return true;
  }
};

class LegacyLanes::Tries : public Carry {
 public:
  Tries(std::shared_ptr<Try> shared, double bits, uint32_t planned)
      : Carry(bits), shared_(std::move(shared)), planned_(planned) {}

  void offer(const Trace& trace, Nanos sent) {
    const timing::legacy::Decoder& decoder = shared_->decoder;
    if (shared_->offer(trace, sent))
      record(trace.exit_time, decoder.last_error(), decoder.period(), decoder.bits());
  }
  void add_own(uint64_t flow, std::shared_ptr<Try> own) { own_[flow] = std::move(own); }

  Nanos confirmed_at(uint64_t flow) const override {
    const auto own = own_.find(flow);
    return std::min(shared_->matched_at, own != own_.end() ? own->second->matched_at : kForever);
  }

  // An own lane can begin until the next round ends, which is what ends the shared try.
  bool may_confirm(uint64_t flow) const override {
    if (!shared_->over()) return true;
    const auto own = own_.find(flow);
    return own != own_.end() ? !own->second->over() : flow != kPoolFlow && !shared_->ended;
  }

  bool had_carriers() const override {
    return planned_ > 0 && 4 * shared_->decoder.carriers_seen() >= 3 * planned_;
  }
  void end() override { shared_->ended = true; }

 private:
  std::shared_ptr<Try> shared_;
  boost::unordered_flat_map<uint64_t, std::shared_ptr<Try>> own_;  // By flow.
  uint32_t planned_;
};

std::shared_ptr<LegacyLanes::Try> LegacyLanes::begin(const timing::Mac& mac, const timing::legacy::Plan& plan,
                                                     double bits) const {
  auto begun = std::make_shared<Try>(Try{{mac, plan, bits}});
  if (const std::optional<Nanos> delay = path_.usual_delay()) begun->decoder.expect_delay(*delay);
  return begun;
}

void LegacyLanes::read(const tap::Manifest& manifest, Nanos first, Nanos last,
                       std::span<const Trace> traces) {
  for (const tap::Opened& opened : manifest.opened) {
    if (!opened.own_lane) continue;
    std::shared_ptr<Try>& lane = own_[opened.tag] = nullptr;
    const auto mac = closed_.find(opened.flow);
    if (mac == closed_.end()) continue;
    lane = begin(mac->second, *opened.own_lane, timing::legacy::own_lane_bits(mac_bits_));
    round_->add_own(opened.flow, lane);
    closed_.erase(mac);  // A MAC has one such try, whatever the manifest says.
  }
  const auto end_own = [&](Tag tag) {
    const auto own = own_.find(tag);
    if (own == own_.end()) return;
    if (own->second) own->second->ended = true;
    own_.erase(own);
  };
  std::ranges::for_each(manifest.recalled, end_own);

  for (const Trace& trace : traces) {
    if (const auto own = own_.find(trace.tag); own != own_.end()) {
      if (own->second) own->second->offer(trace, first);
    } else if (round_) {
      round_->offer(trace, first);
    }
  }
  if (!traces.empty() && traces.back().delivered()) path_.observe(last, traces.back().exit_time);
  if (manifest.round) std::ranges::for_each(manifest.round->blocks, end_own, &tap::Closed::tag);
}

std::shared_ptr<Carry> LegacyLanes::end_round(const timing::Mac& mac, const timing::legacy::Plan& plan) {
  if (round_) round_->end();
  closed_ = std::exchange(closing_, {});
  const double bits = timing::round_bits(mac_bits_);
  return round_ = std::make_shared<Tries>(begin(mac, plan, bits), bits, plan.carriers);
}

}  // namespace cw::verify
