#include "push/allowance.h"

#include <gmock/gmock.h>

#include "push/receiver.h"

namespace cw::push {
namespace {

// Nothing here connects.
bool reaches(const std::vector<std::string>& entries, std::string_view url, std::string_view address) {
  return Allowance::parse(entries)->admits(Receiver::parse(url)->address, *parse_ip(address));
}

TEST(Allowance, AdmitsNothingByDefault) { EXPECT_FALSE(reaches({}, "https://a.example/", "8.0.0.1")); }

TEST(Allowance, MatchesWholeLabelsAndPorts) {
  const std::vector<std::string> entries{"*.Acme.example", "logs.example:6514"};
  EXPECT_TRUE(reaches(entries, "https://a.b.ACME.example:8443/x", "8.0.0.1"));
  EXPECT_TRUE(reaches(entries, "syslog+tls://logs.example", "2a00::1"));
  EXPECT_FALSE(reaches(entries, "https://notacme.example/", "8.0.0.1"));
  EXPECT_FALSE(reaches(entries, "https://a.acme.example.net/", "8.0.0.1"));
  EXPECT_FALSE(reaches(entries, "https://logs.example/", "8.0.0.1"));
}

TEST(Allowance, ANameOpensOnlyPublicAddresses) {
  for (const char* inner :
       {"127.0.0.1", "0.0.0.0", "10.1.2.3", "172.31.0.1", "192.168.0.1", "169.254.0.9", "100.64.0.1", "::1",
        "::", "fd00::1", "fe80::1", "::ffff:10.0.0.1", "64:ff9b::a00:1", "2002:a00:1::"})
    EXPECT_FALSE(reaches({"*"}, "https://a.example/", inner)) << inner;
  EXPECT_TRUE(reaches({"*", "10.1.0.0/17"}, "https://a.example/", "10.1.127.3"));
  EXPECT_FALSE(reaches({"*", "10.1.0.0/17"}, "https://a.example/", "10.1.128.3"));
}

TEST(Allowance, AnAddressNeedsItsPrefix) {
  EXPECT_FALSE(reaches({"*"}, "https://8.0.0.1/", "8.0.0.1"));
  EXPECT_TRUE(reaches({"[fd00::/64]:443"}, "https://[fd00::7]/", "fd00::7"));
  EXPECT_FALSE(reaches({"[fd00::/64]:443"}, "https://[fd00::7]:444/", "fd00::7"));
}

TEST(Allowance, NamesABadEntry) {
  for (const char* bad :
       {"", "10.0.0.0/33", "10.0.0.0/", "a b", "*acme.example", "a.example:0", "https://a.example"})
    EXPECT_FALSE(Allowance::parse({bad})) << bad;
}

TEST(Receiver, TakesOnlyItsTwoFormsOfUrl) {
  EXPECT_EQ(Receiver::parse("https://a.example?k=%0A")->target, "/?k=%0A");
  for (const char* bad :
       {"http://a.example/", "https://u:p@a.example/", "https://a.example/\r\nx: y", "https://a.example:0/",
        "https://a.example:70000/", "syslog+tls://a.example/x", "a.example"})
    EXPECT_FALSE(Receiver::parse(bad)) << bad;
}

}  // namespace
}  // namespace cw::push
