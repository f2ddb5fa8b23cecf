#include "kernel/tunnel.h"

#include <gtest/gtest.h>

#include "tests/packet/frames.h"

namespace cw::kernel {
namespace {

TEST(Tunnelled, GeneveIsAstrayUnlessItHasThePointsOptions) {
  for (const auto& [words, header, is_astray] : {
           std::tuple{"", "0000655800000100", false},
           {"", "0080655800000100", true},
           {"", "0040655800000100", true},
           {"", "010065580000010001020000", true},
           {" options 010280010001xxxx", "0240655800000100010280010001000a", false},
           {" options 010280010001xxxx", "0240655800000100010280010002000a", true},
           {" options 010280010001xxxx", "0000655800000100", true},
       }) {
    const Ends ends = parse_point(std::string("a:rx:6081 from 192.0.2.8 to 192.0.2.9") + words)->ends;
    EXPECT_EQ(Tunnelled(ends, test::hex(header)).is_astray(), is_astray) << header;
  }
}

TEST(Tunnelled, OptionsMayNotRunPastTheDatagram) {
  EXPECT_FALSE(Tunnelled({.geneve = true}, test::hex("020065580000010001020000")).is_valid());
}

TEST(Tunnelled, BareIpGetsAnEthernetHeader) {
  std::vector<uint8_t> frame;
  Tunnelled({.geneve = true}, test::hex("000008000000000045")).write_frame(frame);
  EXPECT_EQ(frame, test::hex("020202020202020202020202080045"));
}

}  // namespace
}  // namespace cw::kernel
