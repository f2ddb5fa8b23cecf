#include "base/connection.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "base/verdict_text.h"

namespace cw {
namespace {

Connection in_vlans(Vlans vlans) { return {{192, 0, 2, 7}, {198, 51, 100, 9}, 1, 2, 17, 4, vlans}; }

TEST(Connection, WithoutAVlanIsWrittenAsLedgersHaveStoredIt) {
  std::string bytes;
  Writer out(bytes);
  write(out, in_vlans({}));
  EXPECT_EQ(format_hex(bytes), "0411c0000207c633640901000200");
}

TEST(Connection, KeepsItsVlansInBytesAndInJson) {
  for (const Vlans vlans : {Vlans{}, Vlans{7}, Vlans{4094, 7}}) {
    std::string bytes;
    Writer out(bytes);
    write(out, in_vlans(vlans));
    Reader in(bytes);
    EXPECT_EQ(read_connection(in), in_vlans(vlans));
    EXPECT_TRUE(in.ok() && in.done());

    std::string line;
    append_json(line, "web", {.log = 1, .outcome = Outcome::kClean, .connection = in_vlans(vlans)});
    EXPECT_EQ(verdict_from_json(nlohmann::json::parse(line))->connection, in_vlans(vlans));
  }
}

}  // namespace
}  // namespace cw
