#include "lab/failover/verdict_list.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/verdict_text.h"

namespace cw::lab {
namespace {

constexpr size_t kMostExamples = 10;
constexpr std::array kStateNames = {"clean", "intact", "tampered", "unknown"};

uint64_t name_of(const ListedVerdict& verdict) { return uint64_t{verdict.flow} << 32 | verdict.block; }

std::string_view describe(const ListedVerdict& verdict, const VerdictList& list) {
  const auto findings = list.findings.find(verdict.digest);
  return findings != list.findings.end() ? findings->second.c_str() : kStateNames[verdict.state];
}

// Whether a function let a packet out just after one that it blocked, or just before, is within the clocks'
// errors. untruths() holds each run to what was done.
bool is_silence_or_block(const ListedVerdict& one, const ListedVerdict& other) {
  return one.extent_digest == other.extent_digest && one.is_silent && other.has_policy_drops &&
         other.state <= ListedVerdict::kIntact;
}

// `expected` is null if the reference has no such block.
uint64_t Differences::* classify(const ListedVerdict* expected, const ListedVerdict& got) {
  if (expected != nullptr && *expected == got) return &Differences::same;
  if (expected != nullptr) {
    const bool are_intact = expected->block_digest == got.block_digest &&
                            std::max(expected->state, got.state) <= ListedVerdict::kIntact;
    if (are_intact || is_silence_or_block(*expected, got) || is_silence_or_block(got, *expected))
      return &Differences::marginal;
  }
  return got.state == ListedVerdict::kUnknown ? &Differences::blinded : &Differences::changed;
}

}  // namespace

std::string untruths(ChainTotals done, const VerdictList& list) {
  ChainTotals told = list.totals;
  // Each verdict of a silent function stands for at least one lone drop, which is then no policy drop.
  const auto silent =
      static_cast<uint64_t>(std::ranges::count(list.verdicts, true, &ListedVerdict::is_silent));
  if (silent > 0 && silent <= done.lone_drops) {
    done.policy_drops =
        std::clamp(told.policy_drops, done.policy_drops - done.lone_drops, done.policy_drops - silent);
  }
  std::string text;
  const auto compare = [&](std::string_view what, uint64_t was, uint64_t is) {
    if (was != is) text += fmt::format("; {}: {} done, {} told", what, was, is);
  };
  const auto compare_part = [&](std::string_view what, uint64_t was, uint64_t is) {
    if (!list.open_ended || is > was) compare(what, was, is);
  };
  compare_part("packets", done.packets, told.packets);
  compare_part("policy drops", done.policy_drops, told.policy_drops);
  compare("silences", std::min(done.lone_drops, silent), silent);
  if (list.open_ended) {
    text += miscounts(done.findings, told.findings, list.sequels);
    if (text.empty()) return text;
  }
  for (const auto& [deed, packets] : told.findings) done.findings.try_emplace(deed);
  for (const auto& [deed, packets] : done.findings)
    compare(fmt::format("{} at {}", name_of(deed.first), deed.second), packets, told.findings[deed]);
  if (text.empty()) return text;
  for (const auto& [deed, packets] : list.sequels)
    text += fmt::format("; {} sequels of {} at {}", packets, name_of(deed.first), deed.second);
  for (const auto& [reason, packets] : list.unknown_packets)
    text += fmt::format("; {} packets read {}", packets, name_of(reason));
  return text;
}

void Differences::add(const std::string& chain, const VerdictList& reference, const VerdictList& run) {
  const auto count = [&](uint64_t Differences::* kind, const ListedVerdict& verdict, std::string_view was,
                         std::string_view is) {
    ++(this->*kind);
    if (kind == &Differences::same || this->*kind > kMostExamples) return;
    examples.push_back(
        fmt::format("{} flow {} block {}: {}, then {}", chain, verdict.flow, verdict.block, was, is));
  };
  if (reference.verdicts == run.verdicts) {
    same += run.verdicts.size();
    return;
  }

  boost::unordered_flat_map<uint64_t, size_t> unmatched;  // Places in the reference.
  for (const ListedVerdict& verdict : reference.verdicts)
    unmatched.emplace(name_of(verdict), unmatched.size());
  boost::unordered_flat_map<uint64_t, ListedVerdict::State> seen;
  // A stray is told without waiting for earlier blocks, so strays and blocks each have their own order.
  std::array<size_t, 2> last_places{};
  bool reordered = false;
  for (const ListedVerdict& got : run.verdicts) {
    if (!seen.emplace(name_of(got), got.state).second) {
      count(&Differences::repeated, got, kStateNames[seen[name_of(got)]], "repeated");
      continue;
    }
    const auto place = unmatched.find(name_of(got));
    const ListedVerdict* expected = place == unmatched.end() ? nullptr : &reference.verdicts[place->second];
    count(classify(expected, got), got, expected != nullptr ? describe(*expected, reference) : "absent",
          describe(got, run));
    if (expected == nullptr) continue;
    if (got.state != ListedVerdict::kUnknown) {
      const size_t before = std::exchange(last_places.at(got.flow == kStrayFlow ? 1 : 0), place->second);
      if (before > place->second && !std::exchange(reordered, true)) {
        examples.push_back(fmt::format("{} flow {} block {}: now after flow {}", chain, got.flow, got.block,
                                       reference.verdicts[before].flow));
      }
    }
    unmatched.erase(place);
  }
  reordered_chains += reordered ? 1 : 0;
  for (const auto& [name, place] : unmatched) {
    const ListedVerdict& missing = reference.verdicts[place];
    count(run.open_ended ? &Differences::blinded : &Differences::skipped, missing,
          describe(missing, reference), "absent");
  }
}

}  // namespace cw::lab
