#include "verify/checkpoint.h"

#include <gmock/gmock.h>

namespace cw::verify {
namespace {

TEST(Checkpoint, ComesBackAsItWasSaved) {
  const Checkpoint saved{
      .settings_version = 3,
      .cursors = {{.log = 9,
                   .run = 5,
                   .new_run = 5,
                   .untold_run = 5,
                   .unsure_until = 86'400 * kSecond,
                   .had_gap = true},
                  {.log = 9,
                   .run = 4,
                   .new_run = 7,
                   .untold_run = 21,
                   .old_below = 300,
                   .but_for = {1, 3, 200},
                   .but_for_more = true,
                   .in_step = true,
                   .losses = {{kDigestMask, -3 * kSecond}, {2, kSecond}},
                   .forgotten_at = -4 * kSecond,
                   .forgotten_drops = {{-5 * kSecond, 7}, {-4 * kSecond, 300}},
                   .debts = {{tap::Lapse::Kind::kUnlogged, 7001, 9003, 12, {{2, 40}}, {5, 6}, true}},
                   .recorded_until = 9003}},
      .copies = {0xdeadbeefdeadbe, 5},
      .copies_in_step = 1,
      .past_old_packets = true,
      .clocks = {1'800'000'000'000, 3, {{0xfeedface, 1'799'000'000'000}, {7, -5}}, 250, -40}};
  const Result<Checkpoint> read = decode_checkpoint(encode(saved));
  ASSERT_TRUE(read);
  EXPECT_EQ(*read, saved);
}

TEST(Checkpoint, EarlierFormatsStillGiveTheirCursors) {
  const Checkpoint expected{.settings_version = 3,
                            .cursors = {{.log = 9, .run = 5, .new_run = 5, .untold_run = 5},
                                        {.log = 9, .run = 4, .new_run = 4, .untold_run = 4}},
                            .vague = true};
  const std::string first{1, 3, 100, 2, 0x01, 9, 0, 0, 0, 0, 0, 0, 0, 5, 0x28, 4, 7, 0, 0, 0};
  const std::string second{2, 0,  3,    100, 2, 0x01, 9, 0, 0, 0, 0, 0, 0, 0,
                           5, 77, 0x2c, 4,   1, 6,    0, 0, 0, 7, 0, 0, 0};
  for (const std::string& bytes : {first, second}) {
    const Result<Checkpoint> read = decode_checkpoint(bytes);
    ASSERT_TRUE(read);
    EXPECT_EQ(*read, expected);
  }
}

TEST(Checkpoint, FormatThreeIsReadWhole) {
  const std::string bytes{3,    1,  3, 2, 0x41, 9, 0, 0, 0, 0, 0, 0, 0, 5, 1, 0, 14,  // Lately blind.
                          0x7c, 4,  2, 7, 1,    3, 1, 2, 0, 0, 0, 0, 0, 0, 6, 2,      // With a loss,
                          1,    8,  0, 0, 0,    0, 0, 0, 3, 2, 4,                     // and a told packet.
                          1,    10, 1, 2, 40,   1, 5, 0, 0, 0, 0, 0, 0};
  const Checkpoint expected{
      .settings_version = 3,
      .cursors = {{.log = 9, .run = 5, .new_run = 7, .untold_run = 8, .unsure_until = 7 * kMillisecond},
                  {.log = 9,
                   .run = 4,
                   .new_run = 7,
                   .untold_run = 9,
                   .old_below = 3,
                   .but_for = {3},
                   .losses = {{2, 3 * kMillisecond, false, true}},
                   .told = {{8, 1, true, true, kMillisecond, 2 * kMillisecond}}}},
      .copies = {5},
      .copies_in_step = 1,
      .doubted = {{2, 40}},
      .told_more_until = 5 * kMillisecond,
      .past_old_packets = true};
  const Result<Checkpoint> read = decode_checkpoint(bytes);
  ASSERT_TRUE(read);
  EXPECT_EQ(*read, expected);
}

TEST(Checkpoint, AListThatAnEarlierReleaseMayHaveCutShortIsNotTakenForWhole) {
  for (const size_t length : {255, 256, 257}) {
    Checkpoint saved{.cursors = {{.old_below = 1000}}};
    for (size_t back = 1; back <= length; ++back) saved.cursors[0].but_for.push_back(back);
    EXPECT_EQ(decode_checkpoint(encode(saved))->cursors.at(0).but_for_more, length == 256) << length;
  }
}

TEST(Checkpoint, ALaterFormatIsRefusedByName) {
  const Result<Checkpoint> later = decode_checkpoint("\x05");
  ASSERT_FALSE(later);
  EXPECT_THAT(later.error().message, testing::HasSubstr("format 5"));
}

TEST(Mark, KeepsTheTimeThatWasWasted) {
  EXPECT_EQ(decode_mark(encode(Mark{.wasted_seconds = 7}))->wasted_seconds, 7);
}

TEST(Mark, KeepsTheAgeOfAChainThatHasNoLog) {
  EXPECT_EQ(decode_mark(encode(Mark{.age_ms = 7000}))->age_ms, 7000);
}

TEST(Mark, BothFormatsAreRead) {
  const Mark expected{9, 3, 50, 20, 2, 7 * kMillisecond};
  for (const std::string& bytes :
       {std::string{1, 9, 0, 0, 0, 0, 0, 0, 0, 3, 50, 20, 2, 99, 7}, encode(expected)}) {
    const Result<Mark> read = decode_mark(bytes);
    ASSERT_TRUE(read);
    EXPECT_EQ(*read, expected);
  }
}

}  // namespace
}  // namespace cw::verify
