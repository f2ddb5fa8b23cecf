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

}  // namespace
}  // namespace cw::push
