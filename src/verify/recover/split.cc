#include "verify/recover/split.h"

#include <cassert>

namespace cw::recover {
namespace {

// Which way the next packet goes is as good as random, so no loop here branches on that.
struct Ways {
  std::array<std::array<uint32_t, tap::kMaxRunPackets + 1>, 2> indices;
  std::array<std::array<tap::Sum, tap::kMaxRunPackets + 2>, 2> sums;  // Of the first so many.
  std::array<size_t, 2> sizes{};
};

// Tries each packet that it adds to one way with as many of the other as make up the count.
bool choose_sizes(const SplitRun& run, std::span<const Trace> below, Ways& ways) {
  const auto first = std::ranges::find_if(below, [](const Trace& each) { return !each.is(Trace::kTaken); });
  if (first == below.end()) return false;
  const uint32_t route = run.fork.of(*first).route;
  ways.sums[0][0] = ways.sums[1][0] = 0;
  for (auto index = static_cast<uint32_t>(first - below.begin()); index < below.size(); ++index) {
    const Trace& trace = below[index];
    const size_t way = run.fork.of(trace).route != route ? 1 : 0;
    const size_t before = ways.sizes[way];
    ways.indices[way][before] = index;
    ways.sums[way][before + 1] =
        ways.sums[way][before] + (run.at_tagger ? tap::mac_term(trace) : trace.digest);
    const size_t size = ways.sizes[way] = before + (!trace.is(Trace::kTaken) & (before < run.count));
    if (size + ways.sizes[1 - way] < run.count) continue;
    if (((ways.sums[way][size] + ways.sums[1 - way][run.count - size] - run.sum) & tap::kSumMask) != 0)
      continue;
    ways.sizes[1 - way] = run.count - size;
    return true;
  }
  return false;
}

}  // namespace

std::optional<std::vector<uint32_t>> find_split(const SplitRun& run, std::span<const Trace> below) {
  assert(run.count > 0 && run.count <= tap::kMaxRunPackets);
  Ways ways;  // NOLINT(*-member-init): only what has been written is read.
  if (!choose_sizes(run, below, ways)) return std::nullopt;

  // One with no exit time stays behind the one before it.
  std::array<std::array<Nanos, tap::kMaxRunPackets + 1>, 2> keys;  // NOLINT(*-member-init): likewise.
  for (size_t way = 0; way < 2; ++way) {
    for (size_t nth = 0; nth < ways.sizes[way]; ++nth) {
      const Trace& trace = below[ways.indices[way][nth]];
      keys[way][nth] = !run.interleaves    ? ways.indices[way][nth]
                       : trace.delivered() ? std::min(trace.exit_time, kForever - 1)
                                           : kLongAgo;
    }
    keys[way][ways.sizes[way]] = kForever;
  }
  std::vector<uint32_t> indices(run.count);
  for (size_t first = 0, second = 0; uint32_t& index : indices) {
    const size_t way = keys[1][second] < keys[0][first] ? 1 : 0;
    index = ways.indices[way][way == 1 ? second : first];
    second += way;
    first += 1 - way;
  }
  return indices;
}

}  // namespace cw::recover
