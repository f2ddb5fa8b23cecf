// What the verifier's indexes of packets cost, counted in bytes and in steps.
#include <gtest/gtest.h>

#include <numeric>

#include "lab/bench/heap.h"
#include "verify/in_flight.h"
#include "verify/notebook.h"

namespace cw::verify {
namespace {

class LonePackets : public testing::Test {
 protected:
  // One run, whose packets are inside the chain for 100 ms.
  void send(const std::vector<Digest>& digests, uint64_t block, Nanos time) {
    std::vector<Trace> traces;
    traces.reserve(digests.size());
    for (const Digest digest : digests)
      traces.push_back(Trace{.digest = digest, .seen_stamp = Trace::stamp(time + 100 * kMillisecond)});
    ASSERT_TRUE(in_flight.begin_run({.first = time, .last = time}, traces));
    for (const Trace& trace : traces) in_flight.add(trace, {.serial = block});
    in_flight.end_run();
  }

  Evidence evidence{pb::Chain()};
  Notebook notebook{2};
  Copies copies{evidence, notebook};
  InFlight in_flight{evidence, notebook, copies};
};

TEST_F(LonePackets, HaveNoGroups) {
  constexpr uint64_t kPackets = 100'000;
  const size_t before = lab::heap_bytes();
  for (Digest first = 0; first < kPackets; first += 500) {
    std::vector<Digest> digests(500);
    std::iota(digests.begin(), digests.end(), first);
    send(digests, 1, 0);
  }
  EXPECT_LT((lab::heap_bytes() - before) / kPackets, 150);
  in_flight.forget_before(kSecond);
  EXPECT_LT(lab::heap_bytes(), before + kPackets);
}

TEST_F(LonePackets, ShareOneWithACopyThatComesWhileTheyAreInside) {
  send({7, 8}, 1, 0);
  send({7}, 2, 100 * kMillisecond);
  ASSERT_NE(notebook.find(1), nullptr);
  EXPECT_EQ(notebook.find(1)->groups.at(0), notebook.find(2)->groups.at(0));

  send({8}, 3, 101 * kMillisecond);
  EXPECT_TRUE(notebook.find(3)->groups.empty());
}

TEST_F(LonePackets, LeaveNoNotesOnABlockThatHasItsVerdict) {
  evidence.hops[0].missing.push({.digest = 7});
  const Trace missing{.digest = 7, .flags = Trace::kMissing, .seen_stamp = Trace::stamp(0)};
  ASSERT_TRUE(in_flight.begin_run({}, {&missing, 1}));
  in_flight.add(missing, {.serial = 1});
  notebook.close(1);
  send({7}, 2, kSecond);
  ASSERT_EQ(notebook.find(2)->groups.size(), 1);
  EXPECT_EQ(notebook.find(1), nullptr);
}

// Of 3,000 copies, sent 1 ms apart, those that a search looks at.
class MissingCopies : public testing::Test {
 protected:
  MissingCopies() {
    for (Nanos nth = 0; nth < 3000; ++nth) list.push({.digest = 7, .sent = nth * kMillisecond});
  }

  std::vector<Nanos> looked_at(MissingList::Bounds bounds) {
    std::vector<Nanos> seen;
    const auto note = [&](const Missing& each) {
      seen.push_back(each.sent / kMillisecond);
      return false;
    };
    list.find(7, list.begin(), list.end(), note, bounds);
    return seen;
  }

  MissingList list;
};

TEST_F(MissingCopies, ASearchEndsAtTheFirstThatWasSentTooLate) {
  EXPECT_EQ(looked_at({2 * kMillisecond, false}), (std::vector<Nanos>{0, 1, 2}));
}

TEST_F(MissingCopies, ASearchForAFreeOnePassesNoOther) {
  ASSERT_EQ(looked_at({kForever, true}).size(), 3000);
  for (uint64_t number = 0; number < 2999; ++number) list.set_aside(number);
  list.put_back(1);
  EXPECT_EQ(looked_at({kForever, true}), (std::vector<Nanos>{1, 2999}));
  EXPECT_EQ(looked_at({2 * kMillisecond, false}), (std::vector<Nanos>{0, 1, 2}));
}

}  // namespace
}  // namespace cw::verify
