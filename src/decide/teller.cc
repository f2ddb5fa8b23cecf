#include "decide/teller.h"

#include <algorithm>
#include <cassert>

namespace cw::decide {
namespace {

Finding finding_about(const Half& half, Kind kind) {
  return {.kind = kind,
          .hop = half.hop,
          .last_hop = half.hop,
          .sure = half.lone && !half.near_gap,
          .named = half.named && !half.near_gap,
          .seen = half.seen,
          .from = half.from,
          .to = half.to};
}

Finding::Other at(Kind kind, int hop) { return {kind, hop, hop}; }

}  // namespace

// Whether they are one packet that was held too long, and came out whole.
bool Teller::is_late_arrival(const Half& a, const Half& b) const {
  return a.hop == b.hop && matching_.same_bytes(a, b) && a.names.envelope == b.names.envelope &&
         a.ttl == b.ttl && !a.harmed && !b.harmed;
}

void Teller::add(Half half, Fates& fates) {
  const Id entry = std::exchange(half.entry, Id::kNone);
  Matching::News news{};
  const Number number = matching_.add(half, news);
  if (half.budget > 0 || half.shown) return;
  untold_[number] = news == Matching::News::kNewDeed && !half.may_be_late;
  if (fates.hold(entry)) matching_[number].entry = entry;
  matching_.want_clue(number, half.extra);
}

bool Teller::add_clue(const Half& suspect, bool is_owed, Fates& fates) {
  const Number number = matching_.find_wanting(suspect);
  if (number == Matching::kNone) return false;
  Half& extra = matching_[number];
  if (is_owed && extra.hop == suspect.hop) return false;
  assert(extra.entry == Id::kNone);
  matching_.want_clue(number, false);
  extra.clue = is_owed ? Half::kOwed : extra.hop == suspect.hop ? Half::kAltered : Half::kBlocked;
  extra.clue_hop = suspect.hop;
  extra.lone &= suspect.lone;
  extra.from = std::min(extra.from, suspect.from);
  if (fates.hold(suspect.entry)) extra.entry = suspect.entry;
  return true;
}

void Teller::add_blocked(int hop, Id entry, Fates& fates) {
  blocked_.push_back({hop, fates.hold(entry) ? entry : Id::kNone});
}

bool Teller::is_ready(const Half& half, Nanos now, std::span<const Outlook> hops) const {
  if (half.clue == Half::kOwed) return true;
  if (now <= half.to) return false;
  if (!half.extra) {
    return std::ranges::all_of(hops.subspan(half.hop),
                               [&](const Outlook& hop) { return hop.read > half.to; });
  }
  return hops[half.hop].owed > half.to &&
         std::ranges::all_of(hops.first(half.hop + 1),
                             [&](const Outlook& hop) { return hop.traced > half.to; });
}

// The mate that is told together with it. One that has been told names it only if they have the same bytes.
Teller::Number Teller::partner_of(Number number) const {
  const Number mate = matching_.mate_of(number);
  if (mate == Matching::kNone || matching_[mate].budget > 0) return Matching::kNone;
  return untold_.contains(mate) || matching_.same_bytes(matching_[number], matching_[mate]) ? mate
                                                                                            : Matching::kNone;
}

void Teller::close(Number number, Fates& fates, Output& out) {
  const Id entry = std::exchange(matching_[number].entry, Id::kNone);
  if (entry != Id::kNone) fates.release(entry, {}, out);
  matching_.want_clue(number, false);
}

// Matching only keeps the count down. A half that does not count is a sequel, unless a gap may explain it or
// a finding has said all.
bool Teller::is_hidden(Number number, Number partner, Output& out) const {
  if (untold_.at(number) || untold_.contains(partner)) return false;
  const Half& half = matching_[number];
  if (half.near_gap && half.extra) out.excused.push_back({half.hop, half.seen, half.cause});
  return half.near_gap || (partner != Matching::kNone && is_late_arrival(half, matching_[partner]));
}

// Gives nothing while it is too soon to say.
std::optional<Finding> Teller::describe(Number number, Number partner, Nanos now,
                                        std::span<const Outlook> hops, const Fates& fates) const {
  const bool alone = partner == Matching::kNone;
  const Half& half = matching_[number];
  const Half& other = alone ? half : matching_[partner];
  const Half& missing = half.extra ? other : half;
  if (alone && !is_ready(half, now, hops)) return std::nullopt;
  const auto origin =
      fates.origin(missing.entry != Id::kNone ? missing.entry : (half.extra ? half : other).entry);
  if (!origin) return std::nullopt;
  Finding finding = !alone       ? of_pair(missing, half.extra ? half : other)
                    : half.extra ? of_extra(half, hops)
                                 : of_missing(half, hops);
  finding.packet = origin->packet;
  finding.sure &= !origin->is_guess;
  if (missing.near_gap) {  // It may as well be any of those that the gaps paid for.
    finding.from = std::min(finding.from, hops[missing.hop].gaps_from - (missing.extra ? 0 : kStallLimit));
    finding.to = std::max(finding.to, now);
  }
  return finding;
}

void Teller::tell(Nanos now, std::span<const Outlook> hops, Fates& fates, Output& out) {
  for (auto at = untold_.begin(); at != untold_.end();) {
    auto [number, counts] = *at;
    const Number partner = partner_of(number);
    if (!is_hidden(number, partner, out)) {
      std::optional<Finding> finding = describe(number, partner, now, hops, fates);
      if (!finding) {
        ++at;
        continue;
      }
      if (const auto mate = untold_.extract(partner)) {
        counts |= mate.mapped();
        close(partner, fates, out);
      }
      (counts ? out.findings : out.sequels).push_back(*std::move(finding));
    }
    close(number, fates, out);
    at = untold_.erase(at);
  }
  std::erase_if(blocked_, [&](const Kept& kept) {
    const auto origin = fates.origin(kept.entry);
    if (!origin) return false;
    out.blocked.push_back({kept.hop, origin->packet});
    if (kept.entry != Id::kNone) fates.release(kept.entry, {}, out);
    return true;
  });
}

Finding Teller::of_pair(const Half& missing, const Half& extra) const {
  const Kind kind = missing.hop != extra.hop          ? Kind::kReroute
                    : is_late_arrival(missing, extra) ? Kind::kDrop
                                                      : Kind::kModify;
  Finding finding = finding_about(missing, kind);
  finding.last_hop = extra.hop;
  finding.sure &= extra.lone && !extra.near_gap;
  finding.from = std::min(missing.from, extra.from);
  finding.to = std::max(missing.to, extra.to);
  if (!finding.sure && kind != Kind::kDrop)
    finding.others = {at(Kind::kDrop, missing.hop), at(Kind::kInject, extra.hop)};
  return finding;
}

// The extra half of a greater deed can hide in a gap, among a function's own packets, or among copies.
Finding Teller::of_missing(const Half& half, std::span<const Outlook> hops) const {
  Finding finding = finding_about(half, Kind::kDrop);
  const auto hides = [&](const Outlook& hop) { return std::max(hop.entry_gap, hop.exit_gap) >= half.from; };
  if (chain_[half.hop].rules.may_send || hides(hops[half.hop]))
    finding.others.push_back(at(Kind::kModify, half.hop));
  for (int hop = half.hop + 1; chain_[half.hop].kind == Hop::kLink && hop < std::ssize(hops); ++hop) {
    if (chain_[hop].kind == Hop::kLink && (!half.lone || hides(hops[hop]))) {
      finding.others.push_back({Kind::kReroute, half.hop, hop});
    }
  }
  return finding;
}

// The missing half of a greater deed can hide in a gap, or in a stream that has not drained.
Finding Teller::of_extra(const Half& half, std::span<const Outlook> hops) const {
  Finding finding = finding_about(half, Kind::kInject);
  if (half.clue != Half::kNoClue) {
    finding.kind = half.clue == Half::kAltered ? Kind::kModify : Kind::kReroute;
    finding.hop = half.clue_hop;
    finding.sure &= half.clue != Half::kAltered && half.entry != Id::kNone;
    finding.others = {at(Kind::kInject, half.hop)};
  }
  for (int hop = half.hop; hop >= 0; --hop) {
    if (hop < half.hop && (chain_[hop].kind != Hop::kLink || chain_[half.hop].kind == Hop::kMirror)) continue;
    Nanos since = kForever;
    const auto look_up = [&](uint64_t name) {
      const auto stream = hops[hop].streams.find(name);
      if (stream != hops[hop].streams.end()) since = std::min(since, stream->second);
    };
    look_up(half.names.digest);
    if (hop == half.hop) look_up(chain_[hop].rules.rewrites ? 0 : half.names.connection);
    if (since > half.to && hops[hop].exit_gap < half.from - kStallLimit) continue;
    const Finding::Other other{hop == half.hop ? Kind::kModify : Kind::kReroute, hop, half.hop};
    if (other.kind != finding.kind || other.hop != finding.hop) finding.others.push_back(other);
    finding.from = std::min(finding.from, since);
  }
  if (half.may_be_late) finding.others.push_back(at(Kind::kDrop, half.hop));
  // It may have been forged further up, and have passed a witness that was blind.
  if (half.hop > 0 && chain_[half.hop].rules.may_drop && hops[half.hop].entry_gap + kLateLimit >= half.from) {
    finding.others.push_back(at(Kind::kInject, half.hop - 1));
  }
  for (const int point : chain_[half.hop].from) {
    if (point < 2 || chain_[point - 1].kind != Hop::kFunction || hops[half.hop].entry_gap < half.from)
      continue;
    finding.others.push_back(at(Kind::kInject, point - 1));
    finding.others.push_back(at(Kind::kInject, point - 2));
  }
  return finding;
}

void Teller::forget(Nanos now, size_t most) {
  matching_.forget(now, most, untold_.empty() ? ~Number{0} : untold_.begin()->first);
}

Nanos Teller::told_through() const {
  Nanos through = kForever;
  for (const auto& [number, counts] : untold_) {
    const Half& half = matching_[number];
    if (half.extra) through = std::min(through, half.seen.hi);
  }
  return through;
}

void Teller::transfer(Archive& archive, Fates& fates, Nanos now) {
  matching_.transfer(archive);
  const int last_hop = static_cast<int>(chain_.size()) - 1;
  const auto transfer_entry = [&](Id& entry) {
    bool has_entry = entry != Id::kNone;
    archive.flags(has_entry);
    if (has_entry) fates.transfer_hold(archive, entry);
  };
  std::vector<std::pair<Number, bool>> untold(untold_.begin(), untold_.end());
  Number before = 0;
  archive.list(untold, [&](auto& each) {
    archive.near(each.first, before);
    archive.require(each.first > before && matching_.contains(each.first));
    if (!archive.ok()) return;
    before = each.first;
    Half& half = matching_[each.first];
    bool wants_clue = matching_.wants_clue(each.first);
    archive.flags(each.second, wants_clue);
    archive.number(half.clue, Half::kAltered);
    archive.number(half.clue_hop, last_hop);
    transfer_entry(half.entry);
    archive.require(half.budget == 0 && half.to <= now && !(wants_clue && half.entry != Id::kNone));
    matching_.want_clue(each.first, wants_clue);
  });
  untold_.insert(untold.begin(), untold.end());
  archive.list(blocked_, [&](Kept& kept) {
    archive.number(kept.hop, last_hop);
    transfer_entry(kept.entry);
  });
}

}  // namespace cw::decide
