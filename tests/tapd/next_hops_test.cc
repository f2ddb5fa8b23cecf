#include "tapd/next_hops.h"

#include <gmock/gmock.h>

#include "lab/forward/inline_runtime.h"

namespace cw::node {
namespace {

using ::testing::ElementsAre;

// The name server answers for "slow:1" only when the test ends.
class NextHopsTest : public ::testing::Test {
 protected:
  ~NextHopsTest() override { release_.set_value(); }

  void run_until(const std::function<bool()>& done) {
    while (!done()) runtime_.turn();
  }

  std::promise<void> release_;
  std::shared_future<void> released_ = release_.get_future();
  std::vector<std::string> found_;
  lab::InlineRuntime runtime_{1};
  NextHops hops_{runtime_,
                 [this](const std::string& address, const io::Endpoint&) { found_.push_back(address); },
                 [this](const std::string& address) -> Result<io::Endpoint> {
                   if (address == "unknown:1") return fail(Code::kNotFound, "no such name");
                   if (address == "slow:1") released_.wait();
                   return io::Endpoint::resolve("127.0.0.1:1");
                 }};
};

TEST_F(NextHopsTest, ANumericAddressIsFoundAtOnce) {
  hops_.set(1, {"", "192.0.2.1:1"});
  EXPECT_THAT(found_, ElementsAre("192.0.2.1:1"));
}

TEST_F(NextHopsTest, N1071_ASlowNameHoldsUpNoOther) {
  hops_.set(1, {"slow:1"});
  hops_.set(2, {"the-quick:1"});
  run_until([&] { return !found_.empty(); });
  EXPECT_THAT(found_, ElementsAre("the-quick:1"));
}

TEST_F(NextHopsTest, H624_OnlyAChainWithANameThatWasNeverFoundIsStranded) {
  hops_.set(1, {"quick:1", "192.0.2.1:1"});
  hops_.set(2, {"quick:1", "unknown:1"});
  run_until([&] { return hops_.is_answered(2); });
  EXPECT_THAT(hops_.stranded(), ElementsAre(testing::Pair(2, "unknown:1")));
}

TEST_F(NextHopsTest, ANameIsAwaitedWhileAnyChainHasIt) {
  hops_.set(1, {"slow:1"});
  hops_.set(2, {"slow:1", "quick:1"});
  bool answered = false;
  hops_.when_answered([&] { answered = true; });
  hops_.set(1, {});
  run_until([&] { return !found_.empty(); });
  EXPECT_FALSE(answered);
  hops_.set(2, {"quick:1"});
  run_until([&] { return answered; });
  EXPECT_THAT(found_, ElementsAre("quick:1"));
}

TEST(NextHops, H628_ANameIsLookedUpAgainWithinASecond) {
  struct : lab::InlineRuntime {
    using InlineRuntime::InlineRuntime;
    void after(Nanos delay, Task task) override {
      longest = std::max(longest, delay);
      InlineRuntime::after(delay, std::move(task));
    }
    Nanos longest = 0;
  } runtime(1);
  int found = 0;
  NextHops hops(
      runtime, [&](const std::string&, const io::Endpoint&) { ++found; },
      [](const std::string&) { return io::Endpoint::resolve("127.0.0.1:1"); });
  hops.set(1, {"moving:1"});
  while (found < 2 && runtime.longest < kSecond) runtime.turn();
  EXPECT_EQ(found, 2);
}

}  // namespace
}  // namespace cw::node
