// What a core saves of its state, and what it leaves out.
#include <ranges>

#include "decide/state.h"

namespace cw::decide {

Core::State::Sizes Core::State::sizes() const {
  Sizes sizes{.halves = teller_.size(), .filter_bytes = twins_.bytes()};
  for (const auto& [where, counter] : counters_) {
    sizes.inside += counter.inside();
    sizes.parked += counter.parked();
    sizes.unindexed += counter.unindexed();
    sizes.filter_bytes += counter.filter_bytes();
    sizes.has_long_lost_filter |= counter.has_long_lost_filter();
    sizes.recalled += counter.recalled();
    sizes.most_recalled = std::max(sizes.most_recalled, counter.recalled());
  }
  return sizes;
}

// Few honest hops hold a packet for long, so the entries that have waited are nearly all lost ones. Those
// that have an excuse keep their names while there is room, since to abridge a hop doubts every open block.
std::vector<Core::State::Where> Core::State::crowded(size_t most_waiting, size_t most_inside) const {
  constexpr Nanos kWaited = kOvertakenLimit / 2;
  const bool is_full = sizes().inside > most_inside;
  const auto excused = [&](int hop, const Counter& counter) {
    size_t count = 0;
    counter.for_each_entry([&](const Names& names, Id id) {
      count += excuses != nullptr && excuses->would_excuse(hop, source_of(id), names) ? 1 : 0;
    });
    return count;
  };
  const auto has_many_waiting = [&](int hop, const Counter& counter) {
    return counter.inside() > most_waiting && counter.owed_before(now - kWaited) > most_waiting &&
           counter.inside() > most_waiting + excused(hop, counter);
  };
  std::vector<Where> found;
  for (const auto& [where, counter] : counters_) {
    if ((is_full && counter.inside() > most_inside / counters_.size() / 2) ||
        has_many_waiting(where.first, counter))
      found.push_back(where);
  }
  // A mirror's missing half is known for its link's only by name.
  for (const auto& [where, counter] : counters_) {
    if (!found.empty() && chain_[where.first].kind == Hop::kMirror && std::ranges::count(found, where) == 0)
      found.push_back(where);
  }
  return found;
}

// It swaps its parts for smaller copies, and back.
std::vector<Doubt> Core::State::save_newest(Archive& archive, const Kept& kept) {
  size_t filtered = 1 + twins_.size();
  for (const auto& [where, counter] : counters_)
    filtered += counter.filtered(kept.recalled, next_name) + (kept.parked ? 0 : counter.parked());
  const double bits = 8 * static_cast<double>(kept.filter_bytes) / static_cast<double>(filtered);
  std::map<Where, Counter> counters;
  for (auto& [where, counter] : counters_)
    counters.emplace(where, counter.shed_copy(kept.recalled, kept.parked, bits, next_name));
  counters_.swap(counters);
  Teller teller = std::exchange(teller_, teller_.newest(kept.halves));
  Forgotten twins = std::exchange(twins_, twins_.shrunk(std::min(bits, 2 * Forgotten::kBits)));
  std::optional<Fates> whole_fates;
  const Released released = released_;
  Output out;
  if (!kept.crowded.empty()) {
    whole_fates = fates;
    Tick tick{now, fates, teller_, out, strangers_};
    tick.excuses = excuses;
    const Counter::Room room{kept.copies, kept.filter_bytes / 2 / kept.crowded.size()};
    for (const Where& where : kept.crowded)
      counters_.at(where).abridge(where.second, room, teller, next_name, tick);
    for (auto& [where, counter] : counters_ | std::views::reverse) counter.resolve(tick);
    released_.resolve(fates, out);
    fates.trim();
  }
  transfer(archive);
  released_ = released;
  if (whole_fates) fates = *std::move(whole_fates);
  twins_ = std::move(twins);
  teller_ = std::move(teller);
  counters_.swap(counters);
  return std::move(out.doubts);
}

void Core::State::transfer(Archive& archive) {
  constexpr size_t kPlacesPerPacket = 16;
  const auto transfer_source = [&](Source& source) {
    archive.number(source.point, static_cast<uint8_t>(chain_.size()));
    archive.number(source.instance);
  };
  std::vector<Source> joined;
  for (const auto& [source, log] : logs) {
    if (source.instance > 0) joined.push_back(source);
  }
  archive.list(joined, [&](Source& source) {
    transfer_source(source);
    if (archive.reading()) join(source, now);
  });
  fates.transfer(archive, kPlacesPerPacket * Caps().inside);
  for (auto& [source, log] : logs) log.transfer(archive, fates, now);

  std::vector<Gap> unsent;
  unsent.reserve(unsent_.size());
  for (const auto& [source, gap] : unsent_) unsent.push_back(gap);
  archive.list(unsent, [&](Gap& gap) {
    transfer_source(gap.source);
    archive.time(gap.to);
    archive.number(gap.cause);
    unsent_.emplace(gap.source, gap);
  });
  // These were added late, or at the start, and count from the next tick.
  std::vector<Gap> begun;
  for (auto at = gaps_.begin(); at != gaps_.end() && at->first <= now; ++at) begun.push_back(at->second);
  archive.list(begun, [&](Gap& gap) {
    transfer_source(gap.source);
    archive.number(gap.kind, gap.source.point < chain_.size() ? Gap::kUntied : Gap::kUnsent);
    archive.time(gap.from);
    archive.time(gap.to);
    archive.number(gap.count);
    archive.number(gap.cause);
    gap.is_joining &= archive.format() > 4;
    bool has_shed = archive.format() > 4 && !gap.shed.empty();
    archive.flags(gap.forgot, gap.is_start, gap.is_joining, has_shed);
    if (has_shed) decide::transfer(archive, gap.shed);
    if (archive.format() > 2) archive.time(gap.listed);
    archive.require(logs.contains(gap.source));
    if (archive.reading() && archive.ok()) add(gap);
  });
  // A stream may yet have a finding whose `or` list looks back at any hop's gaps.
  Nanos oldest = now;
  for (const auto& [where, counter] : counters_) oldest = std::min(oldest, counter.oldest());
  for (auto& [where, counter] : counters_) {
    bool is_blank = !archive.reading() && counter.is_blank(std::min(oldest, unread_from(where)));
    archive.flags(is_blank);
    if (!is_blank) counter.transfer(archive, fates, now);
  }
  if (archive.format() > 3) twins_.transfer(archive);
  archive.time(stalls_from_);
  archive.time(stalls_until_);
  teller_.transfer(archive, fates, now);
  if (archive.format() < 5 || (archive.reading() ? archive.done() : released_.empty() && joiners_.empty()))
    return;
  released_.transfer(archive, fates, chain_.size());
  joiners_.transfer(archive, now);
}

}  // namespace cw::decide
