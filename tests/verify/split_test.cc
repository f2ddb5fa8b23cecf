#include "verify/recover/split.h"

#include <gmock/gmock.h>

#include <random>

namespace cw::recover::split_test {
namespace {

// A run is the first packets that were sent. Those of one way then take longer, and some were in earlier
// runs.
TEST(Split, FindsJustTheRunsPacketsInTheOrderInWhichTheyLeft) {
  decide::Routes fork{.shift = 8, .fork = true};
  fork.ways[1].route = 4;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const size_t taken = random() % 50;
    const uint64_t share = random() % 11;
    const auto delay = static_cast<Nanos>(random() % 300);
    SplitRun run{fork, seed % 5 == 0 ? tap::kMaxRunPackets : 1 + random() % tap::kMaxRunPackets, 0,
                 seed % 2 == 0, seed % 3 == 0};
    std::vector<Trace> below;
    for (uint32_t nth = 0; nth < 1000; ++nth) {
      const bool is_slow = random() % 10 < share;
      below.push_back({.digest = random() & kDigestMask,
                       .exit_time = 2 * (nth + (is_slow ? delay : 0)) + (is_slow ? 1 : 0),
                       .envelope = is_slow ? 0x140U : 0x40U,
                       .tag = nth,
                       .flags = static_cast<uint8_t>(nth < taken ? Trace::kTaken : 0)});
      if (nth >= taken && nth < taken + run.count)
        run.sum += run.at_tagger ? tap::mac_term(below.back()) : below.back().digest;
    }
    std::ranges::sort(below, {}, &Trace::exit_time);
    std::vector<uint32_t> sent;
    for (const Trace& trace : below) {
      if (trace.tag >= taken && trace.tag < taken + run.count) sent.push_back(trace.tag);
    }
    if (run.interleaves) std::ranges::stable_sort(below, {}, &Trace::envelope);

    std::vector<uint32_t> found = find_split(run, below).value();
    for (uint32_t& index : found) index = below[index].tag;
    EXPECT_EQ(found, sent) << seed;
    std::erase_if(below, [&](const Trace& trace) { return trace.tag == sent[sent.size() / 2]; });
    EXPECT_EQ(find_split(run, below), std::nullopt) << seed;
  }
}

}  // namespace
}  // namespace cw::recover::split_test
