#include "tap/shed_filter.h"

#include <cmath>
#include <functional>
#include <ranges>

namespace cw::tap {
namespace {

constexpr Nanos kCountsLast = 500 * kMillisecond;

// A link can know that a named connection is not watched. So one is named only if it has this much of all the
// room, where it would end the levels wherever it fell, and has so many packets a second.
constexpr double kHuge = 0.5;
constexpr double kLeastHugeRate = 10'000;

}  // namespace

void ShedFilter::tell() {
  for (const Side side : {Side::kIn, Side::kOut}) {
    const auto [from, to, packets] = std::exchange(untold_[static_cast<size_t>(side)], {});
    if (packets > 0)
      lapses_.add({Lapse::Kind::kShed, side, from, to, packets, chain_, {}, share_, key_print_, own_.level});
    told_ += packets;
  }
}

void ShedFilter::add(Lapse shed) {
  if (shed.shed == share_ && shed.key_print == key_print_)
    return untold_[static_cast<size_t>(shed.side)].add(shed.from, shed.to, shed.packets);
  shed.own_level = own_.level;
  lapses_.add(shed);
  told_ += shed.packets;
}

void ShedFilter::add(const Counts& counts) {
  for (size_t level = 0; level < counts.size(); ++level) counts_[level].add(counts[level]);
}

double ShedFilter::total() const {
  double packets = 0;
  for (const Count& count : counts_) packets += count.packets;
  return packets;
}

// A lapse must have the share by which its packets were shed.
void ShedFilter::renew_share() {
  ShedShare share = own_;
  share.add(order_.share);
  if (joins_others()) share.raise(std::min<int>(order_.level, (own_.level + 7 * ShedShare::kLevels) / 8));
  if (share == share_) return;
  tell();
  share_ = share;
}

// A cut never takes a connection back, nor does more room shed another, since either costs verdicts.
void ShedFilter::keep(double part, double rate) {
  const bool is_cut = part <= std::exchange(part_, part);
  const double packets = total();
  ShedShare share;
  if (part < 1 && packets == 0) share.raise(static_cast<int>(std::ceil((1 - part) * ShedShare::kLevels)));
  if (part < 1 && packets > 0) {
    double room = part * packets;
    std::array<Count, ShedShare::kMostNamed> largest;
    std::ranges::partial_sort_copy(counts_, largest, std::greater(), &Count::lead, &Count::lead);
    for (const Count& each : largest) {
      if (each.lead > kHuge * room && each.lead / packets * rate > kLeastHugeRate) share.add(each.tag);
    }
    int level = ShedShare::kLevels;
    for (; level > 0; --level) {
      const Count& count = counts_[level - 1];
      room -= count.packets - (share.has(count.tag) ? count.lead : 0);
      if (room < 0) break;
    }
    share.raise(is_cut ? std::max<int>(level, own_.level) : std::min<int>(level, own_.level));
  }
  own_ = share;
  renew_share();
}

void ShedFilter::order(const ShedOrder& order, Nanos now) {
  if (order.key_print != key_print_) return;
  order_ = order;
  ordered_at_ = now;
  renew_share();
}

void ShedFilter::age(Nanos now) {
  if (now > ordered_at_ + kOrderLasts) order_ = {};
  if (now > joined_at_ + kOrderLasts) joined_at_ = kLongAgo;
  renew_share();
  const Nanos passed = std::min(now - std::exchange(aged_at_, now), kCountsLast);
  const double left = std::exp(-static_cast<double>(passed) / kCountsLast);
  for (Count& count : counts_)
    count = {static_cast<uint32_t>(count.packets * left), count.tag,
             static_cast<uint32_t>(count.lead * left)};
}

void ShedFilter::change_key(uint32_t key_print) {
  tell();
  if (std::exchange(key_print_, key_print) == key_print) return;
  counts_ = {};
  own_.named.clear();
  order_ = {};
  renew_share();
}

double ShedFilter::kept() const {
  if (share_.empty()) return 1;
  const double packets = total();
  if (packets == 0) return 1 - static_cast<double>(share_.level) / ShedShare::kLevels;
  double logged = 0;
  for (const Count& count : counts_ | std::views::drop(share_.level))
    logged += count.packets - (share_.has(count.tag) ? count.lead : 0);
  return logged / packets;
}

}  // namespace cw::tap
