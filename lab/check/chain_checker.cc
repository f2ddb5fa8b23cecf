// The checker's intake, and what it keeps for how long. block_judging.cc holds one verdict against its
// packets.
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

// A drop among copies can be told only once they have paused for as long as a hop may hold one.
constexpr Nanos kLongestRepeating = 6 * kSecond;
constexpr Nanos kHopLimit = 3 * kSecond;
// A loss is dated by when the packet reached the link before, which has its own limit.
constexpr Nanos kLongestStandIn = 2 * kHopLimit;

constexpr Nanos kPoolPatience = 20 * kSecond;
constexpr Nanos kHorizon = 60 * kSecond;
constexpr double kCoveredChain = 0.95;
constexpr double kBusyChainRate = 50;

}  // namespace

ChainChecker::ChainChecker(std::string chain, const PathSettings& path, MeasuredTime measured, Tally& tally,
                           ConnectionIds ids)
    : chain_(std::move(chain)),
      measured_(measured),
      tally_(tally),
      ids_(std::move(ids)),
      rules_(path),
      accounts_(chain_, rules_, ids_, tally),
      departures_(ids_.flow_mask()) {}

void ChainChecker::violation(const std::string& name, const Verdict& verdict, const std::string& why) {
  tally_.violation(name, fmt::format("{}: {}", why, format_line(chain_, verdict, false)));
}

std::vector<Slip> ChainChecker::take_slips(uint32_t serial) {
  std::vector<Slip> slips;
  for (auto [slip, end] = slips_.equal_range(serial); slip != end; slip = slips_.erase(slip))
    slips.push_back(slip->second);
  return slips;
}

void ChainChecker::note_loss(const PacketTruth& packet) {
  tally_.lost_by_lab += packet.fate == Fate::kLostByLab;
  tally_.lost_by_taps += packet.fate == Fate::kLostByTap;
  if (packet.fate == Fate::kLostByTap) accounts_.note_lost_by_tap(std::max(packet.sent, packet.departed));
}

// A function keeps one copy past its limit, loses the next, and lets the first go in time to pass for it. No
// tap can tell that from the loss of the first alone, so the second's block may be vouched for.
void ChainChecker::note_copy(const PacketTruth& packet, std::span<const Slip> slips, Deed& first) {
  if (packet.fate == Fate::kLostByLab && !first.meant && !slips.empty()) {
    const Slip& loss = slips.back();
    first.spoils &= std::none_of(late_copies_.lower_bound({packet.connection, loss.time}),
                                 late_copies_.upper_bound({packet.connection, loss.time + kLongestStandIn}),
                                 [&](const auto& late) { return (late.second & loss.where).any(); });
  }
  for (const Slip& hold : holds_of(packet, slips)) {
    if ((hold.where & kFunctionStages).any())
      late_copies_.emplace(std::pair(packet.connection, hold.time), hold.where & kFunctionStages);
  }
}

void ChainChecker::note_packet(const PacketTruth& packet, Nanos unread) {
  const bool measured = measured_.has(packet.sent);
  if (measured) tally_.added_delay.add(packet.departed - packet.sent);
  if (measured && packet.transit_us != 0) tally_.path_delay.add(packet.transit_us * kMicrosecond);
  if (!departures_.add(packet, unread, measured))
    tally_.violation("connection_reordered", fmt::format("{}, packet {}", chain_, packet.serial));
  newest_departure_ = std::max(newest_departure_, packet.departed);
  if (packet.has_copies) newest_copy_ = packet.departed;
  if (packet.fate <= Fate::kBlocked && packet.change == Change::kNone && !slips_.contains(packet.serial))
    return;

  note_loss(packet);
  const std::vector<Slip> slips = take_slips(packet.serial);
  std::vector<Deed> deeds = rules_.deeds_of(packet, slips);
  if (deeds.empty()) return;
  if (packet.has_copies) note_copy(packet, slips, deeds.front());
  Departure& departure = departures_.newest();
  departure.has_deeds = true;
  departure.spoiled = deeds.front().spoils;
  departure.tampered = deeds.front().meant;
  departure.surely_blocked &= slips.empty();
  departure.maybe_blocked |= rules_.may_look_blocked(slips);
  if (departure.tampered && packet.has_copies) newest_harmed_copy_ = packet.departed;
  harms_[&departure] = {std::move(deeds)};
}

void ChainChecker::note_unseen(const PacketTruth& packet) {
  note_loss(packet);
  unseen_.push_back(packet.sent);
  totals_.offered += measured_.has(packet.sent);
  if (measured_.has(packet.sent)) tally_.add_packet(packet.sent - measured_.from, false);
  for (Deed& deed : rules_.deeds_of(packet, take_slips(packet.serial))) accounts_.add(std::move(deed));
}

void ChainChecker::note_injection(const Injection& injection) {
  const uint64_t connection = ids_.of(injection.connection);
  for (Deed& deed : rules_.deeds_of(injection, connection)) accounts_.add(std::move(deed));
  if (!injection.replay || !rules_.may_look_blocked(injection.slips)) return;

  // No tap can tell whether the copy or its original was kept.
  std::vector<Departure*> originals;
  departures_.find(injection.departed, injection.departed, originals);
  for (Departure* packet : originals) packet->maybe_blocked |= packet->connection == connection;
}

void ChainChecker::add(const Truth& truth) {
  for (const Slip& slip : truth.slips) slips_.emplace(slip.serial, slip);
  for (size_t i = 0; i < truth.packets.size(); ++i)
    note_packet(truth.packets[i], truth.unread_us.empty() ? 0 : truth.unread_us[i] * kMicrosecond);
  for (const PacketTruth& packet : truth.unseen) note_unseen(packet);
  for (const Injection& injection : truth.injections) note_injection(injection);
  tally_.violation("bytes_changed", chain_, truth.changed);
  tally_.violation("packet_invented", chain_, truth.invented);
  if (truth.late_in_transit > 0) tally_.oddities["late_in_transit"] += truth.late_in_transit;
  totals_.departed += truth.packets.size();
  totals_.unseen += truth.unseen.size();
  totals_.turned_up += truth.turned_up;
  totals_.policy_sends += truth.policy_sends;
  truth_through_ = truth.through;
}

void ChainChecker::measure(const Verdict& verdict, Nanos read) {
  const Nanos delay = read - verdict.last_time;
  tally_.add_delay(verdict.last_time - measured_.from, delay, delay > kTimely);
  if (verdict.packets >= kFastBlock && verdict.last_time - verdict.first_time <= verdict.packets * kFastGap)
    tally_.fast_verdict_delay.add(delay);
  tally_.delay_from_first.add(read - verdict.first_time);
  const bool decided = verdict.outcome != Outcome::kUnverifiable;
  tally_.outcomes[std::string(decided ? name_of(verdict.outcome) : name_of(verdict.reason))] +=
      verdict.packets;
}

void ChainChecker::add(Verdict verdict, Nanos read) {
  ++tally_.blocks;
  const Result<uint64_t> connection = order_.add(verdict, ids_);
  if (!connection) return violation("block_order", verdict, connection.error().message);
  totals_.policy_sends_shown += verdict.policy_sends;
  totals_.contents_known &= !is_unknown(verdict);
  const bool has_packets = verdict.flow != kStrayFlow && !verdict.open_ended;
  const bool measured = has_packets && measured_.has(verdict.last_time);
  const std::optional<uint32_t> home =
      accounts_.add(verdict, read, measured && read - verdict.last_time <= kTimely ? verdict.packets : 0);
  if (measured) measure(verdict, read);
  if (has_packets) {
    totals_.in_verdicts += verdict.packets;
    newest_told_ = std::max(newest_told_, verdict.last_time);
    if (verdict.last_time - verdict.first_time > kLongestBlock)
      violation("long_block", verdict, "over 1.5 s");
    if (verdict.last_time + kTimely + kReaderLag < last_current_)
      violation("stale_read", verdict, "missing when called current at " + format_time(last_current_));
  }
  if (!has_packets && (verdict.open_ended || !records_unlogged(verdict))) return;
  verdict.findings = {};
  readings_.push_back({std::move(verdict), read, *connection, home, read + kLongestBlock});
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

void ChainChecker::judge_readings(Nanos now) {
  for (; !readings_.empty(); readings_.pop_front()) {
    Reading& reading = readings_.front();
    if (std::min(reading.read, reading.verdict.last_time) + kClockSlack >= truth_through_) break;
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

  // A misfit's records are all told by the time that the reader is current.
  if (!misfits_.empty()) unsettled = std::min(unsettled, last_current_ - kTimely - kReaderLag);
  retire(std::max(now - kHorizon, unsettled - kLongestBlock - 2 * kClockSlack));
  while (!unseen_.empty() && unseen_.front() < now - kHorizon) unseen_.pop_front();
}

bool ChainChecker::complete() {
  const Nanos copies_pause = std::min(newest_copy_, newest_harmed_copy_ + kLongestRepeating);
  // A packet counts as judged once a block may hold it, and one that was slow to leave may be in the next.
  const bool all_are_told =
      totals_.in_verdicts >= totals_.departed || last_current_ > newest_departure_ + kLongestBlock + kTimely;
  return readings_.empty() && departures_.first_unjudged() == kForever && all_are_told &&
         (newest_harmed_copy_ == kLongAgo || last_current_ > copies_pause + kHopLimit + kTimely);
}

void ChainChecker::retire(Nanos before) {
  settle_misfits(before);
  while (!departures_.empty() && departures_.oldest().latest < before) retire(departures_.oldest());
}

void ChainChecker::retire(const Departure& packet) {
  const Departure::Marks& marks = packet.marks;
  totals_.maybe_unlogged += packet.recorded;
  if (!marks.judged && packet.recorded) {
    tally_.outcomes["unlogged"] += packet.measured;
  } else if (!marks.judged) {
    ++totals_.without_verdict;
    if (accounts_.written_off(packet.earliest, packet.latest)) {
      tally_.outcomes["open_ended"] += packet.measured;
    } else if (packet.latest + kLongestBlock + kTimely + kReaderLag < last_current_) {
      tally_.violation("block_skipped", fmt::format("{}: none holds the packet that left at {}", chain_,
                                                    format_time(packet.latest)));
    } else {
      ++tally_.unjudged;
    }
  }
  if (packet.has_deeds) {
    const auto harm = harms_.find(&packet);
    const bool homeless = !packet.needed && (!marks.judged || (packet.recorded && !packet.counted));
    totals_.harmed_in_no_block += packet.spoiled && homeless && harm->second.homes.empty();
    for (Deed& deed : harm->second.deeds) {
      deed.needed = packet.needed;
      deed.unjudged = !marks.judged && !packet.recorded;
      deed.homeless = homeless;
      if (!packet.needed) deed.homes = harm->second.homes;
      accounts_.add(std::move(deed));
    }
    harms_.erase(harm);
  }

  const bool timely =
      marks.judged && !marks.untimely && (marks.tampered || !(packet.spoiled || packet.tampered));
  totals_.offered += packet.measured;
  totals_.timely += packet.measured && timely;
  if (packet.measured) tally_.add_packet(packet.earliest - measured_.from, timely);
  const Departures::Ended ended = departures_.remove_oldest(timely);
  tally_.connections += ended >= Departures::Ended::kTimely;
  tally_.timely_connections += ended == Departures::Ended::kTimely;
}

void ChainChecker::check_totals() {
  const auto& totals = totals_;
  if (totals.in_verdicts > totals.departed + totals.unseen ||
      (totals.in_verdicts + totals.maybe_unlogged < totals.departed && totals.without_verdict == 0 &&
       !accounts_.written_off(kLongAgo, kForever))) {
    tally_.violation("packet_count", fmt::format("{}: {} packets left the tagger, but its blocks hold {}",
                                                 chain_, totals.departed, totals.in_verdicts));
  } else if (totals.in_verdicts + totals.harmed_in_no_block > totals.departed + totals.unseen) {
    tally_.violation(
        "false_clean",
        fmt::format("{}: its blocks' counts leave no room for {} harmed packets that passed for unlogged",
                    chain_, totals.harmed_in_no_block));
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
  retire(kForever);
  totals_.timely -= std::min(totals_.timely, accounts_.close(last_current_));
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
