#include "lab/rig/audit.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "base/text.h"
#include "base/verdict_text.h"

namespace cw::lab {
namespace {

constexpr size_t kNoBlock = SIZE_MAX;
constexpr Nanos kRounding = 2 * kMicrosecond;
constexpr Nanos kTwinsApart = 5 * kMillisecond;
constexpr Nanos kInjectionReach = 3 * kSecond;
// Each injection takes its own block's finding before any reaches for a neighbour's.
constexpr std::array<Nanos, 3> kReaches{0, 100 * kMillisecond, kInjectionReach};

class Auditor {
 public:
  Auditor(const History& history, const MemoryLedger::Chain& chain)
      : history_(history),
        chain_(chain),
        blocks_(chain.verdicts.size()),
        block_of_(history.packets.size(), kNoBlock) {}

  Audit run() {
    for (const Verdict& verdict : chain_.verdicts) audit_.left_chain.push_back(verdict.last_time);
    audit_.policy_sends_not_shown = static_cast<int64_t>(history_.policy_sends);
    index_flows();
    deal_packets();
    std::vector<const History::Act*> inexact;
    inexact.reserve(history_.acts.size());
    for (const History::Act& act : history_.acts) inexact.push_back(&act);
    for (const Nanos reach : kReaches)
      std::erase_if(inexact, [&](const History::Act* act) { return weigh_exact(*act, reach); });
    std::erase_if(inexact, [&](const History::Act* act) { return weigh_as_twins_drop(*act); });
    split_findings();
    for (const Nanos reach : kReaches)
      std::erase_if(inexact,
                    [&](const History::Act* act) { return weigh_injection_as_other_kind(*act, reach); });
    for (const History::Act* act : inexact) weigh_inexact(*act);
    for (size_t block = 0; block < blocks_.size(); ++block) judge(block);
    return std::move(audit_);
  }

 private:
  struct Block {
    uint32_t packets = 0;
    uint32_t blocked = 0;
    bool touched = false;
    bool lost_by_tap = false;
    std::vector<Finding> unexplained;
    int64_t unnamed = 0;  // Of strays: the packets beyond its findings.
  };

  void wrong(const std::string& what, size_t block) {
    audit_.wrong.push_back(fmt::format("{}: {}", what, format_line("", chain_.verdicts[block], false)));
  }

  void index_flows() {
    std::map<std::pair<LogId, uint64_t>, std::tuple<uint64_t, std::optional<Connection>, size_t>> flows;
    for (size_t block = 0; block < blocks_.size(); ++block) {
      const Verdict& verdict = chain_.verdicts[block];
      auto& [next, connection, previous] = flows[{verdict.log, verdict.flow}];
      // Only an open-ended record of the same log, since the flow's last verdict, stands for missing blocks.
      const bool may_skip = verdict.flow != kStrayFlow &&
                            std::ranges::any_of(open_ended_, [&, since = previous](size_t record) {
                              return record >= since && chain_.verdicts[record].log == verdict.log;
                            });
      if (may_skip ? verdict.block < next : verdict.block != next) wrong("out of order", block);
      next = verdict.block + 1;
      previous = block;
      if (verdict.connection) connection = verdict.connection;
      if (!connection && may_skip && verdict.flow >= kFirstOwnFlow) connection = connection_of(verdict);
      blocks_[block].unexplained = verdict.findings;
      if (verdict.flow == kStrayFlow) {
        blocks_[block].unnamed = verdict.packets;
        for (const Finding& finding : verdict.findings) blocks_[block].unnamed -= finding.packets;
      }
      if (verdict.outcome == Outcome::kTampered) tampered_.push_back(block);
      if (verdict.open_ended) {
        open_ended_.push_back(block);
      } else if (verdict.flow != kStrayFlow) {
        (connection ? own_[*connection] : pooled_).push_back(block);
      }
    }
  }

  // For a flow whose first block, which names it, was lost with a log.
  std::optional<Connection> connection_of(const Verdict& verdict) const {
    std::map<Connection, std::vector<Nanos>> departures;
    for (const History::Packet& packet : history_.packets) {
      if (packet.departed >= verdict.first_time - kRounding &&
          packet.departed <= verdict.last_time + kRounding)
        departures[packet.connection].push_back(packet.departed);
    }
    for (const auto& [connection, times] : departures) {
      if (times.size() == verdict.packets && times.front() <= verdict.first_time + kRounding &&
          times.back() >= verdict.last_time - kRounding)
        return connection;
    }
    return std::nullopt;
  }

  // Packets are dealt last first, so where two blocks share a microsecond the later one is filled first.
  size_t find(const std::vector<size_t>& blocks, Nanos time) const {
    const auto first = [&](size_t block) { return chain_.verdicts[block].first_time - kRounding; };
    for (auto block = std::ranges::upper_bound(blocks, time, {}, first); block != blocks.begin();) {
      const Verdict& verdict = chain_.verdicts[*--block];
      if (verdict.last_time + kRounding < time) break;
      if (blocks_[*block].packets < verdict.packets) return *block;
    }
    return kNoBlock;
  }

  size_t find_own(const History::Packet& packet) const {
    for (auto [same, end] = tags_.equal_range(packet.tag); same != end; ++same) {
      const auto own = own_.find(same->second);
      const size_t block = own != own_.end() ? find(own->second, packet.departed) : kNoBlock;
      if (block != kNoBlock) return block;
    }
    return kNoBlock;
  }

  bool written_off(Nanos time) const {
    return std::ranges::any_of(open_ended_, [&](size_t block) {
      const Verdict& verdict = chain_.verdicts[block];
      return verdict.first_time - 2 * kSecond <= time && time <= verdict.last_time + kSecond;
    });
  }

  void deal_packets() {
    std::set<std::pair<Tag, Connection>> tags;
    for (const History::Packet& packet : history_.packets) tags.emplace(packet.tag, packet.connection);
    tags_.insert(tags.begin(), tags.end());

    std::vector<size_t> order(history_.packets.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t packet) { return history_.packets[packet].departed; });
    for (const size_t index : order | std::views::reverse) {
      const History::Packet& packet = history_.packets[index];
      if (packet.departed == kForever) continue;
      ++audit_.packets;
      size_t block = find_own(packet);
      if (block == kNoBlock && !written_off(packet.departed)) block = find(pooled_, packet.departed);
      if (block == kNoBlock) {
        if (!written_off(packet.departed))
          audit_.wrong.push_back(fmt::format("packet {} has no verdict, {} {}", index,
                                             format_time(packet.departed),
                                             format_connection(packet.connection)));
        continue;
      }
      block_of_[index] = block;
      audit_.left_chain[block] = std::max(audit_.left_chain[block], packet.last_seen);
      ++blocks_[block].packets;
      blocks_[block].blocked += packet.blocked ? 1 : 0;
      blocks_[block].lost_by_tap |= packet.lost_by_tap;
    }
  }

  // Uses up one packet of the block's first finding that fits.
  bool use_finding(size_t block, const auto& fits) {
    for (Finding& finding : blocks_[block].unexplained) {
      if (finding.packets == 0 || !fits(finding)) continue;
      --finding.packets;
      return blocks_[block].touched = true;
    }
    return false;
  }

  // `unnamed` also lets a finding with no connection explain it.
  bool explain(const History::Act& act, size_t block, bool unnamed) {
    return use_finding(block, [&](const Finding& finding) {
      return finding.kind == act.kind && finding.where == act.where &&
             (finding.connection == act.connection || (unnamed && !finding.connection));
    });
  }

  // Returns whether a finding has its kind and hop. Call it for every act before weigh_inexact() for any.
  bool weigh_exact(const History::Act& act, Nanos reach) {
    Audit::Acts& acts = audit_.acts[static_cast<size_t>(act.kind)];
    const auto explained = [&](bool unnamed) {
      if (act.kind != Kind::kInject)
        return block_of_[act.packet] != kNoBlock && explain(act, block_of_[act.packet], unnamed);
      return std::ranges::any_of(
          tampered_, [&](size_t block) { return near(act, block, reach) && explain(act, block, unnamed); });
    };
    if (!explained(false) && !explained(true)) return false;
    ++acts.done;
    ++acts.tampered;
    ++acts.exact;
    return true;
  }

  // A link that drops one of two identical packets which left together delivers just what it would by
  // dropping the other. The finding must then be exact for that one, which nothing else befell.
  bool weigh_as_twins_drop(const History::Act& act) {
    if (act.kind != Kind::kDrop) return false;
    const History::Packet& dropped = history_.packets[act.packet];
    for (size_t other = 0; other < history_.packets.size(); ++other) {
      const History::Packet& twin = history_.packets[other];
      if (twin.serial != dropped.serial || twin.connection != dropped.connection || twin.blocked ||
          twin.lost_by_tap || std::abs(twin.departed - dropped.departed) > kTwinsApart)
        continue;
      const bool touched = std::ranges::any_of(history_.acts, [&](const History::Act& each) {
        return each.kind != Kind::kInject && each.packet == other;
      });
      if (touched || block_of_[other] == kNoBlock || !explain(act, block_of_[other], false)) continue;
      audit_.acts[static_cast<size_t>(act.kind)] += {.done = 1, .on_twin = 1};
      return true;
    }
    return false;
  }

  bool weigh_injection_as_other_kind(const History::Act& act, Nanos reach) {
    if (act.kind != Kind::kInject || !use_findings_naming(act, reach)) return false;
    audit_.acts[static_cast<size_t>(act.kind)] += {.done = 1, .tampered = 1};
    return true;
  }

  void weigh_inexact(const History::Act& act) {
    Audit::Acts& acts = audit_.acts[static_cast<size_t>(act.kind)];
    ++acts.done;
    if (act.kind == Kind::kInject) {
      ++acts.unknown;
      if (!excuse_injection(act))
        audit_.wrong.push_back(fmt::format("inject at {} missed, {}", act.where, format_time(act.time)));
      return;
    }
    use_findings_naming(act, kInjectionReach);
    const size_t block = block_of_[act.packet];
    const Verdict* verdict = block != kNoBlock ? &chain_.verdicts[block] : nullptr;
    if (verdict != nullptr) blocks_[block].touched = true;
    if (verdict != nullptr && (verdict->outcome == Outcome::kClean || verdict->intact))
      return wrong(fmt::format("{} at {} missed", name_of(act.kind), act.where), block);
    ++(verdict != nullptr && verdict->outcome == Outcome::kTampered ? acts.tampered : acts.unknown);
  }

  // A modification or a reroute is one packet missing and one extra.
  void split_findings() {
    for (const size_t block : tampered_) {
      std::vector<Finding>& findings = blocks_[block].unexplained;
      for (Finding extra : std::vector(findings)) {
        if (extra.kind != Kind::kModify && extra.kind != Kind::kReroute) continue;
        extra.kind = Kind::kInject;
        findings.push_back(std::move(extra));
      }
    }
  }

  // An act may be reported nearby as another kind, as when a tap was blind or a drop stood beside an
  // injection.
  bool use_findings_naming(const History::Act& act, Nanos reach) {
    const auto use = [&](bool extra) {
      return std::ranges::any_of(tampered_, [&](size_t block) {
        return near(act, block, reach) && use_finding(block, [&](const Finding& finding) {
                 return (finding.kind == Kind::kInject) == extra &&
                        (finding.connection ? finding.connection == act.connection
                                            : finding.where == act.where);
               });
      });
    };
    const bool as_extra = act.kind != Kind::kDrop && use(true);
    return (act.kind != Kind::kInject && use(false)) || as_extra;
  }

  bool near(const History::Act& act, size_t block, Nanos reach = kInjectionReach) const {
    const Verdict& verdict = chain_.verdicts[block];
    // A packet may wait in a paused tap for any time before it is touched, and its verdict bears its own
    // time.
    const Nanos began =
        act.kind == Kind::kInject ? act.time : std::min(act.time, history_.packets[act.packet].departed);
    return verdict.first_time - reach <= act.time &&
           began - act.tagger_asleep <= audit_.left_chain[block] + reach;
  }

  // It needs no finding if it was lost with every log that held it, or if readers were told that contents
  // then are unknown. A stray verdict that counts more packets than it names says so once for each.
  bool excuse_injection(const History::Act& act) {
    if ((act.logged_by == 0 && !act.delivered) || written_off(act.time)) return true;
    Block* counting = nullptr;
    for (size_t block = 0; block < blocks_.size(); ++block) {
      const Verdict& verdict = chain_.verdicts[block];
      // A stray bears the time at which a tap passed it, which may have held it for long. It must then count
      // it.
      const bool held = verdict.flow == kStrayFlow && act.time <= verdict.first_time &&
                        verdict.first_time <= act.last_passed;
      const bool nearby = near(act, block);
      if (!nearby && !held) continue;
      if (nearby && verdict.outcome == Outcome::kUnverifiable && !verdict.intact) return true;
      if (counting == nullptr && blocks_[block].unnamed > 0) counting = &blocks_[block];
    }
    if (counting != nullptr) --counting->unnamed;
    return counting != nullptr;
  }

  void judge(size_t index) {
    const Verdict& verdict = chain_.verdicts[index];
    const Block& block = blocks_[index];
    const bool clean = verdict.outcome == Outcome::kClean;
    audit_.policy_sends_not_shown -= verdict.policy_sends;
    const bool whole = verdict.flow == kStrayFlow || block.packets == verdict.packets;
    if (!whole && !written_off(verdict.first_time) && !written_off(verdict.last_time))
      wrong("wrong count", index);
    if (verdict.outcome == Outcome::kTampered && !block.touched && whole) wrong("false tampered", index);
    if (clean && block.lost_by_tap) wrong("clean, but a tap lost a packet", index);
    if (clean && whole && block.blocked != verdict.policy_drops) wrong("wrong policy drops", index);
    if (verdict.flow == kStrayFlow || verdict.open_ended) return;

    const Nanos delay = chain_.saved_at[index] - verdict.last_time;
    ++audit_.blocks;
    audit_.delay.add(delay);
    audit_.clean_blocks += clean ? 1 : 0;
    if (verdict.outcome == Outcome::kUnverifiable && !verdict.intact)
      audit_.unknown.push_back(format_line("", verdict, false));
    if (verdict.outcome != Outcome::kUnverifiable && delay <= 2 * kSecond) audit_.timely += verdict.packets;
  }

  const History& history_;
  const MemoryLedger::Chain& chain_;
  std::vector<Block> blocks_;
  std::vector<size_t> block_of_;
  std::map<Connection, std::vector<size_t>> own_;
  std::multimap<Tag, Connection> tags_;
  std::vector<size_t> pooled_;
  std::vector<size_t> tampered_;
  std::vector<size_t> open_ended_;
  Audit audit_;
};

}  // namespace

Audit::Acts Audit::all_acts() const {
  Acts all;
  for (const Acts& kind : acts) all += kind;
  return all;
}

Audit audit(const History& history, const MemoryLedger::Chain& chain) {
  return Auditor(history, chain).run();
}

}  // namespace cw::lab
