#include "base/selector.h"

#include <gmock/gmock.h>

namespace cw {
namespace {

const Connection kWeb{{10, 1, 2, 3}, {192, 0, 2, 9}, 40000, 443, 6, 4, {7, 0}};

bool selects(const std::vector<std::string>& texts, const Connection& packet = kWeb) {
  return Selection(texts).has(packet);
}

TEST(Selector, AllItsTermsMustHold) {
  for (const char* text :
       {"tcp", "proto 6", "port 443", "dst port 400-443", "src port 40000 dst port 443", "vlan 7",
        "net 10.0.0.0/15", "dst net 192.0.2.9", "net 0.0.0.0/0", " tcp  port 443 "})
    EXPECT_TRUE(selects({text})) << text;
  for (const char* text : {"udp", "udp port 443", "src port 443", "port 444-39999", "vlan 0",
                           "net 10.0.0.0/16", "src net 192.0.2.0/24", "net ::/0", "not tcp"})
    EXPECT_FALSE(selects({text})) << text;
}

TEST(Selector, AnyOfAListWillDoAndAnExceptionWins) {
  EXPECT_TRUE(selects({}));
  EXPECT_TRUE(selects({"not vrrp"}));
  EXPECT_TRUE(selects({"udp", "icmp", "tcp"}));
  EXPECT_FALSE(selects({"tcp", "udp", "not port 443"}));
}

TEST(Selector, AFrameThatIsNotIpHasOnlyAVlan) {
  EXPECT_FALSE(selects({"proto 0"}, {}));
  EXPECT_TRUE(selects({"vlan 0"}, {}));
}

TEST(Selector, RefusesWhatItCannotMean) {
  for (const auto& [text, cause] : {std::pair{"", "is none of"},
                                    {"not", "is none of"},
                                    {"tcp or udp", "\"or\" is none of"},
                                    {"tcp udp", "protocol twice"},
                                    {"port", "from 1 to 65535"},
                                    {"port 9-8", "from 9 to"},
                                    {"port 80,443", "not \"80,443\""},
                                    {"src tcp", "must follow"},
                                    {"vlan 4095", "to 4094"},
                                    {"net 10.0.0.1/8", "past its prefix"},
                                    {"net 10.0.0.0/33", "from 0 to 32"}}) {
    const Result<Selector> selector = parse_selector(text);
    ASSERT_FALSE(selector) << text;
    EXPECT_THAT(selector.error().message, testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace cw
