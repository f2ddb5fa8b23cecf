#include "verify/excuses.h"

namespace cw::verify {
namespace {

using LapseKind = tap::Lapse::Kind;
using Claim = Excuses::Claim;

uint64_t left(const Excuses::Budget& budget, const Claim& claim) {
  return claim.use == Claim::kExtra ? budget.extra : budget.missing;
}

void merge(Excuses::Claims& claims, const Claim& claim) {
  std::optional<Claim>& all = claims.at(claim.use);
  all = all.value_or(claim).merged(claim);
}

}  // namespace

Excuses::Sources Excuses::sources(uint8_t hop, const Claim& claim) const {
  Sources sources;
  const uint8_t point = claim.use == Claim::kExtra ? hop : hop + 1;
  for (Budget& budget : evidence_.logs[point].trouble.budgets(claim.from, claim.to)) {
    if (budget.kind == LapseKind::kUnlogged ||
        (claim.use == Claim::kLost && budget.kind == LapseKind::kOverflow))
      sources.push_back({&budget, point});
  }
  if (claim.use != Claim::kLost) return sources;
  const auto below = std::ssize(sources);
  for (Budget& budget : evidence_.logs[hop].trouble.budgets(claim.from, claim.sent_on_by)) {
    if (budget.kind == LapseKind::kSendFailed) sources.push_back({&budget, hop});
  }
  std::ranges::inplace_merge(sources, sources.begin() + below, {},
                             [](const Source& source) { return source.budget->to; });
  return sources;
}

bool Excuses::has_some_left(uint8_t hop, const Claim& claim) const {
  return std::ranges::any_of(sources(hop, claim),
                             [&](const Source& source) { return left(*source.budget, claim) > 0; });
}

// The packets that can be moved have claims that overlap one another, so one span of each use stands for all.
Excuses::Search Excuses::search(uint8_t hop, const Claim& claim) const {
  Search search{claim};
  const Sources own = sources(hop, claim);
  if (own.empty()) return search;
  const auto has_some = [&](const Source& source) { return left(*source.budget, claim) > 0; };
  if (const auto first = std::ranges::find_if(own, has_some); first != own.end())
    return {claim, *first, *first};

  search.own = own.front();
  merge(search.moved, claim);
  for (Claims asked; asked != search.moved;) {
    asked = search.moved;
    for (const Source& source : tried(hop, search)) {
      if (has_some(source)) return {claim, own.front(), source, asked};
      for (const std::optional<Claim>& paid : source.budget->paid) {
        if (paid && (paid->use == Claim::kExtra) == (claim.use == Claim::kExtra)) merge(search.moved, *paid);
      }
    }
  }
  return search;
}

Excuses::Sources Excuses::tried(uint8_t hop, const Search& search) const {
  Sources all;
  for (const std::optional<Claim>& claim : search.moved) {
    if (claim) std::ranges::copy(sources(hop, *claim), std::back_inserter(all));
  }
  return all;
}

void Excuses::spend(const Search& search, const Trouble::Blame& blame, RunId run, uint64_t packets) {
  if (search.claim.use == Claim::kExtra) {
    search.spare.budget->extra -= packets;
  } else {
    search.spare.budget->spend({run.life, run.number + 1}, packets);
  }
  for (const std::optional<Claim>& claim : search.moved) {
    if (claim) merge(search.spare.budget->paid, *claim);
  }
  merge(search.own.budget->paid, search.claim);
  search.own.budget->blame.add(blame);
}

}  // namespace cw::verify
