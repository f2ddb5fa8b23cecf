#include "verify/work_turns.h"

#include <gmock/gmock.h>

namespace cw::verify::work_turns_test {
namespace {

// A thread on which work takes time. Its timers run late by that much.
class Thread final : public Runtime {
 public:
  Nanos now() const override { return now_; }
  Nanos wall() const override { return now_; }
  uint64_t random() override { return 0; }
  void after(Nanos delay, Task task) override { tasks_.emplace(now_ + delay, std::move(task)); }
  void call(const std::string&, Method, std::string, Nanos, Reply) override {}
  void serve(Method, Handler) override {}
  void offload(Task, Task) override {}

  void spend(Nanos time) { now_ += time; }
  void run_for(Nanos time) {
    for (const Nanos end = now_ + time; now_ < end;) {
      auto task = tasks_.extract(tasks_.begin());
      now_ = std::max(now_, task.key());
      task.mapped()();
    }
  }

 private:
  Nanos now_ = 0;
  std::multimap<Nanos, Task> tasks_;
};

struct Chain {
  Thread& thread;
  std::string owner;
  Nanos cost = 0;
  bool reading = true;
  Nanos spent = 0;
  Nanos worked_at = 0;
  Nanos longest_gap = 0;
  int queued = 0;

  const std::string& tenant() const { return owner; }
  void set_reading(bool on) { reading = on; }
  void on_queued() { ++queued; }
  void work() {
    EXPECT_TRUE(reading);
    thread.spend(cost);
    spent += cost;
    longest_gap = std::max(longest_gap, thread.now() - std::exchange(worked_at, thread.now()));
  }
};

class Turns : public testing::Test {
 protected:
  Turns() { answer(); }

  // A tap's answer every 80 ms, with news for every chain.
  void answer() {
    thread_.after(80 * kMillisecond, [this] { answer(); });
    turns_.begin();
    for (Chain& chain : chains_) turns_.offer(chain);
  }

  Chain& add(const std::string& tenant, Nanos cost) {
    return chains_.emplace_back(Chain{thread_, tenant, cost});
  }

  Thread thread_;
  std::deque<Chain> chains_;
  WorkTurns<Chain> turns_{thread_};
};

TEST_F(Turns, OnlyChainsThatMustWaitAreToldSo) {
  const Chain& first = add("a", kMillisecond);
  for (int i = 0; i < 15; ++i) add("a", kMillisecond);
  thread_.run_for(kSecond);
  EXPECT_EQ(first.queued, 0);
  EXPECT_GT(chains_.back().queued, 10);
}

TEST_F(Turns, AndAgainJustBeforeTheirWork) {
  Chain dear{thread_, "acme", 20 * kMillisecond};
  for (int i = 0; i < 2; ++i) turns_.offer(dear);
  EXPECT_EQ(dear.queued, 1);
  thread_.run_for(kSecond);
  EXPECT_EQ(dear.queued, 2);
  EXPECT_EQ(dear.spent, 40 * kMillisecond);
}

TEST_F(Turns, ATenantWithFiftyTimesTooMuchWorkDelaysANeighbourByOnePiece) {
  for (int i = 0; i < 40; ++i) add("flood", 100 * kMillisecond);
  const Chain& light = add("light", kMillisecond / 10);
  const Chain& middling = add("middling", 5 * kMillisecond);
  thread_.run_for(20 * kSecond);
  EXPECT_LT(light.longest_gap, 400 * kMillisecond);
  EXPECT_LT(middling.longest_gap, 400 * kMillisecond);
  EXPECT_TRUE(light.reading && middling.reading);
  EXPECT_GT(std::ranges::count(chains_, false, &Chain::reading), 30);

  for (Chain& chain : chains_) chain.cost = kMillisecond / 10;
  thread_.run_for(500 * kMillisecond);
  EXPECT_TRUE(std::ranges::all_of(chains_, &Chain::reading));
}

TEST_F(Turns, HeavyTenantsGetEqualTimeHoweverManyChainsTheyHave) {
  for (int i = 0; i < 30; ++i) add("many", 20 * kMillisecond);
  for (int i = 0; i < 5; ++i) add("few", 20 * kMillisecond);
  thread_.run_for(20 * kSecond);
  std::map<std::string, Nanos> spent;
  for (const Chain& chain : chains_) spent[chain.owner] += chain.spent;
  EXPECT_NEAR(spent["few"], 10 * kSecond, 500 * kMillisecond);
  EXPECT_NEAR(spent["many"], 10 * kSecond, 500 * kMillisecond);
}

TEST_F(Turns, AForgottenChainIsLeftAlone) {
  Chain gone{thread_, "acme", 20 * kMillisecond};
  for (int i = 0; i < 2; ++i) turns_.offer(gone);
  turns_.forget(gone);
  thread_.run_for(kSecond);
  EXPECT_EQ(gone.spent, 20 * kMillisecond);
}

}  // namespace
}  // namespace cw::verify::work_turns_test
