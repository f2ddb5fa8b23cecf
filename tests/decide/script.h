#pragma once

#include <algorithm>

#include "tests/decide/trial.h"

namespace cw::decide::test {

// What came of a script.
struct Outcome {
  History truth;
  Answers got;

  size_t shown(Kind kind) const { return std::ranges::count(got.shown(), kind, &Finding::kind); }
  size_t false_vouches() const;
  // The share of the packets that pass `counts` which were vouched for within `limit` of when they were last
  // seen.
  double vouched_within(Nanos limit, const std::function<bool(const Frame&)>& counts = nullptr) const;
};

// Writes a story on a chain of three functions, which are hops 1, 3 and 5. Times are in seconds.
class Script {
 public:
  static constexpr uint64_t kStream = 1;  // The family of the packets that a story is about.

  explicit Script(uint64_t seed = 0) : random(mix(seed, 11)) { story.rules.resize(7); }

  static Nanos at(double seconds) { return static_cast<Nanos>((2 + seconds) * sec); }

  // Packets that all differ, at random times.
  void others(double rate, double length = 20);
  // Identical ones, or lookalikes, at even times.
  void stream(double rate, double from = 0, double to = 18, bool lookalikes = false);
  void tries(std::initializer_list<double> times);
  void retries(double rate, double wait);

  void trouble(Trouble::What what, Source source, double from, double length, double share = 1);
  // At both points of the function at that hop.
  void witness(Trouble::What what, int hop, double from, double length, uint8_t instance = 0);
  // That point has so many instances, among which flows are shared.
  void instances(int point, int count);

  // Does this to the stream's first packet that enters the hop after that time.
  void once(int hop, double when, Act act);
  // Does this to a share of the packets that enter the hop between those times.
  void during(int hop, double from, double to, Act act, double share = 1);
  void blocks(int hop, double share);
  void forges(int hop, double when) { story.additions.push_back({hop, at(when)}); }

  Outcome play();

  Random random;
  Story story;
  Knowledge knowledge;
  Plan plan;
  std::map<int, Nanos> delay;         // By hop. Each takes up to 0.2 ms more.
  std::map<int, Nanos> stream_delay;  // Where the stream takes another time.
  std::vector<std::function<void(int hop, uint8_t to, const Frame&, Act&)>> acts;
};

}  // namespace cw::decide::test
