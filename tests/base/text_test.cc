#include "base/text.h"

#include <gtest/gtest.h>

namespace cw {
namespace {

TEST(Duration, ParsesEachUnitAndSums) {
  const std::pair<const char*, Nanos> cases[] = {{"0", 0},
                                                 {"7ns", 7},
                                                 {"200us", 200'000},
                                                 {"3ms", 3'000'000},
                                                 {"0.3ms", 300'000},
                                                 {"1.5s", 1'500'000'000},
                                                 {"1h30m", 5400 * kSecond},
                                                 {"7d", 604'800 * kSecond}};
  for (const auto& [text, value] : cases) EXPECT_EQ(*parse_duration(text), value) << text;
}

TEST(Duration, RefusesWhatIsNotOne) {
  for (const char* text :
       {"", "3", "ms", "-3ms", "3 ms", "3msec", "1.2.3s", "1e3s", "99999999999999999999d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(Duration, PrintsAsItWasWritten) {
  for (const char* text : {"0s", "200us", "1.5s", "2h", "7d"})
    EXPECT_EQ(format_duration(*parse_duration(text)), text);
}

TEST(Time, ParsesOffsetsAndFractions) {
  EXPECT_EQ(*parse_time("1970-01-01T00:00:01.5Z"), 1'500'000'000);
  EXPECT_EQ(*parse_time("1970-01-01 00:00:00.12345678999z"), 123'456'789);
  EXPECT_EQ(*parse_time("2000-02-29T01:30:00+01:30"), 951'782'400 * kSecond);
  EXPECT_EQ(*parse_time("2000-02-28t23:00:00-01:00"), 951'782'400 * kSecond);
}

TEST(Time, RefusesImpossibleDates) {
  for (const char* text : {"", "2001-02-29T00:00:00Z", "2001-01-01T24:00:00Z", "2001-01-01T00:00:00",
                           "9999-01-01T00:00:00Z", "1969-12-31T23:59:59Z", "2001-1-01T00:00:00Z",
                           "2001-01-01T00:00:00.Z", "2001-01-01T00:00:00Z ", "2001-01-01T00:00:00+01",
                           "2001-01-01T00:00:00+24:00", "2001-01-01T-1:00:00Z", "2001-00-01T00:00:00Z"}) {
    EXPECT_FALSE(parse_time(text)) << text;
  }
}

TEST(Time, PrintsWholeMicrosecondsInUtc) {
  EXPECT_EQ(format_time(951'782'400 * kSecond + 250'999), "2000-02-29T00:00:00.000250Z");
  for (const Nanos wild : {INT64_MIN, Nanos{-1}, INT64_MAX})
    EXPECT_TRUE(parse_time(format_time(wild))) << wild;
}

TEST(Address, RoundTrips) {
  for (const char* text : {"192.0.2.7", "2001:db8::7"}) EXPECT_EQ(format_ip(*parse_ip(text)), text);
  for (const char* text : {"edge3:7400", "10.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_host_port(*parse_host_port(text)), text);
  }
}

TEST(Address, RefusesWhatIsNotOne) {
  for (const char* text : {"", "192.0.2", "192.0.2.256", "::g"}) EXPECT_FALSE(parse_ip(text)) << text;
  for (const char* text : {"", "host", "host:", ":80", "host:65536", "::1:80", "http://host:80"}) {
    EXPECT_FALSE(parse_host_port(text)) << text;
  }
}

TEST(Proto, EveryNumberRoundTrips) {
  for (int proto = 0; proto < 256; ++proto) EXPECT_EQ(*parse_proto(format_proto(proto)), proto);
  EXPECT_EQ(*parse_proto("udp"), 17);
  EXPECT_FALSE(parse_proto("256"));
}

}  // namespace
}  // namespace cw
