// A chain whose taps all share a machine, beside the machines of a ledger's replicas.
#include "ledger.pb.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::one_machine_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint64_t kShared = 7;
constexpr Nanos kLost = 500 * kMillisecond;
constexpr Nanos kLossEnds = 5500 * kMillisecond;
const auto kTold = ElementsAre(Pair("drop ids", 50));

// The IDS is elsewhere. Fifty packets that are sent to it do not come back.
class OneMachine : public PlayedChain {
 public:
  // The names of the replicas' machines, and of the verifier's.
  explicit OneMachine(std::initializer_list<uint64_t> machines, uint64_t verifiers = kShared) {
    play = [](size_t hop, const Datagram& datagram) { return hop == 3 && serial(datagram) / 50 == 10; };
    ledger().now = [this] { return world.now(); };
    for (const uint64_t machine : machines) {
      const std::string address = fmt::format("replica:{}", replicas.size());
      replicas.push_back(&world.add(address, [](sim::Process& process) {
        process.serve(kReadMachineTime, [&](const std::string&, const Runtime::Reply& reply) {
          pb::MachineTime time;
          time.set_machine(process.machine());
          time.set_now(process.now());
          reply(time.SerializeAsString());
        });
        return std::make_shared<int>();
      }));
      replicas.back()->set_machine(machine);
      ledger().replicas.push_back(address);
    }
    saved().saved.timed_by = {*machines.begin()};
    for (size_t place = 0; place <= kExit; ++place) tap(place).set_machine(kShared);
    verifier->set_machine(verifiers);
    verifier->restart();
    world.run_for(3 * kSecond);
  }

  // The machine stands still just after it has sent them.
  Counts run(Nanos standstill = 0) {
    uint32_t sent = 0;
    const auto next = [&](uint32_t) { return packet(sent++); };
    send(next, 10 * kMillisecond, kLossEnds);
    std::vector shared = replicas;
    shared.push_back(verifier);
    for (size_t place = 0; place <= kExit; ++place) shared.push_back(&tap(place));
    std::erase_if(shared, [](const sim::Process* each) { return each->machine() != kShared; });
    for (sim::Process* each : shared) each->pause();
    world.run_for(standstill);
    for (sim::Process* each : shared) each->lose_time(standstill);
    for (sim::Process* each : shared) each->resume();
    send(next, 10 * kMillisecond, 6500 * kMillisecond);
    return findings();
  }

  Nanos told_at() {
    const auto& all = saved().verdicts;
    return saved().saved_at.at(std::ranges::find(all, Outcome::kTampered, &Verdict::outcome) - all.begin());
  }

  std::vector<sim::Process*> replicas;
};

// Plays the story with a standstill, and then with a true drop.
void expect_told_apart(std::initializer_list<uint64_t> machines, uint64_t verifiers,
                       const std::function<void(OneMachine&)>& plan) {
  for (const Nanos standstill : {kLost, Nanos{0}}) {
    OneMachine chain(machines, verifiers);
    plan(chain);
    const PlayedChain::Counts found = chain.run(standstill);
    if (standstill > 0) {
      EXPECT_THAT(found, IsEmpty());
    } else {
      EXPECT_THAT(found, kTold);
    }
    EXPECT_LT(chain.lag(), 2 * kSecond);
  }
}

TEST(OneMachine, N5200_ItsOwnVerifierTellsAStandstillFromADrop) {
  expect_told_apart({1, 2, 3}, kShared, [](OneMachine&) {});
}

TEST(OneMachine, N5200_AlsoWhileItLeadsTheLedger) {
  expect_told_apart({kShared, 2, 3}, kShared, [](OneMachine&) {});
}

// Nothing but the wait for their answer then keeps the finding back.
void cut_off_replicas(OneMachine& chain) {
  chain.world.after(4 * kSecond, [&] {
    for (sim::Process* replica : chain.replicas) chain.world.network().isolate(replica->address());
  });
  chain.world.after(11 * kSecond, [&] { chain.world.network().heal(); });
}

TEST(OneMachine, N5200_AlsoIfTheReplicasAreCutOffUntilItHasBeenFound) {
  expect_told_apart({1, 2, 3}, kShared, cut_off_replicas);
}

TEST(OneMachine, N5200_AlsoIfOneReplicaIsLostAndAnotherStandsStill) {
  expect_told_apart({1, 2, 3}, kShared, [](OneMachine& chain) {
    chain.world.after(4 * kSecond, [&] { chain.replicas[0]->kill(); });
    chain.world.after(6 * kSecond, [&] { chain.replicas[1]->lose_time(2 * kSecond); });
  });
}

TEST(OneMachine, N5200_AlsoWhileItsPacketsAreOnlyCounted) {
  for (const Nanos standstill : {kLost, Nanos{0}}) {
    OneMachine chain({1, 2, 3});
    cut_off_replicas(chain);
    chain.world.after(4 * kSecond,
                      [&] { chain.verifier->program<SimVerifier>()->service.give_up_backlog(1); });
    EXPECT_EQ(chain.run(standstill).empty(), standstill > 0);
  }
}

// The last owner may save a checkpoint after the standstill, and before it has learnt of it. The machine has
// led the ledger, which can therefore vouch for nothing.
TEST(OneMachine, N5200_SoDoesTheNextOwnerWheneverItBegins) {
  for (Nanos killed = 3 * kSecond; killed < 10 * kSecond; killed += 130 * kMillisecond) {
    for (const uint64_t next : {kShared, uint64_t{2}}) {
      SCOPED_TRACE(fmt::format("{} {}", killed, next));
      expect_told_apart({kShared, 2, 3}, kShared, [&](OneMachine& chain) {
        chain.world.after(killed, [&] { chain.verifier->kill(); });
        chain.world.after(std::max(killed, kLossEnds + kLost) + kSecond, [&chain, next] {
          chain.saved().saved.timed_by = {kShared, 3};
          chain.verifier->set_machine(next);
          chain.verifier->start();
        });
      });
    }
  }
}

// The chain has been idle since its taps were on several machines, so its note has no replica's clock.
TEST(OneMachine, N5405_DoesNotBearItselfOutWhileAReplicaIsElsewhere) {
  OneMachine chain({kShared, 2, 3});
  chain.world.after(100 * kMillisecond, [&] { chain.verifier->kill(); });
  chain.world.after(7 * kSecond, [&] { chain.verifier->start(); });
  EXPECT_THAT(chain.run(kLost), IsEmpty());
}

TEST(OneMachine, AFindingWaitsForOneRoundTripAtMost) {
  OneMachine single({kShared});
  OneMachine among_others({1, 2, 3});
  among_others.replicas[0]->pause();
  const Nanos began = single.world.now();
  ASSERT_EQ(began, among_others.world.now());
  EXPECT_THAT(single.run(), kTold);
  EXPECT_THAT(among_others.run(), kTold);
  EXPECT_LT(among_others.told_at(), single.told_at() + 20 * kMillisecond);
}

// The checkpoint was slow to reach the ledger, or the ledger has restarted since.
TEST(OneMachine, ACrashCostsNoBacklog) {
  for (const uint64_t other : {kShared, uint64_t{2}}) {
    for (const bool has_age : {true, false}) {
      OneMachine chain({kShared, other, other});
      chain.world.after(3 * kSecond, [&] { chain.verifier->kill(); });
      chain.world.after(8 * kSecond, [&] {
        *chain.saved().checkpointed_at += 2 * kSecond;
        if (!has_age) chain.saved().lose_time(kSecond);
        chain.verifier->start();
      });
      EXPECT_THAT(chain.run(), kTold) << other << has_age;
    }
  }
}

TEST(OneMachine, N5450_AMachineWithEveryClockTakesItsStandstillForADrop) {
  EXPECT_THAT(OneMachine({kShared}).run(kLost), kTold);
}

}  // namespace
}  // namespace cw::lab::one_machine_test
