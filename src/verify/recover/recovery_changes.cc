// How a Recovery takes a core through changes of permissions and of keys.
#include <ranges>

#include "verify/recover/recovery.h"

namespace cw::recover {
namespace {

Permissions may_rest_on(const tap::Edit& edit) {
  using enum packet::TieKind;
  return (edit.kind == kChanged || edit.kind == kPiece ? kRewrites | kFlush : 0) |
         (edit.kind == kAnswer ? kReject : 0) | (edit.kind == kChatter ? kLinkTalk : 0) |
         (edit.trailer ? kTrailer : 0);
}

}  // namespace

// A witness that has not heard of a change judges its function by the permissions before. It still logs each
// packet, so its links have no gap, and only what the difference could explain is in doubt.
void Recovery::excuse_unheard_of(const Source& source, Bounds bounds) {
  using enum packet::TieKind;
  const PointLog::Run& run = source.log.runs().front();
  const uint32_t version = source.log.lives()[run.id.life].start.settings_version;
  const auto [gained, lost] = grants_.unheard_of(version, source.function, bounds.hi);
  // The core no longer knows packets by the families that such a witness gives.
  if ((grants_.unheard_of(version, source.function, bounds.hi + kLead).lost.permissions & kRewrites) != 0)
    gaps_.add_untied(source.id, bounds, decide::Gap::kUnbounded, true);
  if (run.summary.count == 0) return;
  uint64_t refused = 0;
  uint64_t talk = 0;
  Permissions used = kRetag;  // No tie tells of that.
  for (size_t tie = 0; tie < run.summary.ties.size(); ++tie) {
    const tap::Edit edit = run.summary.ties.edit(tie);
    refused += edit.kind == kRefused && (gained.permissions & kTrailer) != 0 ? 1 : 0;
    talk += (edit.lacks & gained.permissions & kLinkTalk) != 0 ? 1 : 0;
    used |= may_rest_on(edit);
  }
  if ((gained.permissions & (kPacketPermissions | kFlush)) != 0)
    gaps_.add_untied(source.id, bounds, decide::Gap::kUnbounded,
                     (gained.permissions & (kRewrites | kFlush)) != 0);
  if (refused > 0) gaps_.add_untied(source.id, bounds, refused, true);
  if (talk > 0) gaps_.add_untied(source.id, bounds, talk, false);
  Nanos allowed_until = (used & lost.permissions) != 0 ? lost.from : kForever;
  // A witness goes on allowing these for a while, which it counts from when it heard.
  for (const Permissions each : {kTrailer, kLinkTalk}) {
    if ((used & each) != 0 &&
        (permissions_of(version_of(version).settings->functions(source.function)) & each) == 0)
      allowed_until = std::min(allowed_until, grants_.holds_until(version, source.function, each));
  }
  if (allowed_until >= bounds.hi) return;
  const Bounds withdrawn{std::max(bounds.lo, allowed_until), bounds.hi};
  gaps_.add_untied(source.id, withdrawn, 0, false);
  doubted_sends_.emplace_back(source.id.point - 1, withdrawn);
}

void Recovery::excuse_undated_grants() {
  std::erase_if(doubted_sends_, [&](const auto& each) { return each.second.hi + kSeam < now_; });
  for (const auto& [hop, time, drops, sends] : grants_.take_undated()) {
    if (sends) doubted_sends_.emplace_back(hop, Bounds{time.lo, time.hi + decide::kStallLimit});
    for (const Source& exit : sources_) {
      if (drops && exit.id.point == hop + 1) gaps_.add_undated_drops(exit.id, time);
    }
  }
}

// An idle chain has no run to end it.
bool Recovery::overlap_is_over() const {
  return std::ranges::all_of(sources_, [&](const Source& source) {
    const Renamer::Keys& keys = source.keys.back();
    if (source.is_silent() || source.left_at) return true;
    return keys.own == versions_.back().key && through() >= keys.since + Renamer::kLongest;
  });
}

// What a tap that lacks the next key logs must have left the chain when the core is renamed, or every hop
// would have a gap. So that tap's own gap begins a little sooner.
bool Recovery::is_too_late(const Renamer::Keys& keys, Nanos time) const {
  Renamer::Keys next = {.own = keys.own, .since = kForever};
  for (const Source& source : sources_) {
    for (const Renamer::Keys& each : source.keys) {
      if (each.former != renamer_.key() || each.own <= keys.own || each.since <= kLongAgo) continue;
      if (each.own > next.own || (each.own == next.own && each.since < next.since)) next = each;
    }
  }
  return next.own > keys.own && time >= next.since + Renamer::kLongest - kSeam - kLead;
}

// For the source's first run.
Renamer::Way Recovery::find_way(const Source& source, decide::Core& core) {
  const PointLog::Run& run = source.log.runs().front();
  Renamer::Keys keys = source.keys[run.id.life];
  // A further key has begun the wait again. A tap that lacks it must not end that for the others.
  for (size_t index = 0; keys.own > renamer_.key() && index < sources_.size(); ++index) {
    for (const Renamer::Keys& later : sources_[index].keys) {
      if (later.own > keys.own && later.former == keys.former) keys.since = std::max(keys.since, later.since);
    }
  }
  if (is_renaming() && is_too_late(keys, run.bounds().hi)) return Renamer::Way::kNone;
  while (renamer_.way_of(keys, run.bounds().hi) == Renamer::Way::kAfterRename) rename(keys, core);
  return renamer_.way_of(keys, run.bounds().hi);
}

// If it must be early, packets that have only a former name may be inside a hop, or blocked and yet to
// return.
void Recovery::rename(const Renamer::Keys& keys, decide::Core& core) {
  std::vector<Nanos> holds_unnamed(may_drop_.size(), kLongAgo);  // Until then, by the point above a function.
  for (int hop = 1; hop + 1 < std::ssize(may_drop_); hop += 2) {
    decide::Late held = renamer_.by_next_key(core.held({&hop, 1}));
    if (renamer_.next_key() == renamer_.key()) held.shed(0);
    holds_unnamed[hop] = held.any_until;
  }
  const Nanos unnamed_until = renamer_.finish(core, keys);
  const Nanos now = std::max(core.now(), through());
  const bool may_be_inside = now < unnamed_until + kSeam && !core.has_drained(unnamed_until);
  // What a function may have blocked was named by its own witness, or by a tap just above.
  const auto named_since = [&](const Source* source) {
    return std::min(unnamed_until, source->last_given.before(renamer_.key()));
  };
  for (const Source& source : sources_) {
    const size_t point = source.id.point;
    Nanos named = named_since(&source);
    for (const Source* above : source.above) named = std::max(named, named_since(above));
    const bool may_hold =
        holds_unnamed[point] > core.now() || (may_drop_[point] && core.now() < named + kSeam);
    if (may_be_inside) {
      gaps_.add_blind(source.id, {core.now(), std::max(core.now(), unnamed_until)}, Reason::kSettingsChanged,
                      may_drop_[point] || may_hold);
    } else if (may_hold && now < named + decide::kLateLimit) {
      gaps_.add_forgetting(source.id, std::max(start_ + 1, named), Reason::kSettingsChanged);
    }
    // A packet that is counted by its digest in place of a family is not renamed.
    if (source.function >= 0 && point % 2 == 0 && grants_.changes_names(source.id.point - 1, now))
      gaps_.add_untied(source.id, {core.now(), now + kLead}, decide::Gap::kUnbounded, true);
  }
}

}  // namespace cw::recover
