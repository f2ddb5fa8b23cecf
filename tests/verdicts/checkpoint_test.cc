#include "verify/checkpoint.h"

#include <gmock/gmock.h>

namespace cw::verify {
namespace {

TEST(Checkpoint, ComesBackAsItWasSaved) {
  const Checkpoint saved{.settings_version = 3,
                         .trace = 70'000,
                         .cursors = {{.log = 9, .run = 5, .unsure_until = 86'400 * kSecond},
                                     {.log = 9, .run = 4, .skip = 17, .losses = {{1, 2}, true}}},
                         .reported = {0xdeadbeef},
                         .past_old_packets = true};
  const Result<Checkpoint> read = decode_checkpoint(encode(saved));
  ASSERT_TRUE(read);
  EXPECT_EQ(*read, saved);
}

TEST(Checkpoint, FormatOneIsStillRead) {
  const std::string bytes{1, 3, 100, 2, 0x01, 9, 0, 0, 0, 0, 0, 0, 0, 5, 0x28, 4, 7, 0, 0, 0};
  const Checkpoint expected{
      .settings_version = 3,
      .trace = 100,
      .cursors = {{.log = 9, .run = 5, .unsure_until = 0}, {.log = 9, .run = 4, .skip = 2}},
      .reported = {7}};
  const Result<Checkpoint> read = decode_checkpoint(bytes);
  ASSERT_TRUE(read);
  EXPECT_EQ(*read, expected);
}

TEST(Checkpoint, ALaterFormatIsRefusedByName) {
  const Result<Checkpoint> later = decode_checkpoint("\x03");
  ASSERT_FALSE(later);
  EXPECT_THAT(later.error().message, testing::HasSubstr("format 3"));
}

}  // namespace
}  // namespace cw::verify
