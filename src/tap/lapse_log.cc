#include "tap/lapse_log.h"

#include <algorithm>
#include <cassert>
#include <ranges>

#include "tap/log.h"

namespace cw::tap {
namespace {

constexpr Nanos kJoinGap = kMillisecond;
constexpr Nanos kJoinReach = 20 * kMillisecond;  // The most by which a lapse grows at either end.
constexpr Nanos kLongestShed = 250 * kMillisecond;

bool same_cause(const Lapse& a, const Lapse& b) {
  return a.kind == b.kind && a.side == b.side && a.port == b.port;
}

Lapse joined(Lapse lapse, const Lapse& other) {
  lapse.from = std::min(lapse.from, other.from);
  lapse.to = std::max(lapse.to, other.to);
  lapse.packets += other.packets;
  lapse.port = either(lapse.port, other.port);
  lapse.add_shed(other);
  return lapse;
}

bool is_mere_doubt(const Lapse& lapse) { return lapse.kind == Lapse::Kind::kDoubt && lapse.packets == 0; }

Nanos length(const Lapse& lapse) { return lapse.to - lapse.from; }

// Losses are joined only into a short lapse. The others count nothing, so those that touch say no more as
// one.
bool lie_close(const Lapse& a, const Lapse& b) {
  if (a.shed != b.shed || a.key_print != b.key_print) return false;
  const Nanos both = length(joined(a, b));
  if (a.kind == Lapse::Kind::kShed) return both <= kLongestShed;
  if (both > length(a) + length(b) + kJoinGap) return false;
  if (is_boundless(a) || is_mere_doubt(joined(a, b)) || (!a.port.empty() && a.packets + b.packets == 0))
    return true;
  return a.kind == Lapse::Kind::kStall ? std::abs(a.from - b.from) <= kJoinReach : both <= kJoinReach;
}

}  // namespace

void LapseLog::Position::follow(ChainId chain) {
  ++chains_[chain].followers;
  changes_ = 0;
}

void LapseLog::Position::unfollow(ChainId chain) {
  const auto found = chains_.find(chain);
  assert(found != chains_.end() && found->second.followers > 0);
  if (--found->second.followers == 0 && found->second.read == 0) chains_.erase(found);
}

void LapseLog::add(Lapse lapse) {
  lapse.from = floor_to(lapse.from, kMicrosecond);
  lapse.to = ceil_to(lapse.to, kMicrosecond);
  if (lapse.kind == Lapse::Kind::kStall && lapse.to > last_stall_end_)
    stalled_ += lapse.to - std::max(lapse.from, std::exchange(last_stall_end_, lapse.to));

  List& list = lists_[lapse.chain];
  if (const auto read = list.read_until.find({lapse.kind, lapse.side}); read != list.read_until.end())
    lapse.to = std::max(lapse.to, read->second + kMicrosecond);
  // A program's come sooner than those of the records that it has left to the process.
  if (Nanos& last = list.last_shed[static_cast<size_t>(lapse.side)]; lapse.kind == Lapse::Kind::kShed)
    last = lapse.to = std::max(lapse.to, last + kMicrosecond);
  if (lapse.kind != Lapse::Kind::kStall && lapse.kind != Lapse::Kind::kSendFailed && !is_mere_doubt(lapse) &&
      lapse.kind != Lapse::Kind::kCongested && lapse.kind != Lapse::Kind::kElsewhere &&
      lapse.kind != Lapse::Kind::kMisaddressed) {
    Nanos& last = list.last_missed[static_cast<size_t>(lapse.side)];
    last = std::max(last, lapse.to);
  }
  if (passed_unlogged(lapse) || is_boundless(lapse) ||
      (lapse.kind == Lapse::Kind::kDoubt && lapse.packets > 0)) {
    const Unlogged more{is_boundless(lapse) ? UINT32_MAX : lapse.packets, lapse.to};
    list.unlogged.add(more);
    if (lapse.side == Side::kIn) list.unlogged_entries.add(more);
  }
  if (list.join_to_recent(lapse)) return;
  list.lapses.push_back({lapse, ++changes_});
  if (list.lapses.size() <= kMaxLapses) return;
  for (Nanos reach = kJoinReach; list.lapses.size() > kMaxLapses / 8 * 7; reach *= 2)
    list.join_older_half(reach);
}

void LapseLog::set_in_kernel(ChainId chain, bool in_kernel) {
  if (in_kernel) {
    in_kernel_.insert(chain);
  } else {
    in_kernel_.erase(chain);
  }
}

void LapseLog::forget(ChainId chain) {
  lists_.erase(chain);
  in_kernel_.erase(chain);
}

Nanos LapseLog::last_missed(ChainId chain, Side side) const {
  Nanos last = kLongAgo;
  for (const ChainId named : {in_kernel_.contains(chain) ? chain : ChainId{0}, chain}) {
    if (const auto list = lists_.find(named); list != lists_.end())
      last = std::max(last, list->second.last_missed[static_cast<size_t>(side)]);
  }
  return last;
}

LapseLog::Unlogged LapseLog::unlogged(ChainId chain) const {
  const auto list = lists_.find(chain);
  return list != lists_.end() ? list->second.unlogged : Unlogged();
}

LapseLog::Unlogged LapseLog::unlogged_entries(ChainId chain) const {
  Unlogged all;
  if (const auto list = lists_.find(chain); list != lists_.end()) all = list->second.unlogged_entries;
  if (const auto list = lists_.find(0); chain != 0 && list != lists_.end() && !in_kernel_.contains(chain))
    all.add(list->second.unlogged_entries);
  return all;
}

bool LapseLog::List::join_to_recent(const Lapse& lapse) {
  for (Numbered& earlier : std::views::reverse(lapses)) {
    if (earlier.number <= read) return false;
    if (!same_cause(earlier.lapse, lapse)) continue;
    if (!lie_close(earlier.lapse, lapse)) return false;
    earlier.lapse = joined(earlier.lapse, lapse);
    return true;
  }
  return false;
}

// The later of two takes in the earlier, so a reader that has had only the earlier misses nothing.
void LapseLog::List::join_older_half(Nanos reach) {
  std::map<std::pair<Lapse::Kind, Side>, Numbered*> latest;
  for (Numbered& later : std::span(lapses).first(lapses.size() - kMaxLapses / 2)) {
    Numbered* earlier = std::exchange(latest[{later.lapse.kind, later.lapse.side}], &later);
    if (earlier == nullptr || (earlier->number <= read) != (later.number <= read)) continue;
    const Lapse both = joined(earlier->lapse, later.lapse);
    if (length(both) > reach) continue;
    later.lapse = both;
    earlier->number = 0;
  }
  std::erase_if(lapses, [](const Numbered& each) { return each.number == 0; });
}

std::vector<Lapse> LapseLog::read(Position& position) {
  std::vector<Lapse> news;
  if (std::exchange(position.changes_, changes_) == changes_) return news;
  for (auto& [chain, list] : lists_) {
    const auto reader = position.chains_.find(chain);
    if (reader == position.chains_.end() || reader->second.followers == 0) continue;
    const auto first = std::ranges::upper_bound(list.lapses, reader->second.read, {}, &Numbered::number);
    for (const auto& [lapse, number] : std::span(first, list.lapses.end())) {
      news.push_back(lapse);
      Nanos& until = list.read_until.try_emplace({lapse.kind, lapse.side}, lapse.to).first->second;
      until = std::max(until, lapse.to);
    }
    reader->second.read = list.read = list.lapses.back().number;
  }
  return news;
}

}  // namespace cw::tap
