#include "tests/decide/script.h"

#include <gtest/gtest.h>

#include "tests/decide/count.h"

namespace cw::decide::test {

size_t Outcome::false_vouches() const {
  return std::ranges::count(truth.harmed_at | std::views::keys, Fate::kVouched,
                            [&](int sent) { return got.fates[sent]; });
}

double Outcome::vouched_within(Nanos limit, const std::function<bool(const Frame&)>& counts) const {
  std::vector<Nanos> last_seen(got.fates.size());
  for (const Frame& frame : truth.at | std::views::join) {
    if (frame.sent >= 0) last_seen[frame.sent] = std::max(last_seen[frame.sent], frame.at);
  }
  double all = 0;
  double good = 0;
  for (const Frame& frame : truth.at[0]) {
    if (counts && !counts(frame)) continue;
    ++all;
    good += got.fates[frame.sent] == Fate::kVouched &&
            got.decided_at[frame.sent] - last_seen[frame.sent] <= limit;
  }
  return good / all;
}

void Script::others(double rate, double length) {
  for (int n = static_cast<int>(rate * length); n > 0; --n)
    story.sent.push_back(fresh_frame(random.in(at(0), at(length)), random));
}

void Script::stream(double rate, double from, double to, bool lookalikes) {
  const auto period = static_cast<Nanos>(sec / rate);
  for (Nanos time = at(from) + random.in(0, period); time < at(to); time += period) {
    story.sent.push_back(lookalikes ? fresh_frame(time, random) : Frame{time, kStream, kStream, 1});
    story.sent.back().family = kStream;
  }
}

void Script::tries(std::initializer_list<double> times) {
  for (const double time : times) story.sent.push_back({at(time), kStream, kStream, 1});
}

void Script::retries(double rate, double wait) {
  for (int n = static_cast<int>(rate * 16); n > 0; --n) {
    Frame frame = story.sent.emplace_back(fresh_frame(random.in(at(0), at(16)), random));
    frame.at += static_cast<Nanos>(wait * sec);
    story.sent.push_back(frame);
  }
}

void Script::trouble(Trouble::What what, Source source, double from, double length, double share) {
  story.troubles.push_back({what, source, at(from), at(from + length), share});
}

void Script::witness(Trouble::What what, int hop, double from, double length, uint8_t instance) {
  for (const int point : {hop, hop + 1}) trouble(what, {static_cast<uint8_t>(point), instance}, from, length);
}

void Script::instances(int point, int count) {
  story.steer = [=, rest = story.steer](int each, const Frame& frame) -> uint8_t {
    return each == point ? frame.flow % count : rest(each, frame);
  };
}

void Script::once(int hop, double when, Act act) {
  acts.emplace_back([=, done = false](int each, uint8_t, const Frame& frame, Act& usual) mutable {
    if (each != hop || done || frame.at < at(when) || frame.family != kStream || usual.what != Act::kPass)
      return;
    done = true;
    usual = {act.what, act.delay == 0 ? usual.delay : act.delay, act.last_hop};
  });
}

void Script::during(int hop, double from, double to, Act act, double share) {
  acts.emplace_back([=, this](int each, uint8_t, const Frame& frame, Act& usual) {
    if (each != hop || frame.at < at(from) || frame.at >= at(to) || !random.odds(share)) return;
    usual = {act.what, act.delay == 0 ? usual.delay : act.delay, act.last_hop};
  });
}

void Script::blocks(int hop, double share) {
  story.rules[hop].may_drop = true;
  during(hop, -2, 1000, {Act::kBlock}, share);
}

Outcome Script::play() {
  story.act = [this](int hop, uint8_t to, const Frame& frame) {
    const bool is_apart = frame.family == kStream && stream_delay.contains(hop);
    Act act{Act::kPass, random.in(ms / 50, ms / 5) + (is_apart ? stream_delay : delay)[hop]};
    for (const auto& each : acts) each(hop, to, frame, act);
    return act;
  };
  Outcome outcome{test::play(story, random)};
  outcome.got = decide(logs_of(outcome.truth, knowledge, random), plan, random);
  if (plan.caps.inside < Caps().inside) return outcome;  // Past its caps a core says less.
  // A count tells both halves of a change or a detour, and never accuses where the core would not.
  uint64_t shown = 0;
  for (const Finding& found : outcome.got.shown()) shown += std::max(found.counted, 1U);
  EXPECT_LE(told_by_count(story, outcome.truth).value_or(0), 2 * shown);
  return outcome;
}

}  // namespace cw::decide::test
