#include "lab/rig/block_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "base/text.h"
#include "base/verdict_text.h"
#include "tap/log.h"

namespace cw::lab {
namespace {

constexpr Nanos kRounding = 2 * kMicrosecond;

bool tells_of_lost_mark(const Verdict& verdict) {
  return verdict.open_ended && verdict.reason == Reason::kNoEvidence;
}

}  // namespace

BlockMap::BlockMap(const History& history, const std::vector<Verdict>& verdicts,
                   std::vector<std::string>& wrong)
    : history_(history),
      verdicts_(verdicts),
      wrong_(wrong),
      block_of_(history.packets.size(), kNoBlock),
      packets_(verdicts.size()) {
  for (const Verdict& verdict : verdicts) left_chain_.push_back(verdict.last_time);
  index_flows();
  deal_packets();
}

void BlockMap::index_flows() {
  std::map<std::pair<LogId, uint64_t>, std::tuple<uint64_t, std::optional<Connection>, size_t>> flows;
  for (size_t block = 0; block < verdicts_.size(); ++block) {
    const Verdict& verdict = verdicts_[block];
    auto& [next, connection, previous] = flows[{verdict.log, verdict.flow}];
    // Only an open-ended record of the same log, since the flow's last verdict, stands for missing blocks.
    // The strays lose their count only with the mark, whose record is itself numbered anew.
    const bool may_skip = std::ranges::any_of(open_ended_, [&, since = previous](size_t record) {
      return record >= since && verdicts_[record].log == verdict.log &&
             (verdict.flow != kStrayFlow || tells_of_lost_mark(verdicts_[record]));
    });
    if (may_skip || tells_of_lost_mark(verdict) ? verdict.block < next : verdict.block != next)
      wrong_.push_back("out of order: " + format_line("", verdict, false));
    next = verdict.block + 1;
    previous = block;
    if (verdict.connection && !verdict.mixed) connection = verdict.connection;
    if (!connection && may_skip && verdict.flow >= kFirstOwnFlow) connection = connection_of(verdict);
    if (verdict.open_ended) {
      open_ended_.push_back(block);
      written_off_.push_back(span_of(block));
    } else if (verdict.flow != kStrayFlow) {
      (connection ? own_[*connection] : pooled_).push_back(block);
    }
  }
}

// Those whose packets in the block's time are as many as it says, and span it.
std::set<Connection> BlockMap::connections_that_fit(const Verdict& verdict) const {
  std::map<Connection, std::vector<Nanos>> departures;
  for (const History::Packet& packet : history_.packets) {
    if (packet.departed >= verdict.first_time - kRounding && packet.departed <= verdict.last_time + kRounding)
      departures[packet.connection].push_back(packet.departed);
  }
  std::set<Connection> fitting;
  for (const auto& [connection, times] : departures) {
    if (times.size() == verdict.packets && times.front() <= verdict.first_time + kRounding &&
        times.back() >= verdict.last_time - kRounding)
      fitting.insert(connection);
  }
  return fitting;
}

// For a flow whose first block, which names it, was lost with a log. After a stall many packets share a time,
// so the other verdicts must tell them apart.
std::optional<Connection> BlockMap::connection_of(const Verdict& verdict) const {
  std::set<Connection> fitting = connections_that_fit(verdict);
  for (const Verdict& other : verdicts_) {
    if (fitting.size() < 2) break;
    if (other.log != verdict.log) continue;
    if (other.flow == verdict.flow) {
      const std::set<Connection> also = connections_that_fit(other);
      std::erase_if(fitting, [&](const Connection& connection) { return !also.contains(connection); });
    } else if (other.connection) {
      fitting.erase(*other.connection);
    }
  }
  return fitting.empty() ? std::nullopt : std::optional(*fitting.begin());
}

// Packets are dealt last first, so where two blocks share a microsecond the later one is filled first.
size_t BlockMap::find(const std::vector<size_t>& blocks, Nanos time) const {
  const auto first = [&](size_t block) { return verdicts_[block].first_time - kRounding; };
  size_t found = kNoBlock;
  for (auto block = std::ranges::upper_bound(blocks, time, {}, first); block != blocks.begin();) {
    const Verdict& verdict = verdicts_[*--block];
    if (verdict.last_time + kRounding < time) break;
    if (packets_[*block].size() >= verdict.packets) continue;
    found = *block;
    // One whose last packets are written off is never filled, and must not take the last of the block before.
    if (time >= verdict.first_time || !written_off(verdict.last_time)) break;
  }
  return found;
}

size_t BlockMap::find_own(const History::Packet& packet) const {
  for (auto [same, end] = tags_.equal_range(packet.tag); same != end; ++same) {
    const auto own = own_.find(same->second);
    const size_t block = own != own_.end() ? find(own->second, packet.departed) : kNoBlock;
    if (block != kNoBlock) return block;
  }
  return kNoBlock;
}

bool BlockMap::written_off(Nanos time) const {
  return std::ranges::any_of(written_off_, [&](const auto& span) {
    return span.first - kRounding <= time && time <= span.second + kRounding;
  });
}

// One whose dates are unknown stands for the rest of its log, and for the logs that were lost whole after it
// (N851). That is from the log's last block to the next log's first, and never past the tagger's last new
// log.
std::pair<Nanos, Nanos> BlockMap::span_of(size_t record) const {
  const Verdict& told = verdicts_[record];
  if (!told.dates_unknown) return {told.first_time, told.last_time};
  Nanos from = kLongAgo;
  Nanos until = history_.last_blindness_at(0, 0, kForever);
  for (size_t block = 0; block < verdicts_.size(); ++block) {
    const Verdict& other = verdicts_[block];
    if (other.flow == kStrayFlow || other.open_ended) continue;
    if (block < record) from = std::max(from, other.last_time - tap::kMaxBlockTime);
    if (block > record) until = std::min(until, other.first_time - 2 * kRounding);
  }
  return {std::min(told.first_time, from), std::max(told.last_time, until)};
}

std::string BlockMap::nearest_record(Nanos time) const {
  if (open_ended_.empty()) return "";
  const auto distance = [&](size_t block) {
    return std::max(verdicts_[block].first_time - time, time - verdicts_[block].last_time);
  };
  const Verdict& nearest = verdicts_[std::ranges::min(open_ended_, {}, distance)];
  return fmt::format("; the nearest open-ended record is from {} to {}", format_time(nearest.first_time),
                     format_time(nearest.last_time));
}

void BlockMap::deal_packets() {
  std::set<std::pair<Tag, Connection>> tags;
  for (const History::Packet& packet : history_.packets) tags.emplace(packet.tag, packet.connection);
  tags_.insert(tags.begin(), tags.end());

  std::vector<size_t> order(history_.packets.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t packet) { return history_.packets[packet].departed; });
  for (const size_t index : order | std::views::reverse) {
    const History::Packet& packet = history_.packets[index];
    if (packet.departed == kForever) continue;
    size_t block = find_own(packet);
    if (block == kNoBlock && written_off(packet.departed)) continue;
    if (block == kNoBlock) block = find(pooled_, packet.departed);
    if (block == kNoBlock) {
      wrong_.push_back(fmt::format("packet {} has no verdict, {} {}{}", index, format_time(packet.departed),
                                   format_connection(packet.connection), nearest_record(packet.departed)));
      continue;
    }
    block_of_[index] = block;
    packets_[block].push_back(index);
    left_chain_[block] = std::max(left_chain_[block], packet.last_seen);
  }
}

bool BlockMap::near(const History::Act& act, size_t block, Nanos reach) const {
  const Verdict& verdict = verdicts_[block];
  // A packet may wait in a paused tap for any time before it is touched, and its verdict bears its own time.
  const Nanos began =
      act.packet == History::kNoPacket ? act.time : std::min(act.time, history_.packets[act.packet].departed);
  // A stray bears the time at which a tap passed it, which may have held it for long.
  const Nanos passed = act.kind == Kind::kInject ? act.last_passed : history_.packets[act.packet].last_seen;
  const Nanos ended = verdict.flow == kStrayFlow ? std::max(act.time + reach, passed) : act.time + reach;
  return verdict.first_time <= ended && began - act.tagger_asleep <= left_chain_[block] + reach;
}

}  // namespace cw::lab
