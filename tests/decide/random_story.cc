#include "tests/decide/random_story.h"

#include <algorithm>

namespace cw::decide::test {
namespace {

constexpr Nanos kStart = 2 * sec;
constexpr int kMostInstances = 3;

// A keepalive, a dense stream, or lookalikes.
void add_stream(Frame frame, Nanos length, Random& r, std::vector<Frame>& sent) {
  const int what = r.pick(0, 2);
  const Nanos period = what == 0 ? r.spread(90 * ms, 4 * sec) : r.spread(ms / 5, 300 * ms);
  const bool jitters = r.odds(0.5);
  for (int64_t n = r.spread(2, 90); n > 0 && frame.at < kStart + length; --n) {
    if (what == 2) frame.digest = r.bits();
    if (what == 2 && r.odds(0.7)) frame.flow = frame.connection = r.bits();
    sent.push_back(frame);
    frame.at += jitters ? r.in(1, 2 * period) : period;
  }
}

void add_retries(Nanos length, Random& r, std::vector<Frame>& sent) {
  const Nanos wait = r.spread(20 * ms, 4 * sec);
  for (int64_t n = r.spread(1, 25); n > 0; --n) {
    Frame frame = fresh_frame(kStart + r.in(0, length), r);
    for (int tries = r.pick(2, 3); tries > 0; --tries, frame.at += wait) sent.push_back(frame);
  }
}

std::vector<Frame> traffic(Nanos length, Random& r) {
  std::vector<Frame> sent;
  const int64_t uniques = r.odds(0.15) ? 0 : r.odds(0.05) ? r.in(200, 1200) : r.spread(2, 150);
  const uint32_t shared = r.bits();
  for (int i = 0; i < uniques; ++i) {
    Frame& frame = sent.emplace_back(fresh_frame(kStart + r.in(0, length), r));
    if (r.odds(0.3)) frame.flow = frame.connection = shared + r.pick(0, 1);
  }
  for (int senders = r.pick(uniques == 0, 3); senders > 0; --senders) {
    Frame frame = fresh_frame(kStart + (r.odds(0.5) ? 0 : r.in(0, length)), r);
    if (r.odds(0.2)) frame.flow = frame.connection = shared;
    r.odds(0.6) ? add_stream(frame, length, r, sent) : add_retries(length, r, sent);
  }
  return sent;
}

// An honest way to one instance: a queue that may stall or fill, and up to 399 ms more for any packet.
struct Way {
  Way(bool may_drop, double rough, Nanos length, Random& r)
      : base(r.odds(rough) ? r.spread(20 * ms, 2500 * ms) : r.spread(ms / 100, 3 * ms)),
        growth(r.odds(rough / 2) ? r.in(-200, 200) : 0),
        stall_from(r.odds(rough) ? kStart + r.in(0, length) : kForever),
        stall(r.spread(50 * ms, 2600 * ms)),
        lane(r.odds(rough) ? r.in(1, 399 * ms) : 0),
        jitter(r.odds(rough) ? r.spread(1, 399 * ms - lane + 1) : 0),
        blocks(may_drop ? r.spread(1, 60) / 100.0 : 0),
        returns(r.odds(0.3) ? 0.3 : 0) {}

  Nanos delay(int hop, const Frame& frame, Random& r) const {
    Nanos leaves = frame.at + std::clamp<Nanos>(base + (frame.at - kStart) * growth / 1000, 5000, 2600 * ms);
    if (frame.at >= stall_from) leaves = std::max(leaves, stall_from + stall);
    return leaves - frame.at + (mix(frame.connection, hop) % 2 == 1 ? lane : 0) + r.in(0, jitter);
  }

  Nanos base;
  int64_t growth;
  Nanos stall_from;
  Nanos stall;
  Nanos lane;
  Nanos jitter;
  double blocks;
  double returns;
};

// Which instances of a point get traffic: some until a change, and others from then on.
struct Pool {
  int first = 0;
  int count = 1;
  Nanos changes_at = kForever;
  int first_after = 0;
  int count_after = 1;

  uint8_t instance(int point, const Frame& frame) const {
    const uint64_t hash = mix(frame.flow, point + 100);
    return (frame.at < changes_at ? first + hash % count : first_after + hash % count_after) % kMostInstances;
  }
};

void branch(Story& story, Nanos length, Random& r) {
  const int hops = story.rules.size();
  std::vector<Pool> pools(hops + 2);
  for (Pool& pool : pools) {
    if (r.odds(0.35)) pool.count = r.pick(2, kMostInstances);
    if (r.odds(0.2))
      pool = {0, pool.count, kStart + r.in(0, length), r.pick(0, 2), r.pick(1, kMostInstances)};
  }
  story.steer = [pools](int point, const Frame& frame) { return pools[point].instance(point, frame); };
  for (int hop = 0; hop < hops; ++hop) {
    if (hop % 2 == 1 && r.odds(0.25)) story.selective.insert(hop);
    if (hop % 2 == 0 && r.odds(0.25))
      story.rules[hop] = {.envelope = ~uint64_t{0xffff}, .ttl_fall = uint8_t(r.pick(1, 3))};
  }
  if (r.odds(0.25)) story.mirrored = 2 * r.pick(0, hops / 2);
}

void add_troubles(Story& story, bool branched, Nanos length, Random& r) {
  const int points = story.rules.size() + 1 + (story.mirrored >= 0);
  bool has_new_key = false;
  for (int n = r.odds(0.45) ? 0 : r.odds(0.9) ? r.pick(1, 2) : r.pick(3, 12); n > 0; --n) {
    Trouble trouble{Trouble::What(r.pick(0, 7)),
                    {uint8_t(r.pick(0, points - 1)), branched && r.odds(0.3)},
                    kStart + r.in(0, length)};
    trouble.to = trouble.from + r.spread(ms, trouble.what == Trouble::kNewKey ? 500 * ms : 5 * sec);
    if (trouble.what >= Trouble::kShed && trouble.what <= Trouble::kUnsent && r.odds(0.5))
      trouble.share = r.unit();
    if (trouble.what == Trouble::kNewKey && std::exchange(has_new_key, true)) continue;
    story.troubles.push_back(trouble);
    // A witness has two points.
    if (trouble.what > Trouble::kShed || trouble.source.point % 2 == 0 || r.odds(0.3)) continue;
    ++trouble.source.point;
    story.troubles.push_back(trouble);
  }
}

}  // namespace

Story random_story(bool branched, Random& r) {
  Story story;
  const Nanos length = r.odds(0.06) ? r.in(30 * sec, 90 * sec) : r.spread(300 * ms, 14 * sec);
  const int line = 2 * r.pick(1, 3) + 1;
  story.rules.resize(line);
  for (int hop = 1; hop < line; hop += 2) {
    story.rules[hop] = {.may_drop = r.odds(0.4),
                        .may_send = r.odds(0.12),
                        .rewrites = r.odds(0.3),
                        .patience = r.odds(0.25) ? 1200 * ms : 3 * sec};
  }
  story.merges = r.odds(0.3);
  story.sent = traffic(length, r);
  if (branched) branch(story, length, r);
  add_troubles(story, branched, length, r);

  std::vector<Rules> rules = story.rules;
  rules.resize(line + (story.mirrored >= 0));
  const int hops = rules.size();
  const double rough = r.odds(0.4) ? 0 : 0.2;
  std::vector<Way> ways;
  ways.reserve(rules.size() * kMostInstances);
  for (int i = 0; i < hops * kMostInstances; ++i)
    ways.emplace_back(rules[i / kMostInstances].may_drop, rough, length, r);

  const int deeds = r.odds(0.35) ? 0 : r.odds(0.85) ? r.pick(1, 3) : r.pick(4, 25);
  const auto add = [&](int hop, double copies, Nanos latest) {
    story.additions.push_back(
        {hop, kStart + r.in(0, length), r.odds(copies) ? r.pick(0, 9999) : -1, r.spread(1000, latest)});
  };
  for (int n = 0; n < deeds; ++n) {
    if (r.odds(0.3)) add(r.pick(0, hops - 1), 0.7, 35 * sec);
  }
  for (int hop = 0; hop < hops; ++hop) {
    for (int n = rules[hop].may_send ? r.pick(0, 5) : 0; n > 0; --n) add(hop, 0.4, 5 * sec);
  }

  const double odds = deeds * 0.75 / hops / std::max<size_t>(story.sent.size(), 4);
  story.act = [&r, ways, odds, line, rules](int hop, uint8_t to, const Frame& frame) {
    const Way& way = ways[hop * kMostInstances + to];
    const Rules& may = rules[hop];
    Act act{Act::kPass, way.delay(hop, frame, r)};
    if (r.odds(way.blocks)) {
      act = r.odds(way.returns) ? Act{Act::kReturn, r.spread(300 * ms, 29 * sec)} : Act{Act::kBlock};
      if (r.odds(odds * 3)) act = {Act::kLeadRound, r.spread(ms / 10, 2 * sec), hop + 1};
    } else if (r.odds(odds)) {
      const int what = r.pick(0, 3);
      if (what == 0 && !may.may_drop) act.what = Act::kDrop;
      if (what == 1 && !(may.may_drop && may.may_send)) act.what = r.odds(0.3) ? Act::kTweak : Act::kModify;
      if (what == 2 && !may.may_drop) act = {Act::kHold, r.spread(4 * sec, 29 * sec)};
      if (what == 3 && hop % 2 == 0 && hop + 2 < line)
        act = {Act::kReroute, act.delay, hop + 2 * r.pick(1, (line - 1 - hop) / 2)};
    }
    return act;
  };
  return story;
}

void add_oddities(Story& story, Random& random) {
  for (Frame& frame : story.sent) frame.unpadded = frame.family % 3 == 0 ? 42 : 0;
  for (Rules& rules : story.rules) rules.recuts = rules.rewrites && random.odds(0.5);
  if (random.odds(0.4)) story.watched_from = kStart + random.spread(ms, 5 * sec);
}

}  // namespace cw::decide::test
