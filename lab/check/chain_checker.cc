// The checker's intake and its final accounts. block_judging.cc holds one verdict against its packets.
#include "lab/check/chain_checker.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/check/findings.h"

namespace cw::lab {
namespace {

// A block of a flow of 50 packets a second or more.
constexpr uint32_t kFastBlock = 10;
constexpr Nanos kFastGap = 20 * kMillisecond;

constexpr Nanos kLongestBlock = 1500 * kMillisecond;
constexpr Nanos kReaderLag = kSecond;  // Allowed for the lab's own delay in reading a status.
constexpr Nanos kPoolPatience = 20 * kSecond;
constexpr Nanos kHorizon = 60 * kSecond;
constexpr double kCoveredChain = 0.95;
constexpr double kBusyChainRate = 50;

// Such a finding fits any packet, so it must not take one that another block's finding will name.
bool has_nameless_finding(const Verdict& verdict) {
  return std::ranges::any_of(verdict.findings, [](const Finding& finding) { return !finding.connection; });
}

}  // namespace

ChainChecker::ChainChecker(std::string chain, const PathSettings& path, MeasuredTime measured, Tally& tally,
                           ConnectionIds ids)
    : chain_(std::move(chain)),
      path_(path),
      measured_(measured),
      tally_(tally),
      ids_(std::move(ids)),
      departures_(ids_.flow_mask()),
      loose_ends_(path, ids_) {}

void ChainChecker::violation(const std::string& name, const Verdict& verdict, const std::string& why) {
  tally_.violation(name, fmt::format("{}: {}", why, format_line(chain_, verdict, false)));
}

void ChainChecker::note_holds(const PacketTruth& packet) {
  std::vector<LongHold> holds;
  for (auto [hold, end] = long_holds_.equal_range(packet.serial); hold != end; ++hold)
    holds.push_back(hold->second);
  second_drops_.add(packet, holds);
  for (const LongHold& hold : holds) mislaid_[hold.until / kSecond].insert(packet.connection);
  for (const LongHold& hold : holds) {
    if (!hold.in_function || path_.functions[hold.hop].drop_share == 0) continue;
    departures_.newest().returned = true;
    return returned_.push_back({hold, &departures_.newest()});
  }
}

// A later hop that holds the lab's own packet for long, or loses it, has dropped it, as it has one that
// returned.
void ChainChecker::note_injection(const Injection& injection) {
  injected_.push_back({injection});
  const uint64_t connection = ids_.of(injection.connection);
  mislaid_[injection.time / kSecond].insert(connection);
  std::vector<LongHold> holds{{.hop = injection.hop, .until = injection.time}};
  for (auto [hold, end] = long_holds_.equal_range(injection.serial); hold != end; ++hold) {
    if (hold->second.until > injection.time) holds.push_back(hold->second);
  }
  second_drops_.add({.connection = connection}, holds);
  if (const auto& lost = injection.lost) {
    second_drops_.add({.connection = connection, .hop = lost->hop, .vanished = true},
                      std::array{LongHold{.until = lost->time}});
  }
}

void ChainChecker::note_trouble(const PacketTruth& packet) {
  const Nanos time = std::max(packet.sent, packet.departed);
  if (packet.fate == Fate::kLostByTap && counted_ != nullptr) lost_by_taps_.insert(time);
  if (packet.fate == Fate::kLost || packet.fate == Fate::kUnsure ||
      packet.fate == Fate::kModifiedThenUnsure) {
    lab_troubles_.add(time, time);
    mislaid_[time / kSecond].insert(packet.connection);
  }
}

void ChainChecker::add(const Truth& truth) {
  for (const LongHold& hold : truth.long_holds) {
    long_holds_.emplace(hold.serial, hold);
    lab_troubles_.add(hold.until, hold.until);
  }
  for (const PacketTruth& packet : truth.packets) {
    const bool measured = measured_.has(packet.sent);
    if (measured) tally_.added_delay.add(packet.departed - packet.sent);
    if (measured && packet.transit_us != 0) tally_.path_delay.add(packet.transit_us * kMicrosecond);

    if (!departures_.add(packet, measured)) {
      tally_.violation("connection_reordered", fmt::format("{}, packet {}", chain_, packet.serial));
    }
    note_trouble(packet);
    if (!long_holds_.empty()) note_holds(packet);
  }
  for (const PacketTruth& packet : truth.unseen) {
    note_trouble(packet);
    unseen_.push_back(packet.sent);
    if (packet.fate == Fate::kLost) {
      for (const uint64_t connection : {uint64_t{0}, packet.connection})
        unseen_lost_[connection].push_back(packet.sent);
    }
    ++(packet.fate == Fate::kLost ? tally_.lost_by_lab : tally_.lost_by_taps);
    totals_.offered += measured_.has(packet.sent);
  }
  for (const Injection& injection : truth.injections) note_injection(injection);
  tally_.violation("bytes_changed", chain_, truth.changed);
  tally_.violation("packet_invented", chain_, truth.invented);
  totals_.departed += truth.packets.size();
  totals_.unseen += truth.unseen.size();
  totals_.policy_sends += truth.policy_sends;
  truth_through_ = truth.through;
}

void ChainChecker::add(Verdict verdict, Nanos read) {
  ++tally_.blocks;
  const Result<uint64_t> connection = order_.add(verdict, ids_);
  if (!connection) return violation("block_order", verdict, connection.error().message);
  totals_.policy_sends_shown += verdict.policy_sends;
  totals_.contents_known &= verdict.outcome != Outcome::kUnverifiable || verdict.intact;
  if (is_unknown(verdict)) {
    const Nanos from = std::max(verdict.first_time, verdict.last_time - kHorizon);
    unknown_.add(from, verdict.last_time);
    if (pleads_blindness(verdict)) blind_.add(from, verdict.last_time);
  }
  if (verdict.open_ended) {
    if (verdict.outcome != Outcome::kUnverifiable) violation("false_clean", verdict, "it is open-ended");
    open_ends_.push_back({verdict.first_time - kClockSlack, verdict.last_time + kClockSlack});
    return;
  }
  if (!loose_ends_.add(verdict, *connection))
    violation("false_clean", verdict, "a block at an end of a finding's range is vouched for");
  if (verdict.flow != kStrayFlow) {
    totals_.in_verdicts += verdict.packets;
    newest_told_ = std::max(newest_told_, verdict.last_time);
    if (verdict.last_time - verdict.first_time > kLongestBlock)
      violation("long_block", verdict, "over 1.5 s");
    if (verdict.last_time + kTimely + kReaderLag < last_current_) {
      violation("stale_read", verdict, "missing when called current at " + format_time(last_current_));
    }
    if (measured_.has(verdict.last_time)) {
      tally_.add_delay(verdict.last_time - measured_.from, read - verdict.last_time,
                       read - verdict.last_time > kTimely);
      if (verdict.packets >= kFastBlock &&
          verdict.last_time - verdict.first_time <= verdict.packets * kFastGap) {
        tally_.fast_verdict_delay.add(read - verdict.last_time);
      }
      tally_.delay_from_first.add(read - verdict.first_time);
      const bool decided = verdict.outcome != Outcome::kUnverifiable;
      tally_.outcomes[std::string(decided ? name_of(verdict.outcome) : name_of(verdict.reason))] +=
          verdict.packets;
    }
  }
  readings_.push_back({std::move(verdict), read, *connection});
}

bool ChainChecker::open_ended(Nanos first, Nanos last) const {
  return std::ranges::any_of(open_ends_,
                             [&](const MeasuredTime& span) { return last >= span.from && first < span.to; });
}

void ChainChecker::add_history(const Verdict& verdict) {
  if (const auto placed = order_.add(verdict, ids_); !placed)
    violation("block_order", verdict, placed.error().message);
}

void ChainChecker::add_status(bool behind, Nanos read) {
  if (behind) {
    behind_since_ = std::min(behind_since_, read);
    return;
  }
  if (behind_since_ != kForever && read > measured_.from) {
    tally_.add_behind(behind_since_ - measured_.from, read - measured_.from);
  }
  behind_since_ = kForever;
  last_current_ = read;
}

// Whether every connection's block that may hold a packet of these times has been judged. Rounds are told in
// order, so one that began after those blocks must have ended shows it.
bool ChainChecker::neighbours_judged(const Verdict& pool) const {
  return newest_judged_first_ > pool.last_time + 2 * kLongestBlock;
}

void ChainChecker::judge_readings(Nanos now) {
  for (; !readings_.empty(); readings_.pop_front()) {
    Reading& reading = readings_.front();
    const bool names_injection =
        std::ranges::count(reading.verdict.findings, Kind::kInject, &Finding::kind) > 0;
    const Nanos needed = names_injection ? reading.read : std::min(reading.read, reading.verdict.last_time);
    if (needed + kClockSlack >= truth_through_) break;
    reading.next_try = reading.read + kLongestBlock;
    if (reading.verdict.flow != kStrayFlow)
      newest_judged_first_ = std::max(newest_judged_first_, reading.verdict.first_time);
    if (reading.verdict.flow == kPoolFlow) {
      pooled_.push_back(std::move(reading));
    } else {
      judge(reading, true);
    }
  }
  const Nanos read_through = readings_.empty() ? now : readings_.front().read;
  for (; !pooled_.empty() && pooled_.front().next_try <= read_through; pooled_.pop_front()) {
    Reading& reading = pooled_.front();
    const bool overdue = std::min(read_through, last_current_) > reading.read + 2 * kTimely ||
                         read_through > reading.read + kPoolPatience;

    // After an outage, its connections' blocks may have been read long after it and still await their truth.
    const auto overlaps = [&](const Reading& other) {
      return other.verdict.first_time <= reading.verdict.last_time;
    };
    const bool last_chance = now == kForever || (overdue && std::ranges::none_of(readings_, overlaps));
    reading.next_try = read_through + kSecond / 2;
    if (!last_chance && has_nameless_finding(reading.verdict) && !neighbours_judged(reading.verdict)) break;
    if (!judge(reading, last_chance)) break;
  }
}

void ChainChecker::advance(Nanos now) {
  judge_readings(now);

  // A packet is settled once no block that is still to be judged can hold it.
  Nanos unsettled = std::min({departures_.first_unjudged(), truth_through_, now - kTimely});
  // One block that may hold it is not enough: its own may be the next, for which the reader still waits.
  unsettled = std::min(unsettled, std::max(newest_told_, last_current_ - kTimely - kReaderLag));
  for (const Reading& reading : readings_) unsettled = std::min(unsettled, reading.verdict.last_time);
  if (!pooled_.empty()) unsettled = std::min(unsettled, pooled_.front().verdict.last_time);

  // An injection or a return is in no block's time, so give it until the reader has been current well past
  // it.
  const Nanos told_through =
      readings_.empty() && pooled_.empty() ? last_current_ : std::min(last_current_, unsettled);
  for (; !returned_.empty(); returned_.pop_front()) {
    const Returned& oldest = returned_.front();
    if (oldest.packet->latest < now - kHorizon || oldest.hold.until < told_through - 5 * kTimely) continue;
    unsettled = std::min(unsettled, oldest.packet->latest);
    break;
  }
  const Nanos settled = std::max(now - kHorizon, unsettled - kLongestBlock - 2 * kClockSlack);
  retire(settled);
  settle(injected_.empty() ? settled : std::min(settled, injected_.front().time));  // It may need a claim.

  for (; !injected_.empty(); injected_.pop_front()) {
    const Injected& oldest = injected_.front();
    if (oldest.time > std::max(now - kHorizon, told_through - 5 * kTimely)) break;
    account(oldest);
  }
  std::erase_if(long_holds_, [&](const auto& hold) { return hold.second.until < now - kHorizon; });
  second_drops_.forget_before(now - kHorizon);
  mislaid_.erase(mislaid_.begin(), mislaid_.lower_bound((settled - kHorizon) / kSecond));
  lost_by_taps_.erase(lost_by_taps_.begin(), lost_by_taps_.lower_bound(settled - kHorizon));
  const auto forget_old = [&](std::deque<Nanos>& unseen) {
    while (!unseen.empty() && unseen.front() < now - kHorizon) unseen.pop_front();
    return unseen.empty();
  };
  forget_old(unseen_);
  for (auto lost = unseen_lost_.begin(); lost != unseen_lost_.end();)
    lost = forget_old(lost->second) ? unseen_lost_.erase(lost) : std::next(lost);
}

bool ChainChecker::complete() { return readings_.empty() && departures_.first_unjudged() == kForever; }

void ChainChecker::retire(Nanos before) {
  settle_shortfalls(before);
  while (!departures_.empty() && departures_.oldest().latest < before) retire(departures_.oldest());
}

void ChainChecker::retire(Departure packet) {
  Departure::Marks& marks = packet.marks;
  totals_.maybe_unlogged += packet.recorded;
  // A record excuses nothing in a block that has all its packets.
  packet.recorded = packet.recorded && (!marks.judged || packet.maybe_left_out);
  if (packet.recorded) {
    if (!marks.judged) tally_.outcomes["unlogged"] += packet.measured;
    marks.judged = marks.untimely = marks.unknown = true;
  }
  bool timely = marks.judged && !marks.untimely;
  if (!marks.judged) {
    ++totals_.without_verdict;
    if (open_ended(packet.earliest, packet.latest)) {
      tally_.outcomes["open_ended"] += packet.measured;
    } else if (packet.latest + kLongestBlock + kTimely + kReaderLag < last_current_) {
      tally_.violation("block_skipped", fmt::format("{}: none holds the packet that left at {}", chain_,
                                                    format_time(packet.latest)));
    } else {
      ++tally_.unjudged;
    }
  }
  if (may_be_reported(packet.fate)) marks.reported ? account(packet) : loose_ends_.add(packet);
  if (must_be_reported(packet.fate)) {
    timely &= marks.tampered;
  } else if (packet.fate == Fate::kLost || packet.fate == Fate::kLostByTap) {
    ++(packet.fate == Fate::kLost ? tally_.lost_by_lab : tally_.lost_by_taps);
    if (marks.judged && !marks.unknown && !marks.tampered && !open_ended(packet.earliest, packet.latest)) {
      tally_.violation("false_clean", fmt::format("{}: the packet that left at {} vanished after link {}",
                                                  chain_, format_time(packet.latest), packet.hop));
      timely = false;
    }
  }
  totals_.offered += packet.measured;
  totals_.timely += packet.measured && timely;
  const Departures::Ended ended = departures_.remove_oldest(timely);
  tally_.connections += ended >= Departures::Ended::kTimely;
  tally_.timely_connections += ended == Departures::Ended::kTimely;
}

void ChainChecker::settle(Nanos before) {
  const auto take = [this](const auto& loose_end) { account(loose_end); };
  loose_ends_.settle(before, take, take);
}

void ChainChecker::account(const Departure& packet) {
  if (must_be_reported(packet.fate))
    account(kind_of(packet.fate), packet.latest, packet.marks, path_.link_name(packet.hop));
}

bool ChainChecker::mislaid_near(const LooseEnds::Claim& claim) const {
  const Verdict& verdict = claim.verdict;
  const auto has_it = [&](const auto& second) {
    return claim.connection == 0 || second.second.contains(claim.connection);
  };
  return lab_troubles_.any_near(verdict.last_time, kExcuseReach) &&
         std::any_of(mislaid_.lower_bound((verdict.first_time - 2 * kExcuseReach) / kSecond),
                     mislaid_.upper_bound((verdict.last_time + kExcuseReach) / kSecond), has_it);
}

// Where the lab lost sight of a packet, it cannot tell what else befell it.
void ChainChecker::account(const LooseEnds::Claim& claim) {
  const Verdict& verdict = claim.verdict;
  if (claim.finding.packets <= claim.lost_unseen) return;
  const std::string finding = format_findings({claim.finding});
  if (!claim.touched) return violation("false_tampered", verdict, "nothing was done to it");
  if (!mislaid_near(claim)) return violation("wrong_finding", verdict, "this did not happen: " + finding);
  tally_.stray_findings += claim.finding.packets;
  tally_.misreport(
      fmt::format("{}: this did not happen by {}: {}", chain_, format_time(verdict.last_time), finding));
}

bool ChainChecker::excuse(Nanos time) {
  if (blind_.any_near(time, kExcuseReach) || lab_troubles_.any_near(time, kExcuseReach)) return true;
  if (counted_ == nullptr) return unknown_.any_near(time, kExcuseReach);
  if (counted_->spend(time, spent_)) return true;
  const auto lost = lost_by_taps_.lower_bound(time - kExcuseReach);
  if (lost == lost_by_taps_.end() || *lost > time + kExcuseReach) return false;
  lost_by_taps_.erase(lost);
  return true;
}

void ChainChecker::account(Injected injection) {
  if (!injection.marks.reported) injection.marks.reported = loose_ends_.pair(injection);
  if (!injection.delivered) return;
  injection.marks.judged = injection.time + kLongestBlock + kTimely + kReaderLag < last_current_;
  account(Kind::kInject, injection.time, injection.marks,
          fmt::format("{} ({})", path_.link_name(injection.hop), format_connection(injection.connection)));
}

void ChainChecker::account(Kind kind, Nanos time, const Departure::Marks& marks, const std::string& place) {
  const std::string name(name_of(kind));

  ++tally_.tamperings[name];
  const bool doubted = marks.unknown || marks.tampered;
  if (marks.reported) {
    ++tally_.reported[name];
  } else if (!marks.judged || open_ended(time, time) || (doubted && excuse(time))) {
    ++tally_.excused[name];
  } else if (doubted) {
    tally_.violation("finding_missed", fmt::format("{}: nothing excuses the {} on {} at {}", chain_, name,
                                                   place, format_time(time)));
  } else {
    tally_.violation("false_clean", fmt::format("{}: no verdict shows the {} on {} at {}", chain_, name,
                                                place, format_time(time)));
  }
}

void ChainChecker::check_totals() {
  const auto& totals = totals_;
  if (totals.in_verdicts > totals.departed + totals.unseen ||
      (totals.in_verdicts + totals.maybe_unlogged < totals.departed && totals.without_verdict == 0 &&
       open_ends_.empty())) {
    tally_.violation("packet_count", fmt::format("{}: {} packets left the tagger, but its blocks hold {}",
                                                 chain_, totals.departed, totals.in_verdicts));
  }
  const bool all_shown = totals.contents_known && totals.without_verdict == 0;
  if (totals.policy_sends_shown > totals.policy_sends ||
      (all_shown && totals.policy_sends_shown < totals.policy_sends)) {
    tally_.violation("policy_count", fmt::format("{}: functions sent {} packets, but verdicts show {}",
                                                 chain_, totals.policy_sends, totals.policy_sends_shown));
  }
}

void ChainChecker::finish(Nanos now) {
  if (behind_since_ != kForever) tally_.add_behind(behind_since_ - measured_.from, now - measured_.from);
  truth_through_ = kForever;
  judge_readings(kForever);
  returned_.clear();
  retire(kForever);
  for (const Injected& injection : std::exchange(injected_, {})) account(injection);
  settle(kForever);
  check_totals();

  tally_.offered += totals_.offered;
  tally_.timely += totals_.timely;
  if (totals_.offered == 0) return;
  const double coverage = static_cast<double>(totals_.timely) / static_cast<double>(totals_.offered);
  const double seconds = (static_cast<double>(measured_.to) - static_cast<double>(measured_.from)) / kSecond;
  const bool busy = static_cast<double>(totals_.offered) >= kBusyChainRate * seconds;
  ++tally_.chains;
  tally_.chain_coverage_sum += coverage;
  tally_.covered_chains += coverage >= kCoveredChain;
  tally_.busy_chains += busy;
  tally_.covered_busy_chains += busy && coverage >= kCoveredChain;
}

}  // namespace cw::lab
