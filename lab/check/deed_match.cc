#include "lab/check/deed_match.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/check/findings.h"
#include "lab/check/matching.h"

namespace cw::lab {
namespace {

using Duty = Deed::Duty;
using Table = Matching::Table;

// Deeds are the guests. The tables are the claims, then the budgets, and then the pairs.
class Matcher {
 public:
  Matcher(const std::deque<Deed>& deeds, const std::vector<Claim>& claims, const std::deque<Verdict>& blocks,
          const std::vector<Excuses::Excuse>& budgets)
      : deeds_(deeds), claims_(claims), blocks_(blocks), budgets_(budgets), wanted_(claims.size()) {
    for (const Claim& claim : claims)
      by_connection_[claim.connection].push_back(matching_.add_table(claim.packets));
    for (size_t budget = 0; budget < budgets.size(); ++budget) matching_.add_table(0);
    for (size_t deed = 0; deed < deeds.size(); ++deed) add_pair(deed);
  }

  DeedMatch run() && {
    for (const Duty duty : {Duty::kRequired, Duty::kBudgeted}) seat_all(duty);
    seat_pairs(Duty::kBudgeted);
    for (const Duty duty : {Duty::kExcused, Duty::kOptional}) seat_all(duty);
    seat_second_halves();
    seat_pairs(Duty::kOptional);

    // What is left may share a claim with an injection, or else spend a budget.
    for (const Pair& pair : pairs_) {
      if (std::ranges::count(pair.claims, matching_.table_of(pair.injection)) > 0)
        matching_.set_seats(pair.table, 1);
    }
    seat_again(Duty::kExcused);
    for (size_t budget = 0; budget < budgets_.size(); ++budget)
      matching_.set_seats(claims_.size() + budget, budgets_[budget].packets);
    seat_again(Duty::kBudgeted);
    return result();
  }

 private:
  // An injection that `claims` would fit if it were a modification. Their other half is a drop at `table`,
  // which has a seat only while the injection sits at one of them.
  struct Pair {
    size_t injection;
    Table table;
    std::vector<Table> claims;
  };

  bool in_place(const Deed& deed, const Claim& claim) const {
    const Verdict& told = blocks_[claim.block];
    const bool near = deed.near(told);
    if (near && (deed.homeless || (deed.returned && told.flow == kStrayFlow))) return true;
    if (told.last_time >= deed.sent && told.first_time <= deed.stands_in_until) return true;
    return std::ranges::any_of(deed.homes, [&](uint32_t home) {
      return same_flow(told, blocks_[home]) ? in_range(told, blocks_[home]) : near;
    });
  }

  // The claims that name `connection`, allow one of `readings` and are in the right place for the deed.
  std::vector<Table> claims_for(const Deed& deed, uint64_t connection, const Readings& readings) const {
    std::vector<Table> tables;
    const auto all = by_connection_.find(connection);
    if (all == by_connection_.end()) return tables;
    for (const Table table : all->second) {
      if (claims_[table].allowed.meets(readings) && in_place(deed, claims_[table])) tables.push_back(table);
    }
    return tables;
  }

  void add_pair(size_t index) {
    const Deed& deed = deeds_[index];
    if (deed.kind != Kind::kInject) return;
    Readings modify;
    modify.add(Kind::kModify, deed.readings.of(Kind::kInject));
    std::vector<Table> claims = claims_for(deed, deed.connection, modify);
    std::ranges::copy(claims_for(deed, 0, modify), std::back_inserter(claims));
    if (claims.empty()) return;
    pairs_of_[deed.connection].push_back(pairs_.size());
    pairs_.push_back({index, matching_.add_table(0), std::move(claims)});
  }

  bool completes(const Deed& drop, const Pair& pair) const {
    return (drop.readings.of(Kind::kDrop) & deeds_[pair.injection].readings.of(Kind::kInject)).any() &&
           std::ranges::any_of(pair.claims, [&](Table claim) { return in_place(drop, claims_[claim]); });
  }

  // Of those that name its connection, the likeliest come first. That changes only what counts as an oddity.
  std::vector<Table> named_claims_for(const Deed& deed) const {
    std::vector<Table> tables = claims_for(deed, deed.connection, deed.readings);
    std::ranges::stable_sort(tables, {}, [&](Table table) {
      const Claim& claim = claims_[table];
      return std::tuple(claim.sequel, !claim.stated.meets(deed.readings),
                        std::ranges::count(deed.homes, claim.block) == 0);
    });
    return tables;
  }

  Matching::Wishes wishes_of(const Deed& deed, std::vector<Table> more = {}) {
    std::vector<Table> named = named_claims_for(deed);
    std::vector<Table> nameless = claims_for(deed, 0, deed.readings);
    for (const auto* tables : {&named, &nameless}) {
      for (const Table table : *tables) wanted_[table] = true;
    }
    if (const auto pairs = pairs_of_.find(deed.connection); pairs != pairs_of_.end()) {
      for (const size_t pair : pairs->second) {
        if (completes(deed, pairs_[pair])) more.push_back(pairs_[pair].table);
      }
    }
    for (size_t budget = 0; deed.duty == Duty::kBudgeted && budget < budgets_.size(); ++budget) {
      if (deed.time >= budgets_[budget].from && deed.time <= budgets_[budget].to)
        more.push_back(claims_.size() + budget);
    }
    return {matching_.list(std::move(named)), matching_.list(std::move(nameless)),
            matching_.list(std::move(more))};
  }

  void seat_all(Duty duty) {
    for (size_t deed = 0; deed < deeds_.size(); ++deed) {
      if (deeds_[deed].duty != duty) continue;
      const Matching::Wishes wishes = wishes_of(deeds_[deed]);
      if (!matching_.seat(deed, wishes) && wishes != Matching::Wishes{}) standing_.emplace_back(deed, wishes);
    }
  }

  // For when tables have gained seats.
  void seat_again(Duty least) {
    for (const auto& [deed, wishes] : standing_) {
      if (deeds_[deed].duty <= least && !seated(deed)) matching_.seat(deed, wishes);
    }
  }

  bool seated(size_t deed) const { return matching_.table_of(deed) != Matching::kNoTable; }

  // An injection that has no claim of its own may have a modification's, if there is a drop beside it.
  void seat_pairs(Duty least) {
    if (pairs_.empty()) return;
    std::vector<bool> has_drop(pairs_.size());
    for (const Deed& deed : deeds_) {
      const auto pairs = pairs_of_.find(deed.connection);
      if (pairs == pairs_of_.end()) continue;
      for (const size_t pair : pairs->second)
        has_drop[pair] = has_drop[pair] || completes(deed, pairs_[pair]);
    }
    for (size_t index = 0; index < pairs_.size(); ++index) {
      const auto& [injection, table, claims] = pairs_[index];
      if (deeds_[injection].duty > least || seated(injection) || !has_drop[index]) continue;
      matching_.set_seats(table, 1);
      if (!matching_.seat(injection, wishes_of(deeds_[injection], claims))) matching_.set_seats(table, 0);
    }
    seat_again(least);
  }

  void seat_second_halves() {
    if (std::ranges::none_of(claims_, &Claim::sequel)) return;
    for (size_t index = 0; index < deeds_.size(); ++index) {
      const Deed& deed = deeds_[index];
      if (deed.kind != Kind::kModify && deed.kind != Kind::kReroute && !deed.forgotten) continue;
      Matching::Wishes wishes{};
      for (const uint64_t connection : {deed.connection, uint64_t{0}}) {
        std::vector<Table> sequels = claims_for(deed, connection, deed.readings);
        std::erase_if(sequels, [&](Table table) { return !claims_[table].sequel; });
        wishes.at(connection == 0) = matching_.list(std::move(sequels));
      }
      matching_.seat(deeds_.size() + index, wishes);
    }
  }

  DeedMatch result() const {
    const size_t first_pair = claims_.size() + budgets_.size();
    DeedMatch match;
    for (size_t deed = 0; deed < deeds_.size(); ++deed) {
      Table table = matching_.table_of(deed);
      if (table != Matching::kNoTable && table >= first_pair)
        table = matching_.table_of(pairs_[table - first_pair].injection);
      if (table == Matching::kNoTable) table = matching_.table_of(deeds_.size() + deed);
      match.told_by.push_back(table == Matching::kNoTable ? DeedMatch::kUntold
                              : table < claims_.size()    ? table
                                                          : DeedMatch::kOnBudget);
    }
    for (Table claim = 0; claim < claims_.size(); ++claim) {
      const auto packets = static_cast<uint32_t>(matching_.free_seats(claim));
      if (packets > 0) match.unfounded.push_back({claim, packets, wanted_[claim]});
    }
    for (const Pair& pair : pairs_) {
      const Table claim = matching_.table_of(pair.injection);
      if (claim < claims_.size() && matching_.free_seats(pair.table) > 0 &&
          !claims_[claim].allowed.meets(deeds_[pair.injection].readings))
        match.unfounded.push_back({claim, 1, true});
    }
    return match;
  }

  const std::deque<Deed>& deeds_;
  const std::vector<Claim>& claims_;
  const std::deque<Verdict>& blocks_;
  const std::vector<Excuses::Excuse>& budgets_;

  Matching matching_;
  boost::unordered_flat_map<uint64_t, std::vector<Table>> by_connection_;
  std::vector<bool> wanted_;  // By claim: some deed fits it.
  std::vector<Pair> pairs_;
  boost::unordered_flat_map<uint64_t, std::vector<size_t>> pairs_of_;  // By connection.
  std::vector<std::pair<size_t, Matching::Wishes>> standing_;          // The deeds that were turned away.
};

}  // namespace

DeedMatch match_deeds(const std::deque<Deed>& deeds, const std::vector<Claim>& claims,
                      const std::deque<Verdict>& blocks, const std::vector<Excuses::Excuse>& budgets) {
  return Matcher(deeds, claims, blocks, budgets).run();
}

}  // namespace cw::lab
