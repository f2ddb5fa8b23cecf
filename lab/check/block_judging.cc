// How the checker holds one verdict against the packets that may be in its block.
#include <algorithm>

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/check/chain_checker.h"
#include "lab/check/findings.h"

namespace cw::lab {
namespace {

constexpr size_t kFindingsKept = 4;  // Of a verdict, to show in an example.

constexpr Nanos kOpenBlockReach = 1500 * kMillisecond;

// The longest that a packet which the first link never saw may have waited for the tagger.
constexpr Nanos kUnseenReach = 30 * kSecond;

Nanos distance_from(const Verdict& verdict, Nanos time) {
  return std::max({verdict.first_time - time, time - verdict.last_time, Nanos{0}});
}

// It may fit several packets around it, and must not take another verdict's. So it waits among the loose
// ends.
bool is_vague(const Verdict& verdict, const Finding& finding) {
  return verdict.flow == kStrayFlow && (!finding.connection || !finding.others.empty());
}

bool tampered_after(const Departure& packet, const LongHold& hold) {
  return must_be_reported(packet.fate) && packet.hop > hold.hop;
}

uint64_t unseen_near(const std::deque<Nanos>& unseen, const Verdict& verdict) {
  return std::ranges::upper_bound(unseen, verdict.last_time + kClockSlack) -
         std::ranges::lower_bound(unseen, verdict.first_time - kUnseenReach);
}

}  // namespace

// How many of the finding's packets may be its connection's that the first link lost before it read them.
uint32_t ChainChecker::lost_unseen(const Verdict& verdict, const Finding& finding) const {
  const auto lost = unseen_lost_.find(finding.connection ? ids_.of(*finding.connection) : 0);
  if (lost == unseen_lost_.end() || !describes(finding, Kind::kDrop, 0, path_)) return 0;
  return std::min<uint64_t>(finding.packets, unseen_near(lost->second, verdict));
}

ChainChecker::Bounds ChainChecker::gather(const Reading& reading) {
  const Verdict& verdict = reading.verdict;
  const bool pool = verdict.flow == kPoolFlow;
  members_.clear();
  sure_.clear();
  const std::vector<uint64_t> kin = ids_.kin(reading.connection);
  if (pool || !kin.empty()) {
    departures_.find(verdict.first_time, verdict.last_time, members_);
  } else if (reading.connection != 0) {
    departures_.find(reading.connection, verdict.first_time, verdict.last_time, members_);
  }
  const auto maybe_apart = [&](const Departure* packet) {
    return !kin.empty() && packet->connection != reading.connection;
  };
  std::erase_if(members_, [&](const Departure* packet) {
    return packet->owned || (maybe_apart(packet) && !std::ranges::binary_search(kin, packet->connection));
  });

  const uint64_t unseen = unseen_near(unseen_, verdict);
  Bounds bounds{.most_packets = members_.size() + unseen, .most_blocked = unseen};
  const bool holds_all = bounds.most_packets == verdict.packets;
  for (Departure* packet : members_) {
    const bool sure = holds_all || (packet->surely_in(verdict.first_time, verdict.last_time) &&
                                    !(pool && packet->maybe_owned) && !maybe_apart(packet));
    bounds.least_packets += sure;
    if (sure) sure_.push_back(packet);
    // Which of several copies a function blocked cannot be known.
    bounds.least_blocked += sure && packet->fate == Fate::kBlocked && !packet->has_copies;
    bounds.most_blocked += packet->fate == Fate::kBlocked || packet->fate == Fate::kUnsure ||
                           packet->fate == Fate::kModifiedThenUnsure || packet->returned ||
                           packet->has_copies;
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
  for (Departure* packet : members_) packet->maybe_left_out |= verdict.packets < bounds.least_packets;
  if (verdict.packets < bounds.least_packets && !others_untold) {
    shortfalls_.push_back({verdict, bounds, sure_});
    return false;
  }
  if (verdict.packets > bounds.most_packets) {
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

// Before any of their packets is retired. Each that a block lacks must lie in a record's time.
void ChainChecker::settle_shortfalls(Nanos before) {
  std::erase_if(shortfalls_, [&](const Shortfall& each) {
    const auto& [verdict, bounds, sure] = each;
    if (sure.front()->latest >= before) return false;
    uint64_t recorded = 0;
    uint64_t blocked = 0;
    for (const Departure* packet : sure) {
      recorded += packet->recorded;
      blocked += packet->recorded && packet->fate == Fate::kBlocked && !packet->has_copies;
    }
    const uint64_t lacks = bounds.least_packets - verdict.packets;
    if (lacks > recorded) {
      violation("packet_count", verdict,
                fmt::format("{} to {} packets fit", bounds.least_packets - recorded, bounds.most_packets));
    } else if (verdict.policy_drops > bounds.most_blocked ||
               (vouches(verdict) && verdict.policy_drops + std::min(blocked, lacks) < bounds.least_blocked)) {
      violation("policy_count", verdict,
                fmt::format("{} to {} were blocked", bounds.least_blocked, bounds.most_blocked));
    }
    return true;
  });
}

// Marks the packets that a finding describes, and returns how many of its own that explains.
uint32_t ChainChecker::explain(const Verdict& verdict, const Finding& finding,
                               const std::vector<Departure*>& suspects) {
  const uint64_t connection = finding.connection ? ids_.of(*finding.connection) : 0;
  uint32_t explained = 0;
  for (Departure* packet : suspects) {
    if (is_vague(verdict, finding) || explained == finding.packets) break;
    if (packet->marks.reported || (connection != 0 && packet->connection != connection) ||
        !describes(finding, *packet, path_))
      continue;
    packet->marks.reported = true;
    ++explained;
  }
  return explained;
}

// An injection is in no block, so only a finding that can be about nothing else takes one at once.
uint32_t ChainChecker::explain_as_injected(const Verdict& verdict, const Finding& finding) {
  if (!finding.connection || !finding.others.empty()) return 0;
  std::vector<Injected*> fitting;
  for (Injected& injection : injected_) {
    if (!injection.marks.reported && within_reach(injection, verdict) &&
        names(finding, injection.connection) && describes(finding, Kind::kInject, injection.hop, path_))
      fitting.push_back(&injection);
  }
  // The nearest first, since the rest may be other blocks' to report.
  std::ranges::stable_sort(
      fitting, {}, [&](const Injected* injection) { return distance_from(verdict, injection->time); });
  fitting.resize(std::min<size_t>(fitting.size(), finding.packets));
  for (Injected* injection : fitting) injection->marks.reported = true;
  return fitting.size();
}

// A drop and an injection on one link, in one connection, leave the same evidence as a modification.
uint32_t ChainChecker::explain_as_pairs(const Verdict& verdict, const Finding& finding,
                                        const std::vector<Departure*>& suspects, uint32_t most) {
  uint32_t explained = 0;
  for (Departure* packet : suspects) {
    if (explained == most) break;
    if (packet->marks.reported || packet->fate != Fate::kDropped ||
        !describes(finding, Kind::kModify, packet->hop, path_))
      continue;
    const auto beside = std::ranges::find_if(injected_, [&](const Injected& injection) {
      return !injection.marks.reported && injection.hop == packet->hop && within_reach(injection, verdict) &&
             names(finding, injection.connection) && ids_.of(injection.connection) == packet->connection;
    });
    if (beside == injected_.end()) continue;
    packet->marks.reported = beside->marks.reported = true;
    ++explained;
  }
  return explained;
}

// Each packet of the finding must be one that returned at the stray's time, and that the lab then tampered
// with at that very place.
uint32_t ChainChecker::explain_as_returned(const Verdict& strays, const Finding& finding, uint32_t most) {
  uint32_t explained = 0;
  for (Returned& returned : returned_) {
    Departure& packet = *returned.packet;
    if (explained == most || !dates_return(strays, returned.hold.until) ||
        (finding.connection && ids_.of(*finding.connection) != packet.connection))
      continue;
    if (tampered_after(packet, returned.hold) && !packet.marks.reported &&
        describes(finding, packet, path_)) {
      packet.marks.reported = true;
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
    if (dates_return(strays, returned.hold.until) && tampered_after(packet, returned.hold) &&
        !packet.marks.reported && std::ranges::any_of(strays.findings, names_it))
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
  std::erase_if(suspects, [](const Departure* packet) { return !may_be_reported(packet->fate); });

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

  // What each finding states is matched before what any only lists.
  uint64_t explained = 0;
  const auto settle_each = [&](const auto& packets_explained) {
    for (Finding& finding : findings) {
      const uint32_t packets = packets_explained(finding);
      explained += packets;
      finding.packets -= packets;
    }
  };
  settle_each([&](Finding stated) {
    if (!is_vague(verdict, stated)) stated.others.clear();
    return explain(verdict, stated, suspects);
  });
  settle_each([&](const Finding& finding) { return explain_as_injected(verdict, finding); });
  settle_each([&](const Finding& finding) { return explain_as_returned(verdict, finding, finding.packets); });
  for (const bool stated : {true, false}) {
    settle_each([&](const Finding& finding) -> uint32_t {
      if ((finding.kind == Kind::kDrop) != stated) return 0;
      return second_drops_.explain(verdict, finding, finding.connection ? ids_.of(*finding.connection) : 0);
    });
  }
  settle_each(
      [&](const Finding& finding) { return explain_as_pairs(verdict, finding, suspects, finding.packets); });
  // A packet that the lab only lost must not take a finding that lists a drop and tells of an injection.
  std::vector<Departure*> harmed = suspects;
  std::erase_if(harmed, [](const Departure* packet) { return !must_be_reported(packet->fate); });
  settle_each([&](const Finding& finding) {
    // One that names no connection must not take a packet that a stray names.
    const bool waits = finding.others.empty() || !finding.connection || is_vague(verdict, finding);
    return waits ? 0 : explain(verdict, finding, harmed);
  });
  // A finding that only lists a drop may be the one that tells of a deed, so it waits among the loose ends.
  settle_each([&](const Finding& finding) {
    return finding.kind == Kind::kDrop ? lost_unseen(verdict, finding) : 0;
  });
  if (findings.empty()) violation("false_tampered", verdict, "it has no finding");
  std::erase_if(findings, [](const Finding& finding) { return finding.packets == 0; });
  if (findings.empty()) return explained > 0;

  // The rest may tell of other blocks' packets.
  const bool was_touched = touched(verdict, suspects) || explained > 0;
  Verdict told = verdict;
  told.findings.resize(std::min(told.findings.size(), kFindingsKept));
  for (const Finding& finding : findings) {
    loose_ends_.add({told, finding, finding.connection ? ids_.of(*finding.connection) : 0,
                     was_touched && !is_vague(verdict, finding),
                     finding.kind == Kind::kDrop ? 0 : lost_unseen(verdict, finding)});
  }
  return was_touched || verdict.blocks_before + verdict.blocks_after > 0;
}

// Whether something that no finding has described was done to the block.
bool ChainChecker::touched(const Verdict& verdict, const std::vector<Departure*>& suspects) {
  bool any = std::ranges::any_of(suspects, [](const Departure* packet) { return !packet->marks.reported; });
  any |= touches_returned(verdict);
  for (Injected& injection : injected_) {
    const auto names_it = [&](const Finding& finding) { return names(finding, injection.connection); };
    if (injection.marks.reported || !within_reach(injection, verdict) ||
        std::ranges::none_of(verdict.findings, names_it))
      continue;
    any = injection.marks.tampered = true;
  }
  return any;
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
  if (records_unlogged(verdict)) {
    std::vector<Departure*> passed;
    departures_.find(verdict.first_time, verdict.last_time, passed);
    for (Departure* packet : passed) packet->recorded = true;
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
