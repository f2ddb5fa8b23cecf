#include "lab/cloud/audit.h"

#include <algorithm>
#include <deque>
#include <regex>
#include <set>

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/check/accounts.h"

namespace cw::cloud {
namespace {

constexpr Nanos kDating = kSecond;  // How far a finding, a gap or an incident may be dated from its packets.
constexpr Nanos kHopLimit = 3 * kSecond;  // These two are as docs/reference/verdicts.md has them.
constexpr Nanos kRunDating = 500 * kMillisecond;
constexpr Nanos kLongestSequel = 30 * kSecond;
constexpr Nanos kStamping = 20 * kMillisecond;  // And a block from its own.

template <typename Dated>
Nanos distance(const Dated& dated, Nanos time) {
  return std::max<Nanos>({dated.first_time - time, time - dated.last_time, 0});
}

bool is_gap(const Verdict& verdict) { return verdict.outcome == Outcome::kUnverifiable && !verdict.intact; }

bool is_reading_of(const Harm& harm, const Alternative& reading) {
  static const std::regex kInstance(R"(\[[^\]]*\])");
  return reading.kind == harm.kind &&
         std::regex_replace(reading.where, kInstance, "") == kPlaceNames.at(static_cast<size_t>(harm.place));
}

// Pairs each packet of each finding with a harm of its own. The surest readings choose first.
class Pairing {
 public:
  struct Claim {
    const Verdict* verdict = nullptr;
    const Finding* finding = nullptr;
    size_t unpaired = 0;
    bool is_sequel = false;
    Nanos open_until = kLongAgo;  // Its block may have been open until then, with no more packets.
  };

  Pairing(const Truth& truth, std::span<const lab::Heard> verdicts)
      : harms_(truth.harms), told_by_(harms_.size()), other_half_(harms_.size()) {
    std::map<std::tuple<LogId, uint64_t, uint64_t>, Nanos> starts;
    for (const lab::Heard& heard : verdicts)
      starts[{heard.verdict.log, heard.verdict.flow, heard.verdict.block}] = heard.verdict.first_time;
    const auto open_until = [&](const Verdict& verdict) {
      const auto next = starts.find({verdict.log, verdict.flow, verdict.block + 1});
      return verdict.flow == kStrayFlow
                 ? kLongAgo
                 : std::min(next == starts.end() ? kForever : next->second, verdict.last_time + lab::kTimely);
    };
    for (const bool is_sequel : {false, true}) {
      const auto begin = std::ssize(claims_);
      for (const lab::Heard& heard : verdicts) {
        for (const Finding& finding : heard.verdict.findings)
          claims_.push_back({&heard.verdict, &finding, is_sequel ? finding.sequels : finding.packets,
                             is_sequel, open_until(heard.verdict)});
      }
      pair(std::ranges::subrange(claims_.begin() + begin, claims_.end()));
    }
    for (size_t i = 0; i < harms_.size(); ++i) {
      if (std::set<size_t> tried; told_by_[i] == nullptr) find_claim(i, tried);
    }
    // A sequel may be the other half of a deed that has a finding, and so needs no harm of its own.
    for (const Claim& claim : claims_) {
      if (claim.unpaired > 0 && !(claim.is_sequel && has_harm_nearby(claim)))
        groundless_.insert(claim.verdict);
    }
  }

  const Claim* claim_on(size_t harm) const { return told_by_[harm]; }  // Null if it is untold.
  bool is_groundless(const Verdict& verdict) const { return groundless_.contains(&verdict); }

 private:
  static Alternative stated(const Claim& claim) { return {claim.finding->kind, claim.finding->where}; }

  void pair(std::ranges::subrange<std::deque<Claim>::iterator> claims) {
    std::ranges::stable_partition(claims, [](const Claim& claim) { return claim.finding->switched; });
    for (Claim& claim : claims) take(claim, stated(claim), kStamping);
    for (Claim& claim : claims) take_as_two(claim);
    for (Claim& claim : claims) take(claim, stated(claim), kDating);
    for (Claim& claim : claims) {
      for (std::set<size_t> tried; claim.unpaired > 0 && displace(claim, tried); tried.clear())
        --claim.unpaired;
    }
  }

  static bool is_near(const Claim& claim, const Harm& harm, Nanos slack = kDating) {
    const bool came_while_open = slack >= kDating && harm.kind == Kind::kInject &&
                                 harm.time > claim.verdict->last_time && harm.time <= claim.open_until;
    return (distance(*claim.verdict, harm.time) <= slack || came_while_open) &&
           claim.finding->connection.value_or(harm.connection) == harm.connection;
  }

  bool has_harm_nearby(const Claim& claim) const {
    return std::ranges::any_of(harms_,
                               [&](const Harm& harm) { return is_near(claim, harm, kLongestSequel); });
  }

  // The untold ones that fit, likeliest first. A label is likelier of a guest's life than of a deed.
  std::vector<size_t> candidates(const Claim& claim, const Alternative& reading, Nanos slack) const {
    std::vector<size_t> found;
    for (size_t i = 0; claim.unpaired > 0 && i < harms_.size(); ++i) {
      if (told_by_[i] == nullptr && is_near(claim, harms_[i], slack) && is_reading_of(harms_[i], reading))
        found.push_back(i);
    }
    std::ranges::stable_sort(found, {}, [&](size_t i) {
      return std::tuple(claim.finding->switched && harms_[i].cause == Harm::Cause::kDeed,
                        distance(*claim.verdict, harms_[i].time), harms_[i].cause);
    });
    return found;
  }

  void take(Claim& claim, const Alternative& reading, Nanos slack) {
    for (const size_t i : candidates(claim, reading, slack)) {
      if (claim.unpaired == 0) return;
      told_by_[i] = &claim;
      --claim.unpaired;
    }
  }

  static bool fits(const Claim& claim, const Harm& harm) {
    const auto is_it = [&](const Alternative& reading) { return is_reading_of(harm, reading); };
    return is_near(claim, harm) &&
           (is_it(stated(claim)) || std::ranges::any_of(claim.finding->others, is_it));
  }

  // A drop looks like a modification if its connection has an injection at that place, while the packet may
  // still have been inside.
  bool fits_as_two(const Claim& claim, size_t one, size_t other) const {
    const bool is_drop_first = harms_[one].kind == Kind::kDrop;
    const Harm& drop = harms_[is_drop_first ? one : other];
    const Harm& extra = harms_[is_drop_first ? other : one];
    const Nanos later = extra.time - drop.time;
    return claim.finding->kind == Kind::kModify && extra.connection == drop.connection &&
           later >= -kRunDating && later <= kHopLimit + kRunDating && is_near(claim, drop) &&
           is_near(claim, extra, kHopLimit + kRunDating) &&
           is_reading_of(drop, {Kind::kDrop, claim.finding->where}) &&
           is_reading_of(extra, {Kind::kInject, claim.finding->where});
  }

  void join(Claim& claim, size_t one, size_t other) {
    told_by_[one] = told_by_[other] = &claim;
    other_half_[one] = other;
    other_half_[other] = one;
  }

  void take_as_two(Claim& claim) {
    if (claim.finding->kind != Kind::kModify) return;
    for (const size_t drop : candidates(claim, {Kind::kDrop, claim.finding->where}, kDating)) {
      const std::vector extras =
          candidates(claim, {Kind::kInject, claim.finding->where}, kHopLimit + kRunDating);
      const auto extra =
          std::ranges::find_if(extras, [&](size_t each) { return fits_as_two(claim, drop, each); });
      if (extra == extras.end()) continue;
      join(claim, drop, *extra);
      --claim.unpaired;
    }
  }

  // Finds it one more harm by any of its readings: an untold one, or one whose claim can have another.
  bool displace(Claim& claim, std::set<size_t>& tried) {  // NOLINT(misc-no-recursion)
    for (const bool is_told : {false, true}) {
      for (size_t i = 0; i < harms_.size(); ++i) {
        if ((told_by_[i] != nullptr) != is_told || other_half_[i] || !fits(claim, harms_[i]) ||
            !tried.insert(i).second || (is_told && !displace(*told_by_[i], tried)))
          continue;
        told_by_[i] = &claim;
        return true;
      }
    }
    return false;
  }

  // The same from the other side, for a harm that the first choices have left over. It becomes the other half
  // of a claim's harm, or takes the place of one that needs no claim or can have another.
  bool find_claim(size_t harm, std::set<size_t>& tried) {  // NOLINT(misc-no-recursion)
    if (harms_[harm].cause == Harm::Cause::kSequel) return true;
    for (Claim& claim : claims_) {
      if (claim.unpaired == 0 || !fits(claim, harms_[harm])) continue;
      told_by_[harm] = &claim;
      --claim.unpaired;
      return true;
    }
    for (size_t i = 0; i < harms_.size(); ++i) {
      Claim* const claim = told_by_[i];
      const std::optional<size_t> half = other_half_[i];
      if (claim == nullptr) continue;
      if (!half && fits_as_two(*claim, harm, i)) {
        join(*claim, harm, i);
        return true;
      }
      if (tried.contains(i) || !(half ? fits_as_two(*claim, harm, *half) : fits(*claim, harms_[harm])))
        continue;
      tried.insert({i, harm, half.value_or(i)});
      told_by_[i] = nullptr;
      other_half_[i].reset();
      if (find_claim(i, tried)) {
        half ? join(*claim, harm, *half) : void(told_by_[harm] = claim);
        return true;
      }
      half ? join(*claim, i, *half) : void(told_by_[i] = claim);
    }
    return false;
  }

  const std::vector<Harm>& harms_;
  std::deque<Claim> claims_;
  std::vector<Claim*> told_by_;  // These two are by the harm's place in the truth.
  std::vector<std::optional<size_t>> other_half_;
  std::set<const Verdict*> groundless_;
};

class Auditor {
 public:
  Auditor(const Truth& truth, std::span<const lab::Heard> verdicts)
      : truth_(truth), pairing_(truth, verdicts) {}

  void take(const lab::Heard& heard) {
    const Verdict& verdict = heard.verdict;
    const size_t wrong_before = audit_.wrong.size();
    if (std::exchange(next_sequence_, heard.sequence + 1).value_or(heard.sequence) != heard.sequence)
      condemn(verdict, "it is out of sequence");
    if (!blocks_.emplace(verdict.log, verdict.flow, verdict.block).second)
      condemn(verdict, "its block has two");
    if (pairing_.is_groundless(verdict)) condemn(verdict, "that was not done");
    if (is_gap(verdict)) gaps_.push_back(&verdict);
    if (verdict.flow == kStrayFlow) return;

    if (verdict.outcome != Outcome::kTampered && !is_gap(verdict)) check_unharmed(verdict);
    judged_ += verdict.packets;
    const bool is_decided = verdict.outcome != Outcome::kUnverifiable;
    const bool is_late = heard.read - verdict.last_time > lab::kTimely;
    const std::string_view outcome = is_decided ? name_of(verdict.outcome) : name_of(verdict.reason);
    audit_.packets_by_outcome[std::string(is_decided && is_late ? "late" : outcome)] += verdict.packets;
    if (is_decided && !is_late && audit_.wrong.size() == wrong_before) audit_.timely += verdict.packets;
  }

  // One incident gathers all of its kind and place, so a deed in it must not hide what else would have raised
  // it.
  void take(const CriticalIncident& incident) {
    bool has_deed = false;
    std::vector<const Harm*> needless;
    for (size_t i = 0; i < truth_.harms.size(); ++i) {
      const Harm& harm = truth_.harms[i];
      const Pairing::Claim* claim = pairing_.claim_on(i);
      const Finding* told = claim == nullptr ? nullptr : claim->finding;
      const auto gathers = [&](const Finding& finding) {
        return finding.kind == told->kind && finding.where == told->where;
      };
      if (told == nullptr || is_labelled(*told) || distance(incident, harm.time) > kDating ||
          std::ranges::none_of(incident.findings, gathers))
        continue;
      has_deed |= harm.cause != Harm::Cause::kLife;
      if (harm.cause == Harm::Cause::kLife) needless.push_back(&harm);
    }
    if (has_deed && needless.empty()) return;
    audit_.incidents_without_deed.push_back(fmt::format(
        "{} {} ({} packets of guests' stops and moves{})", format_time(incident.first_time), incident.summary,
        needless.size(), needless.empty() ? "" : ", first " + describe(*needless.front())));
  }

  Audit finish() && {
    for (size_t i = 0; i < truth_.harms.size(); ++i) {
      const Harm& harm = truth_.harms[i];
      audit_.deeds += harm.cause == Harm::Cause::kDeed ? 1 : 0;
      const Pairing::Claim* claim = pairing_.claim_on(i);
      audit_.deeds_as_sequels +=
          harm.cause == Harm::Cause::kDeed && claim != nullptr && claim->is_sequel ? 1 : 0;
      if (claim != nullptr || harm.cause == Harm::Cause::kSequel) continue;
      if (harm.cause == Harm::Cause::kDeed) audit_.untold.push_back(describe(harm));
      if (!is_in_gap(harm.time)) audit_.wrong.push_back("nothing tells of it: " + describe(harm));
    }
    const uint64_t sent = truth_.sent.size();
    audit_.unjudged = sent - std::min(sent, judged_);
    const auto in_gaps = std::ranges::count_if(truth_.sent, [&](Nanos time) { return is_in_gap(time); });
    if (judged_ > sent || std::cmp_greater(audit_.unjudged, in_gaps))
      audit_.wrong.push_back(fmt::format("miscounted: verdicts count {} packets of {}", judged_, sent));
    return std::move(audit_);
  }

 private:
  void condemn(const Verdict& verdict, std::string_view why) {
    audit_.wrong.push_back(fmt::format("{}: {}", why, format_line("web", verdict, false)));
  }

  void check_unharmed(const Verdict& verdict) {
    const std::pair flow(verdict.log, verdict.flow);
    if (verdict.connection) connections_[flow] = *verdict.connection;
    if (!connections_.contains(flow) || verdict.mixed) return;
    for (size_t i = 0; i < truth_.harms.size(); ++i) {
      const Harm& harm = truth_.harms[i];
      // A guest may migrate and come back within one block. Another tagger then has the packets in between.
      const Pairing::Claim* claim = pairing_.claim_on(i);
      if (claim != nullptr && claim->verdict->log != verdict.log && claim->verdict->flow != kStrayFlow &&
          distance(*claim->verdict, harm.time) <= kStamping)
        continue;
      if (harm.kind != Kind::kInject && harm.time > verdict.first_time + kStamping &&
          harm.time < verdict.last_time - kStamping && harm.connection == connections_.at(flow))
        condemn(verdict, "it holds a harm: " + describe(harm));
    }
  }

  bool is_in_gap(Nanos time) const {
    return std::ranges::any_of(gaps_, [&](const Verdict* gap) { return distance(*gap, time) <= kDating; });
  }

  const Truth& truth_;
  const Pairing pairing_;
  std::optional<uint64_t> next_sequence_;
  std::set<std::tuple<LogId, uint64_t, uint64_t>> blocks_;
  std::map<std::pair<LogId, uint64_t>, Connection> connections_;
  std::vector<const Verdict*> gaps_;
  uint64_t judged_ = 0;
  Audit audit_;
};

}  // namespace

std::string describe(const Harm& harm) {
  return fmt::format("{} {} at {} ({}){}", format_time(harm.time), name_of(harm.kind),
                     kPlaceNames.at(static_cast<size_t>(harm.place)), format_connection(harm.connection),
                     harm.cause == Harm::Cause::kDeed ? "" : ", by a guest's stop or move");
}

Audit audit(const Truth& truth, std::span<const lab::Heard> verdicts,
            std::span<const CriticalIncident> incidents) {
  Auditor auditor(truth, verdicts);
  for (const lab::Heard& heard : verdicts) auditor.take(heard);
  for (const CriticalIncident& incident : incidents) auditor.take(incident);
  return std::move(auditor).finish();
}

}  // namespace cw::cloud
