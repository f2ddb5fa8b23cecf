#include "lab/check/accounts.h"

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/check/departures.h"
#include "lab/check/findings.h"

namespace cw::lab {
namespace {

using Duty = Deed::Duty;

constexpr Nanos kLongestTrouble = 60 * kSecond;  // Of one verdict's time, only so much counts.
constexpr Nanos kLossesJoin = 20 * kMillisecond;
constexpr Nanos kToldLate = 5 * kSecond;
constexpr size_t kFindingsShown = 4;

// A chain names so many missing and extra packets in that time (docs/reference/verdicts.md).
constexpr ptrdiff_t kMostNamed = 8192;
constexpr Nanos kFloodSpan = 36 * kSecond;

std::string show(const std::string& chain, Verdict verdict) {
  verdict.findings.resize(std::min(verdict.findings.size(), kFindingsShown));
  return format_line(chain, verdict, false);
}

}  // namespace

// A block between a range's ends need not be a candidate.
void Accounts::check_range(const Verdict& verdict) {
  const auto named = [&](uint64_t block) { return BlockName{verdict.log, verdict.flow, block}; };
  if (!vouches(verdict)) doubted_.insert(named(verdict.block));
  if (verdict.blocks_after > 0) range_ends_.insert(named(verdict.block + verdict.blocks_after));
  if (vouches(verdict) ? range_ends_.contains(named(verdict.block))
                       : !doubted_.contains(named(verdict.block - verdict.blocks_before))) {
    tally_.violation("false_clean",
                     "a block at an end of a finding's range is vouched for: " + show(chain_, verdict));
  }
}

void Accounts::add_claims(const Verdict& verdict) {
  const size_t before = claims_.size();
  for (const Finding& finding : verdict.findings) {
    for (const bool sequel : {false, true}) {
      const uint32_t packets = sequel ? sequels_of(finding) : finding.packets;
      if (packets == 0) continue;
      claims_.push_back({static_cast<uint32_t>(blocks_.size() - 1),
                         finding.connection ? ids_.of(*finding.connection) : 0, rules_.stated_by(finding),
                         rules_.allowed_by(finding), packets, sequel});
      findings_.push_back(&finding);
      if (sequel) tally_.oddities["sequel"] += packets;
    }
  }
  if (claims_.size() == before)
    tally_.violation("false_tampered", "it has no finding: " + show(chain_, verdict));
}

std::optional<uint32_t> Accounts::add(const Verdict& verdict, Nanos read, uint32_t timely) {
  if (is_unknown(verdict)) {
    const Nanos from = std::max(verdict.first_time, verdict.last_time - kLongestTrouble);
    unknown_.add(from, verdict.last_time);
    if (pleads_blindness(verdict)) blind_.add(from, verdict.last_time);
    if (verdict.reason == Reason::kTapOverflow) overflowed_.add(from, verdict.last_time);
  }
  if (verdict.open_ended) {
    if (verdict.outcome != Outcome::kUnverifiable)
      tally_.violation("false_clean", "it is open-ended: " + show(chain_, verdict));
    open_ends_.emplace_back(verdict.first_time - kClockSlack, verdict.last_time + kClockSlack);
    return std::nullopt;
  }
  check_range(verdict);
  if (vouches(verdict)) return std::nullopt;
  blocks_.push_back(verdict);
  readings_.push_back({read, timely});
  if (verdict.outcome == Outcome::kTampered) add_claims(blocks_.back());
  return blocks_.size() - 1;
}

void Accounts::add(Deed deed) { deeds_.push_back(std::move(deed)); }

void Accounts::note_lost_by_tap(Nanos time) { ++lost_by_taps_[time - time % kLossesJoin]; }

bool Accounts::written_off(Nanos first, Nanos last) const {
  return std::ranges::any_of(open_ends_,
                             [&](const auto& span) { return last >= span.first && first < span.second; });
}

std::vector<Excuses::Excuse> Accounts::budgets() const {
  if (counted_ == nullptr) return {};
  std::vector<Excuses::Excuse> budgets = counted_->all();
  for (const auto& [time, packets] : lost_by_taps_)
    budgets.push_back({time - kExcuseReach, time + kLossesJoin + kExcuseReach, packets});
  return budgets;
}

// Whether the tenant was warned about it, if not told of it.
bool Accounts::in_doubt(const Deed& deed) const {
  if (deed.kind == Kind::kInject || deed.returned)
    return !deed.homes.empty() || unknown_.any(deed.time - kExcuseReach, deed.until + kExcuseReach);
  return !deed.homes.empty() || deed.homeless;
}

Duty Accounts::duty_of(const Deed& deed, Nanos current, const std::vector<Excuses::Excuse>& budgets) const {
  if (!deed.meant) return Duty::kOptional;
  const bool is_stray = deed.kind == Kind::kInject || deed.held_until != 0;
  const bool due =
      !is_stray || std::max(deed.time, deed.held_until) + kLongestBlock + kTimely + kReaderLag < current;
  if (!due || deed.unjudged) return Duty::kExcused;
  if (!in_doubt(deed)) return Duty::kRequired;

  const Nanos from = deed.time - kExcuseReach;
  const Nanos to = deed.until + kExcuseReach;
  if (blind_.any(from, to)) return Duty::kExcused;
  if (counted_ == nullptr) return overflowed_.any(from, to) ? Duty::kExcused : Duty::kRequired;

  // No count bounds the copies that a tap's trouble excuses.
  const auto is_then = [&](const Excuses::Excuse& budget) {
    return deed.time >= budget.from && deed.time <= budget.to;
  };
  return deed.has_copies && std::ranges::any_of(budgets, is_then) ? Duty::kExcused : Duty::kBudgeted;
}

void Accounts::note_oddities(const Deed& deed, const Claim& claim) {
  const auto note = [&](const char* name, bool odd) {
    if (odd) ++tally_.oddities[name];
  };
  note("told_second_best", !claim.stated.meets(deed.readings));
  note("told_without_connection", claim.connection == 0);
  note("told_outside_its_block",
       deed.kind != Kind::kInject && std::ranges::count(deed.homes, claim.block) == 0);
  note("told_late", readings_[claim.block].read > deed.until + kToldLate);
}

void Accounts::account(const Deed& deed, size_t told_by) {
  const bool told = told_by < claims_.size();
  const bool hidden = deed.spoils && !in_doubt(deed);
  const auto what = [&] {
    return fmt::format("the {} at {} of connection {:016x}",
                       deed.meant ? fmt::format("{} on {}", name_of(deed.kind), rules_.place_of(deed))
                                  : "loss of the packet that left",
                       format_time(deed.time), deed.connection);
  };
  if (hidden)
    tally_.violation("false_clean", fmt::format("{}: its block is vouched for despite {}", chain_, what()));
  if (!deed.meant) {
    if (deed.readings.of(Kind::kDrop).any()) ++tally_.oddities[told ? "lab_slip_told" : "lab_slip_untold"];
    return;
  }
  const std::string kind(name_of(deed.kind));
  ++tally_.tamperings[kind];
  if (hidden) return;
  if (told) {
    ++tally_.reported[kind];
    note_oddities(deed, claims_[told_by]);
  } else if (told_by == DeedMatch::kOnBudget || deed.duty == Duty::kExcused) {
    ++tally_.excused[kind];
  } else if (in_doubt(deed)) {
    tally_.violation("finding_missed", fmt::format("{}: nothing excuses {}", chain_, what()));
  } else {
    tally_.violation("false_clean", fmt::format("{}: no verdict shows {}", chain_, what()));
  }
}

uint64_t Accounts::blame(const DeedMatch& match) {
  if (match.unfounded.empty()) return 0;
  boost::unordered_flat_set<uint32_t> touched_blocks;
  std::multimap<uint64_t, const Deed*> untold;
  for (size_t index = 0; index < deeds_.size(); ++index) {
    if (match.told_by[index] < claims_.size() || !deeds_[index].meant) continue;
    touched_blocks.insert(deeds_[index].homes.begin(), deeds_[index].homes.end());
    if (deeds_[index].homeless) untold.emplace(deeds_[index].connection, &deeds_[index]);
  }
  uint64_t forfeited = 0;
  for (const auto& [index, packets, taken] : match.unfounded) {
    const Claim& claim = claims_[index];
    const Verdict& verdict = blocks_[claim.block];
    const auto [first, end] = untold.equal_range(claim.connection);
    const bool touched =
        touched_blocks.contains(claim.block) ||
        std::any_of(first, end, [&](const auto& deed) { return deed.second->near(verdict); });
    const auto [name, why] = taken     ? std::pair("told_twice", "other findings have every deed that fits")
                             : touched ? std::pair("wrong_finding", "something else was done")
                                       : std::pair("false_tampered", "nothing was done");
    tally_.violation(name, fmt::format("for {} of {} in connection {:016x}, {}: {}", packets,
                                       format_findings({*findings_[index]}), claim.connection, why,
                                       show(chain_, verdict)));
    forfeited += std::exchange(readings_[claim.block].timely, 0);
  }
  return forfeited;
}

uint64_t Accounts::close(Nanos current) {
  const std::vector<Excuses::Excuse> all_budgets = budgets();
  std::vector<Nanos> times;
  for (const Deed& deed : deeds_) times.insert(times.end(), deed.let_go ? 2 : 1, deed.time);
  std::ranges::sort(times);
  const auto is_in_flood = [&](const Deed& deed) {
    return std::ranges::upper_bound(times, deed.until) -
               std::ranges::lower_bound(times, deed.time - kFloodSpan) >=
           kMostNamed;
  };
  for (Deed& deed : deeds_) {
    if (!deed.needed && written_off(deed.sent, deed.time)) deed.homeless = deed.unjudged = true;
    // A count's record of lost evidence comes only when it ends, and its readers are behind until then.
    deed.forgotten =
        deed.let_go && (blind_.any(deed.time, deed.until) || deed.until > current || is_in_flood(deed));
    deed.duty = duty_of(deed, current, all_budgets);
  }
  const DeedMatch match = match_deeds(deeds_, claims_, blocks_, all_budgets);
  for (size_t deed = 0; deed < deeds_.size(); ++deed) account(deeds_[deed], match.told_by[deed]);
  return blame(match);
}

}  // namespace cw::lab
