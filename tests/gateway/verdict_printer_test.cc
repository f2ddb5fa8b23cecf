#include "cli/tenant/verdict_printer.h"

#include "tests/ledger/fixture.h"

namespace cw::cli {
namespace {

using namespace ledger::test;
using testing::HasSubstr;

TEST(VerdictPrinter, ShowsConsecutiveTamperedBlocksAsOneIncident) {
  VerdictPrinter printer("web", {});
  EXPECT_EQ(printer.add(tampered(2, 41), 0), "");
  EXPECT_EQ(printer.add(clean(3, 41), 0), "");
  EXPECT_THAT(printer.add(tampered(2, 42), 0), HasSubstr("clean"));
  const std::string lines = printer.add(clean(2, 43), 0);
  EXPECT_THAT(lines, HasSubstr("blocks 41-42, 50 packets: tampered drop 4 at firewall>ids"));
  EXPECT_EQ(std::ranges::count(lines, '\n'), 2);
}

TEST(VerdictPrinter, ListsIncidentsInTheOrderOfTheirLastBlocks) {
  VerdictPrinter printer("web", {});
  std::string lines;
  for (const Verdict& verdict :
       {tampered(2, 7), tampered(3, 20), tampered(4, 30), tampered(3, 21), tampered(3, 25)})
    lines += printer.add(verdict, 0);
  EXPECT_THAT(lines + printer.finish(),
              testing::ContainsRegex("block 7,.*block 30,.*blocks 20-21,.*block 25,"));
}

TEST(VerdictPrinter, AFlowThatEndsTamperedHoldsUpABoundedNumberOfLines) {
  VerdictPrinter printer("web", {});
  std::string lines = printer.add(tampered(2, 7), 0);
  for (uint64_t block = 0; block < 100'000; ++block) lines += printer.add(clean(3, block), 0);
  EXPECT_EQ(std::ranges::count(lines, '\n'), 100'001);
  EXPECT_THAT(lines.substr(0, lines.find('\n')), HasSubstr("block 7,"));
}

TEST(VerdictPrinter, ShowsEveryKindHoweverManyFindingsComeFirst) {
  VerdictPrinter printer("web", {});
  for (uint64_t block = 0; block < 20; ++block) {
    Verdict verdict = tampered(kPoolFlow, block, block == 10 ? Kind::kModify : Kind::kDrop);
    verdict.findings[0].connection = connection_of(block);
    printer.add(verdict, 0);
  }
  EXPECT_THAT(printer.finish(), testing::ContainsRegex("modify 2 at .*and 16 more"));
}

TEST(VerdictPrinter, AGapBeginsANewIncident) {
  VerdictPrinter printer("web", {});
  printer.add(tampered(2, 41), 0);
  EXPECT_THAT(printer.add(tampered(2, 43), 0), HasSubstr("block 41,"));
  EXPECT_THAT(printer.finish(), HasSubstr("block 43,"));
}

TEST(VerdictPrinter, LiveShowsEveryBlockAtOnceAndTheRangeWhenItIsOver) {
  VerdictPrinter printer("web", {.live = true});
  EXPECT_THAT(printer.add(tampered(2, 41), 0), HasSubstr("block 41,"));
  EXPECT_THAT(printer.add(tampered(2, 42, Kind::kModify), kSecond),
              testing::ContainsRegex("block 42,.*modify"));
  EXPECT_EQ(printer.pass_time(2 * kSecond), "");
  EXPECT_THAT(printer.pass_time(6 * kSecond), HasSubstr("blocks 41-42,"));
  EXPECT_THAT(printer.add(tampered(2, 50), 7 * kSecond), HasSubstr("block 50,"));
  EXPECT_EQ(printer.finish(), "");
}

TEST(VerdictPrinter, ASumClaimsNoMoreThanItsBlocksDid) {
  VerdictPrinter printer("web", {});
  Verdict unsure = tampered(2, 42);
  unsure.blocks_before = 3;
  unsure.blocks_after = 4;
  unsure.policy_drops = 5;
  unsure.dropped_by = "firewall";
  unsure.findings[0].others = {{Kind::kModify, "ids"}};
  for (const Verdict& verdict : {tampered(2, 41), unsure, tampered(2, 43)}) printer.add(verdict, 0);
  EXPECT_THAT(printer.finish(),
              testing::AllOf(HasSubstr("blocks 41-43,"), HasSubstr("drop 4 at firewall>ids ("),
                             HasSubstr("drop 2 at firewall>ids or modify at ids"),
                             HasSubstr("[somewhere in blocks 39 to 46] [5 dropped by policy at firewall]")));
}

}  // namespace
}  // namespace cw::cli
