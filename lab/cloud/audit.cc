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

bool tells_of(const Finding& finding, const Harm& harm) {
  const auto fits = [&](const auto& reading) { return is_reading_of(harm, reading.kind, reading.where); };
  return may_be_of(finding, harm) && (fits(finding) || std::ranges::any_of(finding.others, fits));
}

std::string describe(const Harm& harm) {
  return fmt::format("{} {} at {} ({}){}", format_time(harm.time), name_of(harm.kind),
                     kPlaceNames.at(static_cast<size_t>(harm.place)), format_connection(harm.connection),
                     harm.cause == Harm::Cause::kDeed ? "" : ", by a guest's stop or move");
}

class Auditor {
 public:
  explicit Auditor(const Truth& truth) : truth_(truth), told_(truth.harms.size()) {}

  void take(const lab::Heard& heard) {
    const Verdict& verdict = heard.verdict;
    const size_t wrong_before = audit_.wrong.size();
    if (std::exchange(next_sequence_, heard.sequence + 1).value_or(heard.sequence) != heard.sequence)
      condemn(verdict, "it is out of sequence");
    if (!blocks_.emplace(verdict.log, verdict.flow, verdict.block).second)
      condemn(verdict, "its block has two");
    for (const Finding& finding : verdict.findings) {
      if (!claim_harms(verdict, finding)) condemn(verdict, "that was not done");
    }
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

  void take(const CriticalIncident& incident) {
    const auto is_its_deed = [&](const Harm& harm) {
      return harm.cause == Harm::Cause::kDeed && distance(incident, harm.time) <= kDating &&
             std::ranges::any_of(incident.findings, [&](const Finding& finding) {
               return finding.kind == harm.kind && may_be_of(finding, harm);
             });
    };
    if (std::ranges::none_of(truth_.harms, is_its_deed))
      audit_.incidents_without_deed.push_back(format_time(incident.first_time) + " " + incident.summary);
  }

  Audit finish() && {
    for (size_t i = 0; i < told_.size(); ++i) {
      const Harm& harm = truth_.harms[i];
      audit_.deeds += harm.cause == Harm::Cause::kDeed ? 1 : 0;
      if (told_[i] || harm.cause == Harm::Cause::kSequel) continue;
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

  // Takes the nearest in time, and of those the ones that must be told.
  bool claim_harms(const Verdict& verdict, const Finding& finding) {
    std::vector<std::tuple<Nanos, Harm::Cause, size_t>> fitting;
    for (size_t i = 0; i < told_.size(); ++i) {
      const Harm& harm = truth_.harms[i];
      const Nanos off = distance(verdict, harm.time);
      if (!told_[i] && off <= kDating && tells_of(finding, harm)) fitting.emplace_back(off, harm.cause, i);
    }
    std::ranges::sort(fitting);
    if (fitting.size() > finding.packets) fitting.resize(finding.packets);
    for (const auto& [off, cause, i] : fitting) told_[i] = true;
    return fitting.size() == finding.packets;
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
  std::vector<bool> told_;  // By the harm's place in the truth.
  std::optional<uint64_t> next_sequence_;
  std::set<std::tuple<LogId, uint64_t, uint64_t>> blocks_;
  std::map<std::pair<LogId, uint64_t>, Connection> connections_;
  std::vector<const Verdict*> gaps_;
  uint64_t judged_ = 0;
  Audit audit_;
};

}  // namespace

Audit audit(const Truth& truth, std::span<const lab::Heard> verdicts,
            std::span<const CriticalIncident> incidents) {
  Auditor auditor(truth);
  for (const lab::Heard& heard : verdicts) auditor.take(heard);
  for (const CriticalIncident& incident : incidents) auditor.take(incident);
  return std::move(auditor).finish();
}

}  // namespace cw::cloud
