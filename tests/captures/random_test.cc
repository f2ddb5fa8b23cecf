// Random traffic, clocks and tampering on a chain of two functions, from fixed seeds.

#include "lab/traffic/random.h"

#include "tests/captures/fixture.h"

namespace cw::test {
namespace {

const std::array<std::string, 3> kLinks{"tagger>firewall", "firewall>ids", "ids>exit"};

// Bursts and silences, with some packets repeated as senders do.
Trace random_traffic(lab::Random& random) {
  Trace trace = call_and_queries(6 * kSecond, std::exp(random.between(0, 8)), random.bits());
  if (random.chance(0.3)) std::erase_if(trace, [&](const Packet&) { return random.chance(0.97); });
  for (uint64_t silences = random.below(4); silences > 0 && !trace.empty(); --silences) {
    shift(trace, random.below(trace.size()), random.exponential(3 * kSecond));
  }
  for (size_t i = 1; i < trace.size(); ++i) {
    if (random.chance(0.02)) trace[i].bytes = trace[i - 1 - random.below(std::min<size_t>(i, 100))].bytes;
  }
  return trace;
}

// Delays each packet a little, and now and then stalls them all.
void cross_link(Trace& trace, lab::Random& random) {
  const double reordering = random.chance(0.5) ? 0.01 : 0;
  Nanos free_at = 0;
  for (Packet& packet : trace) {
    if (random.chance(0.3 / trace.size()))
      free_at = std::max(free_at, packet.time) + random.between(0, 5 * kSecond);
    packet.time = free_at = std::max<Nanos>(free_at, packet.time + random.exponential(100 * kMicrosecond));
    if (random.chance(reordering)) packet.time += random.between(0, 50 * kMillisecond);
  }
  sort_by_time(trace);
}

Trace as_captured(Trace trace, lab::Random& random) {
  const Nanos error = random.between(-100, 100) * kSecond;
  const double drift = random.between(-1e-4, 1e-4);
  const Nanos unit = random.chance(0.2) ? kMillisecond : 1;
  for (Packet& packet : trace) {
    packet.time = (packet.time + error + static_cast<Nanos>(drift * (packet.time - kStart))) / unit * unit;
  }
  for (uint64_t steps = random.below(3); steps > 0; --steps) {
    shift(trace, random.below(trace.size()), random.chance(0.5) ? -kSecond : 5 * kSecond);
  }
  return trace;
}

// Returns the kind of tampering. Its victim is a packet that is not repeated.
std::string tamper(Trace& trace, lab::Random& random) {
  const auto victim = trace.begin() + random.below(trace.size());
  const bool unique = std::ranges::count(trace, victim->bytes, &Packet::bytes) == 1;
  if (unique && random.chance(0.4) && trace.size() > 1) {
    trace.erase(victim);
    return "drop";
  }
  trace.insert(victim + 1,
               unique && random.chance(0.5) ? Packet(*victim) : made_up(victim->time, random.bits()));
  return "inject";
}

class RandomChain : public CaptureTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(RandomChain, FindsTheTamperingAndNothingElse) {
  lab::Random random(GetParam());
  Trace trace = tag(random_traffic(random));
  ASSERT_FALSE(trace.empty());
  verify_options_.entry = write("entry", as_captured(trace, random));
  verify_options_.may_drop = {"firewall"};

  const uint64_t tampered_link = random.below(2 * kLinks.size());
  std::map<std::string, uint32_t> expected;
  std::vector<FunctionTraces> functions{{"firewall"}, {"ids"}};
  for (size_t link = 0; link < kLinks.size(); ++link) {
    cross_link(trace, random);
    if (link == tampered_link) expected[tamper(trace, random) + " at " + kLinks[link]] = 1;
    if (link == functions.size()) break;
    functions[link].in = as_captured(trace, random);
    if (link == 0 && trace.size() > 20)
      std::erase_if(trace, [&](const Packet&) { return random.chance(0.01); });
    functions[link].out = as_captured(trace, random);
  }
  EXPECT_EQ(verify(as_captured(trace, random), functions).findings(), expected);
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomChain, testing::Range<uint64_t>(0, seeds()));

}  // namespace
}  // namespace cw::test
