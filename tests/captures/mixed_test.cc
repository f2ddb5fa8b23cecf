// Random mixes of the ways of capturing that the manual lists, from fixed seeds, with one deed or none.

#include <pcap/dlt.h>

#include "lab/traffic/random.h"
#include "tests/captures/changes.h"

namespace cw::test {
namespace {

using enum lab::Wrapping;
using packet::kTcp;

struct Named {
  const char* name;
  Change change;
};

// One from each stage, or none, in the order that a packet would meet them.
Change random_way(lab::Random& random, std::string& story, bool& lacks_bytes) {
  const std::vector<std::vector<Named>> stages = {
      {{"merged", merged(3)}, {"split", split(500)}, {"recut", then(merged(2), split(700))}},
      {{"routed", each(routed)}},
      {{"offloaded", each(offloaded)}},
      {{"lldp", with_chatter(lldp(), 3)}},
      {{"vlan", header(12, 0, "81000009")},
       {"switch tag", header(12, 0, "892600010002")},
       {"trailer", each([](const Frame& frame) { return resized(frame, frame.size() + 12, 0xee); })}},
      {{"vxlan", wrapped(kVxlan)}, {"geneve", wrapped(kGeneve)}, {"erspan", wrapped(kErspan)}},
      {{"snapped", snapped(400)}},
  };
  Change way = unchanged;
  for (const std::vector<Named>& stage : stages) {
    if (!random.chance(&stage == &stages.back() ? 0.1 : 0.4)) continue;
    const Named& chosen = stage[random.below(stage.size())];
    story += fmt::format(" {}", chosen.name);
    lacks_bytes |= &stage == &stages.back();
    way = then(way, chosen.change);
  }
  return way;
}

const std::vector<Named>& deeds() {
  static const std::vector<Named> all = {
      {"changed", each([](Frame frame) {
         frame[kIp + 45] ^= 1;
         return finished(frame);
       })},
      {"cut", [](const Trace& one) { return Trace{split(kMss - 1)(one)[0]}; }},
      {"replayed", [](const Trace& one) { return Trace{one[0], one[0]}; }},
      {"dropped", [](const Trace&) { return Trace(); }},
      {"diverted", each([](const Frame& frame) {
         return lab::wrap(frame, kVxlan, 9, lab::make_connection(0, "203.0.113.66", 9, "203.0.113.99", 0));
       })},
  };
  return all;
}

class MixedArtefacts : public Captured, public testing::WithParamInterface<uint64_t> {};

TEST_P(MixedArtefacts, NoDeedNoFindingAndOneDeedIsNeverVouchedFor) {
  lab::Random random(GetParam());
  const Trace sent = tag_and_cross(bulk(v4(kTcp))());
  const bool has_function = random.chance(0.6);
  std::string story;
  bool lacks_bytes = false;
  std::vector<Change> ways;
  for (const char* point : {"exit", "in", "out"}) {
    story += fmt::format(" {}:", point);
    if (has_function || ways.empty()) ways.push_back(random_way(random, story, lacks_bytes));
  }
  // Hop 0 is the last link, 1 the first, and 2 the function.
  const auto verify_with = [&](const Trace& harmed, size_t hop) {
    std::vector<FunctionTraces> functions;
    if (has_function)
      functions = {{"firewall", ways[1](hop == 1 ? harmed : sent), ways[2](hop == 0 ? sent : harmed)}};
    return verify(ways[0](harmed), functions);
  };
  const bool may_drop = has_function && random.chance(0.5);
  if (may_drop) verify_options_.may_drop = {"firewall"};
  if (story.find("vlan", story.find("in:")) != std::string::npos) verify_options_.allow = {"firewall=retag"};
  SCOPED_TRACE(story + (may_drop ? "; may drop" : ""));

  const Verified honest = verify_with(sent, 0);
  ASSERT_EQ(honest.error, "");
  EXPECT_THAT(honest.findings(), testing::IsEmpty());
  for (const Verdict& verdict : honest.verdicts)
    EXPECT_TRUE(lacks_bytes || verdict.outcome == Outcome::kClean || verdict.intact);

  const size_t victim = 3 + random.below(sent.size() - 6);
  const size_t hop = random.below(ways.size());
  const Named& deed = deeds()[random.below(deeds().size())];
  if (may_drop && hop == 2 && deed.change({sent[victim]}).empty()) return;
  const Verified harmed = verify_with(with_one(sent, deed.change, victim), hop);
  EXPECT_THAT(harmed.of(sent[victim].block), testing::AnyOf("tampered", "unknown"))
      << deed.name << " packet " << victim << " at hop " << hop;
}

INSTANTIATE_TEST_SUITE_P(Seed, MixedArtefacts, testing::Range<uint64_t>(0, seeds()));

}  // namespace
}  // namespace cw::test
