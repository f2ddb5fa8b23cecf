// Functions that cut, join and answer packets, behind witnesses whose ties name the right family.
#include <algorithm>

#include "tests/decide/tally.h"
#include "tests/decide/trial.h"

namespace cw::decide::test {
namespace {

class Cutting {
 public:
  explicit Cutting(Random& r) : repeats(r.odds(0.6)), r_(r) {
    const Rules first{.may_drop = r.odds(0.4), .may_answer = true, .rewrites = true};
    const Rules second{.may_drop = r.odds(0.4), .may_answer = true, .rewrites = r.odds(0.5)};
    history.chain = plain_chain(std::vector{first, second});
    history.at.resize(history.chain.size() + 1);
    const Nanos length = r.spread(100 * ms, 8 * sec);
    for (int64_t n = r.spread(2, 120); n > 0; --n) {
      const uint64_t name = repeats && r.odds(0.5) ? r.in(1, 3) : r.bits();
      wire_.push_back({{sec + r.in(0, length), name, name, static_cast<uint32_t>(name % 4)}});
    }
    sort_wire();
    for (int sent = 0; Carrier & each : wire_) {
      each.holds = {each.frame.sent = sent++};
      history.at[0].push_back(each.frame);
    }
    const double odds = r.odds(0.3) ? 0 : 0.5 / wire_.size();
    for (int hop = 0; hop < std::ssize(history.chain); ++hop) cross(hop, odds);
  }

  History history;
  bool repeats;
  size_t deeds = 0;
  std::set<int> harmed;

 private:
  struct Carrier {
    Frame frame;
    std::vector<int> holds;  // The tagger's packets whose bytes it has.
  };

  static Carrier made(Carrier from, uint64_t how) {
    from.frame.digest = from.frame.family = mix(from.frame.family, how);
    return from;
  }

  void sort_wire() {
    std::ranges::stable_sort(wire_, {}, [](const Carrier& each) { return each.frame.at; });
  }

  void emit(int point, Carrier carrier, Nanos at, Sighting::Role role, std::initializer_list<uint64_t> ties) {
    carrier.frame.at = at;
    carrier.frame.source.point = point;
    wire_.push_back(carrier);
    carrier.frame.role = role;
    for (const uint64_t was : ties) {
      carrier.frame.was = was;
      history.at[point].push_back(carrier.frame);
      carrier.frame.again = true;
    }
  }

  void cross(int hop, double odds) {
    const Rules& rules = history.chain[hop].rules;
    const Nanos delay = r_.spread(ms / 100, 1500 * ms);
    const Nanos jitter = r_.odds(0.3) ? 300 * ms : 0;
    const std::vector<Carrier> entries = std::exchange(wire_, {});
    for (size_t i = 0; i < entries.size(); ++i) {
      Carrier each = entries[i];
      const uint64_t family = each.frame.family;
      const Nanos at = each.frame.at + delay + r_.in(0, jitter);
      const bool is_followed = i + 1 < entries.size() && entries[i + 1].frame.at < each.frame.at + 50 * ms;
      if (r_.odds(rules.may_drop ? 0.1 : odds)) {
        deeds += !rules.may_drop;
        if (!rules.may_drop) harmed.insert(each.holds.begin(), each.holds.end());
        each.holds.clear();
        if (r_.odds(0.5))
          emit(hop + 1, made(each, r_.bits()), at, rules.may_drop ? Sighting::kOwn : Sighting::kWhole, {0});
      } else if (rules.rewrites && r_.odds(0.2)) {
        for (int left = r_.pick(1, 3); left >= 0; --left) {
          emit(hop + 1, made(each, left + 1), at + 3 - left, left > 0 ? Sighting::kPiece : Sighting::kWhole,
               {family});
        }
      } else if (rules.rewrites && is_followed && r_.odds(0.2)) {
        const Carrier& next = entries[++i];
        each.holds.insert(each.holds.end(), next.holds.begin(), next.holds.end());
        emit(hop + 1, made(each, next.frame.family), std::max(at, next.frame.at), Sighting::kWhole,
             {family, next.frame.family});
      } else {
        emit(hop + 1, each, at, Sighting::kWhole, {0});
      }
    }
    std::ranges::stable_sort(history.at[hop + 1], {}, &Frame::at);
    sort_wire();
  }

  Random& r_;
  std::vector<Carrier> wire_;
};

void play(const auto& all) {
  Tally tally;
  for (const uint64_t seed : all) {
    tally.start(seed);
    Random r(mix(seed, 5));
    const Cutting truth(r);
    const Knowledge knowledge{r.spread(1000, 100 * ms), r.in(80 * ms, 250 * ms),
                              Knowledge::Fetch(r.pick(0, 3))};
    const Answers got = decide(logs_of(truth.history, knowledge, r), {.pull = 0, .handoff_odds = 0.05}, r);
    tally.count("histories");
    tally.count("deeds", truth.deeds);
    for (const std::string& promise : got.broken) tally.fail("not so that " + promise);
    if (got.out.findings.size() != truth.deeds) tally.fail("the findings are not as many as the deeds");
    for (int sent = 0; const Fate fate : got.fates) {
      if (truth.harmed.contains(sent++) && fate == Fate::kVouched)
        tally.fail("a harmed packet is vouched for");
      if (truth.deeds == 0 && !truth.repeats && fate > Fate::kSilent)
        tally.fail("an untouched lone packet is not");
    }
  }
}

TEST(Pieces, AreAllNeededToVouchAndEachDeedIsToldOnce) { play(seeds(3000)); }

// In each, a drop's half is ready before the pair that holds the proof of its deed.
TEST(Pieces, N8152_ADropWaitsForItsProof) { play(std::array{29035, 45349, 72416, 83226, 101320, 154505}); }

}  // namespace
}  // namespace cw::decide::test
