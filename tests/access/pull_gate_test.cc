#include "access/pull_gate.h"

#include <gmock/gmock.h>

#include "access/identity.h"
#include "lab/sim/world.h"

namespace cw::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A tap that only notes what its gate lets by. Chain 1 is verifier a's, and chain 2 is b's.
class PullGateTest : public testing::Test {
 protected:
  PullGateTest() {
    for (sim::Process* verifier : {&a_, &b_}) {
      pb::NodeSpec spec;
      spec.set_name(verifier->address());
      spec.set_host(verifier->address());
      spec.set_role(pb::NodeSpec::VERIFIER);
      verifier->certify(identity_for({&spec, 1}, 0, kSecond));
    }
    directory_.renew_trust(kForever);
    assign(1, a_);
    assign(2, b_);
    tap_.serve(tap::kPull, [this](const std::string& request, const Runtime::Reply& reply) {
      seen_ = *tap::decode_pull(request);
      reply(std::string());
    });
  }

  void assign(ChainId chain, const sim::Process& verifier) {
    pb::SyncUpdate update;
    update.set_revision(directory_.revision() + 1);
    update.add_chains()->set_verifier(verifier.address());
    update.mutable_chains(0)->mutable_chain()->set_id(chain);
    update.mutable_chains(0)->mutable_chain()->set_version(1);
    directory_.apply(update);
  }

  Result<tap::Pull> pull(sim::Process& from, const tap::Pull& sent) {
    Result<tap::Pull> outcome;
    from.call(tap_.address(), tap::kPull, tap::encode(sent), kSecond, [&](const Result<std::string>& answer) {
      outcome = answer ? Result<tap::Pull>(seen_) : answer.error();
    });
    world_.run_for(2 * kSecond);
    return outcome;
  }

  static constexpr tap::Subscribe kFirst{.key = {1}, .log = 5, .run = 3};
  static constexpr tap::Subscribe kSecondChain{.key = {2}, .log = 6, .run = 4};

  sim::World world_{1};
  sim::Process& tap_ = world_.add("tap:1");
  sim::Process& a_ = world_.add("a:1");
  sim::Process& b_ = world_.add("b:1");
  control::Directory directory_;
  int news_expected_ = 0;
  PullGate gate_{tap_, directory_, [this] { ++news_expected_; }};
  tap::Pull seen_;
};

TEST_F(PullGateTest, NothingOfAnothersChainReachesTheTap) {
  const auto seen = pull(a_, {.session = 1,
                              .subscribe = {kFirst, kSecondChain},
                              .release = {kFirst, kSecondChain},
                              .questions = {{.key = {1}}, {.key = {2}}},
                              .reports = {{1, {10}}, {2, {20}}},
                              .limits = {{1, {300, 3000}}, {2, {300, 3000}}}});
  ASSERT_TRUE(seen);
  EXPECT_THAT(seen->subscribe, ElementsAre(kFirst));
  EXPECT_THAT(seen->release, ElementsAre(kFirst));
  EXPECT_THAT(seen->questions, ElementsAre(tap::Question{.key = {1}}, tap::Question{.key = {0}}));
  EXPECT_THAT(seen->reports, ElementsAre(tap::TimingReport{1, {10}}));
  EXPECT_THAT(seen->limits, ElementsAre(tap::PathLimits{1, {300, 3000}}));
}

// Each pull here is followed by 2 s of silence.
TEST_F(PullGateTest, SilenceAndAStrangersSubscriptionAreSignsOfAMove) {
  ASSERT_TRUE(pull(a_, {.session = 1, .subscribe = {kFirst}}));
  world_.run_for(10 * kSecond);
  EXPECT_EQ(news_expected_, 1);
  ASSERT_TRUE(pull(a_, {.session = 1, .sequence = 1, .subscribe = {kSecondChain}}));
  EXPECT_EQ(news_expected_, 3);
  assign(2, a_);
  EXPECT_FALSE(pull(b_, {.session = 2}));
  EXPECT_EQ(news_expected_, 4);
}

TEST_F(PullGateTest, ANewSubscriptionToTheSameLogOrALaterVersionIsASignOfNewSettings) {
  tap::Subscribe wanted{.key = {1}, .settings_version = 1};
  ASSERT_TRUE(pull(a_, {.session = 1, .subscribe = {wanted}}));
  const int for_silence = news_expected_;
  ASSERT_TRUE(pull(a_, {.session = 1, .sequence = 1, .unsubscribe = {wanted.key}, .subscribe = {wanted}}));
  EXPECT_EQ(news_expected_, 2 * for_silence + 1);
  wanted.settings_version = 2;
  ASSERT_TRUE(pull(a_, {.session = 1, .sequence = 2, .subscribe = {wanted}}));
  EXPECT_EQ(news_expected_, 3 * for_silence + 2);
}

TEST_F(PullGateTest, ASubscriptionThatCameBeforeTheMoveTakesEffectAfterIt) {
  EXPECT_THAT(pull(a_, {.session = 1, .subscribe = {kSecondChain}})->subscribe, IsEmpty());
  assign(2, a_);
  EXPECT_THAT(pull(a_, {.session = 1, .sequence = 1})->subscribe, ElementsAre(kSecondChain));
  EXPECT_THAT(pull(a_, {.session = 1, .sequence = 2})->subscribe, IsEmpty());
}

TEST_F(PullGateTest, ASessionEndsWhenItLosesAChainThatItStillReads) {
  assign(3, a_);
  for (const uint64_t session : {1, 2}) ASSERT_TRUE(pull(a_, {.session = session, .subscribe = {kFirst}}));
  assign(1, b_);
  EXPECT_FALSE(pull(a_, {.session = 1, .sequence = 1}));
  EXPECT_FALSE(pull(a_, {.session = 1, .sequence = 2}));
  EXPECT_TRUE(pull(a_, {.session = 2, .sequence = 1, .unsubscribe = {kFirst.key}}));
}

TEST_F(PullGateTest, NobodyTakesOverOrEndsAnothersSession) {
  ASSERT_TRUE(pull(a_, {.session = 1, .subscribe = {kFirst}}));
  for (const uint64_t sequence : {0, 1}) EXPECT_FALSE(pull(b_, {.session = 1, .sequence = sequence}));
  EXPECT_TRUE(pull(a_, {.session = 1, .sequence = 1}));
}

}  // namespace
}  // namespace cw::node
