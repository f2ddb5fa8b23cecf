// The audit lets a drop's finding go to an identical packet close by. It must let nothing else go.
#include "tests/verdicts/expect.h"

namespace cw::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Two blocks of one packet each. The first packet is dropped, and the second one's block gets the finding.
class BlameOnTheNextPacket : public testing::Test {
 protected:
  static constexpr Nanos kStart = 100 * kSecond;
  static constexpr const char* kLink = "firewall>ids";

  Audit audit_them(Nanos apart = 5 * kMillisecond) {
    const Nanos later = twin_.departed = kStart + apart;
    history_.packets = {{.connection = kCall.connection(), .serial = 1, .departed = kStart}, twin_};
    const MemoryLedger::Chain chain{
        .verdicts = {{.packets = 1, .first_time = kStart, .last_time = kStart, .outcome = Outcome::kClean},
                     {.block = 1,
                      .packets = 1,
                      .first_time = later,
                      .last_time = later,
                      .outcome = Outcome::kTampered,
                      .findings = {finding_}}},
        .saved_at = {later, later}};
    return audit(history_, chain);
  }

  static void expect_caught(const Audit& audit) {
    EXPECT_THAT(audit.wrong, testing::Contains(HasSubstr("at firewall>ids missed")));
    EXPECT_EQ(audit.all_acts().on_twin, 0);
  }

  History history_{.acts = {{Kind::kDrop, kLink, kCall.connection(), kStart}}};
  History::Packet twin_{.connection = kCall.connection(), .serial = 1};
  Finding finding_{Kind::kDrop, 1, kLink, kCall.connection()};
};

TEST_F(BlameOnTheNextPacket, IsNotWrongForATwinButDoesNotCountAsCaught) {
  const Audit audit = audit_them();
  EXPECT_THAT(audit.wrong, ElementsAre());
  EXPECT_THAT(audit.all_acts(), testing::FieldsAre(/*done=*/1, 0, 0, 0, /*on_twin=*/1));
}

TEST_F(BlameOnTheNextPacket, IsWrongIfItLeftOverFiveMillisecondsLater) {
  expect_caught(audit_them(5 * kMillisecond + kMicrosecond));
}

TEST_F(BlameOnTheNextPacket, IsWrongIfItsBytesDiffer) {
  twin_.serial = 2;
  expect_caught(audit_them());
}

TEST_F(BlameOnTheNextPacket, IsWrongIfItIsOfAnotherConnection) {
  ++twin_.connection.src_port;
  expect_caught(audit_them());
}

TEST_F(BlameOnTheNextPacket, IsWrongIfTheFirewallBlockedIt) {
  twin_.blocked = true;
  expect_caught(audit_them());
}

TEST_F(BlameOnTheNextPacket, IsWrongIfItWasDroppedToo) {
  history_.acts.push_back({Kind::kDrop, kLink, kCall.connection(), kStart, 1});
  expect_caught(audit_them());
}

TEST_F(BlameOnTheNextPacket, IsWrongAtAnotherHop) {
  finding_.where = "ids>dpi";
  expect_caught(audit_them());
}

TEST_F(BlameOnTheNextPacket, IsWrongForAnyOtherKind) {
  history_.acts[0].kind = finding_.kind = Kind::kModify;
  expect_caught(audit_them());
}

}  // namespace
}  // namespace cw::lab
