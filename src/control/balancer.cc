#include "control/balancer.h"

#include <algorithm>
#include <ranges>

namespace cw::control {
namespace {

using Verifier = VerifierPool::Verifier;

constexpr Nanos kReviewPeriod = 500 * kMillisecond;
constexpr Nanos kBalancePeriod = 2 * kSecond;
constexpr int kChainsInAPeriod =
    50'000;  // Balancing looks at every chain, so with more it is done less often.
constexpr size_t kChainsInARound = 4000;
constexpr Nanos kSettle = 10 * kSecond;  // A verifier must have been up this long to be given more.
constexpr Nanos kRest = 30 * kSecond;    // A chain that was moved stays put for this long.
constexpr Nanos kLongestDoubt = 16 * 60 * kSecond;

// For each kBalancePeriod.
constexpr double kLeastBudget = 64;
constexpr double kBudgetShare = 0.01;  // Of all chains.

constexpr size_t kMostSentHome = 2000;  // In one command.

// Such a move lowers the greater of the two loads, and one toward home leaves room, so with steady loads the
// moves come to an end.
bool evens_out(const Verifier& from, const Verifier& to, double load) {
  return from.share() - to.share() > kUneven && to.share(load) <= from.share() - kUneven / 2;
}

// A light one would cost a move and change little.
bool relieves(const Verifier& owner, const VerifierPool::Bundle& bundle) {
  return bundle.load / bundle.chains.size() >= owner.load / owner.chains / 2;
}

}  // namespace

Moves Balancer::plan(const ClusterState& state, const Roster& roster, Nanos now) {
  if (now >= next_review_) {
    next_review_ = now + kReviewPeriod;
    std::erase_if(rescued_at_, [&](const auto& rescued) { return now - rescued.second >= kLongestDoubt; });
    if (Moves home = send_stranded_home(state, roster, now); !home.empty()) return home;
    upheld_ = complaints_.review(state, roster, now);
    // If the next verifier does no better, the taps are at fault after all. So a chain is tried on one other.
    for (auto& [verifier, chains] : upheld_)
      std::erase_if(chains, [&](ChainId id) { return rescued_at_.contains(id); });
    std::erase_if(upheld_, [](const auto& entry) { return entry.second.empty(); });
    if (now >= next_balance_) begin_pass(state, roster, now);
    if (budget_ > 0 && !upheld_.empty()) {
      const auto names = std::views::keys(upheld_);
      Round round = begin_round(state, roster, now, {names.begin(), names.end()});
      for (const auto& [verifier, chains] : upheld_) rescue(round, round.pool.find(verifier), chains);
      if (!round.moves.empty()) {
        passed_.reset();
        return std::move(round.moves);
      }
    }
  }
  if (budget_ <= 0) passed_.reset();
  if (!passed_) return {};

  const std::vector<std::string> owners = next_owners(state);
  Round round = begin_round(state, roster, now, owners);
  for (const std::string& name : owners) {
    const Verifier& owner = round.pool.find(name);
    if (!owner.open) continue;
    // An heir is not evened out while the loss that it covers lasts, since that would only spread the keys.
    const size_t moves_before = round.moves.size();
    gather(round, owner, all_up_);
    if (round.moves.size() == moves_before && owner.share() > kFull) shed(round, owner);
  }
  return std::move(round.moves);
}

void Balancer::begin_pass(const ClusterState& state, const Roster& roster, Nanos now) {
  const Nanos periods = 1 + std::ssize(state.chains_by_name()) / kChainsInAPeriod;
  next_balance_ = now + periods * kBalancePeriod;
  const double allowance = periods * std::max(kLeastBudget, kBudgetShare * state.chains_by_name().size());
  budget_ = std::min(budget_ + allowance, allowance);
  std::erase_if(moved_at_, [&](const auto& moved) { return now - moved.second >= kRest; });
  std::erase_if(doubts_, [&](const auto& doubt) { return now - doubt.second.until >= kLongestDoubt; });
  all_up_ = std::ranges::all_of(state.verifiers(), [&](const std::string& name) {
    return roster.steady(name, now) || state.draining().contains(name);
  });
  if (!passed_) passed_.emplace();
}

std::vector<std::string> Balancer::next_owners(const ClusterState& state) {
  std::vector<std::string> owners;
  auto next = state.verifiers().upper_bound(*passed_);
  for (size_t chains = 0; next != state.verifiers().end() && chains < kChainsInARound; ++next) {
    const size_t own = state.work(*next).chains.size();
    if (own > 0) owners.push_back(*next);
    chains += own;
    passed_ = *next;
  }
  if (next == state.verifiers().end()) passed_.reset();
  return owners;
}

Balancer::Round Balancer::begin_round(const ClusterState& state, const Roster& roster, Nanos now,
                                      const std::vector<std::string>& owners) const {
  std::vector<ChainId> chains;
  for (const std::string& name : owners)
    std::ranges::copy(state.work(name).chains, std::back_inserter(chains));
  Round round{state, roster, now, VerifierPool(state, roster, now, chains)};
  for (const Verifier& verifier : round.pool.verifiers()) {
    const auto doubt = doubts_.find(*verifier.name);
    if (upheld_.contains(*verifier.name) || (doubt != doubts_.end() && now < doubt->second.until))
      round.pool.avoid(verifier);
  }
  return round;
}

// When cut-off servers return, their heirs have done nothing for their chains, and would have to fetch every
// backlog across the network. So those chains go home at once, outside the budget.
Moves Balancer::send_stranded_home(const ClusterState& state, const Roster& roster, Nanos now) {
  for (const std::string& name : roster.naming_chains()) {
    for (const ChainId id : roster.find(name)->unreached) {
      const ClusterState::Work& work = state.work(name);
      if (work.chains.contains(id) && work.host != state.placing(id).host) stranded_at_[id] = now;
    }
  }
  std::erase_if(stranded_at_, [&](const auto& stranded) { return now - stranded.second >= kSettle; });
  const auto has_returned = [&](const std::string* name) {
    return roster.steady(*name, now) && !roster.steady(*name, now, kSettle) &&
           !state.draining().contains(*name) && !doubts_.contains(*name);
  };
  Moves moves;
  for (const auto& [id, time] : stranded_at_) {
    const ClusterState::Placing& placing = state.placing(id);
    if (placing.removed || moved_at_.contains(id) ||
        state.work(state.chain(id)->verifier()).host == placing.host)
      continue;
    const std::vector<const std::string*> homes = state.verifiers_on(placing.host);
    const auto home = std::ranges::find_if(homes, has_returned);
    if (home == homes.end()) continue;
    moves.emplace_back().set_chain(id);
    moves.back().set_verifier(**home);
    moved_at_[id] = now;
    if (moves.size() == kMostSentHome) break;
  }
  return moves;
}

void Balancer::rescue(Round& round, const Verifier& owner, const std::vector<ChainId>& chains) {
  std::set<ClusterState::PairId> pairs;
  for (const ChainId id : chains) pairs.insert(round.state.placing(id).pair);
  bool moved = false;
  for (const Bundle& bundle : round.pool.bundles({owner.work->chains.begin(), owner.work->chains.end()})) {
    if (!pairs.contains(round.state.placing(bundle.chains.front()).pair)) continue;
    const Verifier* to = round.pool.heir_of(
        bundle, &owner, [&](const Verifier& heir) { return heir.share(bundle.load) <= kRoom; });
    if (to == nullptr) to = round.pool.heir_of(bundle, &owner, [](const Verifier&) { return true; });
    if (!move(round, bundle, owner, to)) continue;
    moved = true;
    for (const ChainId id : bundle.chains) rescued_at_[id] = round.now;
  }
  if (!moved) return;
  Doubt& doubt = doubts_[*owner.name];
  if (round.now >= doubt.until) doubt.length = std::clamp(2 * doubt.length, kRest, kLongestDoubt);
  doubt.until = round.now + doubt.length;
}

// A bundle whose taps are silent would be no better elsewhere.
std::vector<VerifierPool::Bundle> Balancer::movable(const Round& round, const Verifier& owner) const {
  const std::vector<ChainId>& unreached = round.roster.find(*owner.name)->unreached;
  const auto rests = [&](ChainId id) { return moved_at_.contains(id); };
  const auto stays = [&](ChainId id) {
    return round.state.placing(id).removed || std::ranges::binary_search(unreached, id);
  };
  std::vector<Bundle> bundles = round.pool.bundles({owner.work->chains.begin(), owner.work->chains.end()});
  std::erase_if(bundles, [&](const Bundle& bundle) {
    return std::ranges::any_of(bundle.chains, rests) || std::ranges::all_of(bundle.chains, stays);
  });
  return bundles;
}

void Balancer::gather(Round& round, const Verifier& owner, bool even_out) {
  const VerifierPool& pool = round.pool;
  for (const Bundle& bundle : movable(round, owner)) {
    const auto takes = [&](const Verifier* to) {
      return to != nullptr && to != &owner && to->available() && to->share(bundle.load) <= kRoom &&
             round.roster.steady(*to->name, round.now, kSettle);
    };
    const bool at_home = pool.is_home(owner, bundle);
    const Verifier* home = pool.home_of(bundle);
    const Verifier* partner = pool.partner_of(bundle);
    const Verifier* lightest = home == nullptr ? pool.lightest_spare() : at_home ? home : nullptr;
    if (!at_home && takes(home)) {
      move(round, bundle, owner, home);
    } else if (takes(partner) && (!at_home || pool.is_home(*partner, bundle))) {
      move(round, bundle, owner, partner);
    } else if (!pool.may_hold(owner, bundle)) {
      move(round, bundle, owner,
           pool.heir_of(bundle, &owner, [&](const Verifier& heir) { return takes(&heir); }));
    } else if (even_out && partner == &owner && takes(lightest) && evens_out(owner, *lightest, bundle.load) &&
               relieves(owner, bundle)) {
      move(round, bundle, owner, lightest);
    }
  }
}

// A pair is split only if moving whole ones is not enough.
void Balancer::shed(Round& round, const Verifier& owner) {
  const auto try_to_move = [&](const Bundle& bundle) {
    if (owner.share() <= kRoom || !relieves(owner, bundle)) return false;
    const auto helps = [&](const Verifier& heir) {
      return evens_out(owner, heir, bundle.load) && round.roster.steady(*heir.name, round.now, kSettle);
    };
    const Verifier* to = round.pool.heir_of(bundle, &owner, [&](const Verifier& heir) {
      return heir.share(bundle.load) <= kRoom && helps(heir);
    });
    if (to == nullptr && bundle.chains.size() == 1) to = round.pool.heir_of(bundle, &owner, helps);
    return move(round, bundle, owner, to);
  };
  std::vector<Bundle> left = movable(round, owner);
  std::erase_if(left, try_to_move);
  for (const Bundle& bundle : left) {
    const std::vector<Bundle> parts = round.pool.parts(bundle);
    std::for_each(parts.begin(), parts.end() - 1, try_to_move);
  }
}

bool Balancer::move(Round& round, const Bundle& bundle, const Verifier& from, const Verifier* to) {
  if (to == nullptr || budget_ <= 0) return false;
  budget_ -= bundle.chains.size();
  round.pool.shift(bundle, &from, *to);
  add_moves(round.moves, bundle, *to);
  for (const ChainId id : bundle.chains) {
    moved_at_[id] = round.now;
    rescued_at_.erase(id);
  }
  return true;
}

}  // namespace cw::control
