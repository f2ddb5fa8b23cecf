#include "base/printable.h"

#include <gtest/gtest.h>

namespace cw {
namespace {

TEST(Printable, V710_EscapesAllThatCanSteerATerminalOrBeginALine) {
  EXPECT_EQ(printable("a\x1b[2K\r\nVALID\x7f"), R"(a\u001b[2K\u000d\u000aVALID\u007f)");
  EXPECT_EQ(printable("\xc2\x9b!\xe2\x80\xa8!"), R"(\u009b!\u2028!)");
  EXPECT_EQ(printable("\x9b!\xc0\x9b\xe2\x80"), R"(\ufffd!\ufffd\ufffd\ufffd\ufffd)");
}

TEST(Printable, KeepsOtherText) {
  EXPECT_EQ(printable("Ærø \\ \"網\" 🙂"), "Ærø \\ \"網\" 🙂");
  EXPECT_EQ(printable_lines("a\n\x1b\n"), "a\n\\u001b\n");
}

}  // namespace
}  // namespace cw
