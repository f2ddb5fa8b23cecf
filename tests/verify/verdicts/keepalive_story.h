#pragma once

#include <fmt/format.h>

#include "lab/check/findings.h"
#include "lab/traffic/random.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {

// A keepalive among other packets, with one slow hop, up to two troubles and perhaps one deed, all from a
// seed.
class KeepaliveStory {
 public:
  static constexpr const char* kAccused = "a finding on untouched traffic";
  static constexpr const char* kToldTwice = "told twice";
  static constexpr const char* kNotTold = "not told";
  static constexpr const char* kVouchedFor = "vouched for";

  enum Trouble : uint8_t { kTapRestart, kVerifierRestart, kNewKey, kShed, kPause, kHolds, kTroubles };

  explicit KeepaliveStory(uint64_t seed) : random_(seed), chain_(seed) {
    const Nanos gap =
        pick({1, 5, 20, 20, 70, 100, 250, 500}) * kMillisecond + random_.below(3) * 7 * kMicrosecond;
    const Nanos others = pick({0, 2007, 2007, 16'001, 100'003}) * kMicrosecond;
    slow_hop_ = random_.below(PlayedChain::kLastLink + 1);
    delay_ = pick({0, 0, 30, 150, 300, 1000}) * kMillisecond + PlayedChain::kHopTime;
    blocked_ = random_.chance(0.2) ? 0.02 : 0;
    chain_.passive = random_.chance(0.5);
    told = fmt::format("a copy each {} us, others each {} us, hop {} takes {} ms, {} blocked{}",
                       gap / kMicrosecond, others / kMicrosecond, slow_hop_, delay_ / kMillisecond, blocked_,
                       chain_.passive ? ", passive" : "");
    for (uint64_t left = random_.below(3); left > 0; --left)
      plan(static_cast<Trouble>(random_.below(kTroubles)));
    if (random_.chance(0.5)) plan_deed();
    chain_.play = std::bind_front(&KeepaliveStory::play, this);
    chain_.every(gap, kTime, [this] {
      sent_.push_back(chain_.tap(0).steady_wall());
      chain_.send(PlayedChain::packet(kRepeated, kPort));
    });
    if (others > 0)
      chain_.every(others, kTime + 2 * kSecond, [this] { chain_.send(PlayedChain::packet(++serial_)); });
  }

  // What was wrong with the verdicts, or nothing.
  std::string run() {
    chain_.world.run_for(kTime);
    uint64_t found = 0;
    uint64_t sequels = 0;
    for (const auto& [what, packets] : chain_.findings())
      (what.starts_with("sequel") ? sequels : found) += packets;
    const bool is_suspected = std::ranges::any_of(chain_.saved().verdicts, &Verdict::suspect);
    if ((found + sequels > 0 || is_suspected) && !done_) return kAccused;
    const uint64_t halves = deed_ == Kind::kModify || deed_ == Kind::kReroute ? 2 : 1;
    if (found > 1 || found + sequels > halves) return kToldTwice;
    found += sequels;
    if (!done_ || near_trouble_) return "";
    const std::vector<Verdict>& verdicts = chain_.saved().verdicts;
    if (deed_ != Kind::kInject && !troubled_ && vouches(chain_.block_of(kPort, harmed_))) return kVouchedFor;
    if (found == 0) return kNotTold;
    const Finding& finding =
        std::ranges::find(verdicts, Outcome::kTampered, &Verdict::outcome)->findings.front();
    constexpr std::array kLinks{"tagger>firewall", "firewall>ids", "ids>dpi", "dpi>exit"};
    constexpr std::array kFunctions{"firewall", "ids", "dpi"};
    return allows(finding, deed_, deed_ == Kind::kReroute ? kFunctions.at(hop_ / 2) : kLinks.at(hop_ / 2))
               ? ""
               : "told as another deed";
  }

  std::string told;  // The story in words.

 private:
  static constexpr uint32_t kRepeated = 50'000'000;
  static constexpr uint16_t kPort = 30000;
  static constexpr Nanos kTime = 18 * kSecond;

  Nanos pick(std::initializer_list<int> choices) { return choices.begin()[random_.below(choices.size())]; }
  Nanos some_time(int from, int to) { return static_cast<Nanos>(random_.between(from, to) * kSecond); }

  void plan(Trouble trouble) {
    constexpr std::array kNames{"restart of tap", "new verifier", "new key",
                                "losses at tap",  "pause of tap", "holds before tap"};
    const Nanos at = some_time(2, trouble == kVerifierRestart ? 17 : 6);
    const Nanos lasts = pick({20, 300, 300, 1200}) * kMillisecond;
    const size_t place = trouble == kShed || trouble == kHolds ? 1 + random_.below(4) : random_.below(5);
    told += fmt::format("; {} ({}) at {} for {} ms", kNames.at(trouble), place, at / kMillisecond,
                        lasts / kMillisecond);
    troubled_ |= trouble != kVerifierRestart;
    sim::Process& tap = chain_.tap(place);
    chain_.world.after(at, [=, this, &tap] {
      if (trouble == kVerifierRestart) chain_.verifier->restart();
      if (trouble == kNewKey) chain_.rotate_key(random_);
      if (trouble == kShed) shed_until_.at(place) = chain_.world.now() + lasts;
      if (trouble == kHolds) hold_until_.at(place) = chain_.world.now() + 20 * lasts;
      if ((trouble != kTapRestart && trouble != kPause) || !tap.up() || tap.paused()) return;
      trouble == kPause ? tap.pause() : tap.kill();
      chain_.world.after(lasts, [=, &tap] { trouble == kPause ? tap.resume() : tap.start(); });
    });
  }

  // One that comes soon after a trouble may be excused.
  void plan_deed() {
    deed_ = static_cast<Kind>(random_.below(4));
    hop_ = 2 * random_.below(deed_ == Kind::kReroute ? 3 : 4);
    const Nanos at = some_time(2, 17);
    near_trouble_ = troubled_ && at < 13 * kSecond;
    deed_at_ = chain_.world.now() + at;
    constexpr std::array kNames{"drop", "modify", "replay", "reroute"};
    told +=
        fmt::format("; {} at hop {} at {}", kNames.at(static_cast<size_t>(deed_)), hop_, at / kMillisecond);
  }

  bool play(size_t hop, const PlayedChain::Datagram& datagram) {
    const Nanos now = chain_.world.now();
    const Nanos delay = hop == slow_hop_ ? delay_ : PlayedChain::kHopTime;
    const bool copy = PlayedChain::serial(datagram) == kRepeated;
    const size_t place = hop / 2 + 1;
    if (copy && hop == hop_ && now >= deed_at_ && !std::exchange(done_, true)) {
      const Nanos left = chain_.tap(0).steady_wall() - (slow_hop_ < hop ? delay_ - PlayedChain::kHopTime : 0);
      harmed_ = *std::prev(std::ranges::upper_bound(sent_, left));
      if (deed_ == Kind::kModify) chain_.deliver(hop, PlayedChain::packet(kRepeated + 1, kPort), delay);
      if (deed_ == Kind::kReroute) chain_.deliver(hop + 2, datagram, delay);
      if (deed_ != Kind::kInject) return true;
      chain_.deliver(hop, datagram, delay + 60 * kMicrosecond);
    }
    if (copy && hop == PlayedChain::kFirewall && random_.chance(blocked_)) return true;
    SimTap* next = chain_.tap(place).program<SimTap>();
    if (hop % 2 == 0 && now < shed_until_.at(place) && next != nullptr && random_.chance(0.2)) {
      chain_.world.after(delay, [=, this] {
        if (SimTap* tap = chain_.tap(place).program<SimTap>()) tap->shed(datagram);
      });
      return true;
    }
    const bool held = copy && hop % 2 == 0 && now < hold_until_.at(place) && random_.chance(0.1);
    chain_.deliver(hop, datagram, delay + (held ? 300 * kMillisecond : 0));
    return true;
  }

  Random random_;
  PlayedChain chain_;
  size_t slow_hop_;
  Nanos delay_;
  double blocked_;
  std::array<Nanos, PlayedChain::kExit + 1> shed_until_{};
  std::array<Nanos, PlayedChain::kExit + 1> hold_until_{};
  bool troubled_ = false;
  bool near_trouble_ = false;
  Kind deed_ = Kind::kDrop;
  size_t hop_ = 0;
  Nanos deed_at_ = kForever;
  bool done_ = false;
  Nanos harmed_ = 0;  // When that copy was sent.
  std::vector<Nanos> sent_;
  uint32_t serial_ = 0;
};

}  // namespace cw::lab
