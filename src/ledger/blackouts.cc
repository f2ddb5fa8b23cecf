// A blackout is a time in which packets were blocked and none passed, on a chain that has passed some
// before. A pause in the blocked packets ends it, and those that follow may make another. Bursts that are
// each too short add up, if one function blocked them and nothing may have passed between them.
//
// A scan of an idle chain leaves the same evidence as a dead function whose every connection is new. So until
// it has blocked a service that was passing, it is told only as `all_blocked`, which is true of both.
//
// Blocks are listed as they close, and those of different flows overlap. So a packet that passed is heard of
// up to a block's length later than blocked ones of the same moment. A blackout is therefore held between
// the times of the blocks that passed, and is told only once the list has got so far that no such block can
// still spoil it. A block of which some packets passed counts as up to three: its dark ends, and the rest.
//
// A function that is silent on a packet lets nothing out for a while after it. So while it is silent on one
// packet after another, whatever passes has gone by another way, and does not end its blackout.
//
// If no verdict follows, a tick that finds the chain current shows how far the list has got.

#include "base/unsure_service.h"
#include "ledger/coverage.h"
#include "ledger/incident_writer.h"

namespace cw::ledger {
namespace {

constexpr Nanos kLongestBlock = 1500 * kMillisecond;  // From its first packet until it closes.
// A function has let nothing out for so long after a packet on which it was silent, whatever the clocks'
// error.
constexpr Nanos kSilenceProven = kSecond;
constexpr Nanos kOnsetError =
    200 * kMillisecond;  // What passed so soon may have gone in before it fell silent.

// What a verdict shows of whether the functions let its packets through.
enum class Passage : uint8_t { kUnrelated, kBlocked, kPossible, kProven };

// Strays, and packets that were lost on the way, say nothing of it.
Passage passage_of(const Verdict& verdict) {
  uint64_t lost = 0;
  uint64_t harmed = 0;
  for (const Finding& finding : verdict.findings) {
    lost += finding.kind == Kind::kDrop ? finding.packets : 0;
    harmed += finding.kind != Kind::kInject ? finding.packets : 0;
  }
  if (verdict.flow == kStrayFlow || lost >= verdict.packets) return Passage::kUnrelated;
  const bool silent = verdict.reason == Reason::kFunctionSilent;
  const uint64_t kept = uint64_t{verdict.policy_drops} + (silent ? verdict.silenced : 0);
  if (kept + lost >= verdict.packets) return Passage::kBlocked;
  const bool unknown = verdict.outcome == Outcome::kUnverifiable && !verdict.intact && !silent;
  return unknown || kept + harmed >= verdict.packets ? Passage::kPossible : Passage::kProven;
}

// How well a blocked verdict shows which function has gone dark. Another may be blocking one flow, as ever.
// With the last two all its packets were silenced, and with the last one others have passed meanwhile.
enum Sureness : uint8_t { kBlocksAFlow, kBlocksAFlowThatPassed, kSilent, kSilentThroughout, kBypassed };

Sureness sureness_of(const Verdict& blocked, const pb::FlowName& last_passed) {
  if (blocked.reason == Reason::kFunctionSilent) return kSilent;
  const bool had_passed = last_passed.log() == blocked.log && last_passed.flow() == blocked.flow;
  return had_passed ? kBlocksAFlowThatPassed : kBlocksAFlow;
}

bool is_all_silenced(const Verdict& verdict) {
  return verdict.reason == Reason::kFunctionSilent && verdict.silenced >= verdict.packets;
}

bool is_bypassed(const pb::ChainHead& head) {
  return head.has_blackout() && head.blackout_sureness() == kBypassed;
}

const std::string& blocker_of(const Verdict& blocked) {
  return blocked.reason == Reason::kFunctionSilent ? blocked.where : blocked.dropped_by;
}

bool has_dark_ends(const Verdict& verdict) {
  const uint64_t length =
      (uint64_t{verdict.dark_head.microseconds} + verdict.dark_tail.microseconds) * kMicrosecond;
  return length > 0 && is_gap(verdict.first_time, verdict.last_time, length - 1);
}

bool is_to_be_told(const pb::Incident& blackout) {
  return !blackout.only_probes() || blackout.tells_probes();
}

bool is_long_enough(const pb::Incident& blackout) {
  return is_to_be_told(blackout) && blackout.packets() >= kLeastBlackoutPackets &&
         is_gap(blackout.first_time(), blackout.last_time(), kShortestBlackout - 1);
}

void note_service(uint16_t service, pb::ChainHead& head) {
  constexpr int kMostServices = 32;
  auto& all = *head.mutable_services();
  const auto known = std::ranges::find(all, service);
  if (known != all.end() || all.size() == kMostServices) all.erase(known != all.end() ? known : all.begin());
  all.Add(service);
}

// The burst with the earlier ones, if they are of its function, and probes only if it is.
pb::Incident joined(const pb::Incident& burst, pb::Incident earlier) {
  if (earlier.blocks() == 0 || earlier.where() != burst.where() ||
      earlier.only_probes() != burst.only_probes())
    return burst;
  earlier.set_last_sequence(burst.last_sequence());
  earlier.set_last_time(burst.last_time());
  earlier.set_blocks(earlier.blocks() + burst.blocks());
  earlier.set_packets(earlier.packets() + burst.packets());
  return earlier;
}

// Every block that had closed by `listed` has its verdict.
void tell_if_proven(pb::Incident& blackout, Nanos listed) {
  if (is_long_enough(blackout) &&
      is_gap(blackout.first_time(), listed, kShortestBlackout + kLongestBlock - 1))
    blackout.set_withheld(false);
}

}  // namespace

bool withholds_blackout(const pb::ChainHead& head) {
  const auto waits = [](const pb::Incident& blackout) {
    return blackout.withheld() && is_long_enough(blackout);
  };
  return waits(head.ended_blackout()) ||
         (head.has_blackout() && waits(joined(head.blackout(), head.earlier_bursts())));
}

void IncidentWriter::watch_for_blackout(const Verdict& verdict, uint64_t sequence, bool is_late) {
  const Passage passage = passage_of(verdict);
  if (verdict.flow == kStrayFlow && verdict.reason == Reason::kTapBlind) forget_bursts(verdict);
  if (passage == Passage::kUnrelated) return;
  head_.set_dark_from(std::max(head_.dark_from(), head_.last_passed_time()));
  if (head_.has_blackout() && head_.blackout_sureness() >= kSilentThroughout)
    watch_silence(verdict, passage == Passage::kProven);
  const bool clock_went_back =
      !is_late &&
      is_gap(verdict.last_time, std::max(head_.dark_from(), head_.last_blocked_time()), 2 * kLongestBlock);
  if (head_.has_blackout() && !clock_went_back && !is_late && !is_near(head_.blackout(), verdict.last_time))
    note_pause(verdict, passage == Passage::kBlocked);
  if (clock_went_back || passage != Passage::kBlocked) head_.clear_earlier_bursts();
  if (passage == Passage::kProven && verdict.service != 0 && verdict.dark_head.packets == 0 &&
      (verdict.service != kUnsureService || !newest_rules_))
    note_service(verdict.service, head_);
  if (clock_went_back) {
    if (head_.has_blackout()) end_blackout(head_.blackout().last_time());
    close_ended_blackout();
    head_.clear_dark_from();
    head_.clear_last_passed_time();
    head_.clear_last_blocked_time();
  }

  if (passage == Passage::kBlocked) {
    if (!is_bypassed(head_) || is_all_silenced(verdict)) note_blocked(verdict, sequence);
  } else if (passage == Passage::kProven && has_dark_ends(verdict) && !is_bypassed(head_)) {
    note_parts(verdict, sequence);
  } else {
    note_passage(verdict, passage == Passage::kProven);
  }

  if (head_.has_blackout()) tell_if_proven(*head_.mutable_blackout(), verdict.last_time);
  if (!head_.has_ended_blackout()) return;
  pb::Incident& ended = *head_.mutable_ended_blackout();
  if (ended.last_time() > head_.blackout_ended_by()) {
    unpublish(ended);
    ended.set_last_time(head_.blackout_ended_by());
  }
  tell_if_proven(ended, verdict.last_time);
  if (is_gap(head_.blackout_ended_by(), verdict.last_time, kLongestBlock)) close_ended_blackout();
}

// Under earlier rules, any service counts as known while none is.
bool IncidentWriter::is_probe(const Verdict& blocked) const {
  return blocked.service != 0 && (newest_rules_ || !head_.services().empty()) &&
         std::ranges::count(head_.services(), blocked.service) == 0;
}

void IncidentWriter::watch_silence(const Verdict& verdict, bool has_passed) {
  const pb::Incident& blackout = head_.blackout();
  const bool is_within = !is_gap(blackout.last_time(), verdict.first_time, kSilenceProven);
  if (is_all_silenced(verdict) && is_within && verdict.where == blackout.where()) return;
  if (!is_bypassed(head_)) {
    const bool has_gone_by = has_passed && verdict.policy_drops + verdict.silenced == 0 && is_within &&
                             is_gap(blackout.first_time(), verdict.last_time, kOnsetError);
    if (!has_gone_by)
      head_.mutable_blackout()->set_first_time(std::max(blackout.first_time(), head_.dark_from()));
    return head_.set_blackout_sureness(has_gone_by ? kBypassed : kSilent);
  }
  // By then any block that would prolong it has been listed.
  if (is_all_silenced(verdict) ||
      is_gap(blackout.last_time(), verdict.first_time, kSilenceProven + kLongestBlock)) {
    const Nanos last = blackout.last_time();
    end_blackout(last);
    head_.set_dark_from(std::max(head_.dark_from(), last));
  }
}

void IncidentWriter::note_pause(const Verdict& next, bool blocked) {
  const pb::Incident& blackout = head_.blackout();
  if (blackout.of_bursts() && blocked && blocker_of(next) == blackout.where() &&
      (!blackout.only_probes() || is_probe(next)))
    return;
  const bool is_lesser =
      blackout.only_probes() && head_.earlier_bursts().blocks() > 0 && !head_.earlier_bursts().only_probes();
  if (arrival_ && is_to_be_told(blackout) && !is_lesser) {
    *head_.mutable_earlier_bursts() =
        is_long_enough(blackout) ? pb::Incident() : joined(blackout, head_.earlier_bursts());
  }
  end_blackout(blackout.last_time());
}

// For a record of a time in which anything may have passed.
void IncidentWriter::forget_bursts(const Verdict& record) {
  if (!arrival_) return;
  head_.clear_earlier_bursts();
  // A silent function's witness has seen that nothing came out, whichever tagger it passed.
  if (newest_rules_ && is_stray_of_tagger(record) && head_.outages().taggers_size() > 1 &&
      head_.blackout_sureness() >= kSilent &&
      !is_gap(head_.blackout().last_time(), record.last_time, 3 * kLongestBlock))
    return;
  if (head_.has_blackout() && (head_.blackout().of_bursts() || !is_long_enough(head_.blackout())))
    end_blackout(head_.blackout().last_time());
}

// Only once the burst is over, so that one which is long enough by itself is told with its own times.
void IncidentWriter::join_bursts(Nanos listed) {
  pb::Incident& burst = *head_.mutable_blackout();
  if (is_long_enough(burst) || !is_to_be_told(burst) || !is_gap(burst.last_time(), listed, kLongestBlock))
    return;
  pb::Incident all = joined(burst, head_.earlier_bursts());
  if (!is_long_enough(all)) return;
  burst = std::move(all);
  burst.set_of_bursts(true);
  head_.clear_earlier_bursts();
}

bool IncidentWriter::settle_blackouts(Nanos listed) {
  if (head_.has_blackout()) join_bursts(listed);
  const uint64_t told = meta_.incidents();
  const auto settle = [&](pb::Incident& blackout) {
    tell_if_proven(blackout, listed);
    publish(blackout);
  };
  if (head_.has_ended_blackout()) settle(*head_.mutable_ended_blackout());
  if (head_.has_blackout()) settle(*head_.mutable_blackout());
  return meta_.incidents() != told;
}

// The last blocked block had closed when its verdict arrived, and the tagger's clock has run on since.
bool IncidentWriter::settle_blackouts() {
  if (!arrival_ || arrival_->complete_at() < head_.blocked_at()) return false;
  return settle_blackouts(bounded(head_.last_blocked_time()) + arrival_->complete_at() - head_.blocked_at());
}

void IncidentWriter::note_parts(const Verdict& verdict, uint64_t sequence) {
  const Nanos passing_from = verdict.first_time + verdict.dark_head.microseconds * kMicrosecond;
  const Nanos passing_until = verdict.last_time - verdict.dark_tail.microseconds * kMicrosecond;
  Verdict part = verdict;
  part.silenced = 0;  // It does not say which those were.
  const auto cut = [&](Nanos first, Nanos last, uint32_t packets) -> const Verdict& {
    part.first_time = first;
    part.last_time = last;
    part.packets = packets;
    return part;
  };
  if (const uint32_t packets = verdict.dark_head.packets; packets > 0)
    note_blocked(cut(verdict.first_time, passing_from, packets), sequence);
  note_passage(cut(passing_from, passing_until, 0), /*proven=*/true);
  if (const uint32_t packets = verdict.dark_tail.packets; packets > 0)
    note_blocked(cut(passing_until, verdict.last_time, packets), sequence, /*shows_service=*/false);
}

void IncidentWriter::note_passage(const Verdict& verdict, bool proven) {
  const auto reaches = [&](const pb::Incident& blackout) {
    return verdict.last_time > blackout.first_time();
  };
  const auto end_of = [&](const pb::Incident& blackout) {
    return std::max(verdict.first_time, blackout.first_time());
  };
  if (head_.has_ended_blackout() && reaches(head_.ended_blackout()))
    head_.set_blackout_ended_by(std::min(head_.blackout_ended_by(), end_of(head_.ended_blackout())));
  if (head_.has_blackout() && reaches(head_.blackout()) && !is_bypassed(head_))
    end_blackout(end_of(head_.blackout()));
  head_.set_dark_from(std::max(head_.dark_from(), verdict.last_time));
  if (!proven || verdict.last_time < head_.last_passed_time()) return;
  head_.set_last_passed_time(verdict.last_time);
  head_.mutable_last_passed_flow()->set_log(verdict.log);
  head_.mutable_last_passed_flow()->set_flow(verdict.flow);
}

// Another function is silent on packets that came after all of the open blackout's, so that is over. One that
// is too short to tell may be of two dead functions in turn, and goes on.
void IncidentWriter::hand_over_blackout(const Verdict& blocked) {
  const pb::Incident& blackout = head_.blackout();
  if (blocked.reason != Reason::kFunctionSilent || head_.blackout_sureness() < kSilent ||
      blocked.where == blackout.where() || blocked.first_time < blackout.last_time() ||
      (!is_long_enough(blackout) && (!blackout.only_probes() || is_probe(blocked))))
    return;
  head_.set_dark_from(std::max(head_.dark_from(), blackout.last_time()));
  end_blackout(blackout.last_time());
}

// A block that reaches outside a blackout is counted whole.
void IncidentWriter::note_blocked(const Verdict& verdict, uint64_t sequence, bool shows_service) {
  if (newest_rules_ && head_.has_blackout()) hand_over_blackout(verdict);
  const bool is_known_service = shows_service && !is_probe(verdict);
  const bool is_of_ended = head_.has_ended_blackout() && verdict.first_time < head_.blackout_ended_by();
  if (is_of_ended) {
    pb::Incident& ended = *head_.mutable_ended_blackout();
    const Nanos began = ended.first_time();
    grow(ended, verdict, sequence);
    ended.set_first_time(began);
    if (is_known_service) ended.set_only_probes(false);
  }
  const bool was_dark =
      head_.last_blocked_time() > head_.dark_from() && !is_gap(head_.last_blocked_time(), verdict.first_time);
  head_.set_last_blocked_time(std::max(head_.last_blocked_time(), verdict.last_time));
  if (arrival_) head_.set_blocked_at(arrival_->clock);
  const bool begins = !head_.has_blackout();
  const bool begins_silent = begins && newest_rules_ && is_all_silenced(verdict);
  // What has lately passed did so during this block's silence, or after it.
  const bool is_overlapped = begins_silent && !is_of_ended && verdict.last_time <= head_.dark_from() &&
                             !is_gap(verdict.last_time, head_.dark_from(), kLongestBlock);
  const Nanos dark_from = is_overlapped        ? verdict.first_time - 1
                          : is_bypassed(head_) ? head_.blackout().first_time()
                                               : head_.dark_from();
  if (verdict.last_time <= dark_from || (begins && head_.last_passed_time() == 0)) return;

  pb::Incident& blackout = *head_.mutable_blackout();
  if (begins) {
    begin(blackout, pb::Incident::BLACKOUT, verdict, sequence);
    blackout.set_withheld(true);
    blackout.set_only_probes(verdict.service != 0);
    blackout.set_tells_probes(arrival_ && arrival_->rules >= 2);
    if (was_dark) blackout.set_first_time(head_.dark_from());  // Those blocks were listed before the pass.
  }
  if (const Sureness sureness = sureness_of(verdict, head_.last_passed_flow());
      begins || sureness > head_.blackout_sureness()) {
    blackout.set_where(blocker_of(verdict));
    head_.set_blackout_sureness(sureness);
  }
  if (begins_silent) head_.set_blackout_sureness(kSilentThroughout);
  if (is_known_service) blackout.set_only_probes(false);
  grow(blackout, verdict, sequence);
  blackout.set_first_time(std::max(blackout.first_time(), dark_from));
}

void IncidentWriter::end_blackout(Nanos by) {
  const pb::Incident& blackout = head_.blackout();
  if (!blackout.withheld() || is_gap(blackout.first_time(), by, kShortestBlackout - 1)) {
    close_ended_blackout();
    *head_.mutable_ended_blackout() = blackout;
    head_.set_blackout_ended_by(by);
  }
  head_.clear_blackout();
}

void IncidentWriter::close_ended_blackout() {
  if (head_.has_ended_blackout()) publish(*head_.mutable_ended_blackout());
  head_.clear_ended_blackout();
  head_.clear_blackout_ended_by();
}

// The rule of pages of version 2.
void IncidentWriter::watch_in_list_order(const Verdict& verdict, uint64_t sequence) {
  const bool blocked = verdict.reason == Reason::kFunctionSilent || verdict.policy_drops >= verdict.packets;
  if (head_.has_blackout() && (!blocked || !is_near(head_.blackout(), verdict.last_time))) {
    publish(*head_.mutable_blackout());
    head_.clear_blackout();
  }
  if (!blocked) return head_.set_last_passed_time(verdict.last_time);
  if (!head_.has_blackout()) {
    if (head_.last_passed_time() == 0 || is_gap(head_.last_passed_time(), verdict.first_time)) return;
    begin(*head_.mutable_blackout(), pb::Incident::BLACKOUT, verdict, sequence);
    head_.mutable_blackout()->set_where(blocker_of(verdict));
  }
  grow(*head_.mutable_blackout(), verdict, sequence);
  head_.mutable_blackout()->set_withheld(!is_long_enough(head_.blackout()));
}

}  // namespace cw::ledger
