#include "verify/checkpoint.h"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

namespace cw::verify::checkpoint_test {
namespace {

using Cursors = std::vector<recover::Place::Point>;

Checkpoint full_checkpoint() {
  const Connection connection{.src = {192, 0, 2, 7}, .src_port = 9, .proto = 17, .family = 4};
  const Finding finding{Kind::kModify, 2, "ids>dpi", connection, {{Kind::kDrop, "ids"}}, 1, 5};
  Notes notes;
  notes.add(finding);
  notes.widen(2, 1);
  notes.doubt(Reason::kTapBlind, "ids");
  notes.doubt_harmed();
  notes.count_blocked("firewall");
  notes.extras = 3;
  notes.silenced = 4;
  return {.settings_version = 3,
          .place = {.points = {{9, 5, 7, 3, 86'400 * kSecond, kMillisecond, {}, false, 70},
                               {11, 4, 4, 0, -kSecond, 0}},
                    .cursors_only = false},
          .core = "core",
          .now = 1'800'000'000 * kSecond,
          .open_since = 1'799'999'998 * kSecond,
          .blocks = {{70, std::nullopt, notes}, {90, 0xfeedface, {}}},
          .doubted_until = 80,
          .findings = {{finding, decide::Packet{{}, 75, 6}, true, true, {{1, 0}, 7, -9, -8}, -10, 3}},
          .strays = {{5, 6, notes}},
          .recorded_until = {kLongAgo, 9003},
          .leftovers = {77, {{"firewall", "witness", {4, 5}, kSecond, 2 * kSecond, {"udp port 53"}}}},
          .clocks = {1'800'000'000'000, 3, {{0xfeedface, 1'799'000'000'000}, {7, -5}}, 250, -40}};
}

TEST(Checkpoint, ComesBackAsItWasSaved) {
  const Result<Checkpoint> read = decode_checkpoint(encode(full_checkpoint()));
  ASSERT_TRUE(read);
  EXPECT_EQ(*read, full_checkpoint());
}

TEST(Checkpoint, IsRefusedIfItIsCutShort) {
  const std::string bytes = encode(full_checkpoint());
  for (size_t size = 1; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_checkpoint(bytes.substr(0, size))) << size;
}

TEST(Checkpoint, FormatsOneAndTwoGiveTheirCursors) {
  const Checkpoint expected{.settings_version = 3, .place = {Cursors{{9, 5}, {9, 4}}}};
  const std::string first{1, 3, 100, 2, 0x01, 9, 0, 0, 0, 0, 0, 0, 0, 5, 0x28, 4, 7, 0, 0, 0};
  const std::string second{2, 0,  3,    100, 2, 0x01, 9, 0, 0, 0, 0, 0, 0, 0,
                           5, 77, 0x2c, 4,   1, 6,    0, 0, 0, 7, 0, 0, 0};
  for (const std::string& bytes : {first, second}) {
    const Result<Checkpoint> read = decode_checkpoint(bytes);
    ASSERT_TRUE(read);
    EXPECT_EQ(*read, expected);
  }
}

TEST(Checkpoint, FormatThreeGivesItsCursors) {
  const std::string bytes{3,    1,  3, 2, 0x41, 9, 0, 0, 0, 0, 0, 0, 0, 5, 1, 0, 14,  // Lately blind.
                          0x7c, 4,  2, 7, 1,    3, 1, 2, 0, 0, 0, 0, 0, 0, 6, 2,      // With a loss,
                          1,    8,  0, 0, 0,    0, 0, 0, 3, 2, 4,                     // and a told packet.
                          1,    10, 1, 2, 40,   1, 5, 0, 0, 0, 0, 0, 0};
  const Result<Checkpoint> read = decode_checkpoint(bytes);
  ASSERT_TRUE(read);
  EXPECT_EQ(*read, (Checkpoint{.settings_version = 3, .place = {Cursors{{9, 5}, {9, 4}}}}));
}

// Written by 207f277. Its second point has losses, forgotten drops, a debt and records.
TEST(Checkpoint, FormatFourGivesItsCursorsAndClocks) {
  const std::string bytes = boost::algorithm::unhex(std::string(
      "0401030280c0e285e36806f4034fcefaedfe80988cccdb6807000000090321090000000000000005000080f0b252ce0f040e"
      "d90404000102c501bf3e028f4e07bf3eac0202ffffffffffffffef2e0002000000000000c03e000107b26dd68c010c010228"
      "020500000006000000d68c01000b00000000000000ac020000000001beaddeefbeadde05000000000000"));
  const Result<Checkpoint> read = decode_checkpoint(bytes);
  ASSERT_TRUE(read);
  EXPECT_EQ(*read, (Checkpoint{.settings_version = 3,
                               .place = {Cursors{{9, 5}, {9, 4}, {11, 300}}},
                               .clocks = full_checkpoint().clocks}));
}

// Written by ee3e5331.
TEST(Checkpoint, FormatSixHasLeftoversWithNoSelectors) {
  const Result<Checkpoint> read = decode_checkpoint(boost::algorithm::unhex(std::string(
      "06030280c0e285e36806f4034fcefaedfe80988cccdb68070000000908090000000000000005020380f0b25202000b000000"
      "00000000040000cfffb252000046000000000004636f72651f80c0e285e368a01f50028c011f0201010102076964733e6470"
      "69010411c00002070000000009000000010501000369647301086669726577616c6c010503696473030004b501cefaedfe00"
      "010102076964733e647069010411c000020700000000090000000105010003696473074b06000000010007000000110f1306"
      "010a0c1f0201010102076964733e647069010411c00002070000000009000000010501000369647301086669726577616c6c"
      "01050369647303000402f9ffffffffffffffbf01d68c014d01086669726577616c6c077769746e657373e807d00f020405")));
  Checkpoint expected = full_checkpoint();
  expected.leftovers.parts.front().selectors.clear();
  expected.told_drops.since = -350 * kMillisecond;
  ASSERT_TRUE(read);
  EXPECT_EQ(*read, expected);
}

TEST(Checkpoint, ALaterFormatIsRefusedByName) {
  const Result<Checkpoint> later = decode_checkpoint("\x09");
  ASSERT_FALSE(later);
  EXPECT_THAT(later.error().message, testing::HasSubstr("format 9"));
}

TEST(Mark, KeepsTheTimeThatWasWasted) {
  EXPECT_EQ(decode_mark(encode(Mark{.wasted_seconds = 7}))->wasted_seconds, 7);
}

TEST(Mark, KeepsTheAgeOfAChainThatHasNoLog) {
  EXPECT_EQ(decode_mark(encode(Mark{.age_ms = 7000}))->age_ms, 7000);
}

TEST(Mark, HasOneForEachTagger) {
  const Mark mark{.log = 9, .next_block = 50, .others = {{11, 3, 7, 2, 1, 8 * kMillisecond}, {}}};
  EXPECT_EQ(*decode_mark(encode(mark)), mark);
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
}  // namespace cw::verify::checkpoint_test
