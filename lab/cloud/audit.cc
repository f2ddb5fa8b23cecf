#include "lab/cloud/audit.h"

#include <algorithm>
#include <regex>
#include <set>

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/check/accounts.h"

namespace cw::cloud {
namespace {

constexpr Nanos kDating = kSecond;  // How far a finding, a gap or an incident may be dated from its packets.
constexpr Nanos kStamping = 20 * kMillisecond;  // Likewise for a block's own packets.

template <typename Dated>
Nanos distance(const Dated& dated, Nanos time) {
  return std::max<Nanos>({dated.first_time - time, time - dated.last_time, 0});
}

bool is_gap(const Verdict& verdict) { return verdict.outcome == Outcome::kUnverifiable && !verdict.intact; }

bool is_reading_of(const Harm& harm, Kind kind, const std::string& where) {
  static const std::regex kInstance(R"(\[[^\]]*\])");
  return kind == harm.kind &&
         std::regex_replace(where, kInstance, "") == kPlaceNames.at(static_cast<size_t>(harm.place));
}

bool may_be_of(const Finding& finding, const Harm& harm) {
  return finding.connection.value_or(harm.connection) == harm.connection;
}

// Pairs each packet of each finding with a harm of its own. The surest readings choose first.
class Pairing {
 public:
  Pairing(const Truth& truth, std::span<const lab::Heard> verdicts)
      : harms_(truth.harms), told_by_(harms_.size()) {
    for (const lab::Heard& heard : verdicts) {
      for (const Finding& finding : heard.verdict.findings)
        claims_.push_back({&heard.verdict, &finding, finding.packets});
    }
    std::ranges::stable_partition(claims_, [](const Claim& claim) { return claim.finding->switched; });
    for (const Nanos slack : {Nanos{0}, kDating}) {
      for (Claim& claim : claims_) take(claim, {claim.finding->kind, claim.finding->where}, slack);
    }
    for (Claim& claim : claims_) take_others(claim);
    for (Claim& claim : claims_) {
      if (claim.unpaired > 0) groundless_.insert(claim.verdict);
      // A sequel may be the other half of a deed that has a finding, and so needs no harm of its own.
      claim.unpaired = claim.finding->sequels;
      claim.is_sequel = true;
      take(claim, {claim.finding->kind, claim.finding->where}, kDating);
      take_others(claim);
    }
  }

  struct Telling {
    const Finding* finding = nullptr;
    bool is_sequel = false;
  };
  const Telling& telling_of(size_t harm) const { return told_by_[harm]; }
  bool is_groundless(const Verdict& verdict) const { return groundless_.contains(&verdict); }

 private:
  struct Claim {
    const Verdict* verdict = nullptr;
    const Finding* finding = nullptr;
    size_t unpaired = 0;
    bool is_sequel = false;
  };

  // The untold ones that fit, likeliest first. A label is likelier of a guest's life than of a deed.
  std::vector<size_t> candidates(const Claim& claim, const Alternative& reading, Nanos slack) const {
    std::vector<size_t> found;
    for (size_t i = 0; claim.unpaired > 0 && i < harms_.size(); ++i) {
      const Harm& harm = harms_[i];
      if (told_by_[i].finding == nullptr && distance(*claim.verdict, harm.time) <= slack &&
          may_be_of(*claim.finding, harm) && is_reading_of(harm, reading.kind, reading.where))
        found.push_back(i);
    }
    std::ranges::stable_sort(found, {}, [&](size_t i) {
      return std::tuple(claim.finding->switched && harms_[i].cause == Harm::Cause::kDeed,
                        distance(*claim.verdict, harms_[i].time), harms_[i].cause);
    });
    found.resize(std::min(found.size(), claim.unpaired));
    return found;
  }

  void take(Claim& claim, const Alternative& reading, Nanos slack) {
    for (const size_t i : candidates(claim, reading, slack)) {
      told_by_[i] = {claim.finding, claim.is_sequel};
      --claim.unpaired;
    }
  }

  // A drop and an injection of one connection at one place look like a modification.
  void take_as_two(Claim& claim) {
    const std::vector drops = candidates(claim, {Kind::kDrop, claim.finding->where}, kDating);
    const std::vector extras = candidates(claim, {Kind::kInject, claim.finding->where}, kDating);
    for (size_t i = 0; i < std::min(drops.size(), extras.size()); ++i, --claim.unpaired)
      told_by_[drops[i]] = told_by_[extras[i]] = {claim.finding, claim.is_sequel};
  }

  void take_others(Claim& claim) {
    if (claim.finding->kind == Kind::kModify) take_as_two(claim);
    for (const Alternative& other : claim.finding->others) take(claim, other, kDating);
  }

  const std::vector<Harm>& harms_;
  std::vector<Telling> told_by_;  // By the harm's place in the truth.
  std::vector<Claim> claims_;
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
    uint64_t needless = 0;
    for (size_t i = 0; i < truth_.harms.size(); ++i) {
      const Harm& harm = truth_.harms[i];
      const Finding* told = pairing_.telling_of(i).finding;
      const auto gathers = [&](const Finding& finding) {
        return finding.kind == told->kind && finding.where == told->where;
      };
      if (told == nullptr || is_labelled(*told) || distance(incident, harm.time) > kDating ||
          std::ranges::none_of(incident.findings, gathers))
        continue;
      has_deed |= harm.cause != Harm::Cause::kLife;
      needless += harm.cause == Harm::Cause::kLife ? 1 : 0;
    }
    if (has_deed && needless == 0) return;
    audit_.incidents_without_deed.push_back(fmt::format("{} {} ({} packets of guests' stops and moves)",
                                                        format_time(incident.first_time), incident.summary,
                                                        needless));
  }

  Audit finish() && {
    for (size_t i = 0; i < truth_.harms.size(); ++i) {
      const Harm& harm = truth_.harms[i];
      audit_.deeds += harm.cause == Harm::Cause::kDeed ? 1 : 0;
      const Pairing::Telling& telling = pairing_.telling_of(i);
      audit_.deeds_as_sequels += harm.cause == Harm::Cause::kDeed && telling.is_sequel ? 1 : 0;
      if (telling.finding != nullptr || harm.cause == Harm::Cause::kSequel) continue;
      if (harm.cause == Harm::Cause::kDeed) audit_.untold.push_back(describe(harm));
      if (!is_in_gap(harm.time)) audit_.wrong.push_back("nothing tells of " + describe(harm));
    }
    const uint64_t sent = truth_.sent.size();
    audit_.unjudged = sent - std::min(sent, judged_);
    const auto in_gaps = std::ranges::count_if(truth_.sent, [&](Nanos time) { return is_in_gap(time); });
    if (judged_ > sent || std::cmp_greater(audit_.unjudged, in_gaps))
      audit_.wrong.push_back(fmt::format("verdicts count {} packets of {}", judged_, sent));
    return std::move(audit_);
  }

 private:
  void condemn(const Verdict& verdict, std::string_view why) {
    audit_.wrong.push_back(fmt::format("{}: {}", format_line("web", verdict, false), why));
  }

  void check_unharmed(const Verdict& verdict) {
    const std::pair flow(verdict.log, verdict.flow);
    if (verdict.connection) connections_[flow] = *verdict.connection;
    if (!connections_.contains(flow) || verdict.mixed) return;
    for (const Harm& harm : truth_.harms) {
      if (harm.kind != Kind::kInject && harm.time > verdict.first_time + kStamping &&
          harm.time < verdict.last_time - kStamping && harm.connection == connections_.at(flow))
        condemn(verdict, "it holds " + describe(harm));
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
