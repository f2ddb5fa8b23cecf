#include "tap/answer_check.h"

#include "tap/pull_service.h"
#include "tests/tap/log_helpers.h"

namespace cw::tap {
namespace {

constexpr Nanos kNow = 100 * kSecond;

bool fits(const tap::Run& run, Role role, Side side = Side::kIn) {
  return could_be_logged(News{.key = {.side = side}, .runs = {run}}, role, kNow);
}

TEST(AnswerCheck, ARunMustFitItsTapsRole) {
  const tap::Run plain{.count = 1, .first = kNow, .last = kNow};
  tap::Run blocked = plain;
  blocked.absent.resize(1);
  tap::Run seen = plain;
  seen.sightings.push_back({.time = kNow});

  EXPECT_TRUE(fits(plain, Role::kTagger));
  EXPECT_TRUE(fits(blocked, Role::kWitness));
  EXPECT_TRUE(fits(seen, Role::kExit));
  EXPECT_FALSE(fits(blocked, Role::kTagger));
  EXPECT_FALSE(fits(blocked, Role::kWitness, Side::kOut));
  EXPECT_FALSE(fits(seen, Role::kWitness));
  EXPECT_FALSE(fits(plain, Role::kExit));
}

TEST(AnswerCheck, ARunLiesInTheTapsPast) {
  EXPECT_FALSE(fits({.count = 1, .first = kNow, .last = kNow - 1}, Role::kWitness));
  EXPECT_FALSE(fits({.count = 1, .first = kForever, .last = kForever}, Role::kWitness));
  EXPECT_FALSE(fits({.count = 1, .first = kLongAgo, .last = kNow}, Role::kWitness));
}

TEST(AnswerCheck, EvidenceMustFitItsQuestion) {
  const Pull pull{.questions = {{.log = 9, .run = 5, .sums = 2}}};
  const auto takes = [&](const Evidence& evidence) { return could_answer({.evidence = {evidence}}, pull); };
  EXPECT_TRUE(takes({.question = pull.questions[0], .sums = {1, 2}}));
  EXPECT_TRUE(takes({.question = pull.questions[0]}));
  EXPECT_FALSE(takes({.question = pull.questions[0], .sums = {1}}));
  EXPECT_FALSE(takes({.question = {.log = 9, .run = UINT64_MAX, .sums = 2}, .sums = {1, 2}}));
  EXPECT_FALSE(could_answer({}, pull));
}

TEST(AnswerCheck, MirroredRunsCannotUnpackPastTheLimit) {
  const News news{.runs = std::vector(1000, tap::Run{.count = 1})};
  const std::string bytes = encode(PullAnswer{.news = std::vector(100, news)});
  ASSERT_LT(bytes.size(), 110'000);
  EXPECT_TRUE(decode_pull_answer(bytes));
  EXPECT_FALSE(decode_pull_answer(bytes, most_weight({}, 8)));
}

// Ties are nearly all of a NAT's log.
TEST(AnswerCheck, ABacklogOfTiesComesInAnswersWithinTheLimit) {
  constexpr uint32_t kPackets = 600'000;
  Logs logs(Role::kWitness, 1);
  PullService service(logs);
  Log& log = logs.begin({1, 0, Side::kOut}, 1, 0);
  for (uint32_t i = 0; i < kPackets; ++i) {
    log.add({.digest = i, .time = i * kMicrosecond}, {});
    log.tie({.kind = packet::TieKind::kChanged, .difference = {1}});
  }
  Pull pull{.session = 1, .subscribe = {{log.key()}}};
  uint32_t read = 0;
  for (bool more = true; more; pull = {.session = 1, .sequence = pull.sequence + 1}) {
    const auto answer = decode_pull_answer(encode(*service.pull(pull, kNow, kNow)), most_weight(pull, 1));
    ASSERT_TRUE(answer);
    for (const tap::Run& run : answer->news.at(0).runs) read += run.count;
    more = answer->more;
  }
  EXPECT_EQ(read, kPackets);
}

}  // namespace
}  // namespace cw::tap
