#include "push/message.h"

#include <gmock/gmock.h>

namespace cw::push {
namespace {

TEST(SyslogFrame, KeepsTenantsTextInItsJson) {
  const Json incident{{"type", "tampering"}, {"severity", "critical"}, {"chain", "a\n5 <0>é\""}};
  EXPECT_EQ(syslog_frame(incident, kSecond),
            R"(133 <106>1 1970-01-01T00:00:01.000000Z - chainwitness - tampering - )"
            R"({"type":"tampering","severity":"critical","chain":"a\n5 <0>\u00e9\""})");
}

TEST(SyslogFrame, ShortensAnIncidentThatAReceiverWouldCut) {
  const std::string frame =
      syslog_frame({{"id", "1.2"}, {"severity", "info"}, {"summary", std::string(20'000, '\1')}}, 0);
  EXPECT_LT(frame.size(), 8096);
  const Json kept = Json::parse(frame.substr(frame.find('{')));
  EXPECT_EQ(kept["id"], "1.2");
  EXPECT_EQ(kept["shortened"], true);
}

TEST(SyslogFrame, N2382_ShortensLongNotesToo) {
  const Json note{{"note", std::string(1000, '\1')}};
  const Json incident{{"severity", "info"}, {"acknowledged", note}, {"other_notes", std::vector(8, note)}};
  EXPECT_LT(syslog_frame(incident, 0).size(), 8096);
}

}  // namespace
}  // namespace cw::push
