#include "lab/cluster_sim/record.h"

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/check/findings.h"

namespace cw::cluster_sim {
namespace {

using Blindness = lab::History::Blindness;

// Ages are whole milliseconds, and are measured on clocks that drift.
constexpr Nanos kAgeError = 25 * kMillisecond;

// With one clock left, a new owner cannot rule out a standstill until it has read the taps (N3381). That
// takes a claim for which the ledger could not date the checkpoint, and a gap in which all taps but one did
// restart, each being on a machine of its own.
std::vector<Blindness> lone_clocks(const lab::History& history, size_t taps,
                                   const std::vector<Verdict>& verdicts,
                                   std::span<const Nanos> undated_claims) {
  std::vector<Blindness> all;
  for (const Verdict& gap : verdicts) {
    if (gap.flow != kStrayFlow || gap.reason != Reason::kTapBlind) continue;
    const auto is_in_gap = [&](Nanos time) { return gap.first_time < time && time <= gap.last_time; };
    std::set<size_t> restarted;
    for (const Blindness& each : history.blindness) {
      if (each.is_restart && is_in_gap(each.to)) restarted.insert(each.place);
    }
    const auto claim = std::ranges::find_if(undated_claims, is_in_gap);
    if (restarted.size() + 1 >= taps && claim != undated_claims.end())
      all.push_back({.from = *claim, .to = gap.last_time});
  }
  return all;
}

}  // namespace

void Record::show(uint64_t seen, uint64_t sequence, const Verdict& verdict) {
  if (sequence != seen)
    return report_.violate("{}: verdict {} came where {} was due", name(), sequence, seen);
  if (sequence == size()) {
    shown_.verdicts.push_back(verdict);
    shown_.saved_at.push_back(now());
    taggers_dates_.push_back(chain_.path.tap(0).wall());
  } else if (sequence < size() && shown_.verdicts[sequence] != verdict) {
    report_.violate("{}: verdict {} changed from {} to {}", name(), sequence,
                    format_line("", shown_.verdicts[sequence], false), format_line("", verdict, false));
  }
}

void Record::vouch(uint64_t seen, Nanos age) { claims_.push_back({seen, now() - age}); }

// An open-ended record's two times say nothing if the clock stepped between them. It then stands for every
// block that may have been open beside the verdicts before it.
lab::MemoryLedger::Chain Record::without_wall_steps() const {
  lab::MemoryLedger::Chain steady = shown_;
  const auto steps_in = [&](Nanos time) { return tap::floor_to(time - now() + kWallStep / 2, kWallStep); };
  bool stepped = false;
  Nanos decided = now() - kWallStep;
  for (size_t sequence = 0; sequence < size(); ++sequence) {
    Verdict& verdict = steady.verdicts[sequence];
    // A record that was lengthened for a step back covers, by the present clock, all until it was shown.
    const Nanos date = taggers_dates_[sequence];
    if (verdict.first_time <= date && verdict.last_time > date + kWallStep / 2) verdict.last_time = date;
    stepped |= steps_in(verdict.first_time) != 0 || steps_in(verdict.last_time) != 0;
    verdict.first_time -= steps_in(verdict.first_time);
    verdict.last_time -= steps_in(verdict.last_time);
    if (verdict.open_ended && stepped)
      verdict.first_time = std::min(decided - tap::kMaxBlockTime, verdict.last_time);
    if (!verdict.open_ended && verdict.flow != kStrayFlow) decided = std::max(decided, verdict.last_time);
  }
  return steady;
}

void Record::check(const Calm& calm) {
  const lab::MemoryLedger::Chain steady = without_wall_steps();
  lab::History history = chain_.path.history();
  // A tap that has left the path may hold packets that no log shows, for as long as it does not answer.
  history.blindness.push_back({.from = chain_.lost_a_function_at, .to = calm.from});
  for (const Blindness& doubt : lone_clocks(history, chain_.path.places(), steady.verdicts, undated_claims_))
    history.blindness.push_back({.from = doubt.from, .to = std::min(doubt.to, calm.from)});
  const lab::Audit audit = lab::audit(history, steady);
  for (const std::string& wrong : audit.wrong) report_.violate("{}: {}", name(), wrong);
  for (const std::string_view kind : audit.kinds_of_wrong) report_.kinds.emplace(kind);
  check_claims(audit.left_chain);
  check_calm(steady.verdicts, audit, calm);

  report_.counts["packets"] += audit.packets;
  count_coverage(steady, audit, calm.from);
  report_.counts["tamperings"] += audit.all_acts().done;
  report_.counts["tamperings_told"] += audit.all_acts().tampered;
  report_.counts["tamperings_named"] += audit.all_acts().exact;
  report_.counts["freshness_claims"] += claims_.size();
  for (const Verdict& verdict : steady.verdicts) {
    report_.counts["carried_by_neighbour"] += verdict.carried_by_neighbour ? 1 : 0;
    const bool has_reason = verdict.outcome == Outcome::kUnverifiable;
    ++report_.counts[fmt::format("verdicts/{}",
                                 has_reason ? name_of(verdict.reason) : name_of(verdict.outcome))];
  }
}

// No packet follows the traffic's last rounds to carry their MACs, so like a live bench it leaves those out.
void Record::count_coverage(const lab::MemoryLedger::Chain& shown, const lab::Audit& audit, Nanos until) {
  uint64_t& measured = report_.counts["packets_measured"] += audit.packets;
  for (size_t sequence = 0; sequence < shown.verdicts.size(); ++sequence) {
    const Verdict& verdict = shown.verdicts[sequence];
    if (verdict.first_time > until) {
      measured -= verdict.packets;
    } else if (verdict.outcome != Outcome::kUnverifiable &&
               shown.saved_at[sequence] <= audit.left_chain[sequence] + 2 * kSecond) {
      report_.counts["packets_timely"] += verdict.packets;
    }
  }
}

void Record::list() const {
  for (const std::string& act : lab::list_acts(chain_.path.history()))
    report_.verdicts.push_back(act + " on " + name());
  for (const Verdict& verdict : without_wall_steps().verdicts) {
    report_.verdicts.push_back(
        fmt::format("{} {}", format_time(verdict.first_time), format_line(name(), verdict, false)));
  }
}

void Record::check_claims(const std::vector<Nanos>& left_chain) {
  std::vector<Nanos> oldest_from(size() + 1, kForever);
  for (size_t sequence = size(); sequence-- > 0;)
    oldest_from[sequence] = std::min(left_chain[sequence], oldest_from[sequence + 1]);
  for (const Claim& claim : claims_) {
    const Nanos oldest = oldest_from[std::min(claim.seen, size())];
    if (oldest >= claim.complete - kAgeError) continue;
    const size_t sequence =
        std::find(left_chain.begin() + static_cast<int64_t>(claim.seen), left_chain.end(), oldest) -
        left_chain.begin();
    report_.kinds.emplace("stale_shown_as_current");
    return report_.violate(
        "{}: stale: complete to {} with {} verdicts, but verdict {} left the chain at {}: {}", name(),
        format_time(claim.complete), claim.seen, sequence, format_time(oldest),
        format_line("", shown_.verdicts[sequence], false));
  }
}

// A cluster that called everything unverifiable would pass every other check.
void Record::check_calm(const std::vector<Verdict>& verdicts, const lab::Audit& audit, const Calm& calm) {
  for (size_t sequence = 0; sequence < verdicts.size(); ++sequence) {
    const Verdict& verdict = verdicts[sequence];
    const bool unknown = lab::is_unknown(verdict) && !audit.justified[sequence];
    // The audit does not know the packets of a block whose time an open-ended record shares.
    const auto shares_time = [&](const Verdict& record) {
      return record.open_ended && record.first_time <= verdict.last_time &&
             verdict.first_time <= record.last_time;
    };
    const bool overrun =
        verdict.reason == Reason::kTapBlind || verdict.reason == Reason::kNoEvidence ||
        (verdict.reason == Reason::kIdenticalCopies && std::ranges::any_of(verdicts, shares_time));
    if (!unknown || verdict.first_time <= calm.from || (overrun && calm.logs_overran)) continue;
    report_.kinds.emplace("unknown_without_cause");
    return report_.violate("{}: unknown after the faults: {}", name(), format_line("", verdict, false));
  }
}

}  // namespace cw::cluster_sim
