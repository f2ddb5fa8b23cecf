#include "decide/joiners.h"

#include <ranges>

#include "decide/readings.h"

namespace cw::decide {
namespace {

constexpr Nanos kThreeHops = 3 * kStallLimit;

// For each link. Past these it says less.
constexpr size_t kMostAwaited = 1024;
constexpr size_t kMostExtra = 1 << 18;
constexpr size_t kMostSavedExtra = 4096;

}  // namespace

void Joiners::Watch::give_up(Nanos until) {
  *this = {joining_from, joining_until, std::max({blind_until, until, last_extra})};
}

bool Joiners::leads_to(int link, int hop) const {
  return hop == link || hop == link + 1 ||
         (chain_[hop].kind == Hop::kLink && std::ranges::count(chain_[hop].from, link + 2) > 0);
}

void Joiners::add(const Gap& gap) {
  const int above = gap.source.point - 1;
  for (auto& [link, watch] : watches_) {
    if (gap.is_joining && (above == link || above == link + 1)) {
      watch.joining_from = std::min(watch.joining_from, gap.from);
      watch.joining_until = std::max(watch.joining_until, gap.to);
    } else if ((gap.kind == Gap::kUnsent && above < link) || (above >= 0 && leads_to(link, above))) {
      watch.give_up(gap.to);
    }
  }
}

void Joiners::give_up(Nanos now) {
  for (Watch& watch : watches_ | std::views::values) watch.give_up(now + kLookAhead);
}

void Joiners::note_extra(int hop, const Sighting& exit, bool is_excused) {
  for (auto& [link, watch] : watches_) {
    if (hop < link || chain_[hop].kind == Hop::kMirror || exit.hi <= watch.blind_until) continue;
    const Rules& function = chain_[link + 1].rules;
    const bool is_changed = (function.rewrites || function.may_answer) && hop > link && leads_to(link, hop);
    // One packet may then be joined from any number.
    if ((is_changed && function.recuts) || watch.extra.size() >= kMostExtra ||
        watch.harmed.size() >= kMostAwaited) {
      watch.give_up(exit.hi);
      continue;
    }
    watch.last_extra = std::max(watch.last_extra, exit.hi);
    is_changed ? void(++watch.changed) : watch.extra.insert({exit.digest, exit.alias, exit.was});
    if (!is_excused) watch.harmed.insert(exit.connection);
  }
}

// In a stream of copies it need not be extra.
void Joiners::note_exit(int hop, const Sighting& exit) {
  for (auto& [link, watch] : watches_) {
    if (hop < link || chain_[hop].kind == Hop::kMirror) continue;
    for (const uint64_t digest : {exit.digest, exit.alias, exit.was}) watch.awaited.erase(digest);
  }
}

void Joiners::await(const Half& missing) {
  const auto found = watches_.find(missing.hop);
  if (found == watches_.end() || chain_[missing.hop + 1].rules.may_drop) return;
  Watch& watch = found->second;
  if (missing.seen.lo <= watch.blind_until || missing.seen.lo > watch.joining_until ||
      watch.extra.contains(missing.names.digest) || watch.awaited.size() >= kMostAwaited)
    return;
  watch.awaited.emplace(missing.names.digest,
                        Awaited{missing.names.digest, missing.names.envelope, missing.seen});
}

Finding Joiners::finding_of(int link, const Watch& watch, const Awaited& packet) const {
  const bool is_known = watch.changed == 0;
  Finding finding{.hop = link,
                  .last_hop = link,
                  .named = is_known,
                  .seen = packet.seen,
                  .from = is_known ? packet.seen.lo : std::min(packet.seen.lo, watch.joining_from),
                  .to = packet.seen.hi + kThreeHops,
                  .envelope = packet.envelope,
                  .digest = packet.digest};
  for (int hop = link; hop < std::ssize(chain_); ++hop) {
    if (!leads_to(link, hop)) continue;
    for (const Kind kind : {Kind::kDrop, Kind::kModify}) add_other(finding, kind, hop, hop);
  }
  return finding;
}

// The function may have given it any envelope.
bool Joiners::is_excused_below(int link, const Awaited& packet, const Excuses& excuses) const {
  for (int hop = link + 1; hop < std::ssize(chain_); ++hop) {
    for (const uint64_t envelope : {packet.envelope, uint64_t{0}}) {
      if (leads_to(link, hop) &&
          excuses.would_excuse(hop, packet.seen.source, {packet.digest, packet.digest, envelope}))
        return true;
    }
  }
  return false;
}

void Joiners::tell(Nanos bound, const Excuses* excuses, Output& out) {
  for (auto& [link, watch] : watches_) {
    std::erase_if(watch.awaited, [&, link = link, &watch = watch](const auto& each) {
      const Awaited& packet = each.second;
      if (excuses != nullptr && is_excused_below(link, packet, *excuses)) return true;
      if (packet.seen.hi + kThreeHops >= bound) return false;
      if (watch.used < watch.changed) return ++watch.used, true;
      // An extra packet of its connection may be its altered form, and has been counted.
      (watch.harmed.contains(packet.seen.connection) ? out.sequels : out.findings)
          .push_back(finding_of(link, watch, packet));
      return true;
    });
  }
  std::erase_if(watches_, [&](const auto& each) {
    return each.second.awaited.empty() && each.second.joining_until + kThreeHops < bound;
  });
}

Nanos Joiners::awaited_since() const {
  Nanos since = kForever;
  for (const Watch& watch : watches_ | std::views::values) {
    for (const Awaited& packet : watch.awaited | std::views::values) since = std::min(since, packet.seen.lo);
  }
  return since;
}

size_t Joiners::bytes() const {
  size_t bytes = 0;
  for (const Watch& watch : watches_ | std::views::values)
    bytes += watch.extra.bucket_count() * sizeof(uint64_t) + 2 * watch.awaited.size() * sizeof(Awaited);
  return bytes;
}

void Joiners::transfer(Archive& archive, Nanos now) {
  const auto keys = watches_ | std::views::keys;
  std::vector<int> links(keys.begin(), keys.end());
  archive.list(links, [&](int& link) {
    archive.number(link, static_cast<int>(chain_.size()));
    archive.require(link + 2 < std::ssize(chain_));
    if (!archive.ok()) return;
    Watch& watch = watches_[link];
    const bool fits = watch.extra.size() <= kMostSavedExtra;
    std::vector<uint64_t> extra(watch.extra.begin(), fits ? watch.extra.end() : watch.extra.begin());
    std::ranges::sort(extra);
    std::vector<uint32_t> harmed(watch.harmed.begin(), watch.harmed.end());
    const auto values = watch.awaited | std::views::values;
    std::vector<Awaited> awaited(values.begin(), values.end());
    Nanos blind_until = fits ? watch.blind_until : std::max(watch.blind_until, now + kLookAhead);
    archive.time(watch.joining_from);
    archive.time(watch.joining_until);
    archive.number(watch.changed);
    archive.number(watch.used, watch.changed);
    archive.time(blind_until);
    archive.list(extra, [&](uint64_t& digest) { archive.name(digest); });
    archive.list(harmed, [&](uint32_t& connection) { archive.number(connection); });
    archive.list(awaited, [&](Awaited& packet) {
      archive.name(packet.digest);
      archive.word(packet.envelope);
      archive.number(packet.seen.source.point, static_cast<uint8_t>(link));
      archive.number(packet.seen.source.instance);
      archive.number(packet.seen.connection);
      archive.bounds(packet.seen.lo, packet.seen.hi);
      archive.require(packet.seen.hi <= now && awaited.size() <= kMostAwaited);
    });
    if (!archive.reading()) return;
    watch.blind_until = blind_until;
    watch.last_extra = now;
    watch.extra.insert(extra.begin(), extra.end());
    watch.harmed.insert(harmed.begin(), harmed.end());
    for (const Awaited& packet : awaited) watch.awaited.emplace(packet.digest, packet);
  });
}

}  // namespace cw::decide
