#include "os/toml_reader.h"

#include <gmock/gmock.h>

namespace cw::io {
namespace {

using testing::StartsWith;

// Reads a small schema, and gives the fault.
std::string fault_in(std::string_view text) {
  auto file = TomlReader::parse(text, "f.toml");
  if (!file) return file.error().message;
  file->duration("delay");
  file->texts("hosts");
  for (TomlReader& node : file->tables("node")) {
    node.required_text("name");
    node.integer("port", 1, 9);
  }
  const Status read = file->finish();
  return read ? "" : read.error().message;
}

TEST(TomlReader, ReadsEachType) {
  auto file =
      TomlReader::parse("a = 'x'\nb = true\nc = 3\nd = 2\ne = '3ms'\nf = ['y']\n[g]\nh = 1", "f.toml");
  EXPECT_EQ(file->text("a"), "x");
  EXPECT_EQ(file->flag("b"), true);
  EXPECT_EQ(file->integer("c", 0, 3), 3);
  EXPECT_EQ(file->number("d", 0, 3), 2.0);
  EXPECT_EQ(file->duration("e"), 3 * kMillisecond);
  EXPECT_THAT(file->texts("f"), testing::ElementsAre("y"));
  EXPECT_EQ(file->table("g")->integer("h", 0, 1), 1);
  EXPECT_EQ(file->text("absent"), std::nullopt);
  EXPECT_TRUE(file->finish());
}

TEST(TomlReader, RefusesAKeyOfVeryManyPartsAndNoOtherDots) {
  std::string key = "a";
  for (int part = 0; part < 200'000; ++part) key += part % 2 == 0 ? ".a" : ".'=,'";
  for (const std::string& line : {key + " = 1", "[" + key + "]", "hosts = [{" + key + " = 1}]"})
    EXPECT_EQ(fault_in("# It's deep.\n" + line), "f.toml:2: a key may have 16 parts at most");

  const std::string dots(100, '.');
  EXPECT_EQ(fault_in(fmt::format("# {0}\nhosts = [\"\\\"{0}\", '{0}', '''it's\n{0}'''']  # {0}", dots)), "");
}

TEST(TomlReader, TakesCrlfAndAByteOrderMark) {
  EXPECT_EQ(fault_in("\xEF\xBB\xBF"
                     "delay = '1s'\r\n[[node]]\r\nname = 'a'\r\n"),
            "");
}

TEST(TomlReader, NamesAMisspeltKeyBeforeTheKeyThatItLeavesMissing) {
  EXPECT_EQ(fault_in("[[node]]\nname = 'a'\n[[node]]\nnmae = 'b'"),
            "f.toml:4: unknown key \"nmae\"; the keys here are name, port");
}

TEST(TomlReader, NamesTheLineAndKeyOfEachFault) {
  EXPECT_EQ(fault_in("\n[[node]]\nport = 1"), "f.toml:2: name: is missing");
  EXPECT_EQ(fault_in("[[node]]\nname = 'a'\nport = 10"),
            "f.toml:3: port: expected a whole number from 1 to 9");
  EXPECT_THAT(fault_in("[[node]]\nname = 5"), StartsWith("f.toml:2: name: expected text"));
  EXPECT_THAT(fault_in("delay = 3"), StartsWith("f.toml:1: delay: expected a duration"));
  EXPECT_THAT(fault_in("hosts = [1]"), StartsWith("f.toml:1: hosts: expected a list"));
  EXPECT_THAT(fault_in("[node]\nname = 'a'"), StartsWith("f.toml:1: node: expected tables"));
  EXPECT_THAT(fault_in("\ndelay = "), StartsWith("f.toml:2: "));
}

}  // namespace
}  // namespace cw::io
