
#include "lab/traffic/rewrite.h"
#include "tests/captures/fixture.h"

namespace cw::test::permissions_test {
namespace {

using lab::icmp_error;
using lab::masqueraded;
using lab::with_ip_id;
using lab::with_last_byte_flipped;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

Trace each(Trace trace, const auto& change) {
  for (Packet& packet : trace) packet.bytes = change(packet.bytes);
  return trace;
}

uint64_t total(const Verified& verified, uint32_t Verdict::* count) {
  uint64_t sum = 0;
  for (const Verdict& verdict : verified.verdicts) sum += verdict.*count;
  return sum;
}

Finding only_finding(const Verified& verified) {
  std::vector<Finding> all;
  for (const Verdict& verdict : verified.verdicts)
    all.insert(all.end(), verdict.findings.begin(), verdict.findings.end());
  EXPECT_EQ(all.size(), 1);
  return all.empty() ? Finding() : all.front();
}

class Allowed : public CaptureTest {
 protected:
  void SetUp() override {
    CaptureTest::SetUp();
    sent_ = tag(call_and_queries());
    translated_ = each(sent_, masqueraded);
    verify_options_.allow = {"nat=nat"};
  }

  // With an IDS after the NAT.
  Verified through(const Trace& left, const Trace& exit) const {
    return verify(exit, {{"nat", sent_, left}, {"ids", left, left}});
  }

  Trace sent_;
  Trace translated_;
};

TEST_F(Allowed, TranslationIsCleanAndCounted) {
  shift(translated_, 0, 1000 * kSecond);
  const Verified verified = through(translated_, cross_reference_path(translated_));
  EXPECT_EQ(verified.exit_code, 0);
  EXPECT_GT(verified.clean_share(sent_), 0.99);
  EXPECT_EQ(total(verified, &Verdict::policy_changes), sent_.size());
}

TEST_F(Allowed, AChangedByteIsModifyOfTheConnectionAsItWasSent) {
  for (size_t index = 700; index < 706; ++index) {
    Trace altered = translated_;
    altered[index].bytes = with_last_byte_flipped(altered[index].bytes);
    const Connection sent = packet::parse(sent_[index].bytes).connection;
    EXPECT_EQ(only_finding(through(altered, altered)), (Finding{Kind::kModify, 1, "nat", sent}));
    EXPECT_EQ(only_finding(through(translated_, altered)), (Finding{Kind::kModify, 1, "ids>exit", sent}));
  }
}

TEST_F(Allowed, ALinkMayNeitherTranslateNorUndoIt) {
  for (const lab::Frame& frame : {sent_[700].bytes, masqueraded(translated_[700].bytes)}) {
    Trace exit = translated_;
    exit[700].bytes = frame;
    const Verified verified = through(translated_, exit);
    EXPECT_THAT(verified.blocks(Outcome::kTampered), testing::Contains(sent_[700].block));
    for (const auto& [finding, packets] : verified.findings())
      EXPECT_THAT(finding, testing::EndsWith("ids>exit"));
  }
}

TEST_F(Allowed, APacketThatGoesAroundTheNatIsRerouted) {
  Trace in = sent_;
  Trace left = translated_;
  Trace exit = translated_;
  exit[700] = sent_[700];
  in.erase(in.begin() + 700);
  left.erase(left.begin() + 700);
  EXPECT_THAT(verify(exit, {{"nat", in, left}}).findings(), ElementsAre(Pair("reroute at nat", 1)));
}

TEST_F(Allowed, TwoFunctionsMayEachChangeAPacket) {
  verify_options_.allow.emplace_back("scrub=normalize");
  uint16_t id = 1;
  Trace scrubbed = each(translated_, [&](const lab::Frame& frame) { return with_ip_id(frame, id *= 40503); });
  const std::vector<FunctionTraces> functions{{"nat", sent_, translated_}, {"scrub", translated_, scrubbed}};
  EXPECT_EQ(verify(scrubbed, functions).exit_code, 0);
  scrubbed.erase(scrubbed.begin() + 900);
  EXPECT_EQ(only_finding(verify(scrubbed, functions)),
            (Finding{Kind::kDrop, 1, "scrub>exit", packet::parse(sent_[900].bytes).connection}));
}

TEST_F(Allowed, AFindingSaysWhichPermissionWouldExplainIt) {
  verify_options_.allow = {};
  Trace left = sent_;
  left[700].bytes = with_ip_id(left[700].bytes, 4242);
  EXPECT_EQ(only_finding(through(left, left)).explained_by, kNormalize);
  left[700] = translated_[700];
  EXPECT_EQ(only_finding(through(left, left)).explained_by, kNat);
}

TEST_F(Allowed, RejectedPacketsAreCountedWithTheirAnswers) {
  verify_options_.allow = {"nat=nat,reject"};
  verify_options_.may_drop = {"nat"};
  for (size_t index = 100; index <= 1000; index += 100)
    translated_[index].bytes = icmp_error(sent_[index].bytes, "192.0.2.254");
  const Verified verified = through(translated_, translated_);
  EXPECT_THAT(verified.findings(), IsEmpty());
  EXPECT_EQ(total(verified, &Verdict::policy_drops), 10);
  EXPECT_EQ(total(verified, &Verdict::policy_sends), 10);

  translated_.insert(translated_.begin() + 1201,
                     {translated_[1200].time, icmp_error(sent_[1200].bytes, "192.0.2.254")});
  EXPECT_THAT(through(translated_, translated_).findings(), ElementsAre(Pair("inject at nat", 1)));
}

TEST_F(CaptureTest, RecutFragmentsAreCleanAndALostPieceIsADrop) {
  const auto add = [](Trace& trace, uint16_t id, Nanos time, size_t piece) {
    const std::vector<uint8_t> payload(4000, id);
    for (lab::Frame& frame :
         lab::build_fragments({.connection = call(), .payload = payload, .ip_id = id}, piece))
      trace.push_back({time, std::move(frame)});
  };
  Trace input = call_and_queries();
  for (uint16_t id = 1; id <= 40; ++id) add(input, id, kStart + id * 200 * kMillisecond, 1480);
  sort_by_time(input);
  const Trace sent = tag(input);
  Trace left;
  size_t a_piece = 0;
  for (const Packet& packet : sent) {
    const packet::Parsed parsed = packet::parse(packet.bytes);
    const packet::Fragment fragment = packet::fragment_of(parsed);
    if (!parsed.fragment) left.push_back(packet);
    if (!parsed.fragment || fragment.more) continue;
    if (fragment.id == 21) a_piece = left.size();
    add(left, fragment.id, packet.time, fragment.id % 2 == 0 ? 3200 : 576);
  }
  verify_options_.allow = {"firewall=normalize"};
  const Verified verified = verify(left, {{"firewall", sent, left}});
  EXPECT_EQ(verified.exit_code, 0);
  EXPECT_EQ(total(verified, &Verdict::policy_changes), 120);

  Trace altered = left;
  altered[a_piece + 1].bytes.back() ^= 1;
  EXPECT_THAT(verify(altered, {{"firewall", sent, altered}}).findings(),
              ElementsAre(Pair("modify at firewall", 1)));

  Trace exit = left;
  exit.erase(exit.begin() + a_piece);
  EXPECT_THAT(verify(exit, {{"firewall", sent, left}}).findings(),
              ElementsAre(Pair("drop at firewall>exit", 1)));
}

TEST_F(CaptureTest, ALostFirstPieceIsToldInItsPacketsBlock) {
  tag_options_.flows = "connection";
  const std::vector<uint8_t> payload(1400, 7);
  const lab::PacketSpec large{
      .connection = lab::make_connection(packet::kUdp, "192.0.2.9", 5000, "192.0.2.10", 53),
      .payload = payload,
      .ip_id = 77};
  Trace input = call_and_queries();
  input.push_back({kStart + 3 * kSecond, lab::build_frame(large)});
  sort_by_time(input);
  const Trace sent = tag(input);
  const auto whole = std::ranges::find(sent, lab::build_frame(large), &Packet::bytes) - sent.begin();
  const std::vector<lab::Frame> pieces = lab::build_fragments(large, 1000);
  Trace exit = sent;
  exit[whole].bytes = pieces[1];
  Trace left = exit;
  left.insert(left.begin() + whole, {sent[whole].time, pieces[0]});

  verify_options_.allow = {"firewall=normalize"};
  const Verified verified = verify(exit, {{"firewall", sent, left}});
  ASSERT_THAT(verified.findings(), ElementsAre(Pair("drop at firewall>exit", 1)));
  EXPECT_THAT(verified.blocks(Outcome::kTampered), ElementsAre(sent[whole].block));
}

TEST_F(CaptureTest, ALostPieceOfABlocksFirstPacketIsToldInThatBlock) {
  tag_options_.flows = "connection";
  verify_options_.allow = {"firewall=normalize"};
  const std::vector<uint8_t> payload(1400, 7);
  const auto large = [&](size_t nth) {
    return lab::PacketSpec{
        .connection = lab::make_connection(packet::kUdp, "192.0.2.9", 5000, "192.0.2.10", 53),
        .payload = payload,
        .ip_id = static_cast<uint16_t>(nth)};
  };
  Trace input;
  for (size_t nth = 0; nth < 2000; ++nth)
    input.push_back({kStart + static_cast<Nanos>(nth) * 2 * kMillisecond, lab::build_frame(large(nth))});
  const Trace sent = tag(input);
  const size_t first =
      std::ranges::find_if(sent, [&](const Packet& each) { return each.block == sent[1000].block; }) -
      sent.begin();
  ASSERT_GT(first, 0);
  Trace left;
  for (size_t nth = 0; nth < sent.size(); ++nth) {
    for (const lab::Frame& piece : lab::build_fragments(large(nth), 1000))
      left.push_back({sent[nth].time, piece});
  }
  Trace exit = left;
  exit.erase(exit.begin() + static_cast<ptrdiff_t>(2 * first));
  const Verified verified = verify(exit, {{"firewall", sent, left}});
  ASSERT_THAT(verified.findings(), ElementsAre(Pair("drop at firewall>exit", 1)));
  EXPECT_THAT(verified.blocks(Outcome::kTampered), ElementsAre(sent[first].block));
}

TEST_F(Allowed, AnUnknownPermissionOrFunctionIsRefused) {
  verify_options_.allow = {"nat=nat,everything"};
  EXPECT_THAT(through(sent_, sent_).error, testing::HasSubstr("'everything' is not a permission"));
  verify_options_.allow = {"router=nat"};
  EXPECT_THAT(through(sent_, sent_).error, testing::HasSubstr("no --function has that name"));
}

}  // namespace
}  // namespace cw::test::permissions_test
