#include "lab/rig/audit.h"

#include <fmt/format.h>

#include <numeric>
#include <ranges>

#include "base/text.h"
#include "base/verdict_text.h"
#include "lab/rig/finding_match.h"

namespace cw::lab {
namespace {

using Act = History::Act;
using Told = FindingMatch::Told;

constexpr size_t kActsShown = 8;

std::string describe(const Act& act, const History& history, const CopyGroups& copies) {
  std::string text = fmt::format("{} at {}", name_of(act.kind), act.where);
  if (act.packet == History::kNoPacket) return text;
  const History::Packet& packet = history.packets[act.packet];
  const CopyGroup& group = copies.of(act.packet);
  if (act.kind == Kind::kInject) text += " by replay";
  if (group.packets > 1)
    text += fmt::format(" of 1 in {} copies{}", group.packets, group.blocked ? ", some blocked" : "");
  return text + (packet.lost_by_tap ? ", lost by a tap" : packet.unlogged ? ", unlogged" : "");
}

class Auditor {
 public:
  Auditor(const History& history, const MemoryLedger::Chain& chain)
      : history_(history),
        verdicts_(chain.verdicts),
        saved_at_(chain.saved_at),
        blocks_(history, verdicts_, audit_.wrong),
        copies_(history),
        allowances_(history.allowances) {
    for (History::Allowance& each : allowances_) each.packets += leaves_its_count(each) ? 1 : 0;
    for (size_t block = 0; block < verdicts_.size(); ++block) {
      const Verdict& verdict = verdicts_[block];
      int64_t unnamed = verdict.flow == kStrayFlow ? verdict.packets : 0;
      for (const Finding& finding : verdict.findings) unnamed -= finding.packets + finding.sequels;
      unnamed_.push_back(unnamed);
      if (verdict.blocks_before > 0 || verdict.blocks_after > 0)
        ranged_.emplace(std::pair(verdict.log, verdict.flow), block);
    }
  }

  Audit run() {
    if (!audit_.wrong.empty()) audit_.kinds_of_wrong.insert(Audit::kSkipped);
    audit_.left_chain = blocks_.left_chain();
    audit_.policy_sends_not_shown = static_cast<int64_t>(history_.policy_sends);
    audit_.packets = std::ranges::count_if(
        history_.packets, [](const History::Packet& packet) { return packet.departed != kForever; });
    const FindingMatch match = match_findings(history_, verdicts_, blocks_, copies_, by_need_of_a_finding());
    for (const auto& [block, finding, taken] : match.unfounded) {
      wrong(taken                     ? Audit::kToldTwice
            : touched(block, finding) ? Audit::kMisplaced
                                      : Audit::kUntouchedAccused,
            fmt::format("false finding, {} {}", format_findings({finding}), truth_near(block, finding)),
            block);
    }
    for (size_t act = 0; act < history_.acts.size(); ++act) weigh(history_.acts[act], match.acts[act]);
    for (size_t block = 0; block < verdicts_.size(); ++block) judge(block);
    return std::move(audit_);
  }

 private:
  // Those that no trouble can excuse come first, and then those that would spend an excuse.
  std::vector<size_t> by_need_of_a_finding() {
    std::vector<int> need;
    const auto [allowances, unnamed] = std::pair(allowances_, unnamed_);
    for (const Act& act : history_.acts) {
      const bool excused = act.optional || may_cancel(act) || excuse(act);
      const bool spends = allowances_ != allowances || unnamed_ != unnamed;
      need.push_back(!excused ? 2 : spends);
      if (spends) std::tie(allowances_, unnamed_) = std::tie(allowances, unnamed);
    }
    std::vector<size_t> order(need.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater(), [&](size_t act) { return need[act]; });
    return order;
  }

  // Whether a failed send's count may go to another packet. A copy is excused without a bound, and a packet
  // beside an extra one of its connection looks altered.
  bool leaves_its_count(const History::Allowance& lapse) const {
    if (lapse.unsent == History::kNoPacket) return false;
    return copies_.of(lapse.unsent).packets > 1 || std::ranges::any_of(history_.acts, [&](const Act& act) {
             return act.kind == Kind::kInject && act.from == lapse.place &&
                    act.connection == history_.packets[lapse.unsent].connection &&
                    act.time > lapse.from - kVerifierSlack && act.time < lapse.to + kLongestWait;
           });
  }

  bool may_cancel(const Act& act) const {
    return act.packet != History::kNoPacket && copies_.of(act.packet).may_cancel;
  }

  // Whether anything was done to that connection by the block's time.
  bool touched(size_t block, const Finding& finding) const {
    return std::ranges::any_of(history_.acts, [&](const Act& act) {
      return finding.connection.value_or(act.connection) == act.connection &&
             blocks_.near(act, block, 2 * kLongestWait);
    });
  }

  void wrong(std::string_view kind, const std::string& what, size_t block) {
    audit_.kinds_of_wrong.insert(kind);
    audit_.wrong.push_back(fmt::format("{}: {}", what, format_line("", verdicts_[block], false)));
  }

  std::string truth_near(size_t block, const Finding& finding) const {
    std::vector<std::string> acts;
    for (const Act& act : history_.acts) {
      if (acts.size() < kActsShown && finding.connection == act.connection &&
          blocks_.near(act, block, kLongestWait))
        acts.push_back(describe(act, history_, copies_));
    }
    return fmt::format("[truly: {}]", fmt::join(acts, "; "));
  }

  auto all_blocks() const { return std::views::iota(size_t{0}, verdicts_.size()); }

  // These go by the blindness that came before that block's verdict was saved.
  bool may_have_been_blind(Nanos time, size_t block) const {
    return time <= history_.last_blindness_at(0, SIZE_MAX, saved_at_[block]) + kLongestWait;
  }
  bool may_have_been_blind(const Act& beside, Nanos time, size_t block) const {
    return time <= history_.last_blindness_at(beside.from, beside.to, saved_at_[block]) + kLongestWait;
  }

  // Whether an extra packet may be one that was sent while a tap was blind.
  bool may_be_from_blindness(const Act& injection, size_t block) const {
    Nanos sent_on = history_.last_blindness_at(injection.from, injection.to, saved_at_[block]);
    for (const auto& [place, from, to] : history_.pauses) {
      if (place <= injection.to && from <= std::min(sent_on + kLongestWait, injection.time + kVerifierSlack))
        sent_on = std::max(sent_on, to);
    }
    return injection.time <= sent_on + kLongestWait;
  }

  void weigh(const Act& act, Told told) {
    if (act.optional) return;
    Audit::Acts& acts = audit_.acts[static_cast<size_t>(act.kind)];
    const size_t block = act.kind == Kind::kInject ? BlockMap::kNoBlock : blocks_.block_of(act.packet);
    ++acts.done;
    if (block != BlockMap::kNoBlock && vouches(verdicts_[block]) && !may_cancel(act)) {
      wrong(Audit::kFalseClean, fmt::format("{} missed", describe(act, history_, copies_)), block);
    } else if (told != Told::kNot) {
      ++acts.tampered;
      acts.exact += told == Told::kExactly;
    } else if (may_cancel(act)) {
      ++acts.cancelled;
    } else if (excuse(act)) {
      ++acts.unknown;
    } else {
      audit_.kinds_of_wrong.insert("finding_missing");
      audit_.wrong.push_back(fmt::format("{} missed with no excuse, {} {}", describe(act, history_, copies_),
                                         format_time(act.time), format_connection(act.connection)));
    }
  }

  // For an act that no finding tells of.
  bool excuse(const Act& act) {
    const bool injected = act.kind == Kind::kInject;
    if (injected ? !act.logged && !act.delivered : blocks_.block_of(act.packet) == BlockMap::kNoBlock)
      return true;
    if (blocks_.written_off(act.time)) return true;
    // No log holds such a packet, so the most that can be said is that the tap had a lapse.
    const auto tells_of_lapse = [&](size_t block) {
      return verdicts_[block].reason == Reason::kTapOverflow && blocks_.near(act, block, kLongestWait);
    };
    if (injected && !act.logged && std::ranges::any_of(all_blocks(), tells_of_lapse) && spend_allowance(act))
      return true;
    const Nanos began = injected ? act.time : history_.packets[act.packet].departed;
    // An extra packet looks like one that waited in a paused tap. A modified or rerouted one is missing too,
    // which only a copy can hide.
    const bool only_extra = injected || (act.kind != Kind::kDrop && copies_.of(act.packet).packets > 1);
    const auto was_blind = [&](size_t block) {
      return (only_extra && may_be_from_blindness(act, block)) ||
             (!injected && may_have_been_blind(act, began, block));
    };
    if (blindness_is_told(act, was_blind) || stream_met_trouble(act, only_extra)) return true;
    if (!injected)
      return history_.packets[act.packet].lost_by_tap || history_.packets[act.packet].unlogged ||
             spend_allowance(act);
    if (count_as_stray(act, [&](size_t block) { return may_have_been_blind(act, began, block); }))
      return true;
    return (act.unlogged || spend_allowance(act)) && count_as_stray(act, [](size_t) { return true; });
  }

  // Whether a block near it pleads a blindness that `was_blind` allows that block.
  bool blindness_is_told(const Act& act, const std::function<bool(size_t)>& was_blind) const {
    return std::ranges::any_of(all_blocks(), [&](size_t block) {
      return pleads_blindness(verdicts_[block]) && blocks_.near(act, block, kLongestWait) && was_blind(block);
    });
  }

  // In an unbroken stream, an extra copy may be one that entered unlogged far earlier, and a missing one may
  // be held until a later gap. Its block must be unknown.
  bool stream_met_trouble(Act act, bool as_extra) {
    if (act.packet == History::kNoPacket || copies_.of(act.packet).packets == 1) return false;
    const size_t block = blocks_.block_of(act.packet);
    if (block != BlockMap::kNoBlock && vouches(verdicts_[block])) return false;
    const auto met_trouble = [&](size_t copy) {
      const History::Packet& packet = history_.packets[copy];
      act.time = packet.last_seen;
      if (!as_extra)
        return spend_allowance(act) ||
               blindness_is_told(act, [&](size_t told) { return may_have_been_blind(act, act.time, told); });
      return packet.unlogged || (copy != act.packet && follows_unlogged(act)) ||
             blindness_is_told(act, [&](size_t told) { return may_be_from_blindness(act, told); });
    };
    return std::ranges::any_of(as_extra ? copies_.stream_before(act.packet, act.to) : until_overdue(act),
                               met_trouble);
  }

  // The copies from a missing one on, while each that comes out can stand for the oldest that is owed.
  std::vector<size_t> until_overdue(const Act& act) const {
    std::vector<size_t> stream = copies_.stream_after(act.packet, act.to);
    for (size_t owed = 0, next = 1; next < stream.size(); ++next) {
      const History::Packet& copy = history_.packets[stream[next]];
      if (next > owed + 1 && copy.departed > history_.packets[stream[owed]].last_seen + kLongestWait)
        stream.resize(next);
      owed += copy.last_place >= act.to || copy.last_place < act.from ? 1 : 0;
    }
    return stream;
  }

  // Whether its link may then have held a packet that had entered unlogged.
  bool follows_unlogged(const Act& act) const {
    return std::ranges::any_of(history_.allowances, [&](const History::Allowance& lapse) {
      return lapse.unlogged && lapse.place == act.from && act.time + kVerifierSlack >= lapse.from &&
             act.time - kLongestWait <= lapse.to;
    });
  }

  // An injected packet that passed a tap unlogged is extra on the link below, where it takes one of the
  // count.
  uint64_t taken_below(const History::Allowance& lapse, const Act& act) const {
    if (act.kind != Kind::kInject || act.from != lapse.place || lapse.forgery == History::kNoPacket) return 0;
    const Act& hidden = history_.acts[lapse.forgery];
    const auto also_missed = [&](const History::Allowance& next) {
      return next.place == act.to && next.to >= lapse.from && next.from <= lapse.to + kLongestWait;
    };
    return hidden.packet == History::kNoPacket && std::ranges::none_of(history_.allowances, also_missed) ? 1
                                                                                                         : 0;
  }

  // Only a packet that was not logged can seem to come from nowhere. No count bounds the copies that a lapse
  // excuses.
  bool spend_allowance(const Act& act) {
    const bool unbounded = act.packet != History::kNoPacket && copies_.of(act.packet).packets > 1;
    const auto fits = [&](const History::Allowance& allowance) {
      if (allowance.unsent != History::kNoPacket && allowance.place != act.from) return false;
      return (unbounded || allowance.packets > taken_below(allowance, act)) && allowance.place >= act.from &&
             allowance.place <= act.to && (act.kind == Kind::kDrop || allowance.unlogged) &&
             act.time + kLongestWait >= allowance.from && act.time - kLongestWait <= allowance.to;
    };
    auto fitting = allowances_ | std::views::filter(fits);
    const auto nearest = std::ranges::min_element(fitting, {}, [&](const History::Allowance& allowance) {
      // A missing packet is the lower tap's to excuse, and must leave the upper one's to the link above.
      return std::pair(allowance.unsent == History::kNoPacket &&
                           allowance.place != (act.kind == Kind::kInject ? act.from : act.to),
                       std::abs(act.time - std::clamp(act.time, allowance.from, allowance.to)));
    });
    if (nearest != fitting.end() && !unbounded) --nearest->packets;
    return nearest != fitting.end();
  }

  // A stray verdict that counts more packets than it names stands for that many unproven ones.
  bool count_as_stray(const Act& act, const std::function<bool(size_t)>& may_stand_for_it) {
    for (const size_t block : all_blocks()) {
      if (unnamed_[block] <= 0 || !blocks_.near(act, block, kLongestWait) || !may_stand_for_it(block))
        continue;
      --unnamed_[block];
      return true;
    }
    return false;
  }

  bool any_packet(size_t block, const auto& test) const {
    return std::ranges::any_of(blocks_.packets_of(block), [&](size_t packet) {
      return test(history_.packets[packet], copies_.of(packet));
    });
  }

  // Which of several copies a function blocked cannot be known.
  bool policy_drops_fit(size_t block) const {
    uint32_t least = 0;
    uint32_t most = 0;
    for (const size_t packet : blocks_.packets_of(block)) {
      const CopyGroup& group = copies_.of(packet);
      const bool is_anonymous = history_.packets[packet].renumbered;
      least += group.blocked && group.packets == 1 && !group.may_cancel && !is_anonymous;
      most += group.blocked || is_anonymous;
    }
    return verdicts_[block].policy_drops >= least && verdicts_[block].policy_drops <= most;
  }

  void check_vouched(size_t block, bool whole) {
    const Verdict& verdict = verdicts_[block];
    for (const size_t index : blocks_.packets_of(block)) {
      const History::Packet& packet = history_.packets[index];
      if ((!packet.lost_by_tap && !packet.unlogged) || copies_.of(index).may_cancel) continue;
      wrong(Audit::kFalseClean,
            fmt::format("vouched for, but {} 1 of {} copies at {}",
                        packet.unlogged ? "a tap did not log" : fmt::format("tap {} lost", packet.last_place),
                        copies_.of(index).packets, format_time(packet.last_seen)),
            block);
    }
    if (verdict.outcome == Outcome::kClean && whole && !policy_drops_fit(block))
      wrong("policy_count", "wrong policy drops", block);
    for (auto [other, end] = ranged_.equal_range({verdict.log, verdict.flow}); other != end; ++other) {
      // A block in between may hold no copy. If it holds the harmed one, weigh() objects.
      const Verdict& told = verdicts_[other->second];
      if (verdict.block == told.block - told.blocks_before || verdict.block == told.block + told.blocks_after)
        wrong("range_too_wide", "vouched for, but first or last in a finding's range", block);
    }
  }

  // A stray has no packets of the tagger's, so it is one of a harmed group's that passed at its time.
  bool harmed_copy_near(size_t stray) const {
    return std::ranges::any_of(std::views::iota(size_t{0}, history_.packets.size()), [&](size_t packet) {
      const Nanos seen = history_.packets[packet].last_seen;
      const CopyGroup& group = copies_.of(packet);
      return group.harmed && group.packets > 1 && seen + kVerifierSlack >= verdicts_[stray].first_time &&
             seen - kVerifierSlack <= verdicts_[stray].last_time;
    });
  }

  // Whether a function was said to have stopped, or its witness to have lost packets, so that a blocked copy
  // of this packet may have been lost.
  bool may_have_lost(const CopyGroup& copies) const {
    return std::ranges::any_of(all_blocks(), [&](size_t block) {
      const Verdict& verdict = verdicts_[block];  // Findings take the place of a lapse as its reason.
      const auto is_then = [&](const History::Allowance& lapse) {
        return lapse.from <= verdict.last_time + kLongestWait &&
               lapse.to >= verdict.first_time - kLongestWait;
      };
      return (verdict.reason == Reason::kFunctionSilent || verdict.reason == Reason::kTapOverflow ||
              (!verdict.findings.empty() && std::ranges::any_of(history_.allowances, is_then))) &&
             any_packet(block, [&](const History::Packet& other, const CopyGroup& group) {
               return &group == &copies && other.blocked;
             });
    });
  }

  // Copies that a gap or its shadow has touched cannot be counted until they pause.
  bool met_trouble(const CopyGroup& copies, const History::Packet& packet, size_t block) const {
    return may_have_been_blind(copies.first, block) ||
           std::ranges::any_of(history_.allowances, [&](const History::Allowance& lapse) {
             return lapse.from <= packet.last_seen + kVerifierSlack &&
                    copies.first <= end_of(lapse) + kLongestWait;
           });
  }

  // A paused tap knows only that it missed packets before it woke.
  Nanos end_of(const History::Allowance& lapse) const {
    Nanos end = lapse.to;
    for (const auto& [place, from, to] : history_.pauses) {
      if (place == lapse.place && from <= lapse.to) end = std::max(end, to);
    }
    return end;
  }

  // Behind a NAT that renumbers them, nothing says which of the lookalikes that were inside together was
  // harmed. Without a NAT they are of one connection.
  bool may_be_a_harmed_lookalike(const History::Packet& packet) const {
    return packet.renumbered && std::ranges::any_of(history_.acts, [&](const Act& act) {
             return act.kind != Kind::kInject && act.from > 0 && history_.packets[act.packet].renumbered &&
                    (!history_.sent_as.empty() || act.connection == packet.connection) &&
                    std::abs(history_.packets[act.packet].departed - packet.departed) < kVerifierSlack;
           });
  }

  bool justified(size_t block) const {
    const Reason reason = verdicts_[block].reason;
    // A tampered block's doubt is told in the next verdict.
    if (verdicts_[block].flow == kStrayFlow && reason == Reason::kFunctionSilent &&
        verdicts_[block].packets == 0)
      return block > 0 && any_packet(block - 1, [](const History::Packet&, const CopyGroup& group) {
               return group.blocked;
             });
    if (verdicts_[block].flow == kStrayFlow)
      return reason == Reason::kIdenticalCopies && harmed_copy_near(block);
    return any_packet(block, [&](const History::Packet& packet, const CopyGroup& group) {
      if (reason == Reason::kFunctionSilent) return group.blocked;
      if (reason == Reason::kIdenticalCopies && may_be_a_harmed_lookalike(packet)) return true;
      const bool has_copies = group.packets > 1 || group.extra > 0;
      return reason == Reason::kIdenticalCopies && has_copies &&
             (group.harmed || group.stream || met_trouble(group, packet, block) ||
              (group.blocked && may_have_lost(group)));
    });
  }

  void judge(size_t block) {
    const Verdict& verdict = verdicts_[block];
    const bool stray = verdict.flow == kStrayFlow;
    audit_.policy_sends_not_shown -= verdict.policy_sends;
    audit_.justified.push_back(is_unknown(verdict) && justified(block));
    const bool whole = stray || blocks_.packets_of(block).size() == verdict.packets;
    const bool cut_off = blocks_.written_off(verdict.first_time) || blocks_.written_off(verdict.last_time);
    if (!whole && !cut_off) wrong(Audit::kSkipped, "wrong count", block);
    if (verdict.outcome == Outcome::kTampered && verdict.findings.empty())
      wrong(Audit::kUntouchedAccused, "false tampered", block);
    if (vouches(verdict)) check_vouched(block, whole);
    if (stray || verdict.open_ended) return;

    const Nanos delay = saved_at_[block] - verdict.last_time;
    ++audit_.blocks;
    audit_.delay.add(delay);
    audit_.clean_blocks += verdict.outcome == Outcome::kClean ? 1 : 0;
    if (is_unknown(verdict) && !audit_.justified.back()) {
      audit_.unknown.push_back(format_line("", verdict, false));
      if (verdict.reason == Reason::kIdenticalCopies && whole)
        wrong("unknown_without_cause", "unknown, but no copy was harmed", block);
    }
    if (verdict.outcome != Outcome::kUnverifiable && delay <= 2 * kSecond) audit_.timely += verdict.packets;
  }

  const History& history_;
  const std::vector<Verdict>& verdicts_;
  const std::vector<Nanos>& saved_at_;
  Audit audit_;
  BlockMap blocks_;
  CopyGroups copies_;
  std::vector<History::Allowance> allowances_;  // What is left of them.
  std::vector<int64_t> unnamed_;                // By block: a stray's packets beyond its findings.
  std::multimap<std::pair<LogId, uint64_t>, size_t> ranged_;
};

}  // namespace

Audit::Acts Audit::all_acts() const {
  Acts all;
  for (const Acts& kind : acts) all += kind;
  return all;
}

std::vector<std::string> list_acts(const History& history) {
  const CopyGroups copies(history);
  std::vector<std::string> lines;
  lines.reserve(history.acts.size());
  for (const Act& act : history.acts) {
    lines.push_back(fmt::format("{} truth: {} ({})", format_time(act.time), describe(act, history, copies),
                                format_connection(act.connection)));
  }
  return lines;
}

void print_if_asked(std::vector<std::string> lines, const std::vector<Verdict>& verdicts) {
  if (std::getenv("CW_VERBOSE") == nullptr) return;
  for (Verdict verdict : verdicts) {
    const std::vector<Finding> findings = std::exchange(verdict.findings, {});
    lines.push_back(
        fmt::format("{} [from {}]", format_line("", verdict, false), format_time(verdict.first_time)));
    for (const Finding& finding : findings) lines.back() += "\n    " + format_findings({finding});
  }
  std::ranges::stable_sort(lines, {}, [](const std::string& line) { return line.substr(0, line.find(' ')); });
  fmt::print("{}\n", fmt::join(lines, "\n"));
}

Audit audit(const History& history, const MemoryLedger::Chain& chain) {
  if (history.sent_as.empty()) return Auditor(history, chain).run();
  // Only an injection is named as it appeared.
  MemoryLedger::Chain renamed = chain;
  for (Verdict& verdict : renamed.verdicts) {
    for (Finding& finding : verdict.findings) {
      if (finding.kind == Kind::kInject && finding.connection &&
          history.sent_as.contains(*finding.connection))
        finding.connection = history.sent_as.at(*finding.connection);
    }
  }
  return Auditor(history, renamed).run();
}

}  // namespace cw::lab
