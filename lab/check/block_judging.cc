// How the checker holds one verdict against the packets that may be in its block.
#include <algorithm>

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/check/chain_checker.h"

namespace cw::lab {
namespace {

// How far an injection may be from the times of the block that reports it.
constexpr Nanos kInjectionReach = 5 * kSecond;

// How far a packet's return may be from the times of the stray verdict that tells what then befell it.
constexpr Nanos kReturnReach = 500 * kMillisecond;

constexpr Nanos kOpenBlockReach = 1500 * kMillisecond;

// The longest that a packet which the first link never saw may have waited for the tagger.
constexpr Nanos kUnseenReach = 30 * kSecond;

bool may_be_reported(const Departure* packet) {
  return packet->fate != Fate::kDelivered && packet->fate != Fate::kBlocked &&
         packet->fate != Fate::kLostByTap;
}

bool names(const Finding& finding, const Connection& connection) {
  return !finding.connection || *finding.connection == connection;
}

bool within_reach(const Injection& injection, const Verdict& verdict) {
  return injection.time > verdict.first_time - kInjectionReach &&
         injection.time < verdict.last_time + kInjectionReach;
}

Nanos distance_from(const Verdict& verdict, Nanos time) {
  return std::max({verdict.first_time - time, time - verdict.last_time, Nanos{0}});
}

// Only a stray verdict may tell of a returned packet, and it bears the time of the return.
bool dates(const Verdict& verdict, const LongHold& hold) {
  return verdict.flow == kStrayFlow && distance_from(verdict, hold.until) < kReturnReach;
}

bool tampered_after(const Departure& packet, const LongHold& hold) {
  return (packet.fate == Fate::kDropped || kind_of(packet.fate) != Kind::kDrop) && packet.hop > hold.hop;
}

// A reroute is placed at the function that was passed by; all else on a link.
bool placed_right(const Finding& finding, const PathSettings& path, size_t hop) {
  if (!finding.connection && finding.where.empty()) return true;
  return finding.where == (finding.kind == Kind::kReroute ? path.functions[hop].name : path.link_name(hop));
}

}  // namespace

uint64_t ChainChecker::unseen_near(const std::deque<Nanos>& unseen, const Verdict& verdict) const {
  return std::ranges::upper_bound(unseen, verdict.last_time + kClockSlack) -
         std::ranges::lower_bound(unseen, verdict.first_time - kUnseenReach);
}

ChainChecker::Bounds ChainChecker::gather(const Reading& reading) {
  const Verdict& verdict = reading.verdict;
  const bool pool = verdict.flow == kPoolFlow;
  members_.clear();
  if (pool) departures_.find(verdict.first_time, verdict.last_time, members_);
  if (reading.connection != 0)
    departures_.find(reading.connection, verdict.first_time, verdict.last_time, members_);
  std::erase_if(members_, [](const Departure* packet) { return packet->owned; });

  const uint64_t unseen = unseen_near(unseen_, verdict);
  Bounds bounds{.most_packets = members_.size() + unseen, .most_blocked = unseen};
  const bool holds_all = bounds.most_packets == verdict.packets;
  for (Departure* packet : members_) {
    const bool sure = holds_all || (packet->surely_in(verdict.first_time, verdict.last_time) &&
                                    !(pool && packet->maybe_owned));
    bounds.least_packets += sure;
    bounds.least_blocked += sure && packet->fate == Fate::kBlocked;
    bounds.most_blocked += packet->fate == Fate::kBlocked || packet->fate == Fate::kUnsure ||
                           packet->fate == Fate::kModifiedThenUnsure || packet->returned;
    if (pool) continue;
    packet->maybe_owned = true;
    packet->owned = sure;
    tally_.shared_tags += sure && packet->connection != reading.connection;
    if (sure) packet->marks = {.reported = packet->marks.reported};
  }
  return bounds;
}

bool ChainChecker::check_counts(const Reading& reading, const Bounds& bounds) {
  const Verdict& verdict = reading.verdict;
  if (verdict.flow == kStrayFlow) return true;

  // The blocks that would account for the rest are never told after a tagger's restart, and may be still to
  // come for a reader that has been behind ever since.
  const bool still_behind =
      behind_since_ != kForever && last_current_ < verdict.last_time + kOpenBlockReach + kTimely;
  const bool others_untold =
      verdict.flow == kPoolFlow && (still_behind || open_ended(verdict.first_time, verdict.last_time));
  if (verdict.packets > bounds.most_packets || (verdict.packets < bounds.least_packets && !others_untold)) {
    violation("packet_count", verdict,
              fmt::format("{} to {} packets fit", bounds.least_packets, bounds.most_packets));
    return false;
  }
  const bool contents_known = verdict.outcome == Outcome::kClean || verdict.intact;
  if (verdict.policy_drops > bounds.most_blocked ||
      (verdict.policy_drops < bounds.least_blocked && contents_known && !others_untold)) {
    violation("policy_count", verdict,
              fmt::format("{} to {} were blocked", bounds.least_blocked, bounds.most_blocked));
    return false;
  }
  return true;
}

// Marks the events that a finding describes, and returns how many of its packets that explains.
uint32_t ChainChecker::explain(const Verdict& verdict, const Finding& finding,
                               const std::vector<Departure*>& suspects) {
  uint32_t explained = 0;
  const auto claim = [&](Departure::Marks& marks) {
    if (marks.reported || explained == finding.packets) return;
    marks.reported = true;
    ++explained;
  };
  if (finding.kind == Kind::kInject) {
    std::vector<Injected*> fitting;
    for (Injected& injection : injected_) {
      if (within_reach(injection, verdict) && names(finding, injection.connection) &&
          placed_right(finding, path_, injection.hop)) {
        fitting.push_back(&injection);
      }
    }
    // The nearest first, since the rest may be other blocks' to report.
    std::ranges::stable_sort(
        fitting, {}, [&](const Injected* injection) { return distance_from(verdict, injection->time); });
    for (Injected* injection : fitting) claim(injection->marks);
    return explained;
  }
  const uint64_t connection = finding.connection ? ids_.of(*finding.connection) : 0;
  for (Departure* packet : suspects) {
    if ((connection != 0 && packet->connection != connection) || kind_of(packet->fate) != finding.kind)
      continue;
    const bool anywhere = packet->fate == Fate::kLost || packet->fate == Fate::kUnsure;
    if (anywhere || placed_right(finding, path_, packet->hop)) claim(packet->marks);
  }
  if (finding.kind == Kind::kDrop && placed_right(finding, path_, 0)) {
    explained += std::min<uint64_t>(finding.packets - explained, unseen_near(unseen_lost_, verdict));
  }
  return explained;
}

// A tap first saw it so when it left the tagger, or when the lab let it go from a hold on the way there.
Nanos ChainChecker::seen_misplaced(const PacketTruth& packet) const {
  const size_t link = packet.hop + (packet.fate == Fate::kRerouted);
  Nanos seen = packet.departed;
  for (const LongHold& hold : long_holds_of(packet.serial)) {
    if (size_t{hold.hop} + hold.in_function <= link) seen = hold.until;
  }
  return seen;
}

// An altered packet is one that the tagger never sent, and a rerouted one may be found too late for its
// block. A stray verdict that names either is true. Its own block must still be tampered, or of unknown
// contents.
uint32_t ChainChecker::explain_as_stray(const Verdict& strays, const Finding& finding) {
  if (strays.flow != kStrayFlow) return 0;
  uint32_t explained = 0;
  std::erase_if(misplaced_, [&](const PacketTruth& packet) {
    const Kind kind = packet.fate == Fate::kModified ? Kind::kInject : Kind::kReroute;
    const bool named = explained < finding.packets && finding.kind == kind &&
                       distance_from(strays, seen_misplaced(packet)) < kInjectionReach &&
                       (!finding.connection || ids_.of(*finding.connection) == packet.connection) &&
                       placed_right(finding, path_, packet.hop);
    explained += named;
    return named;
  });
  return explained;
}

bool ChainChecker::held_again(const Returned& returned, const std::string& where) const {
  return std::ranges::any_of(long_holds_of(returned.hold.serial), [&](const LongHold& hold) {
    return hold.hop > returned.hold.hop &&
           where == (hold.in_function ? path_.functions[hold.hop].name : path_.link_name(hold.hop));
  });
}

// Each packet of the finding must be one that returned at the stray's time, and that the lab then tampered
// with or held again, at that very place.
uint32_t ChainChecker::explain_as_returned(const Verdict& strays, const Finding& finding, uint32_t most) {
  uint32_t explained = 0;
  for (Returned& returned : returned_) {
    Departure& packet = *returned.packet;
    if (explained == most || !dates(strays, returned.hold) ||
        (finding.connection && ids_.of(*finding.connection) != packet.connection))
      continue;
    if (tampered_after(packet, returned.hold) && !packet.marks.reported &&
        kind_of(packet.fate) == finding.kind && placed_right(finding, path_, packet.hop)) {
      packet.marks.reported = true;
      ++explained;
    } else if (finding.kind == Kind::kDrop && !returned.called_late && held_again(returned, finding.where)) {
      returned.called_late = packet.marks.tampered = true;
      ++explained;
    }
  }
  return explained;
}

// Whether a finding names the connection of a returned packet whose tampering no verdict has described.
bool ChainChecker::touches_returned(const Verdict& strays) {
  bool touched = false;
  for (const Returned& returned : returned_) {
    Departure& packet = *returned.packet;
    const auto names_it = [&](const Finding& finding) {
      return !finding.connection || ids_.of(*finding.connection) == packet.connection;
    };
    if (dates(strays, returned.hold) && tampered_after(packet, returned.hold) && !packet.marks.reported &&
        std::ranges::any_of(strays.findings, names_it))
      touched = packet.marks.tampered = true;
  }
  return touched;
}

bool ChainChecker::check_findings(const Reading& reading) {
  const Verdict& verdict = reading.verdict;
  if (verdict.outcome != Outcome::kTampered) return true;
  std::vector<Departure*> suspects = members_;

  // A block that was open when its tagger died leaves its findings as a stray, dated by its last run.
  if (verdict.flow == kStrayFlow && verdict.packets == 0)
    departures_.find(verdict.first_time - kOpenBlockReach, verdict.last_time + kOpenBlockReach, suspects);
  std::erase_if(suspects, std::not_fn(may_be_reported));

  // A stray takes the nearest, since the rest may be for blocks that are judged after it.
  if (verdict.flow == kStrayFlow)
    std::ranges::stable_sort(suspects, {},
                             [&](const Departure* packet) { return distance_from(verdict, packet->latest); });

  // What must be reported is matched before what only may be, and exact findings before those that fit any.
  std::ranges::stable_partition(suspects,
                                [](const Departure* packet) { return packet->fate != Fate::kUnsure; });
  std::vector<Finding> findings = verdict.findings;
  std::ranges::stable_partition(findings,
                                [](const Finding& finding) { return finding.connection.has_value(); });

  uint64_t explained = 0;
  uint64_t unexplained = 0;
  for (const Finding& finding : findings) {
    uint32_t packets = explain(verdict, finding, suspects);
    packets += explain_as_returned(verdict, finding, finding.packets - packets);
    if (packets == 0) packets = explain_as_stray(verdict, finding);
    explained += packets;
    unexplained += finding.packets - packets;
    if (packets == finding.packets) continue;
    tally_.misreport(fmt::format("{}: only {} of this happened by {}: {}", chain_, packets,
                                 format_time(verdict.last_time), format_findings({finding})));
  }
  if (explained > 0 && unexplained == 0) return true;

  // The findings are off. The verdict is still right if something unreported was done to the block.
  bool touched = explained > 0 || std::ranges::any_of(suspects, [](const Departure* packet) {
                   return !packet->marks.reported;
                 });
  touched |= touches_returned(verdict);
  for (Injected& injection : injected_) {
    const auto names_it = [&](const Finding& finding) { return names(finding, injection.connection); };
    if (injection.marks.reported || !within_reach(injection, verdict) ||
        std::ranges::none_of(verdict.findings, names_it))
      continue;
    touched = injection.marks.tampered = true;
  }
  if (touched) tally_.stray_findings += unexplained;
  if (!touched) violation("false_tampered", verdict, "nothing was done to it");
  return touched;
}

void ChainChecker::mark(const Reading& reading, bool right) {
  const Verdict& verdict = reading.verdict;
  const bool unverifiable = verdict.outcome == Outcome::kUnverifiable;
  const bool unknown = unverifiable && !verdict.intact;
  const bool untimely = !right || unverifiable || reading.read - verdict.last_time > kTimely;
  for (Departure* packet : members_) {
    packet->marks.judged = true;
    packet->marks.untimely |= untimely;
    packet->marks.unknown |= unknown;
    packet->marks.tampered |= verdict.outcome == Outcome::kTampered;
  }
  if (!unknown) return;
  for (Injected& injection : injected_) injection.marks.unknown |= within_reach(injection, verdict);
}

bool ChainChecker::judge(const Reading& reading, bool last_chance) {
  const Bounds bounds = gather(reading);
  const bool fits =
      reading.verdict.packets >= bounds.least_packets && reading.verdict.policy_drops >= bounds.least_blocked;
  if (!fits && !last_chance) return false;
  const bool counts_right = check_counts(reading, bounds);
  mark(reading, check_findings(reading) && counts_right);
  return true;
}

}  // namespace cw::lab
